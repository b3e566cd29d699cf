package scale

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestShippedScenariosAreSupported(t *testing.T) {
	paths, _ := filepath.Glob("../../../lab/scale/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no scenario was found")
	}
	for _, path := range paths {
		if _, err := ReadScenario(path, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestUnsupportedKeysAreRefused(t *testing.T) {
	for assignment, expected := range map[string]string{
		"dns=true": "dns", "relays.0.implementation=chromium": "implementation", "relays.0.loss=corrupt": "a loss other than",
		"clients.0.router.addresses=2": "router.addresses", "clients.0.config.listen=x": "listen", "timeline.0.action=throttle": "timeline.0",
	} {
		if _, err := ReadScenario("testdata/small.yaml", []string{assignment}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected one with %q", assignment, err, expected)
		}
	}
}

func TestLinkDelaysInOrderAndDropsBeyondItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newLinkDirection(network.Link{Delay: 50 * time.Millisecond, Queue: 25 * time.Millisecond, Up: 100_000}, network.Upstream, rand.New(rand.NewPCG(1, 1)))
		var mutex sync.Mutex
		var arrivals []int64
		start := time.Now()
		record := func() {
			mutex.Lock()
			defer mutex.Unlock()
			arrivals = append(arrivals, time.Since(start).Round(time.Millisecond).Milliseconds())
		}
		for range 10 {
			link.send(1000-headerSize, record)
		}
		link.runWhenDrained(record)
		time.Sleep(time.Second)
		mutex.Lock()
		defer mutex.Unlock()
		if expected := []int64{60, 70, 80, 80}; !slices.Equal(arrivals, expected) {
			t.Errorf("arrivals at %v ms, expected %v", arrivals, expected)
		}
	})
}

// listPublicPorts sends from one socket to six destinations, and returns the source ports that they saw.
func listPublicPorts(t *testing.T, routerType string, options network.RouterOptions) (ports []int) {
	var router scenario.NAT
	require.NoError(t, router.UnmarshalText([]byte(routerType)))
	socket, err := new(host).newPeerNetwork(scenario.Cohort{Router: options}, router, rand.New(rand.NewPCG(1, 1))).ListenPacket("udp", stunsocket.AnyAddress)
	require.NoError(t, err)
	defer socket.Close()
	for range 6 {
		receiver, err := net.ListenPacket("udp", "127.0.0.1:0")
		require.NoError(t, err)
		defer receiver.Close()
		_, err = socket.WriteTo([]byte{1}, receiver.LocalAddr())
		require.NoError(t, err)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(2*time.Second)))
		if _, source, err := receiver.ReadFrom(make([]byte, 1)); err == nil {
			ports = append(ports, source.(*net.UDPAddr).Port)
		}
	}
	return ports
}

func TestPeersHaveNoIPv6Route(t *testing.T) {
	peer := new(peerNetwork)
	if source := stunsocket.FindSourceAddress(peer, netip.MustParseAddrPort("[::1]:9")); source.IsValid() {
		t.Errorf("IPv6 source address %v, expected none", source)
	}
	if source := stunsocket.FindSourceAddress(peer, netip.MustParseAddrPort("127.0.0.1:9")); !source.Is4() {
		t.Errorf("IPv4 source address %v, expected a valid one", source)
	}
}

func TestRoutersAllocatePortsByType(t *testing.T) {
	if ports := listPublicPorts(t, "port", network.RouterOptions{MappingLimit: 5}); len(ports) != 5 || len(slices.Compact(ports)) != 1 {
		t.Errorf("ports %v behind a limit of 5 mappings, expected one port 5 times", ports)
	}
	if ports := listPublicPorts(t, "sym-sequential", network.RouterOptions{}); len(ports) != 6 || !slices.IsSorted(ports) || ports[5]-ports[0] > 20 {
		t.Errorf("sequential ports %v, expected 6 that ascend in small steps", ports)
	}
	ports := listPublicPorts(t, "sym-block", network.RouterOptions{})
	slices.Sort(ports)
	if len(slices.Compact(ports)) != 6 || ports[0]/network.DefaultBlockSize != ports[5]/network.DefaultBlockSize {
		t.Errorf("ports %v, expected 6 different ones in one block", ports)
	}
}
