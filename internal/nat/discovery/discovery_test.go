package discovery_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/probe/nattest"
)

// The tests run in virtual time, so durations are exact.

const roundTrip = 100 * time.Millisecond

func listSilentServers() []string { return []string{"198.19.0.1:3478", "198.19.0.2:3478"} }

func newDiscoverer(host stunsocket.Network, stateDirectory string, servers ...[]string) *discovery.Discoverer {
	return discovery.New(discovery.Config{
		Network: host, StateDirectory: stateDirectory, GetServers: func() []string { return slices.Concat(servers...) },
	})
}

func checkGather(t *testing.T, discoverer *discovery.Discoverer, hasMapping bool, expectedDuration time.Duration) {
	t.Helper()
	socket, err := discoverer.OpenSocket()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	start := time.Now()
	addresses := discoverer.Gather(t.Context(), socket)
	if time.Since(start) != expectedDuration || addresses.Mapped.IsValid() != hasMapping || addresses.IsTranslated != hasMapping || len(addresses.Local) != 1 {
		t.Errorf("gathered %+v in %v, expected mapping %v in %v", addresses, time.Since(start), hasMapping, expectedDuration)
	}
}

func TestGatherFailsOverAndRemembersAcrossRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, stateDirectory := nattest.New(t, roundTrip), t.TempDir()
		host, working := internet.AddHost(nat.PortRestricted), internet.AddProbe(false).ListSTUNServers()
		internet.Start()
		discoverer := newDiscoverer(host, stateDirectory, listSilentServers()[:1], working)
		checkGather(t, discoverer, true, 250*time.Millisecond+roundTrip)
		checkGather(t, discoverer, true, roundTrip)
		checkGather(t, newDiscoverer(host, stateDirectory, listSilentServers(), working), true, roundTrip)
		checkGather(t, newDiscoverer(host, "", []string{"unknown.invalid:3478"}, working), true, roundTrip)

		readOnlyDirectory := t.TempDir()
		checkGather(t, discovery.New(discovery.Config{
			Network: host, StateDirectory: readOnlyDirectory, IsReadOnly: true, GetServers: func() []string { return working },
		}), true, roundTrip)
		if entries, err := os.ReadDir(readOnlyDirectory); len(entries) > 0 || err != nil {
			t.Errorf("a read-only state directory has %v, with error %v", entries, err)
		}

		// A remembered server that the directory no longer lists is not used.
		blocked := newDiscoverer(host, stateDirectory, listSilentServers())
		checkGather(t, blocked, false, 2*time.Second)
		checkGather(t, blocked, false, 600*time.Millisecond)
	})
}

func TestClassify(t *testing.T) {
	for _, class := range []nat.Class{nat.Open, nat.PortRestricted, nat.Symmetric} {
		synctest.Test(t, func(t *testing.T) {
			internet := nattest.New(t, roundTrip)
			host, withAlternate := internet.AddHost(class), internet.AddProbe(true).ListSTUNServers()
			plain := slices.Concat(internet.AddProbe(false).ListSTUNServers(), internet.AddProbe(false).ListSTUNServers())
			internet.Start()
			for _, each := range []struct {
				servers     []string
				expected    nat.Class
				expectedErr error
			}{
				{withAlternate, class, nil},
				{slices.Concat(listSilentServers(), withAlternate), class, nil},
				{plain, max(class, nat.PortRestricted), nil},
				{[]string{plain[0], plain[0]}, nat.Unknown, discovery.ErrInconclusive},
				{listSilentServers(), nat.Unknown, discovery.ErrNoResponse},
				{nil, nat.Unknown, discovery.ErrNoResponse},
			} {
				if actual, err := newDiscoverer(host, "", each.servers).Classify(t.Context()); actual != each.expected || !errors.Is(err, each.expectedErr) {
					t.Errorf("%v with %v: class is %v with error %v, expected %v", class, each.servers, actual, err, each.expected)
				}
			}
		})
	}
}

func TestClassIsReadyWithTheFirstMapping(t *testing.T) {
	for _, class := range []nat.Class{nat.PortRestricted, nat.Symmetric} {
		synctest.Test(t, func(t *testing.T) {
			internet := nattest.New(t, roundTrip)
			discoverer := newDiscoverer(internet.AddHost(class), "", internet.AddProbe(true).ListSTUNServers(), internet.AddProbe(false).ListSTUNServers())
			internet.Start()
			start := time.Now()
			go discoverer.Run(t.Context(), discovery.Callbacks{})
			checkGather(t, discoverer, true, roundTrip)
			if actual := discoverer.WaitForClass(t.Context()); actual != class || time.Since(start) != roundTrip {
				t.Errorf("class is %v after %v, expected %v after one round trip", actual, time.Since(start), class)
			}
		})
	}
}

func TestRunRetriesAfterFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet := nattest.New(t, roundTrip)
		discoverer := newDiscoverer(internet.AddHost(nat.Open), "", internet.AddProbe(true).ListSTUNServers())
		start := time.Now()
		internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return time.Since(start) > time.Minute })
		internet.Start()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var classes []nat.Class
		discoverer.Run(ctx, discovery.Callbacks{OnClass: func(class nat.Class) { classes = append(classes, class) }})
		if expected := []nat.Class{nat.Unknown, nat.PortRestricted, nat.Open}; !slices.Equal(classes, expected) {
			t.Errorf("classes are %v, expected %v", classes, expected)
		}
	})
}

func TestSilentServersAreScannedWithinBudget(t *testing.T) {
	const serverCount, gatherCount = 16, 100
	// A client's 26 scans, and one more per 10 s, come on top of two servers per gathering.
	for isUncensored, expected := range map[bool][2]int{true: {2, 2 * gatherCount}, false: {8, 2*gatherCount + 33}} {
		synctest.Test(t, func(t *testing.T) {
			var (
				servers []string
				mutex   sync.Mutex // guards queries
				queries = map[[2]netip.AddrPort]bool{}
			)
			for index := range serverCount {
				servers = append(servers, fmt.Sprintf("198.19.0.%d:3478", index+1))
			}
			internet := nattest.New(t, roundTrip)
			discoverer := discovery.New(discovery.Config{Network: internet.AddHost(nat.Open), GetServers: func() []string { return servers }, IsUncensored: isUncensored})
			internet.SetFilter(func(source, destination netip.AddrPort, _ []byte) bool {
				mutex.Lock()
				defer mutex.Unlock()
				queries[[2]netip.AddrPort{source, destination}] = true
				return false
			})
			internet.Start()
			checkGather(t, discoverer, false, 2*time.Second)
			mutex.Lock()
			firstCount := len(queries)
			mutex.Unlock()
			for range gatherCount - 1 {
				checkGather(t, discoverer, false, 600*time.Millisecond)
			}
			mutex.Lock()
			defer mutex.Unlock()
			queriedServers := map[netip.AddrPort]bool{}
			for query := range queries {
				queriedServers[query[1]] = true
			}
			if firstCount != expected[0] || len(queries) > expected[1] || len(queriedServers) < serverCount-2 {
				t.Errorf("IsUncensored %v: %d queries at first and %d in all, to %d servers; expected %d and at most %d, to nearly all",
					isUncensored, firstCount, len(queries), len(queriedServers), expected[0], expected[1])
			}
		})
	}
}

func TestPeerSettlesUnknownClassAndRetestCorrectsWrongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet := nattest.New(t, roundTrip)
		discoverer := newDiscoverer(internet.AddHost(nat.Symmetric), "", internet.AddProbe(true).ListSTUNServers())
		start := time.Now()
		internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return time.Since(start) > time.Minute })
		internet.Start()
		go discoverer.Run(t.Context(), discovery.Callbacks{})
		expectClassAfter := func(delay time.Duration, expected nat.Class) {
			t.Helper()
			time.Sleep(delay)
			if discoverer.GetClass() != expected {
				t.Fatalf("class is %v, expected %v", discoverer.GetClass(), expected)
			}
		}
		mapped := netip.MustParseAddrPort("198.18.0.2:1000")
		discoverer.CompareMappings(mapped, netip.MustParseAddrPort("10.0.0.1:1000"))
		expectClassAfter(10*time.Second, nat.Unknown)
		discoverer.CompareMappings(mapped, mapped)
		// The measurements that fail meanwhile do not erase the class.
		expectClassAfter(50*time.Second+time.Millisecond, nat.PortRestricted)
		discoverer.RequestRetest()
		expectClassAfter(5*time.Second, nat.Symmetric)
	})
}

// movableNetwork lets a test replace the router without changing the local address.
type movableNetwork struct{ stunsocket.Network }

func TestNewPublicAddressIsANetworkChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet := nattest.New(t, roundTrip)
		host, laterHost := &movableNetwork{internet.AddHost(nat.Open)}, internet.AddHost(nat.Open)
		discoverer := newDiscoverer(host, "", internet.AddProbe(false).ListSTUNServers())
		internet.Start()
		countChanges := func() (count int) {
			checkGather(t, discoverer, true, roundTrip)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			discoverer.WatchNetwork(ctx, func() { count++ })
			return count
		}
		before := countChanges() + countChanges()
		host.Network = laterHost
		if after := countChanges(); before != 0 || after != 1 {
			t.Errorf("%d changes before the move and %d after, expected 0 and 1", before, after)
		}
		discoverer.HandleNetworkChange()
		if countChanges() != 1 {
			t.Error("a reported network change was not passed on")
		}
	})
}

