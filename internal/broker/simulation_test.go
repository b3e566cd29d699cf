package broker

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// host is the truth about a simulated client or relay.
type host struct {
	actual, reported nat.Class
	// hasCollision marks a port-restricted router with the conntrack collision.
	hasCollision bool
	// isBroken marks a relay that answers and never connects.
	isBroken bool
}

// canConnect is the measured matrix for a client that offers: a client behind a
// colliding router fails with port-restricted relays.
func canConnect(client, relay host) bool {
	if client.hasCollision {
		client.actual = nat.Symmetric
	}
	return !relay.isBroken && nat.IsCompatible(client.actual, relay.actual)
}

// mix describes a population. Hosts that are neither open nor symmetric are port-restricted.
type mix struct {
	count                     int
	openShare, symmetricShare float64
	// Half of the mislabelled hosts report Unknown and half another class.
	mislabelledShare, collisionShare, brokenShare float64
}

func (m mix) drawHosts(random *rand.Rand) []host {
	hosts := make([]host, m.count)
	for index := range hosts {
		h := &hosts[index]
		switch position := (float64(index) + 0.5) / float64(m.count); {
		case position < m.openShare:
			h.actual = nat.Open
		case position < m.openShare+m.symmetricShare:
			h.actual = nat.Symmetric
		default:
			h.actual, h.hasCollision = nat.PortRestricted, random.Float64() < m.collisionShare
		}
		h.reported, h.isBroken = h.actual, random.Float64() < m.brokenShare
		if draw := random.Float64(); draw < m.mislabelledShare/2 {
			h.reported = nat.Unknown
		} else if draw < m.mislabelledShare {
			h.reported = (h.actual+nat.Class(random.IntN(2)))%3 + 1
		}
	}
	random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

// simulation drives real brokers with hosts whose pairs connect by canConnect.
type simulation struct {
	*testCluster
	clients, relays []host
	relayByAddress  map[netip.Addr]int
	testRelays      []*testRelay

	// countsMutex guards the counts.
	countsMutex                                       sync.Mutex
	matchCount, carriedCount, impossibleCount, served int
}

func newSimulation(c *testCluster, seed uint64, clients, relays mix) *simulation {
	random := rand.New(rand.NewPCG(seed, 3))
	s := &simulation{testCluster: c, clients: clients.drawHosts(random), relays: relays.drawHosts(random), relayByAddress: map[netip.Addr]int{}}
	for index, h := range s.relays {
		relay := c.newRelay(relayOptions{class: h.reported, capacity: 4, node: anyNode, answerDelay: 100 * time.Millisecond})
		s.testRelays, s.relayByAddress[relay.address] = append(s.testRelays, relay), index
		relay.start()
	}
	time.Sleep(time.Second)
	return s
}

// run starts every client within arrivalPeriod. Each holds a working match for
// holdDuration and then asks for another, until duration has passed.
func (s *simulation) run(arrivalPeriod, holdDuration, duration time.Duration) {
	deadline := time.Now().Add(duration)
	var clients sync.WaitGroup
	for index, h := range s.clients {
		client := s.newClient(h.reported, anyNode)
		clients.Go(func() {
			time.Sleep(arrivalPeriod * time.Duration(index) / time.Duration(len(s.clients)))
			for time.Now().Before(deadline) {
				if s.runMatch(client, h, holdDuration, deadline) {
					return
				}
			}
		})
	}
	clients.Wait()
}

// runMatch reports whether the client holds a working match at the deadline.
func (s *simulation) runMatch(client *testClient, h host, holdDuration time.Duration, deadline time.Time) bool {
	const holePunchingTimeout = 3 * time.Second
	answer, err := client.send(signaling.KindNew)
	if refusal, isRefusal := errors.AsType[*signaling.RefusedError](err); isRefusal {
		time.Sleep(refusal.RetryAfter)
		return false
	} else if err != nil {
		s.t.Error(err)
		return true
	}
	index := s.relayByAddress[getAnswerAddress(answer)]
	relay := s.testRelays[index]
	isCarrying := relay.connect(answer.Match) && canConnect(h, s.relays[index])
	isServed := isCarrying && time.Now().Add(holdDuration).After(deadline)
	s.countsMutex.Lock()
	s.matchCount++
	s.carriedCount += countIf(isCarrying)
	s.impossibleCount += countIf(!nat.CanConnect(h.reported, s.relays[index].reported))
	s.served += countIf(isServed)
	s.countsMutex.Unlock()
	if isServed {
		return true
	}
	if isCarrying {
		client.ReportOutcome(answer, signaling.ResultCarriedData)
		s.confirmMatch(answer.Match)
		time.Sleep(holdDuration)
	} else {
		time.Sleep(holePunchingTimeout)
		client.ReportOutcome(answer, signaling.ResultNoConnection)
	}
	relay.release(answer.Match)
	return false
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// getRandomSuccessShare returns the share of uniformly random pairs that connect.
func (s *simulation) getRandomSuccessShare() float64 {
	count := 0
	for _, client := range s.clients {
		for _, relay := range s.relays {
			count += countIf(canConnect(client, relay))
		}
	}
	return float64(count) / float64(len(s.clients)*len(s.relays))
}

// getMaximumMatching uses augmenting paths over the true connectivity.
func (s *simulation) getMaximumMatching() (size int) {
	holders := make([][]int, len(s.relays))
	var assign func(client int, visited []bool) bool
	assign = func(client int, visited []bool) bool {
		for relay := range s.relays {
			if visited[relay] || !canConnect(s.clients[client], s.relays[relay]) {
				continue
			}
			visited[relay] = true
			if len(holders[relay]) < 4 {
				holders[relay] = append(holders[relay], client)
				return true
			}
			for slot, holder := range holders[relay] {
				if assign(holder, visited) {
					holders[relay][slot] = client
					return true
				}
			}
		}
		return false
	}
	for client := range s.clients {
		size += countIf(assign(client, make([]bool, len(s.relays))))
	}
	return size
}

// getRandomMatching gives each client in turn a random free slot that works for it.
func (s *simulation) getRandomMatching(seed uint64) (size int) {
	random, isUsed := rand.New(rand.NewPCG(seed, 4)), make([]bool, 4*len(s.relays))
	for _, client := range s.clients {
		for _, slot := range random.Perm(len(isUsed)) {
			if !isUsed[slot] && canConnect(client, s.relays[slot/4]) {
				isUsed[slot], size = true, size+1
				break
			}
		}
	}
	return size
}

func TestMatchesCarryDataDespiteWrongClasses(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for _, test := range []struct {
		name                        string
		collisionShare, brokenShare float64
		minimum                     float64
	}{{"wrong_classes", 0, 0, 0.97}, {"also_collisions_and_broken_relays", 0.05, 0.05, 0.93}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			const seedCount = 3
			var matchCount, carriedCount, impossibleCount int
			var randomShare float64
			for seed := range uint64(seedCount) {
				runCluster(t, clusterOptions{nodeCount: 3, seed: seed}, func(c *testCluster) {
					s := newSimulation(c, seed,
						mix{count: 300, openShare: 0.10, symmetricShare: 0.18, mislabelledShare: 0.10, collisionShare: test.collisionShare},
						mix{count: 250, openShare: 0.10, symmetricShare: 0.10, mislabelledShare: 0.10, brokenShare: test.brokenShare})
					s.run(20*time.Second, 20*time.Second, 120*time.Second)
					matchCount, carriedCount, impossibleCount = matchCount+s.matchCount, carriedCount+s.carriedCount, impossibleCount+s.impossibleCount
					randomShare += s.getRandomSuccessShare() / seedCount
				})
			}
			share := float64(carriedCount) / float64(matchCount)
			t.Logf("%.1f%% of %d matches carried data; random matching: %.1f%%", 100*share, matchCount, 100*randomShare)
			if share < test.minimum || impossibleCount > 0 {
				t.Errorf("%.3f of the matches carried data and %d had impossible classes, expected at least %.2f and none", share, impossibleCount, test.minimum)
			}
		})
	}
}

func TestServedClientsApproachMaximumMatching(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for _, test := range []struct {
		name          string
		relayCount    int
		arrivalPeriod time.Duration
	}{{"ample_at_once", 250, 0}, {"ample_gradual", 250, 10 * time.Second}, {"tight", 80, 10 * time.Second}, {"short_at_once", 60, 0}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			const seed = 1
			runCluster(t, clusterOptions{nodeCount: 3, seed: seed}, func(c *testCluster) {
				s := newSimulation(c, seed, mix{count: 300, openShare: 0.10, symmetricShare: 0.18}, mix{count: test.relayCount, openShare: 0.05, symmetricShare: 0.10})
				s.run(test.arrivalPeriod, time.Hour, 25*time.Second)
				maximum := s.getMaximumMatching()
				c.t.Logf("served %d of a maximum of %d; random matching: %d", s.served, maximum, s.getRandomMatching(seed))
				if s.served*100 < maximum*95 || s.carriedCount != s.matchCount {
					c.t.Errorf("served %d of a maximum of %d, with %d failed matches", s.served, maximum, s.matchCount-s.carriedCount)
				}
			})
		})
	}
}
