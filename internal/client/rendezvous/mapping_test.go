package rendezvous

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
)

const localPort = 40000

var (
	preservedMapping, changedMapping = netip.MustParseAddrPort("198.51.100.1:40000"), netip.MustParseAddrPort("198.51.100.1:2000")
	offerWithoutSTUN                 = nat.Descriptor{LocalPorts: []nat.LocalPort{{Type: nat.CandidateServerReflexive, Port: localPort}}}
)

func TestOfferWithoutSTUNFollowsWhatIsKnownOfTheRouter(t *testing.T) {
	for name, test := range map[string]struct {
		byServer, byPeer        netip.AddrPort
		measured, expectedClass nat.Class
	}{
		"nothing observed":           {measured: nat.Open, expectedClass: nat.Unknown},
		"preserved":                  {byServer: preservedMapping, measured: nat.Open, expectedClass: nat.Open},
		"preserved for a relay":      {byPeer: preservedMapping, expectedClass: nat.PortRestricted},
		"changed only for a relay":   {preservedMapping, changedMapping, nat.PortRestricted, nat.PortRestricted},
		"changed":                    {byServer: changedMapping, measured: nat.PortRestricted, expectedClass: nat.Symmetric},
		"changed for the only relay": {byPeer: changedMapping, expectedClass: nat.Symmetric},
	} {
		var history mappingHistory
		history.recordMappings(test.byServer, netip.AddrPort{}, localPort)
		history.recordMappings(netip.AddrPort{}, test.byPeer, localPort)
		var expected []nat.Candidate
		if test.byServer.IsValid() || test.byPeer.IsValid() {
			expected = []nat.Candidate{{Type: nat.CandidateServerReflexive, Address: preservedMapping}}
		}
		if offer, class := history.predictMapping(time.Now(), offerWithoutSTUN, test.measured); class != test.expectedClass || !slices.Equal(offer.Candidates, expected) {
			t.Errorf("%s: class %s with candidates %v, expected %s with %v", name, class, offer.Candidates, test.expectedClass, expected)
		}
		if offer, class := history.predictMapping(time.Now(), nat.Descriptor{}, test.measured); class != test.measured || len(offer.Candidates) > 0 {
			t.Errorf("%s: an offer without local ports got class %s and candidates %v", name, class, offer.Candidates)
		}
		history.reset()
		if offer, _ := history.predictMapping(time.Now(), offerWithoutSTUN, test.measured); len(offer.Candidates) > 0 {
			t.Errorf("%s: an offer on another network has the candidates %v", name, offer.Candidates)
		}
	}
}

func TestFailedPortTrialIsRepeatedLaterAndIsNoSignOfBlockedUDP(t *testing.T) {
	var history mappingHistory
	now := time.Now()
	history.recordFailedTrial(now)
	for delay, expected := range map[time.Duration]nat.Class{time.Second: nat.Symmetric, minPortTrialDelay: nat.Unknown} {
		if _, class := history.predictMapping(now.Add(delay), offerWithoutSTUN, nat.Unknown); class != expected {
			t.Errorf("%v after a failed trial the class is %s, expected %s", delay, class, expected)
		}
	}
	for method, expected := range map[nat.Method]bool{nat.MethodDirect: true, nat.MethodUncertain: false} {
		failure := Failure{Stage: StageHolePunching, isPortTrial: isPortTrial(offerWithoutSTUN, nat.Unknown, method)}
		if failure.IndicatesSilentRelay() != expected {
			t.Errorf("IndicatesSilentRelay is not %v for method %s", expected, method)
		}
	}
}
