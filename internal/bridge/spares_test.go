package bridge

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/testutil/require"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
)

func TestOwnerReportsAndReleasesSlots(t *testing.T) {
	c := startCluster(t, 1, nil)
	var lastReport atomic.Pointer[feedback.Report]
	var confirmedCount, scarceGroups atomic.Int32
	broker, directives := c.Nodes["broker-1"], make(chan feedback.Directive, 16)
	go func() {
		_ = broker.Member.Serve(t.Context(), broker.Listener, map[string]cluster.Handler{feedback.Protocol: func(_ context.Context, conn *cluster.Conn) {
			_ = feedback.Serve(conn, func(report feedback.Report) {
				lastReport.Store(&report)
				confirmedCount.Add(int32(len(report.ConfirmedMatches)))
				directives <- feedback.Directive{ScarceGroups: signaling.GroupSet(scarceGroups.Load())}
			}, directives)
		}})
	}()
	require.WaitUntil(t, waitTimeout, "the owner reports to the broker", func() bool { return lastReport.Load() != nil })
	newClient := func(classes ...nat.Class) *testClient {
		client := c.newClient()
		for _, class := range classes {
			match := token.Match{ID: signaling.MatchID(signaling.NewOfferID()), RelayClass: class, RelayFamilies: nat.IPv4, IsMovable: class == nat.Open}
			_, err := client.connect(path.NewMux(c.dialHop("bridge-1", token.NewKeys(c.Secrets.BridgeSecret).IssueMatchToken(match, time.Now()))))
			require.NoError(t, err)
		}
		return client
	}
	restricted, open := signaling.GetRelayGroup(nat.PortRestricted, nat.IPv4), signaling.GetRelayGroup(nat.Open, nat.IPv4)
	withSpare, onOpenRelay := newClient(nat.PortRestricted, nat.PortRestricted), newClient(nat.Open)
	stream := withSpare.openStream()
	var expected feedback.Releasable
	expected[restricted][feedback.ReleaseSpare], expected[open][feedback.ReleaseByMove] = 1, 1
	require.WaitUntil(t, waitTimeout, "all matches are confirmed and counted", func() bool { return confirmedCount.Load() == 3 && lastReport.Load().Releasable == expected })

	for _, release := range []feedback.Release{{Kind: feedback.ReleaseSpare, Group: restricted}, {Kind: feedback.ReleaseSpare, Group: restricted}, {Kind: feedback.ReleaseByMove, Group: open}} {
		directives <- feedback.Directive{Release: release}
	}
	if notice := awaitMessage[control.Scarcity](onOpenRelay); notice != (control.Scarcity{LeavesOpenRelays: true}) {
		t.Errorf("the session on the open relay got %+v, expected to be asked to move", notice)
	}
	require.WaitUntil(t, waitTimeout, "the spare is closed", func() bool { return len(withSpare.Stats().Paths) == 1 })
	startEcho(t, stream, 1000)()
	if paths := withSpare.Stats().Paths; len(paths) != 1 || paths[0].Retiring || len(onOpenRelay.Stats().Paths) != 1 {
		t.Errorf("paths are %+v and %+v, expected each session to keep its last", paths, onOpenRelay.Stats().Paths)
	}
	for _, groups := range []int32{1 << restricted, 1 << open} {
		scarceGroups.Store(groups)
		if notice := awaitMessage[control.Scarcity](withSpare); notice != (control.Scarcity{IsScarce: groups == 1<<restricted}) {
			t.Errorf("with scarce groups %b the session on a port-restricted relay got %+v", groups, notice)
		}
	}
}
