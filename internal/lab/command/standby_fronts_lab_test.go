//go:build lab

package command

import "testing"

func TestStandbyUnderFaultsOfItsFronts(t *testing.T) {
	t.Parallel()
	scenarioNames := map[string]string{}
	for _, name := range []string{"front-faults", "hostile-cdn", "beyond-budget"} {
		scenarioNames[name] = "regression/standby/" + name
	}
	runSubtests(t, scenarioNames, func(t *testing.T, scenarioName string) { runScenario(t, true, scenarioName, "deployment.standby=true") })
}
