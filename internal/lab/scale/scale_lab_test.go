//go:build lab

package scale

import (
	"path/filepath"
	"testing"
	"time"
)

func TestShippedScenariosParse(t *testing.T) {
	paths, _ := filepath.Glob("../../../lab/scale/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no scenario was found")
	}
	for _, path := range paths {
		if _, err := ReadScenario(path, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestSmallRunOnOneHostKeepsThePromises(t *testing.T) {
	plan, err := ReadScenario("../../../lab/scale/operator-load.yaml", []string{
		"scale=0.001", "duration=35s", "faults=[]", "phases=[{name: steady, start: 0s}]",
		"relays.0.start=0s", "relays.0.lifetime=half-life(20s)", "relays.0.nat={open: 50%, port-restricted: 50%}", "relays.1.start=0s", "clients.0.start=1s..4s",
		"expect={steady.stall.count: {min: 5}, streams.broken.other_owner: {max: 0}, clients.symmetric.measured_as.symmetric: {min: 1}, steady.payload_mbit: {min: 0.5}}",
	})
	if err != nil {
		t.Fatal(err)
	}
	loopback, outputDirectory := []string{"127.0.0.1"}, t.TempDir()
	options := HostOptions{
		DeploymentDirectory: filepath.Join(outputDirectory, "deployment"), Address: loopback[0], Start: time.Now().Add(3 * time.Second),
		Executable: "../../../bin/pathfrost", OutputDirectory: outputDirectory,
	}
	hosts := Hosts{Fronts: loopback, Brokers: loopback, Bridges: []string{loopback[0], loopback[0]}, Probes: loopback, Clients: loopback, Relays: loopback, BasePort: 9700}
	if err := Prepare(hosts, nil, options.DeploymentDirectory); err != nil {
		t.Fatal(err)
	}
	if err := RunHost(t.Context(), plan, options); err != nil {
		t.Fatal(err)
	}
	merged, err := Merge("small", plan, []string{filepath.Join(outputDirectory, ResultFileName)})
	if err != nil {
		t.Fatal(err)
	}
	for _, problem := range merged.ListProblems() {
		t.Error(problem)
	}
}
