package broker

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/admission"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The nodes' links are real sockets, so this test runs on the real clock.
func TestRevokedNodeReleasesItsPolls(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	deployment := clustertest.New(t, clustertest.Options{Brokers: 2})
	for _, node := range deployment.Nodes {
		workers.Go(func() { _ = node.Member.Serve(ctx, node.Listener, nil) })
	}
	revoked, err := New(DefaultConfig(), deployment.Nodes["broker-2"].Member, telemetry.New(nil))
	require.NoError(t, err)
	workers.Go(func() { revoked.runCore(ctx) })
	c := &testCluster{nodes: []*testNode{{Broker: revoked, ctx: ctx}}}
	relay := signaling.NewRelay(&testTransport{cluster: c, address: netip.MustParseAddr("192.0.2.1")}, deployment.NewStore(), "")
	require.NoError(t, relay.Register(ctx))
	deployment.Publish(t, "broker-2")
	require.WaitUntil(t, 3*time.Minute, "the node knows that it is revoked", func() bool { return revoked.member.CheckMembership() != nil })
	for range 2 { // The first poll may be too old to be held.
		if result, err := relay.Poll(ctx, signaling.Poll{FreeSlots: 1, Capacity: 1}); err != nil || result.Age > signaling.MaxPollHold/2 {
			t.Errorf("the poll returned %v after %s, expected an empty reply at once", err, result.Age)
		}
	}
}

func TestTicketKeepsItsRankForTheGracePeriodAfterRevocations(t *testing.T) {
	t.Parallel()
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	deployment := clustertest.New(t, clustertest.Options{Brokers: 1, Bridges: 3})
	for _, node := range deployment.Nodes {
		workers.Go(func() { _ = node.Member.Serve(ctx, node.Listener, nil) })
	}
	b, err := New(DefaultConfig(), deployment.Nodes["broker-1"].Member, telemetry.New(nil))
	require.NoError(t, err)
	content := token.Ticket{Session: 1, IssuedAt: time.Now()}
	ticket, issueTime := b.getKeys().tokens.IssueTicket(content), b.readClock()
	for _, name := range []string{"bridge-2", "bridge-3"} {
		secret := b.getKeys().view.BridgeSecret
		deployment.Publish(t, name)
		require.WaitUntil(t, 3*time.Minute, "the secret changes", func() bool { return b.getKeys().view.BridgeSecret != secret })
	}
	expectPriority := func(ticket []byte, arrivalTime timing.Instant, expected admission.Priority) (replacement []byte) {
		t.Helper()
		job := admission.Job{Type: signaling.TypeOffer, ArrivedAt: arrivalTime}
		keys := b.getKeys().readClaim(&job, &signaling.Envelope{Claim: signaling.MakeOfferClaim([signaling.TicketSize]byte(ticket), signaling.NewOfferID())})
		if job.Priority != expected {
			t.Errorf("got priority %v, expected %v", job.Priority, expected)
		}
		return keys.IssueTicket(content)
	}
	replacement := expectPriority(ticket, issueTime+timing.Instant(65*time.Second), admission.PriorityResume)
	expectPriority(replacement, issueTime+timing.Instant(65*time.Second), admission.PriorityResume)
	expiryTime := b.readClock() + timing.Instant(ticketGracePeriod)
	expectPriority(ticket, expiryTime, admission.PriorityNew)
	expectPriority(replacement, expiryTime, admission.PriorityNew)
	expectPriority(b.getKeys().tokens.IssueTicket(content), expiryTime, admission.PriorityResume)
}

func TestRenewedTicketExpiresWithTheReplacedSecret(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		ticket := token.NewKeys(c.deployment.Secrets.BridgeSecret).IssueTicket(token.Ticket{Session: 1, IssuedAt: time.Now()})
		c.deployment.Publish(c.t, "bridge-3")
		withOldSecret, withNewSecret := c.newClient(nat.Symmetric, 0), c.newClient(nat.Symmetric, 0)
		withOldSecret.SetTickets([][]byte{ticket})
		withNewSecret.issueTickets(1)
		// Each client has one ticket, so each resume spends the renewal from the previous reply.
		requireResumePriority := func(client *testClient, isExpected bool) {
			c.t.Helper()
			client.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay)
			if hasPriority := !client.LacksResumePriority(); hasPriority != isExpected {
				c.t.Fatalf("resume priority is %t, expected %t", hasPriority, isExpected)
			}
		}
		for range 2 {
			requireResumePriority(withOldSecret, true)
			requireResumePriority(withNewSecret, true)
		}
		time.Sleep(ticketGracePeriod)
		requireResumePriority(withOldSecret, false)
		requireResumePriority(withNewSecret, true)
	})
}
