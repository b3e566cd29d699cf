package bridgeload

import (
	"maps"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func readOperatorLoad(t *testing.T) *scenario.Scenario {
	population, err := readPopulation("../../../lab/scale/operator-load.yaml")
	require.NoError(t, err)
	return population
}

func TestUsersHaveTheScenariosExactShares(t *testing.T) {
	countsByRate := map[float64]int{}
	for _, u := range drawUsers(readOperatorLoad(t), 4000, defaultPathCount) {
		countsByRate[u.workload.Rate.Draw(u.random, 0)]++
	}
	if expected := (map[float64]int{0: 2400, 8000: 1000, 30_000: 560, 320_000: 40}); !maps.Equal(countsByRate, expected) {
		t.Errorf("user counts by rate are %v, expected %v", countsByRate, expected)
	}
}

func TestRunMeasuresRealProcesses(t *testing.T) {
	fulltier.Require(t)
	if runtime.GOOS != "linux" {
		t.Skip("the host's load is read from /proc")
	}
	binary := filepath.Join(t.TempDir(), "pathfrost")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "pathfrost.org/pathfrost/cmd/pathfrost").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	scenario := Scenario{Population: readOperatorLoad(t), IdleSessions: 2, BareSessions: 2, LinkedSessions: 2, Rates: []uint32{30_000, 500_000}}
	result, err := Run(t.Context(), scenario, Options{Binary: binary, Cores: 2, Duration: time.Second, IsForwarded: true, UserCount: 20, SurgeCount: 1, ArrivalCount: 2})
	if err != nil || result.SessionCount != 28 || result.MessageRateOut == 0 || result.SteadyDelays.Chunk.P99 == 0 || result.Burst.Arrival.P99 == 0 || len(result.Nodes) != 2 || result.MegabitsPerSecond == 0 {
		t.Fatalf("result %+v, error %v", result, err)
	}
}

func TestOnlyAFigureAboveItsTargetIsAMiss(t *testing.T) {
	scenario := Scenario{Name: "bulk", MaxCPUSecondsPerGB: 5}
	if err := scenario.checkTargets(NodeResult{CPUSecondsPerGB: 5, KiBPerSession: 1000}); err != nil {
		t.Error(err)
	}
	if scenario.checkTargets(NodeResult{CPUSecondsPerGB: 5.1}) == nil {
		t.Error("5.1 CPU s/GB met a target of 5")
	}
}
