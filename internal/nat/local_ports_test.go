package nat_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

func TestLocalPortsAreListedOnlyWithoutAPublicIPv4Candidate(t *testing.T) {
	port, isHost := carrier.ParseLocalPort("candidate:1 1 udp 2113937151 0e1f.local 40000 typ host")
	if !isHost || port.Port != 40000 {
		t.Fatalf("an mDNS candidate has the port %+v, %v", port, isHost)
	}
	for address, expectedCount := range map[string]int{"192.168.1.2:4000": 1, "[2001:db8::1]:4000": 1, "198.51.100.1:4000": 0} {
		descriptor := nat.Descriptor{Candidates: []nat.Candidate{{Type: nat.CandidateHost, Address: netip.MustParseAddrPort(address)}}}
		if descriptor.AddLocalPort(port); len(descriptor.LocalPorts) != expectedCount {
			t.Errorf("a host at %s lists %v, expected %d local ports", address, descriptor.LocalPorts, expectedCount)
		}
	}
}

func TestLocalPortsAreResolvedOnlyAtPublicIPv4Addresses(t *testing.T) {
	descriptor, public := nat.Descriptor{LocalPorts: []nat.LocalPort{{nat.CandidateDeferred, 40000}}}, netip.MustParseAddr("198.51.100.1")
	resolved := descriptor.ResolveLocalPorts(netip.Addr{}, netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("2001:db8::1"), public, public)
	if expected := []nat.Candidate{{nat.CandidateDeferred, netip.AddrPortFrom(public, 40000)}}; !slices.Equal(resolved.Candidates, expected) {
		t.Errorf("the candidates are %v, expected %v", resolved.Candidates, expected)
	}
}

func TestLocalPortsBeyondTheLimitsAreRejected(t *testing.T) {
	valid := nat.LocalPort{Port: nat.MinGuessPort}
	for _, ports := range [][]nat.LocalPort{{{Port: nat.MinGuessPort - 1}}, {{nat.CandidateForwarded + 1, nat.MinGuessPort}}, {valid, valid, valid}} {
		descriptor := nat.Descriptor{Ufrag: "ufrag", Password: "passwordpasswordpassword", LocalPorts: ports}
		if _, err := nat.ParseDescriptor(descriptor.Marshal()); err == nil || !strings.Contains(err.Error(), "local ports") {
			t.Errorf("%+v: error is %v, expected one about local ports", ports, err)
		}
	}
}
