package health

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// hostFault applies to all links and queries of one node.
type hostFault struct {
	delay, nameDelay time.Duration
	lossShare        float64
	hasNameError     bool
	// inboundLossShare costs only the peers' segments: a later acknowledgement replaces a lost one.
	inboundLossShare float64
}

// testNetwork runs two bridges, a broker and a probe. It must be used inside a synctest bubble.
type testNetwork struct {
	ctx     context.Context
	seed    uint64
	workers sync.WaitGroup

	// mutex guards the fields below, and each testLink's counters.
	mutex                  sync.Mutex
	monitors               map[string]*Monitor
	hostFaults             map[string]hostFault
	verdicts               map[string][]Fault
	queryCount, probeCount int
	refusesSessions        bool
}

// testLink measures as TCP would between two nodes.
type testLink struct {
	net.Conn
	network  *testNetwork
	from, to string
	counters tcpinfo.Counters
	// random belongs to one link, so that the order of goroutines changes no loss.
	random *rand.Rand
}

func (l *testLink) Write(data []byte) (int, error) {
	n := l.network
	n.mutex.Lock()
	from, to := n.hostFaults[l.from], n.hostFaults[l.to]
	n.probeCount++
	l.counters.SegmentCount++
	if l.random.Float64() < from.lossShare+to.lossShare+to.inboundLossShare {
		l.counters.RetransmitCount++
	} else {
		l.counters.DeliveredCount++
		l.counters.RoundTrip += (20*time.Millisecond + 2*(from.delay+to.delay) - l.counters.RoundTrip) / 8
		l.counters.QueueDelay = max(l.counters.RoundTrip-20*time.Millisecond, 0)
	}
	n.mutex.Unlock()
	return l.Conn.Write(data)
}

// startNetwork lets only bridge-1 resolve names for users.
func startNetwork(t *testing.T, seed uint64, bridgeCount int) *testNetwork {
	n := &testNetwork{ctx: t.Context(), seed: seed, monitors: map[string]*Monitor{}, hostFaults: map[string]hostFault{}, verdicts: map[string][]Fault{}}
	t.Cleanup(n.workers.Wait)
	nodes := []cluster.Node{{Name: "broker-1", Role: cluster.RoleBroker}, {Name: "probe-1", Role: cluster.RoleProbe}}
	for index := range bridgeCount {
		name := fmt.Sprint("bridge-", index+1)
		nodes = append(nodes, cluster.Node{Name: name, Role: cluster.RoleBridge})
		n.monitors[name] = NewMonitor(Options{
			ListPeers: func(role cluster.Role) []cluster.Node {
				return slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool { return node.Role != role || node.Name == name })
			},
			Dial: func(_ context.Context, node cluster.Node) (net.Conn, error) { return n.openLink(name, node.Name), nil },
			ReadCounters: func(conn net.Conn) (counters tcpinfo.Counters, _ bool) {
				n.runLocked(func() { counters = conn.(*testLink).counters })
				return counters, true
			},
			UsesNameServers: func() bool { return index == 0 },
			ProbeNameServers: func(ctx context.Context) bool {
				var fault hostFault
				n.runLocked(func() { fault, n.queryCount = n.hostFaults[name], n.queryCount+1 })
				return backoff.Sleep(ctx, 50*time.Millisecond+fault.nameDelay) == nil && !fault.hasNameError
			},
			TakesSessions: func() (takesSessions bool) {
				n.runLocked(func() { takesSessions = !n.refusesSessions })
				return takesSessions
			},
			OnChange: func(fault Fault) { n.runLocked(func() { n.verdicts[name] = append(n.verdicts[name], fault) }) },
		})
	}
	for _, monitor := range n.monitors {
		n.workers.Go(func() { monitor.Run(n.ctx) })
		time.Sleep(time.Duration(seed) * 37 * time.Millisecond)
	}
	time.Sleep(10 * time.Second)
	return n
}

func (n *testNetwork) runLocked(function func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	function()
}

func (n *testNetwork) openLink(from, to string) net.Conn {
	dialed, accepted := net.Pipe()
	if monitor := n.monitors[to]; monitor != nil {
		n.workers.Go(func() { monitor.ServeLink(accepted) })
	} else {
		n.workers.Go(func() { readFlags(accepted, func(byte) {}) })
	}
	return &testLink{Conn: dialed, network: n, from: from, to: to, random: rand.New(rand.NewPCG(n.seed, uint64(crc32.ChecksumIEEE([]byte(from+to)))))}
}

