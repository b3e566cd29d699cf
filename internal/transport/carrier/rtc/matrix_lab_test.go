//go:build lab

package rtc_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/probe"
	"pathfrost.org/pathfrost/internal/probe/probetest"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// topology is a list of routers from the host outwards, and its class.
type topology struct {
	routers []network.RouterType
	class   nat.Class
}

func (t topology) String() string {
	if len(t.routers) == 0 {
		return "public"
	}
	return fmt.Sprint(t.routers)
}

func listTopologies() []topology {
	return []topology{
		{nil, nat.Open},
		{[]network.RouterType{network.FullCone}, nat.Open},
		{[]network.RouterType{network.AddressRestricted}, nat.Open},
		{[]network.RouterType{network.PortRestricted}, nat.PortRestricted},
		{[]network.RouterType{network.PortRandom}, nat.PortRestricted},
		{[]network.RouterType{network.PortCollision}, nat.PortRestricted},
		{[]network.RouterType{network.FullCone, network.PortRandom}, nat.PortRestricted},
		{[]network.RouterType{network.SymmetricRandom}, nat.Symmetric},
		{[]network.RouterType{network.SymmetricSequential}, nat.Symmetric},
	}
}

func (t topology) hasCollision() bool {
	return len(t.routers) == 1 && t.routers[0] == network.PortCollision
}

// Each relay is measured by the prober and then offered every kind of client.
func TestRelayClassAndConnectMatrix(t *testing.T) {
	// browserSlots bounds the CPU load, which would distort the links.
	browserSlots := make(chan struct{}, 3)
	for _, kind := range listRelayKinds() {
		for _, relayTopology := range listTopologies() {
			t.Run(kind+"/"+relayTopology.String(), func(t *testing.T) {
				t.Parallel()
				if kind != nativeRelay {
					browserSlots <- struct{}{}
					t.Cleanup(func() { <-browserSlots })
				}
				b := newTestbed(t)
				host := b.addPeer(t, relayLink, relayTopology.routers...)
				requester := b.probe.NewRequester()
				requester.Answer = b.startRelay(t, kind, host)
				proof, err := requester.RequestProof(t.Context())
				if err != nil || proof.Class != relayTopology.class || proof.Address != host.GetAddress() {
					t.Errorf("proof is %+v with error %v, expected class %v at %v", proof, err, relayTopology.class, host.GetAddress())
				}
				b.checkClients(t, relayTopology, requester.Answer)
			})
		}
	}
}

func (b *testbed) checkClients(t *testing.T, relayTopology topology, relay answerFunc) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, clientTopology := range listTopologies() {
		config := b.newConfig(b.addPeer(t, clientLink, clientTopology.routers...))
		// With two colliding routers, whichever side sends first breaks the other.
		shouldConnect := nat.CanConnect(clientTopology.class, relayTopology.class) && (!clientTopology.hasCollision() || !relayTopology.hasCollision())
		group.Go(func() {
			if !shouldConnect {
				if _, err := connectToRelay(t, 3*time.Second, config, relay); !errors.Is(err, rtc.ErrHolePunching) {
					t.Errorf("client %v: error is %v, expected ErrHolePunching", clientTopology, err)
				}
				return
			}
			conn, err := connectToRelay(t, 15*time.Second, config, relay)
			if err != nil {
				t.Errorf("client %v: %v", clientTopology, err)
			}
			t.Logf("client %v: open after %v", clientTopology, conn.setupTime.Round(time.Millisecond))
		})
	}
}

