package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func TestInvalidConfigNamesTheCause(t *testing.T) {
	for expected, config := range map[string]client.Config{
		"no link":      {},
		"pathfrost://": {Link: "https://example.test"},
		"incomplete":   {Link: "pathfrost://aaaaaaaa"},
		"MaxMatches":   {MaxMatches: 5},
		"NATClass":     {NATClass: "closed"},
		"IdleTimeout":  {IdleTimeout: -1},
	} {
		if _, err := client.New(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New returned %v, expected an error with %q", err, expected)
		}
	}
}

func TestConnectionsShareOneSessionAndReportExitErrors(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 2)
	cluster.StartRelays(2)
	c := startClient(t, cluster, client.Config{})
	c.waitForStatus("it connects without a dial", func(status client.Status) bool { return status.State == client.StateConnected })
	first, second := c.dialEcho(), c.dialEcho()
	checkEcho(t, first, 1<<20)
	if err := second.(*client.Conn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if _, err := second.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read after half-close returned %v, expected EOF", err)
	}
	if status := c.Status(); len(c.findEvents("session_created")) != 1 || status.BytesSent < 1<<20 || status.BytesReceived < 1<<20 {
		t.Fatalf("expected one session and at least 1 MiB used each way: %+v", status)
	}
	_, err := c.DialContext(t.Context(), "tcp", "127.0.0.1:25")
	if openErr, isRejected := errors.AsType[*client.OpenError](err); !isRejected || openErr.Code != client.CodeDenied {
		t.Fatalf("dial of a denied port returned %v", err)
	}
	_ = c.Close()
	if _, err := first.Read(make([]byte, 1)); !errors.Is(err, client.ErrBroken) {
		t.Fatalf("read after Close returned %v, expected ErrBroken", err)
	}
	if _, err := c.DialContext(t.Context(), "tcp", cluster.EchoAddress); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("dial after Close returned %v, expected net.ErrClosed", err)
	}
}

func TestConnectionSurvivesEveryRelayLeaving(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 2)
	relays := cluster.StartRelays(2)
	c := startClient(t, cluster, client.Config{})
	conn := c.dialEcho()
	for range 3 {
		c.waitForStatus("it holds a spare", func(status client.Status) bool { return status.RelayCount == 2 })
		leaving := relays
		relays = cluster.StartRelays(2)
		for _, name := range leaving {
			cluster.Stop(name)
			checkEcho(t, conn, 10_000)
		}
	}
	if count := len(c.findEvents("session_created")); count != 1 {
		t.Fatalf("%d sessions were created, expected 1", count)
	}
}

func TestMeteredClientTakesNoSpareAndIdleClientReleasesItsRelay(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(4)
	c := startClient(t, cluster, client.Config{Metered: true, IdleTimeout: time.Second})
	conn := c.dialEcho()
	time.Sleep(2 * time.Second)
	checkEcho(t, conn, 100)
	if slices.ContainsFunc(c.findEvents("offer_sent"), func(event map[string]string) bool { return event["kind"] == "spare" }) {
		t.Fatal("a metered client requested a spare")
	}
	_ = conn.Close()
	c.waitForStatus("every match has ended", func(status client.Status) bool {
		return status.State == client.StateIdle && len(c.findEvents("match_ended")) == len(c.findEvents("offer_matched"))
	})
	c.dialEcho()
}

func TestDrainingOwnerKeepsOldConnectionsOnly(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, 2)
	cluster.StartRelays(3)
	c := startClient(t, cluster, client.Config{})
	old, owner := c.dialEcho(), c.getOwner()
	var drain sync.WaitGroup
	cluster.WaitForIdleBridges()
	drain.Go(cluster.GetStopFunc(owner))
	c.waitForSuccessor()
	fresh := c.dialEcho()
	if c.getOwner() == owner {
		t.Fatalf("the second session is on the draining %s", owner)
	}
	checkEcho(t, old, 100_000)
	_ = old.Close()
	drain.Wait()
	checkEcho(t, fresh, 100_000)
}

func TestDrainNeedsNoFreeSlot(t *testing.T) {
	t.Parallel()
	for name, bridgeCount := range map[string]int{"another bridge": 2, "the only bridge": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clienttest.Start(t, bridgeCount)
			cluster.StartRelays(1)
			c := startClient(t, cluster, client.Config{})
			old, owner := c.dialEcho(), c.getOwner()
			// Without a front the client can get no other match.
			cluster.Stop(cluster.Spec.Fronts[0].Name)
			var drain sync.WaitGroup
			defer drain.Wait()
			defer c.Close()
			cluster.WaitForIdleBridges()
			drain.Go(cluster.GetStopFunc(owner))
			c.waitForStatus("a second session starts", func(status client.Status) bool { return status.SessionCount == 2 })
			checkEcho(t, c.dialEcho(), 100_000)
			checkEcho(t, old, 100_000)
			if bridgeCount > 1 {
				c.waitForSuccessor()
			}
			if hasMoved := c.getOwner() != owner; hasMoved != (bridgeCount > 1) {
				t.Fatalf("the newest session is on %s, and %s drains", c.getOwner(), owner)
			}
		})
	}
}

func TestRevokedOwnerBreaksItsConnections(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, 2)
	relay := cluster.StartRelays(1)[0]
	c := startClient(t, cluster, client.Config{})
	conn, owner := c.dialEcho(), c.getOwner()
	cluster.Spec.Bridges = slices.DeleteFunc(cluster.Spec.Bridges, func(node deployment.Node) bool { return node.Name == owner })
	cluster.PublishSpec()
	// A revoked node tells nobody, so the directory comes with the next answer.
	cluster.StartRelays(1)
	cluster.Stop(relay)
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, client.ErrBroken) {
		t.Fatalf("read returned %v, expected ErrBroken", err)
	}
	c.dialEcho()
	if c.getOwner() == owner {
		t.Fatalf("the new session is on the revoked %s", owner)
	}
}

func TestStatusNamesEmptyPoolAndDialReportsIt(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	c := startClient(t, cluster, client.Config{})
	c.waitForStatus("the broker refuses", func(status client.Status) bool { return status.FailedStage == client.StageBroker })
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := c.DialContext(ctx, "tcp", cluster.EchoAddress)
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "no volunteer relay") {
		t.Fatalf("dial returned %v, expected a timeout that names the empty pool", err)
	}
	cluster.StartRelays(1)
	c.dialEcho()
}

func TestManyClientsShareOneProcess(t *testing.T) {
	fulltier.Require(t)
	cluster := clienttest.Start(t, 2)
	cluster.StartRelays(10)
	var clients []*testClient
	for range 24 {
		clients = append(clients, startClient(t, cluster, client.Config{MaxMatches: 1}))
	}
	for _, c := range clients {
		c.dialEcho()
	}
}
