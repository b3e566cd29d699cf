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
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestOwnerReportsAndReclaimsSlots(t *testing.T) {
	fulltier.Require(t)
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
			_, err := client.connect(path.NewMux(c.dialHop("bridge-1", token.NewKeys(c.Secrets.BridgeSecret).IssueMatchToken(token.SignedMatch{Match: match}, time.Now()))))
			require.NoError(t, err)
		}
		return client
	}
	restricted, open := signaling.GetRelayGroup(nat.PortRestricted, nat.IPv4), signaling.GetRelayGroup(nat.Open, nat.IPv4)
	withSpare, onOpenRelay := newClient(nat.PortRestricted, nat.PortRestricted), newClient(nat.Open)
	for _, owned := range c.nodes["bridge-1"].owner.sessions.listSessions() {
		// On loopback a short pause of the host makes a path suspect, and its session then rightly keeps the other.
		owned.session.SetBridgeOverloaded(true)
	}
	stream := withSpare.openStream()
	var expected feedback.Reclaimable
	expected[restricted][feedback.ReclaimSpare], expected[open][feedback.ReclaimByMove] = 1, 1
	require.WaitUntil(t, waitTimeout, "all matches are confirmed and counted", func() bool { return confirmedCount.Load() == 3 && lastReport.Load().Reclaimable == expected })

	for _, reclaim := range []feedback.Reclaim{{Kind: feedback.ReclaimSpare, Group: restricted}, {Kind: feedback.ReclaimSpare, Group: restricted}, {Kind: feedback.ReclaimByMove, Group: open}} {
		directives <- feedback.Directive{Reclaim: reclaim}
	}
	if notice := awaitMessage[control.Scarcity](onOpenRelay); notice != (control.Scarcity{MustReleaseOpenRelays: true}) {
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

// expireBrokerLink has brokerLinkTimeout pass without a report.
func (n *testNode) expireBrokerLink() {
	n.owner.reporter.mutex.Lock()
	defer n.owner.reporter.mutex.Unlock()
	n.owner.reporter.reportTime = time.Now().Add(-brokerLinkTimeout)
}

func TestEveryGenerationAnnouncesAMissingBrokerLink(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 1, nil)
	oldClient, _ := c.startChat("bridge-1")
	old := c.upgradeNode("bridge-1")
	newest := c.nodes["bridge-1"]
	newClient, _ := c.startChat("bridge-1")
	expectNotices := func(expected control.Scarcity) {
		t.Helper()
		for index, client := range []*testClient{oldClient, newClient} {
			if notice := awaitMessage[control.Scarcity](client); notice != expected {
				t.Fatalf("the client of generation %d got %+v, expected %+v", index, notice, expected)
			}
		}
	}
	// Each directive carries streamCount, so two changes of it show that a whole new one was applied.
	waitForDirective := func() {
		t.Helper()
		for _, change := range []int64{100, -100} {
			newest.owner.streamCount.Add(change)
			require.WaitUntil(t, waitTimeout, "the old generation has a directive", func() bool { return (old.otherUsage.Load().StreamCount >= 100) == (change > 0) })
		}
	}
	for _, expired := range []*testNode{newest, old} {
		expired.expireBrokerLink()
		waitForDirective()
	}
	if !old.owner.reporter.lacksBrokerLink(time.Now()) {
		t.Fatal("a directive of a generation without a broker link counted as a report")
	}
	expectNotices(control.Scarcity{LacksBrokerLink: true})

	broker := c.Nodes["broker-1"]
	go broker.Member.ServeLinks(t.Context(), broker.Listener, map[string]cluster.Handler{feedback.Protocol: func(_ context.Context, conn *cluster.Conn) { //nolint:errcheck // It ends with the test.
		_ = feedback.Serve(conn, func(feedback.Report) {}, nil)
	}})
	expectNotices(control.Scarcity{})
}