// The retries of a classification are minutes apart by the end of a long block.
func TestFirstOfferAfterAnOutageHasAClass(t *testing.T) {
	for outage := 90 * time.Second; outage < 10*time.Minute; outage += 37 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			internet := nattest.New(t, roundTrip)
			discoverer := newDiscoverer(internet.AddHost(nat.Symmetric), "", internet.AddProbe(true).ListSTUNServers())
			end := time.Now().Add(outage)
			internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return !time.Now().Before(end) })
			internet.Start()
			go discoverer.Run(t.Context(), discovery.Callbacks{})
			time.Sleep(outage)
			checkGather(t, discoverer, true, roundTrip)
			if class := discoverer.WaitForClass(t.Context()); class != nat.Symmetric {
				t.Errorf("class is %v after an outage of %v, expected symmetric", class, outage)
			}
		})
	}
}

func TestTimeoutsFollowALongRoundTrip(t *testing.T) {
	const longRoundTrip = 4 * time.Second
	for _, class := range []nat.Class{nat.Open, nat.PortRestricted, nat.Symmetric} {
		synctest.Test(t, func(t *testing.T) {
			internet := nattest.New(t, longRoundTrip)
			discoverer := newDiscoverer(internet.AddHost(class), "", internet.AddProbe(true).ListSTUNServers())
			internet.Start()
			go discoverer.Run(t.Context(), discovery.Callbacks{})
			time.Sleep(longRoundTrip + time.Millisecond)
			checkGather(t, discoverer, true, longRoundTrip)
			time.Sleep(2 * longRoundTrip)
			if actual := discoverer.GetClass(); actual != class {
				t.Errorf("class is %v, expected %v", actual, class)
			}
		})
	}
}

// A transaction that spans the end of an outage takes seconds on a fast link.
func TestOutageDoesNotInflateTheRoundTrip(t *testing.T) {
	for _, hasFailedGathering := range []bool{false, true} {
		for outage := 2100 * time.Millisecond; outage < 9*time.Second; outage += 700 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				internet := nattest.New(t, roundTrip)
				discoverer := newDiscoverer(internet.AddHost(nat.PortRestricted), "", internet.AddProbe(true).ListSTUNServers(), internet.AddProbe(false).ListSTUNServers())
				startOutage := func(duration time.Duration) {
					end := time.Now().Add(duration)
					internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return !time.Now().Before(end) })
				}
				internet.Start()
				go discoverer.Run(t.Context(), discovery.Callbacks{})
				time.Sleep(10 * time.Second)
				startOutage(outage)
				if hasFailedGathering {
					checkGather(t, discoverer, false, 2*time.Second)
				} else {
					discoverer.RequestRetest()
				}
				time.Sleep(30 * time.Second)
				if actual := discoverer.GetRoundTrip(); actual > roundTrip+250*time.Millisecond {
					t.Errorf("round trip is %v after an outage of %v (hasFailedGathering %v), expected %v and at most one retransmission interval",
						actual, outage, hasFailedGathering, roundTrip)
				}
				startOutage(time.Minute)
				checkGather(t, discoverer, false, 2*time.Second)
			})
		}
	}
}

// uniquePortNetwork binds each socket to a new port. The virtual host can otherwise
// reuse the port of a closed socket, and with it that socket's NAT mapping.
type uniquePortNetwork struct {
	stunsocket.Network
	socketCount atomic.Int32
}

func (n *uniquePortNetwork) ListenPacket(network, _ string) (net.PacketConn, error) {
	return n.Network.ListenPacket(network, fmt.Sprintf("0.0.0.0:%d", 10000+n.socketCount.Add(1)))
}

func TestLongRoundTripIsMeasuredAgainOnceAndKept(t *testing.T) {
	const longRoundTrip = 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var (
			mutex   sync.Mutex // guards sources
			sources = map[netip.AddrPort]bool{}
		)
		internet := nattest.New(t, longRoundTrip)
		servers := slices.Concat(internet.AddProbe(false).ListSTUNServers(), internet.AddProbe(false).ListSTUNServers())
		discoverer := newDiscoverer(&uniquePortNetwork{Network: internet.AddHost(nat.PortRestricted)}, "", servers)
		internet.SetFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if slices.Contains(servers, destination.String()) {
				sources[source] = true
			}
			return true
		})
		internet.Start()
		go discoverer.Run(t.Context(), discovery.Callbacks{})
		time.Sleep(time.Minute)
		checkGather(t, discoverer, true, longRoundTrip)
		time.Sleep(time.Minute)
		mutex.Lock()
		defer mutex.Unlock()
		if actual := discoverer.GetRoundTrip(); actual != longRoundTrip || len(sources) != 3 {
			t.Errorf("round trip is %v after requests from %d sockets, expected %v and 3: classification, second measurement and gathering",
				actual, len(sources), longRoundTrip)
		}
	})
}
