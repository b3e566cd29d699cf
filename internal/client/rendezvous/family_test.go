package rendezvous

import (
	"net/netip"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func TestOffersOmitIPv6AfterConsecutiveFailures(t *testing.T) {
	ipv4, ipv6 := netip.MustParseAddrPort("198.19.0.1:4000"), netip.MustParseAddrPort("[2001:2::1]:4000")
	var history ipv6History
	now := time.Unix(1e9, 0)
	recordFailure := func() { history.recordFailure(now) }
	for _, step := range []struct {
		name     string
		apply    func()
		expected nat.Families
	}{
		{"first failure", recordFailure, nat.IPv4 | nat.IPv6},
		{"second failure", recordFailure, nat.IPv4},
		{"refusal", history.endSuspension, nat.IPv4 | nat.IPv6},
		{"failure after a refusal", recordFailure, nat.IPv4},
		{"end of the period", func() { now = now.Add(ipv6SuspensionPeriod) }, nat.IPv4 | nat.IPv6},
		{"failure after the period", recordFailure, nat.IPv4},
		{"reset", history.reset, nat.IPv4 | nat.IPv6},
		{"failure after a reset", recordFailure, nat.IPv4 | nat.IPv6},
	} {
		step.apply()
		if families := nat.GetFamilies(history.filterCandidates(now, carriertest.NewDescriptor(ipv4, ipv6))); families != step.expected {
			t.Errorf("%s: families %d, expected %d", step.name, families, step.expected)
		}
		if candidates := history.filterCandidates(now, carriertest.NewDescriptor(ipv6)).Candidates; len(candidates) != 1 {
			t.Errorf("%s: an offer with only IPv6 has %d candidates, expected 1", step.name, len(candidates))
		}
	}
}
