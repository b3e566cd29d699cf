//go:build lab

package command

import (
	"path/filepath"
	"strings"
	"testing"
)

// runDirectory requires each scenario in a directory of lab/scenarios to keep the promises and meet its own expectations.
func runDirectory(t *testing.T, directory string, assignments ...string) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "lab/scenarios", directory, "*.yaml"))
	if len(paths) == 0 {
		t.Fatalf("no scenario was found in %s: %v", directory, err)
	}
	scenarioNames := map[string]string{}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		scenarioNames[name] = directory + "/" + name
	}
	runSubtests(t, scenarioNames, func(t *testing.T, scenarioName string) { runScenario(t, true, scenarioName, assignments...) })
}

func TestRegressionScenarios(t *testing.T) { runDirectory(t, "regression") }

func TestStandbyUnderFaultsOfItsFronts(t *testing.T) {
	runDirectory(t, "regression/standby", "deployment.standby=true")
}
