//go:build lab

package command

import (
	"path/filepath"
	"testing"
)

func TestSlotPolicy(t *testing.T) {
	t.Parallel()
	runSubtests(t, map[string]struct{}{"resume-loses-to-new": {}, "open-slots-kept": {}, "spare-refused": {}}, func(t *testing.T, _ struct{}) {
		runScenario(t, true, filepath.Base(t.Name()))
	})
}
