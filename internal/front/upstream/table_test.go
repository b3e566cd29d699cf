package upstream

import (
	"bytes"
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// signTable returns a broker's reply with the next table of operator. Two consecutive nodes form a
// cell, and cell 1 is in the region east.
func signTable(t *testing.T, operator *clustertest.Cluster, nodes ...*fakeNode) *[]byte {
	operator.SetPlacements(func(_ cluster.Role, index int) cluster.Placement {
		return cluster.Placement{Cell: cell.Number(index / 2), Region: []string{"west", "east"}[index/2], BrokerURL: "http://" + nodes[index].address}
	})
	operator.Sign(t)
	return new(frontgrant.MarshalTableReply(&cluster.View{Manifest: operator.Manifest}, operator.RootKey, 0))
}

func followTable(t *testing.T, balancer *Balancer, region, stateDirectory string) {
	ctx, cancel := context.WithCancel(context.Background())
	var follower sync.WaitGroup
	follower.Go(func() { balancer.FollowBrokerTable(ctx, region, stateDirectory) })
	t.Cleanup(func() { cancel(); follower.Wait() })
}

func waitForMembers(t *testing.T, balancer *Balancer, nodes ...*fakeNode) {
	require.WaitUntil(t, testTimeout, "the balancer has the nodes of the table", func() bool {
		members := balancer.listMembers()
		return members[len(members)-1].cell == 1 && slices.EqualFunc(members, nodes, func(m member, n *fakeNode) bool { return m.address == n.address && m.isResponsive() })
	})
}

// selectCells returns the cells that two requests from each of eight hosts of one /24 select.
func selectCells(balancer *Balancer, path string, prefix byte, isTried ...bool) (cells cell.Set, nodeCount int) {
	members, isSelected := slices.Clone(balancer.listMembers()), map[int]bool{}
	for index := range members {
		// A stall on a busy machine must not change the result.
		members[index].node = &node{}
		members[index].period.Store(newResponsivePeriod())
	}
	for host := range byte(16) {
		index := balancer.selectNode(members, append(isTried, make([]bool, len(members))...), &Request{Path: path, ClientAddress: netip.AddrFrom4([4]byte{11, 0, prefix, host / 2})})
		isSelected[index] = true
		cells.Add(members[index].cell)
	}
	return cells, len(isSelected)
}

// startCells returns a balancer in region that was configured with the first of two cells.
func startCells(t *testing.T, region string) *Balancer {
	balancer, nodes := startCluster(t, 2)
	for range 2 {
		added := &fakeNode{address: "127.0.0.1:0"}
		added.start(t)
		nodes = append(nodes, added)
	}
	reply := signTable(t, clustertest.New(t, clustertest.Options{Brokers: 4}), nodes...)
	nodes[0].tableReply.Store(reply)
	nodes[1].tableReply.Store(reply)
	followTable(t, balancer, region, "")
	waitForMembers(t, balancer, nodes...)
	expectEcho(t, balancer, signaling.RelayPath)
	return balancer
}

func TestPublishedTableAddsACellAndKeepsEachPrefixInOne(t *testing.T) {
	balancer := startCells(t, "")
	for _, path := range []string{signaling.ClientPath, signaling.RelayPath} {
		var reachedCells cell.Set
		for prefix := range byte(20) {
			cells, nodeCount := selectCells(balancer, path, prefix)
			if reachedCells |= cells; cells == cell.NewSet(0, 1) || nodeCount != 2 {
				t.Errorf("%s: one prefix reaches %d nodes of cells %b, expected both nodes of one", path, nodeCount, cells)
			}
		}
		if reachedCells != cell.NewSet(0, 1) {
			t.Errorf("%s: 20 prefixes reach cells %b, expected both", path, reachedCells)
		}
	}
}

func TestOffersOfOnePrefixReachEveryCellOnlyInAPartition(t *testing.T) {
	members := []member{{node: &node{}, cell: 0}, {node: &node{}, cell: 1}}
	for _, m := range members {
		m.period.Store(newResponsivePeriod())
	}
	// The front does not reach cell 2 either, so that one has failed.
	for unheardCells, expected := range map[cell.Set]bool{0: false, cell.NewSet(2): false, cell.NewSet(1): true} {
		var reachedCells cell.Set
		for index := range byte(32) {
			selectCell := func(requestType signaling.RequestType) cell.Number {
				claim := signaling.MakeOfferClaim([signaling.TicketSize]byte{}, signaling.OfferID{index})
				body := slices.Concat([]byte{signaling.ProtocolVersion, byte(requestType), 1, 1, 1, 1, byte(len(claim))}, claim, make([]byte, 100))
				request := &Request{Path: signaling.ClientPath, ClientAddress: netip.MustParseAddr("11.0.0.1"), Body: body, UnheardCells: unheardCells}
				return members[new(Balancer).selectNode(members, make([]bool, len(members)), request)].cell
			}
			if reachedCells.Add(selectCell(signaling.TypeOffer)); selectCell(signaling.TypeQuery) != selectCell(signaling.TypeOffer) {
				t.Errorf("UnheardCells %b: the query of offer %d goes to another cell", unheardCells, index)
			}
		}
		if (reachedCells == cell.NewSet(0, 1)) != expected {
			t.Errorf("UnheardCells %b: the offers reach the cells %b", unheardCells, reachedCells)
		}
	}
}

func TestRelaysStayInTheFrontsRegionAndClientsLeaveIt(t *testing.T) {
	balancer := startCells(t, "east")
	for _, test := range []struct {
		path     string
		isTried  []bool
		expected cell.Number
	}{
		{signaling.RelayPath, nil, 1}, {signaling.RelayPath, []bool{false, false, true, true}, 0},
		{signaling.ClientPath, nil, 0}, {signaling.ClientPath, []bool{true, true}, 1},
	} {
		for prefix := range byte(20) {
			if cells, _ := selectCells(balancer, test.path, prefix, test.isTried...); cells != cell.NewSet(test.expected) {
				t.Fatalf("%+v: the requests reach cells %b", test, cells)
			}
		}
	}
}

func TestRestartedFrontUsesTheSavedTableUnlessItsBrokersWereEdited(t *testing.T) {
	balancer, nodes := startCluster(t, 4)
	stateDirectory, reply := t.TempDir(), signTable(t, clustertest.New(t, clustertest.Options{Brokers: 4}), nodes...)
	startFront := func(configured *fakeNode) *Balancer {
		started := New([]string{configured.address}, balancer.logger)
		t.Cleanup(started.Close)
		followTable(t, started, "", stateDirectory)
		return started
	}
	nodes[0].tableReply.Store(reply)
	waitForMembers(t, startFront(nodes[0]), nodes...)
	require.WaitUntil(t, testTimeout, "the table is saved", func() bool {
		_, err := os.Stat(filepath.Join(stateDirectory, tableFileName))
		return err == nil
	})
	nodes[0].tableReply.Store(new([]byte))
	waitForMembers(t, startFront(nodes[0]), nodes...)

	edited := &tableFollower{Balancer: balancer, configuredAddresses: balancer.listAddresses()}
	if edited.loadTable(filepath.Join(stateDirectory, tableFileName)); edited.rootKey != nil {
		t.Error("a front with other brokers in its configuration trusts the saved root key")
	}
}

func TestOneBrokerCanNeitherReplaceNorRollBackTheTable(t *testing.T) {
	fulltier.Require(t)
	balancer, nodes := startCluster(t, 4)
	operator, forger := clustertest.New(t, clustertest.Options{Brokers: 4}), clustertest.New(t, clustertest.Options{Brokers: 4})
	seized := nodes[0]
	// expectIgnored lets the balancer finish one whole request to seized.
	expectIgnored := func(reply *[]byte) {
		seized.tableReply.Store(reply)
		count := seized.tableRequestCount.Load()
		require.WaitUntil(t, testTimeout, "two requests for the table", func() bool { return seized.tableRequestCount.Load() >= count+2 })
		if !slices.EqualFunc(balancer.listMembers(), nodes, func(m member, n *fakeNode) bool { return m.address == n.address }) {
			t.Fatal("the balancer adopted the table of a seized broker")
		}
	}
	var forged *[]byte
	for range 5 {
		forged = signTable(t, forger, seized, seized, seized, seized) // Its version is the highest.
	}
	outdated, current := signTable(t, operator, seized, seized, seized, seized), signTable(t, operator, nodes...)
	followTable(t, balancer, "", "")
	expectIgnored(forged)
	for _, honest := range nodes[1:] {
		honest.tableReply.Store(current)
	}
	waitForMembers(t, balancer, nodes...)
	expectIgnored(forged)
	expectIgnored(outdated)
}

func TestConfiguredBrokersReplaceATableThatOmitsThem(t *testing.T) {
	fulltier.Require(t)
	for name, areTableNodesDown := range map[string]bool{"responsive": false, "unreachable": true} {
		t.Run(name, func(t *testing.T) {
			balancer, configured := startCluster(t, 2)
			listed := make([]*fakeNode, 4)
			for index := range listed {
				listed[index] = &fakeNode{address: "127.0.0.1:0"}
				listed[index].start(t)
			}
			operator := clustertest.New(t, clustertest.Options{Brokers: 4})
			publishReply := func(reply *[]byte) {
				for _, node := range configured {
					node.tableReply.Store(reply)
				}
			}
			publishReply(signTable(t, operator, listed...))
			followTable(t, balancer, "", t.TempDir())
			waitForMembers(t, balancer, listed...)
			for _, node := range listed {
				node.isPaused.Store(areTableNodesDown)
			}
			// A copy of the operator directory that never had cells publishes.
			operator.SetPlacements(func(cluster.Role, int) cluster.Placement { return cluster.Placement{} })
			operator.Sign(t)
			publishReply(new(frontgrant.MarshalTableReply(&cluster.View{Manifest: operator.Manifest}, operator.RootKey, 0)))
			require.WaitUntil(t, testTimeout, "the balancer has the configured nodes", func() bool {
				return slices.EqualFunc(balancer.listMembers(), configured, func(m member, n *fakeNode) bool { return m.address == n.address && m.isResponsive() })
			})
			expectEcho(t, balancer, signaling.RelayPath)
		})
	}
}

func TestLargestReplyPassesTheStreamWindow(t *testing.T) {
	balancer, nodes := startCluster(t, 1)
	nodes[0].tableReply.Store(new(make([]byte, signaling.MaxReplySize)))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	response, err := balancer.Send(ctx, Request{Path: signaling.RelayPath, Body: frontgrant.MarshalTableRequest(0)})
	require.NoError(t, err)
	if len(response.Body) != signaling.MaxReplySize {
		t.Errorf("the reply has %d bytes, expected %d", len(response.Body), signaling.MaxReplySize)
	}
}

func TestFailedSaveOfTheTableIsRepeated(t *testing.T) {
	fulltier.Require(t)
	balancer, nodes := startCluster(t, 4)
	filePath, reply := filepath.Join(t.TempDir(), tableFileName), signTable(t, clustertest.New(t, clustertest.Options{Brokers: 4}), nodes...)
	require.NoError(t, os.MkdirAll(filepath.Join(filePath, "obstacle"), 0o700))
	for _, node := range nodes {
		node.tableReply.Store(reply)
	}
	followTable(t, balancer, "", filepath.Dir(filePath))
	waitForMembers(t, balancer, nodes...)
	count := nodes[0].tableRequestCount.Load()
	require.WaitUntil(t, testTimeout, "the next request for the table", func() bool { return nodes[0].tableRequestCount.Load() > count })
	require.NoError(t, os.RemoveAll(filePath))
	require.WaitUntil(t, testTimeout, "the table is saved", func() bool {
		content, _ := os.ReadFile(filePath)
		return bytes.HasSuffix(content, *reply)
	})
}

func TestEmptyTableBindsNoFrontToItsDeployment(t *testing.T) {
	balancer, nodes := startCluster(t, 4)
	publishReply := func(reply *[]byte) {
		for _, node := range nodes {
			node.tableReply.Store(reply)
		}
	}
	first := clustertest.New(t, clustertest.Options{Brokers: 4})
	publishReply(new(frontgrant.MarshalTableReply(&cluster.View{Manifest: first.Manifest}, first.RootKey, 0)))
	followTable(t, balancer, "", t.TempDir())
	require.WaitUntil(t, testTimeout, "two requests for the table at each node", func() bool {
		return !slices.ContainsFunc(nodes, func(node *fakeNode) bool { return node.tableRequestCount.Load() < 2 })
	})
	publishReply(signTable(t, clustertest.New(t, clustertest.Options{Brokers: 4}), nodes...))
	waitForMembers(t, balancer, nodes...)
}