func TestClientClass(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	// A STUN socket outside probe_addresses has no RFC 5780 alternates.
	host := b.addHost(t, network.HostConfig{ExtraAddressCount: 2})
	addresses := host.ListAddresses()
	plainServers := []string{netip.AddrPortFrom(addresses[0], 3478).String(), netip.AddrPortFrom(addresses[1], 3478).String()}
	probetest.Start(t, probe.Config{STUNListen: plainServers, ProbeAddresses: []string{addresses[2].String()}}, namespaceNetwork{host: host})
	silentServer := netip.AddrPortFrom(addresses[0], 9).String()

	var group sync.WaitGroup
	defer group.Wait()
	checkClass := func(name string, routers []network.RouterType, servers []string, expected nat.Class, expectedErr error) {
		discoverer := newDiscoverer(b.addPeer(t, clientLink, routers...), servers...)
		group.Go(func() {
			if class, err := discoverer.Classify(t.Context()); class != expected || !errors.Is(err, expectedErr) {
				t.Errorf("%v with %s: class is %v with error %v, expected %v", routers, name, class, err, expected)
			}
		})
	}
	for _, each := range listTopologies() {
		checkClass("one RFC 5780 server", each.routers, b.stunServers, each.class, nil)
		mappingClass := max(each.class, nat.PortRestricted)
		checkClass("two plain servers", each.routers, plainServers, mappingClass, nil)
		checkClass("a silent server first", each.routers, append([]string{silentServer}, plainServers...), mappingClass, nil)
	}
	checkClass("one plain server", []network.RouterType{network.PortRestricted}, plainServers[:1], nat.PortRestricted, nil)
	checkClass("one plain server", []network.RouterType{network.SymmetricSequential}, plainServers[:1], nat.Unknown, discovery.ErrInconclusive)
	checkClass("UDP blocked", []network.RouterType{network.UDPBlocked}, plainServers, nat.Unknown, discovery.ErrNoResponse)
}

func TestRelayWithoutUDPGetsNoProof(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	requester := b.probe.NewRequester()
	requester.Answer = b.startRelay(t, nativeRelay, b.addPeer(t, relayLink, network.UDPBlocked))
	if proof, err := requester.RequestProof(t.Context()); err == nil {
		t.Errorf("proof is %+v, expected an error", proof)
	}
}

func TestClientWithoutSTUNConnectsToFullConeRelay(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{nativeRelay, browser.Chromium} {
		b := newTestbed(t)
		relay := b.startRelay(t, kind, b.addPeer(t, relayLink, network.FullCone))
		config := rtc.Config{Discovery: newDiscoverer(b.addPeer(t, clientLink, network.SymmetricRandom))}
		if _, err := connectToRelay(t, 15*time.Second, config, relay); err != nil {
			t.Errorf("%s: %v", kind, err)
		}
	}
}

func TestSymmetricPeersConnectOverIPv6(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	newPeerConfig := func() rtc.Config {
		return b.newConfig(b.addHost(t, network.HostConfig{Routers: []network.RouterType{network.SymmetricRandom}, IPv6: true, Link: relayLink}))
	}
	if _, err := connectToRelay(t, 15*time.Second, newPeerConfig(), newNativeRelay(newPeerConfig())); err != nil {
		t.Error(err)
	}
}

func TestClientRetriesAndRetestsAfterNetworkChange(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	host := b.addPeer(t, clientLink, network.SymmetricRandom)
	dropPackets := func(*network.Packet) bool { return false }
	unblock := host.AddFilter(dropPackets)
	events := make(chan string, 16)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		b.newConfig(host).Discovery.Run(ctx, discovery.Callbacks{
			OnClass:         func(class nat.Class) { events <- class.String() },
			OnNetworkChange: func() { events <- "network change" },
		})
	})
	expectEvent := func(expected string) {
		t.Helper()
		for timeout := time.After(30 * time.Second); ; {
			select {
			case event := <-events:
				if event == expected {
					return
				}
			case <-timeout:
				t.Fatalf("no event %q", expected)
			}
		}
	}
	expectEvent("unknown")
	unblock()
	expectEvent("symmetric")
	// Only a retest can notice that STUN is blocked on the new network.
	host.AddFilter(dropPackets)
	if err := host.ChangeAddress(); err != nil {
		t.Fatal(err)
	}
	expectEvent("network change")
	expectEvent("unknown")
}
