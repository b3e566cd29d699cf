//go:build lab

package command

import (
	"path/filepath"
	"testing"
)

func TestSlotPolicy(t *testing.T) {
	t.Parallel()
	runSubtests(t, map[string][]string{
		"resume-loses-to-new": nil,
		"open-slots-kept":     nil,
		// The file's own limits are speeds: a replacement relay within 3 s, and stalls under 1 s. A
		// quarter of the slots kept free would allow 1.6 for each session.
		"spare-refused": {"expect={slots.per_session: {min: 1.75}, streams.broken: {max: 0}}"},
	}, func(t *testing.T, assignments []string) {
		runScenario(t, true, filepath.Base(t.Name()), assignments...)
	})
}
