//go:build lab

package command

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestStandbyUnderFaultsOfItsFronts(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "lab/scenarios/regression/standby/*.yaml"))
	if len(paths) == 0 {
		t.Fatalf("no scenario was found: %v", err)
	}
	scenarioNames := map[string]string{}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		scenarioNames[name] = "regression/standby/" + name
	}
	runSubtests(t, scenarioNames, func(t *testing.T, scenarioName string) { runScenario(t, true, scenarioName, "deployment.standby=true") })
}
