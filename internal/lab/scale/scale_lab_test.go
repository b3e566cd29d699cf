//go:build lab

package scale

import (
	"path/filepath"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The run has a namespace of its own, because its routers take fixed ranges of ports.
func TestSmallRunOnOneHostKeepsThePromises(t *testing.T) {
	internet := network.New(1)
	t.Cleanup(internet.Close)
	host, err := internet.AddHost(network.HostConfig{Name: "host"})
	require.NoError(t, err)
	const scenarioPath = "testdata/small.yaml"
	outputDirectory, pair := t.TempDir(), "127.0.0.1,127.0.0.1"
	deploymentDirectory := filepath.Join(outputDirectory, "deployment")
	for _, arguments := range [][]string{
		{"scale", "prepare", deploymentDirectory, "--brokers", pair, "--bridges", pair, "--standby=false"},
		{"scale", "host", scenarioPath, deploymentDirectory, "--output-dir", outputDirectory},
		{"scale", "merge", scenarioPath, filepath.Join(outputDirectory, ResultFileName)},
	} {
		output, err := host.Command(t.Context(), "../../../bin/pathfrost-lab", arguments...).CombinedOutput()
		t.Logf("%s", output)
		if err != nil {
			t.Fatalf("%v: %v", arguments, err)
		}
	}
}
