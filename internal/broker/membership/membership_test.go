package membership

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
)

// Under random one-way cuts, no node may have a tenure beyond the lease within another node's
// exclusive duration.
func TestExclusiveDurationsNeverOverlapATenure(t *testing.T) {
	checkExclusiveDurations(t, 0, LeaseDuration)
}

// With heartbeats that are late as well, that holds for the tenures that allow an assignment.
func TestExclusiveDurationsHoldWithLateHeartbeats(t *testing.T) {
	checkExclusiveDurations(t, 3*MaxEchoAge, MaxEchoAge-1)
}

func checkExclusiveDurations(t *testing.T, maxDelay, maxOverlappingTenure time.Duration) {
	const nodeCount, tagCount = 3, 6
	names, exclusiveCount := []string{"a", "b", "c"}, 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var views [nodeCount]*Membership
		for index := range views {
			views[index] = New(names[index], BootID(index+1))
			views[index].SetNodes(names, 0)
		}
		var isCut [nodeCount][nodeCount]bool
		var delays, targetDelays [nodeCount][nodeCount]time.Duration
		var inTransit [nodeCount][nodeCount][]Heartbeat
		var lastAuthorityAt [tagCount][nodeCount]timing.Instant
		for step := 1; step < 1000; step++ {
			now := timing.Instant(step) * timing.Instant(HeartbeatInterval)
			if random.IntN(10) == 0 {
				isCut[random.IntN(nodeCount)][random.IntN(nodeCount)] = random.IntN(3) == 0
			}
			if maxDelay > 0 && random.IntN(20) == 0 {
				targetDelays[random.IntN(nodeCount)][random.IntN(nodeCount)] = time.Duration(random.IntN(2) * random.IntN(int(maxDelay)))
			}
			for sender, view := range views {
				for receiver, peer := range view.ListNodes() {
					if peer.IsExpired(now) {
						peer.MarkLost(now)
					}
					// A delay grows slowly enough that heartbeats keep arriving.
					delays[sender][receiver] = min(delays[sender][receiver]+HeartbeatInterval*3/4, targetDelays[sender][receiver])
					queue := inTransit[sender][receiver]
					if receiver != sender && !isCut[sender][receiver] {
						queue = append(queue, view.MakeHeartbeat(peer, now))
					}
					for ; len(queue) > 0 && now.Sub(queue[0].SentAt.At) >= delays[sender][receiver]; queue = queue[1:] {
						views[receiver].ApplyHeartbeat(views[receiver].FindPeer(names[sender]), &queue[0], now)
					}
					inTransit[sender][receiver] = queue
				}
			}
			for tag := range signaling.OfferTag(tagCount) {
				for index, view := range views {
					if tenure, _ := view.GetTenure(tag, now); tenure > maxOverlappingTenure {
						lastAuthorityAt[tag][index] = now
					}
				}
				for index, view := range views {
					duration := view.GetExclusiveDuration(tag, now)
					for other, authorityAt := range lastAuthorityAt[tag] {
						if duration > 0 && other != index && now.Sub(authorityAt) < duration {
							t.Fatalf("seed %d: node %d claims %s for tag %d, but node %d had authority %s ago", seed, index, duration, tag, other, now.Sub(authorityAt))
						}
					}
					if duration > time.Second {
						exclusiveCount++
					}
				}
			}
		}
	}
	if exclusiveCount == 0 {
		t.Error("no node ever had a majority")
	}
}
