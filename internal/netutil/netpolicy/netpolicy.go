// Package netpolicy classifies IP addresses for the exit policy, the candidate
// filter and per-prefix limits.
package netpolicy

import (
	"net/netip"
	"slices"
)

// nonPublicPrefixes complements netip's own predicates.
var nonPublicPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),      // "this network"; Linux connects it to loopback
	netip.MustParsePrefix("100.64.0.0/10"),  // CGNAT
	netip.MustParsePrefix("192.0.0.0/24"),   // protocol assignments, DS-Lite
	netip.MustParsePrefix("240.0.0.0/4"),    // reserved
	netip.MustParsePrefix("2001::/32"),      // Teredo
	netip.MustParsePrefix("64:ff9b:1::/48"), // local-use NAT64
}

// testPrefixes are the ranges for benchmarks and documentation.
var testPrefixes = []netip.Prefix{
	netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("2001:2::/48"),
	netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("203.0.113.0/24"),
	netip.MustParsePrefix("2001:db8::/32"), netip.MustParsePrefix("3fff::/20"),
}

var (
	globalUnicastPrefix = netip.MustParsePrefix("2000::/3")
	nat64Prefix         = netip.MustParsePrefix("64:ff9b::/96")
	sixToFourPrefix     = netip.MustParsePrefix("2002::/16")
)

// Normalize returns the IPv4 address embedded in an IPv4-mapped, NAT64 or 6to4
// address, and any other address without its zone.
func Normalize(address netip.Addr) netip.Addr {
	address = address.WithZone("").Unmap()
	octets := address.As16()
	switch {
	case nat64Prefix.Contains(address):
		return netip.AddrFrom4([4]byte(octets[12:16]))
	case sixToFourPrefix.Contains(address):
		return netip.AddrFrom4([4]byte(octets[2:6]))
	}
	return address
}

// IsPublic reports whether address, after Normalize, is a unicast address outside
// the loopback, private, link-local, CGNAT, multicast and reserved ranges. That
// includes the test ranges, so that per-prefix limits cover them: before sending to
// an address that a peer names, also call IsInTestRange.
func IsPublic(address netip.Addr) bool {
	address = Normalize(address)
	if !address.IsGlobalUnicast() || address.IsPrivate() || (address.Is6() && !globalUnicastPrefix.Contains(address)) {
		return false
	}
	for _, prefix := range nonPublicPrefixes {
		if prefix.Contains(address) {
			return false
		}
	}
	return true
}

// IsInTestRange reports whether address, after Normalize, is in a benchmarking or
// documentation range. A closed test network uses these as its public addresses. On
// the internet they are private: VPN clients and some companies route them internally.
func IsInTestRange(address netip.Addr) bool {
	address = Normalize(address)
	return slices.ContainsFunc(testPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// GetPrefix returns the /24 (IPv4) or /48 (IPv6) that contains address: the unit
// of per-prefix limits. It returns the zero Prefix for the zero Addr.
func GetPrefix(address netip.Addr) netip.Prefix {
	address = address.WithZone("").Unmap()
	if address.Is4() {
		return netip.PrefixFrom(address, 24).Masked()
	}
	return netip.PrefixFrom(address, 48).Masked()
}

// UnmapPrefix returns the IPv4 form of a prefix inside ::ffff:0:0/96, and any other unchanged. That block
// itself is in public lists of reserved ranges, where it does not mean all of IPv4.
func UnmapPrefix(prefix netip.Prefix) netip.Prefix {
	const mappedPrefixBits = 96
	if prefix.Addr().Is4In6() && prefix.Bits() > mappedPrefixBits {
		return netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-mappedPrefixBits)
	}
	return prefix
}
