package feedback

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/testutil/require"
)

// waitTimeout allows for a loaded two-core host.
const waitTimeout = 30 * time.Second

func TestEveryBrokerGetsReportsAndRevokedOneStopsCounting(t *testing.T) {
	deployment := clustertest.New(t, clustertest.Options{Brokers: 2, Bridges: 1})
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	match, load, confirmed := signaling.MatchID{9}, Load{SessionCount: 5, IsDraining: true}, make(chan Load, 2)
	for name, scarcity := range map[string]Scarcity{"broker-1": {nat.Open: 10, nat.Symmetric: 1}, "broker-2": {nat.Symmetric: 255}} {
		node := deployment.Nodes[name]
		workers.Go(func() {
			_ = node.Member.Serve(t.Context(), node.Listener, map[string]cluster.Handler{Protocol: func(_ context.Context, conn *cluster.Conn) {
				_ = Serve(conn, func(report Report) Scarcity {
					if slices.Contains(report.ConfirmedMatches, match) {
						confirmed <- report.Load
					}
					return scarcity
				})
			}})
		})
	}
	reporter := NewReporter(deployment.Nodes["bridge-1"].Member, func() Load { return load })
	workers.Go(func() { reporter.Run(t.Context()) })
	require.WaitUntil(t, waitTimeout, "both brokers reply", func() bool { return reporter.GetScarcity() == Scarcity{nat.Open: 10, nat.Symmetric: 255} })
	reporter.ConfirmMatch(match)
	if first, second := <-confirmed, <-confirmed; first != load || second != load {
		t.Errorf("brokers got loads %+v and %+v, expected %+v", first, second, load)
	}
	deployment.Publish(t, "broker-2")
	require.WaitUntil(t, waitTimeout, "only broker-1 counts", func() bool { return reporter.GetScarcity() == Scarcity{nat.Open: 10, nat.Symmetric: 1} })
}

func TestScarcityCoversNoneToAllSessions(t *testing.T) {
	for level, expected := range map[uint8]int{0: 0, 64: 64, 255: 256} {
		count := 0
		for sessionRank := range 256 {
			if (Scarcity{nat.Open: level}).IsScarce(nat.Open, uint8(sessionRank)) {
				count++
			}
		}
		if count != expected {
			t.Errorf("level %d covers %d of 256 ranks, expected %d", level, count, expected)
		}
	}
}

func FuzzReadReport(f *testing.F) {
	f.Add((&Report{Load{1, true, true}, []signaling.MatchID{{1}}}).marshal())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if report, err := readReport(bytes.NewReader(encoded)); err == nil {
			if again, err := readReport(bytes.NewReader(report.marshal())); err != nil || !reflect.DeepEqual(again, report) {
				t.Errorf("%+v became %+v with error %v", report, again, err)
			}
		}
	})
}