// applyFault returns the verdicts so far, after duration.
func (n *testNetwork) applyFault(fault hostFault, duration time.Duration, names ...string) (verdicts string) {
	n.runLocked(func() {
		for _, name := range names {
			n.hostFaults[name] = fault
		}
	})
	time.Sleep(duration)
	n.runLocked(func() { verdicts = fmt.Sprintf("%q", n.verdicts) })
	return verdicts
}

func runForEachFault(t *testing.T, run func(t *testing.T, n *testNetwork, fault hostFault, expected Fault)) {
	for fault, expected := range map[hostFault]Fault{
		{delay: 300 * time.Millisecond}: FaultDelay, {lossShare: 0.2}: FaultLoss,
		{nameDelay: 6 * time.Second}: FaultNameDelay, {hasNameError: true}: FaultNameDelay,
	} {
		for seed := range uint64(4) {
			synctest.Test(t, func(t *testing.T) { run(t, startNetwork(t, seed, 2), fault, expected) })
		}
	}
}

func TestOnlyFaultyBridgeIsImpairedUntilItRecovers(t *testing.T) {
	runForEachFault(t, func(t *testing.T, n *testNetwork, fault hostFault, expected Fault) {
		for _, duration := range []time.Duration{4 * time.Second, 30 * time.Second} {
			if verdicts := n.applyFault(fault, duration, "bridge-1"); verdicts != fmt.Sprintf(`map["bridge-1":[%q]]`, expected) {
				t.Fatalf("%+v: the verdicts after a further %v are %s", fault, duration, verdicts)
			}
		}
		if verdicts := n.applyFault(hostFault{}, 30*time.Second, "bridge-1"); verdicts != fmt.Sprintf(`map["bridge-1":[%q ""]]`, expected) {
			t.Fatalf("%+v: the verdicts after the fault are %s", fault, verdicts)
		}
	})
}

func TestNoBridgeIsImpairedWithoutABetterOne(t *testing.T) {
	for _, test := range []struct {
		faultyNames     []string
		refusesSessions bool
	}{{[]string{"bridge-1", "bridge-2"}, false}, {[]string{"broker-1"}, false}, {[]string{"bridge-1"}, true}} {
		runForEachFault(t, func(t *testing.T, n *testNetwork, fault hostFault, _ Fault) {
			n.runLocked(func() { n.refusesSessions = test.refusesSessions })
			if verdicts := n.applyFault(fault, 30*time.Second, test.faultyNames...); verdicts != "map[]" {
				t.Fatalf("%+v with %+v: the verdicts are %s", fault, test, verdicts)
			}
		})
	}
}

func TestSharedLossImpairsNoBridgeByChance(t *testing.T) {
	fulltier.Require(t)
	for seed := range uint64(27) {
		synctest.Test(t, func(t *testing.T) {
			if verdicts := startNetwork(t, seed, 2).applyFault(hostFault{lossShare: 0.12}, 10*time.Second, "bridge-1", "bridge-2"); verdicts != "map[]" {
				t.Errorf("seed %d: the verdicts are %s", seed, verdicts)
			}
		})
	}
}

func TestMeasurementTrafficIsBounded(t *testing.T) {
	const seconds = 100
	for bridgeCount, limits := range map[int][2]int{1: {probeBurst + sustainedProbeRate*(seconds+10), 0}, 2: {2 * (probeBurst + sustainedProbeRate*(seconds+10)), 2 * 4 * (seconds + 10)}} {
		synctest.Test(t, func(t *testing.T) {
			n := startNetwork(t, 1, bridgeCount)
			n.applyFault(hostFault{lossShare: 0.2, hasNameError: true}, seconds*time.Second, "bridge-1", "bridge-2")
			n.runLocked(func() {
				if n.probeCount > limits[0] || n.queryCount > limits[1] {
					t.Errorf("%d bridges sent %d probes and %d queries, expected at most %v", bridgeCount, n.probeCount, n.queryCount, limits)
				}
			})
		})
	}
}

func TestOnlyBridgeSeesTheQueueOfItsLinkOnItsReferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 1, 1)
		monitor := n.monitors["bridge-1"]
		for _, delay := range []time.Duration{0, 100 * time.Millisecond, 0} {
			monitor.SampleQueueDelays()
			n.applyFault(hostFault{delay: delay}, 200*time.Millisecond, "bridge-1")
			if delays := monitor.SampleQueueDelays(); len(delays) != 2 || slices.Min(delays) < delay || slices.Max(delays) > 4*delay+time.Millisecond {
				t.Errorf("with %v each way the queue delays are %v", delay, delays)
			}
		}
	})
}
