package matching

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// cellRunCostFactor is the CPU time of a run with cells over that of one without. It divides -seeds.
const cellRunCostFactor = 3

func groupIntoCells(cluster Cluster, cellSize int) Cluster {
	cluster.Cells = map[string]cell.Number{}
	for index, name := range cluster.Brokers {
		cluster.Cells[name] = cell.Number(index / cellSize)
	}
	return cluster
}

// simAddress is the source of one requester's requests.
type simAddress struct {
	key          uint64
	requestCount int
}

// drawAddressKey returns the key of a requester's next request. An address that changes only once
// never leads back to the cell of the first request.
func (s *simulation) drawAddressKey(address *simAddress) uint64 {
	address.requestCount++
	if s.hasCells && address.requestCount <= s.addressCount {
		address.key = s.random.Uint64()
	}
	return address.key
}

// injectCellFault kills a whole cell, which then returns empty. Unless the faults are simCrashes,
// it may instead pause the cell, or cut it off in one or both directions.
func (s *simulation) injectCellFault() {
	start := s.random.IntN(len(s.nodes)/s.cellSize) * s.cellSize
	isInside := func(index int) bool { return index >= start && index < start+s.cellSize }
	duration, kind := s.drawDuration(100*time.Millisecond, drawOne(s.random, 2*time.Second, 8*time.Second)), s.random.IntN(6)
	if s.faults == simCrashes {
		kind %= 2
	}
	for _, node := range s.nodes[start : start+s.cellSize] {
		switch {
		case node.isDead:
		case kind < 2 && s.countRunningNodes() > 1:
			s.killNode(node, kind == 0)
			s.runAfter(duration, func() { s.startNode(node.index) })
		case kind == 2:
			s.pauseNode(node, duration)
		case kind > 2:
			for peer := range s.nodes {
				if !isInside(peer) && kind != 3 {
					s.cutLink(node.index, peer, duration)
				}
				if !isInside(peer) && kind != 4 {
					s.cutLink(peer, node.index, duration)
				}
			}
		}
	}
}

// TestAnsweredOfferSurvivesCrashesOfCells checks P4 to P7 while cells die and return empty, and
// while clients and relays move between cells from one request to the next.
func TestAnsweredOfferSurvivesCrashesOfCells(t *testing.T) {
	fulltier.Require(t)
	checkSurvival(t, simOptions{faults: simCrashes, hasCells: true})
}

// TestAnsweredOfferSurvivesFaultsOfCells adds pauses and partitions of nodes and of whole cells.
func TestAnsweredOfferSurvivesFaultsOfCells(t *testing.T) {
	fulltier.Require(t)
	checkSurvival(t, simOptions{faults: simSplits, hasCells: true})
}
