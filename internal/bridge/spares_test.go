package bridge

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/testutil/require"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/session"
)

func TestScarcityClosesSparesAndMatchesAreConfirmed(t *testing.T) {
	c := startCluster(t, 2, nil)
	var isScarce atomic.Bool
	var confirmedCount atomic.Int32
	broker := c.Nodes["broker-1"]
	go func() {
		_ = broker.Member.Serve(t.Context(), broker.Listener, map[string]cluster.Handler{feedback.Protocol: func(_ context.Context, conn *cluster.Conn) {
			_ = feedback.Serve(conn, func(report feedback.Report) (scarcity feedback.Scarcity) {
				confirmedCount.Add(int32(len(report.ConfirmedMatches)))
				if scarcity[nat.Unknown] = 1; isScarce.Load() {
					scarcity[nat.Symmetric] = 255
				}
				return scarcity
			})
		}})
	}()
	require.WaitUntil(t, waitTimeout, "the owner has a link to the broker", func() bool { return c.nodes["bridge-1"].reporter.GetScarcity()[nat.Unknown] == 1 })
	newClient := func(class nat.Class) *testClient {
		client := c.newClient()
		require.NoError(t, client.SendControl(control.Marshal(control.Hello{Class: uint8(class)})))
		client.addPath("bridge-1")
		client.addPath("bridge-2")
		return client
	}
	scarce, unaffected := newClient(nat.Symmetric), newClient(nat.Open)
	stream := scarce.openStream()
	require.WaitUntil(t, waitTimeout, "all matches are confirmed", func() bool { return confirmedCount.Load() >= 4 })
	isScarce.Store(true)
	for !awaitMessage[control.Scarcity](scarce).IsScarce {
	}
	require.WaitUntil(t, waitTimeout, "the spare is closed", func() bool { return len(scarce.Stats().Paths) == 1 })
	time.Sleep(2 * maintenanceInterval)
	startEcho(t, stream, 1000)()
	if len(scarce.Stats().Paths) != 1 || len(unaffected.Stats().Paths) != 2 || confirmedCount.Load() != 4 {
		t.Errorf("%d and %d paths, %d confirmations", len(scarce.Stats().Paths), len(unaffected.Stats().Paths), confirmedCount.Load())
	}
	isScarce.Store(false)
	if awaitMessage[control.Scarcity](scarce).IsScarce {
		t.Error("the end of the shortage was not announced")
	}
}

func TestOnlyHealthyMatchIsNeverASpare(t *testing.T) {
	listPaths := func() []session.PathStats {
		return []session.PathStats{{Verified: true, Suspect: true, SendRate: 900}, {SendRate: 900}, {Verified: true, Retiring: true, SendRate: 900}, {Verified: true}}
	}
	if spares := selectSpares(listPaths()); len(spares) != 0 {
		t.Errorf("spares are %v", spares)
	}
	if spares := selectSpares(append(listPaths(), session.PathStats{Verified: true, SendRate: 1})); len(spares) != 1 || spares[0].SendRate != 0 {
		t.Errorf("spares are %v, expected the idle path", spares)
	}
}
