package bridgeload

import (
	"bytes"
	"errors"
	"io"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"
)

func TestVerifierDetectsLostAndChangedBytes(t *testing.T) {
	source, request := newTraffic(nil), streamRequest{Offset: patternPeriod - 10}
	stream := slices.Concat(source.pattern[request.Offset:patternPeriod], source.pattern[:200_000])
	if err := source.verifyPattern(bytes.NewReader(stream), request); !errors.Is(err, io.EOF) || source.verifiedBytes.Load() != int64(len(stream)) {
		t.Fatalf("error %v after %d bytes", err, source.verifiedBytes.Load())
	}
	for _, damaged := range [][]byte{slices.Concat(stream[:1000], stream[2000:]), append(slices.Clone(stream[:150_000]), ^stream[150_000])} {
		if err := source.verifyPattern(bytes.NewReader(damaged), request); !errors.Is(err, errWrongBytes) {
			t.Errorf("error is %v, expected errWrongBytes", err)
		}
	}
}

func TestRunMeasuresRealProcesses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the host's load is read from /proc")
	}
	binary := filepath.Join(t.TempDir(), "pathfrost")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "pathfrost.org/pathfrost/cmd/pathfrost").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	scenario := Scenario{IdleSessions: 2, BareSessions: 2, LinkedSessions: 2, Rates: []uint32{30_000, 500_000}}
	result, err := Run(t.Context(), scenario, Options{Binary: binary, Cores: 2, Duration: time.Second, IsForwarded: true})
	if err != nil || result.SessionCount != 8 || len(result.Nodes) != 2 || result.MegabitsPerSecond == 0 {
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
