package client_test

import (
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func isSTUNServer(cluster *clienttest.Cluster, peer net.Addr) bool {
	return slices.Contains(cluster.Spec.Probes[0].STUNListen, peer.String())
}

func TestConnectsWithoutSTUN(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(1)
	network := &filteredNetwork{}
	network.setFilter(func(peer net.Addr, _ int) bool { return isSTUNServer(cluster, peer) })
	c := startClient(t, cluster, client.Config{Network: network})
	c.dialEcho()
	if c.Status().NATClass != "unknown" {
		t.Fatalf("NAT class is %s without STUN", c.Status().NATClass)
	}
}

func TestBlockedUDPIsReportedAndStopsTakingSlots(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(3)
	network := &filteredNetwork{}
	network.setFilter(func(net.Addr, int) bool { return true })
	c := startClient(t, cluster, client.Config{Network: network})
	c.waitForStatus("attempts end at STUN", func(status client.Status) bool { return status.FailedStage == client.StageSTUN })
	if status, count := c.Status(), len(c.findEvents("offer_matched")); !status.IsUDPBlocked || !strings.Contains(status.Message, "UDP") || count != 2 {
		t.Fatalf("took %d slots, expected 2; status %+v", count, status)
	}
	network.setFilter(nil)
	c.dialEcho()
}

func TestConnectsThroughATCPRelayWithoutUDP(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartTCPRelays(2)
	network := &filteredNetwork{}
	network.setFilter(func(net.Addr, int) bool { return true })
	c := startClient(t, cluster, client.Config{Network: network})
	c.waitForStatus("it has a relay", func(status client.Status) bool { return status.RelayCount > 0 })
	const size = 1 << 20
	checkEcho(t, c.dialEcho(), size)
	if status := c.Status(); status.BytesSent < size || status.BytesReceived < size {
		t.Fatalf("the status counts %d bytes sent and %d received, expected at least %d of each", status.BytesSent, status.BytesReceived, size)
	}
}

func TestRelaysThatDropLargePacketsAreReplaced(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(5)
	// The first three data channels pass 2 KB, and then only small packets.
	var mutex sync.Mutex
	byteCounts := map[int]int{}
	network := &filteredNetwork{}
	network.setFilter(func(peer net.Addr, size int) bool {
		mutex.Lock()
		defer mutex.Unlock()
		port := peer.(*net.UDPAddr).Port
		if isSTUNServer(cluster, peer) || (byteCounts[port] == 0 && len(byteCounts) == 3) {
			return false
		}
		byteCounts[port] += size
		return byteCounts[port] > 2000 && size > 300
	})
	c := startClient(t, cluster, client.Config{Network: network})
	checkEcho(t, c.dialEcho(), 1<<20)
	clienttest.WaitUntil(t, "a failure is reported", func() bool { return len(c.findEvents("match_failed")) > 0 })
}

func TestConnectionSurvivesSilentLossOfAllRelays(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 2)
	cluster.StartRelays(4)
	var mutex sync.Mutex
	isBlocked := map[string]bool{}
	network := &filteredNetwork{}
	network.setFilter(func(peer net.Addr, _ int) bool {
		mutex.Lock()
		defer mutex.Unlock()
		isBlocked[peer.String()] = isBlocked[peer.String()] && !isSTUNServer(cluster, peer)
		return isBlocked[peer.String()]
	})
	c := startClient(t, cluster, client.Config{Network: network})
	conn := c.dialEcho()
	for range 2 {
		mutex.Lock()
		for peer := range isBlocked {
			isBlocked[peer] = true
		}
		mutex.Unlock()
		checkEcho(t, conn, 100_000)
	}
}

// publishNewFront replaces the only front, and returns the old one's name.
func publishNewFront(t *testing.T, cluster *clienttest.Cluster) string {
	t.Helper()
	var ports deployment.PortAllocator
	old := cluster.Spec.Fronts[0]
	cluster.Spec.Fronts = []deployment.Front{{Node: deployment.Node{Name: "front-new", URL: "https://" + ports.AllocateAddress()}, Host: old.Host}}
	cluster.PublishSpec()
	t.Cleanup(func() { _ = ports.Release() })
	if err := ports.Err(); err != nil {
		t.Fatal(err)
	}
	cluster.StartFront("front-new")
	return old.Name
}

func TestDirectoryArrivesOverSessionAndIsSaved(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(1)
	stateDirectory := t.TempDir()
	c := startClient(t, cluster, client.Config{Link: cluster.GetLink().String(), StateDirectory: stateDirectory, Metered: true})
	c.dialEcho()
	cluster.Stop(cluster.Spec.Fronts[0].Name)
	publishNewFront(t, cluster)
	c.waitForStatus("the directory arrives", func(status client.Status) bool { return status.DirectoryVersion == cluster.GetLink().MinVersion })
	_ = c.Close()

	cluster.StartRelays(1)
	startClient(t, cluster, client.Config{StateDirectory: stateDirectory}).dialEcho()
}

func TestFreshLinkUnblocksRunningClient(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	oldLink := cluster.GetLink().String()
	cluster.Stop(publishNewFront(t, cluster))
	cluster.StartRelays(1)
	c := startClient(t, cluster, client.Config{Link: oldLink})
	c.waitForStatus("the front fails", func(status client.Status) bool { return status.FailedStage == client.StageFront })
	if isNewer, err := c.SetLink(oldLink); isNewer || err != nil {
		t.Fatalf("SetLink of the old link returned %v, %v", isNewer, err)
	}
	if isNewer, err := c.SetLink("new link: " + cluster.GetLink().String()); !isNewer || err != nil {
		t.Fatalf("SetLink of the fresh link returned %v, %v", isNewer, err)
	}
	c.dialEcho()
}
