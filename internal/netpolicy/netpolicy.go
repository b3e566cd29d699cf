// Package netpolicy classifies IP addresses for the exit policy, the candidate
// filter and per-prefix limits.
package netpolicy

import "net/netip"

// nonPublicPrefixes complements netip's own predicates. The benchmarking range
// 198.18.0.0/15 and the documentation ranges are absent on purpose: closed test
// networks use them as their public address space.
var nonPublicPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),      // "this network"; Linux connects it to loopback
	netip.MustParsePrefix("100.64.0.0/10"),  // CGNAT
	netip.MustParsePrefix("192.0.0.0/24"),   // protocol assignments, DS-Lite
	netip.MustParsePrefix("240.0.0.0/4"),    // reserved
	netip.MustParsePrefix("2001::/32"),      // Teredo
	netip.MustParsePrefix("64:ff9b:1::/48"), // local-use NAT64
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
// the loopback, private, link-local, CGNAT, multicast and reserved ranges.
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

// GetPrefix returns the /24 (IPv4) or /48 (IPv6) that contains address: the unit
// of per-prefix limits. It returns the zero Prefix for the zero Addr.
func GetPrefix(address netip.Addr) netip.Prefix {
	address = address.WithZone("").Unmap()
	if address.Is4() {
		return netip.PrefixFrom(address, 24).Masked()
	}
	return netip.PrefixFrom(address, 48).Masked()
}
