package stunsocket

import "net/netip"

// reservedByteIndex is the "u" octet of RFC 6052, which holds no part of the IPv4 address.
const reservedByteIndex = 8

// NAT64Prefix is the IPv6 prefix in which a translator represents IPv4 addresses.
type NAT64Prefix struct{ prefix netip.Prefix }

// FindNAT64Prefix derives the prefix from an AAAA record of ipv4only.arpa (RFC 7050).
func FindNAT64Prefix(synthesized netip.Addr) (_ NAT64Prefix, isFound bool) {
	if !synthesized.Is6() || synthesized.Is4In6() || !synthesized.IsGlobalUnicast() {
		return NAT64Prefix{}, false
	}
	for _, bitCount := range []int{96, 64, 56, 48, 40, 32} {
		candidate := NAT64Prefix{netip.PrefixFrom(synthesized, bitCount).Masked()}
		if address := candidate.Extract(synthesized); address == netip.AddrFrom4([4]byte{192, 0, 0, 170}) || address == netip.AddrFrom4([4]byte{192, 0, 0, 171}) {
			return candidate, true
		}
	}
	return NAT64Prefix{}, false
}

// Embed returns the IPv6 address that stands for address, or address if that is IPv6 or local.
func (p NAT64Prefix) Embed(address netip.Addr) netip.Addr {
	if !address.Is4() || !address.IsGlobalUnicast() {
		return address
	}
	octets := p.prefix.Addr().As16()
	for index, octet := range address.As4() {
		octets[p.getByteIndex(index)] = octet
	}
	return netip.AddrFrom16(octets)
}

// Extract is the inverse of Embed. It returns any other address unchanged.
func (p NAT64Prefix) Extract(address netip.Addr) netip.Addr {
	var embedded [4]byte
	for index := range embedded {
		embedded[index] = address.As16()[p.getByteIndex(index)]
	}
	if extracted := netip.AddrFrom4(embedded); p.Embed(extracted) == address {
		return extracted
	}
	return address
}

// getByteIndex returns where the IPv4 address's byte at index is (RFC 6052, section 2.2).
func (p NAT64Prefix) getByteIndex(index int) int {
	start := p.prefix.Bits() / 8
	if start <= reservedByteIndex && start+index >= reservedByteIndex {
		index++
	}
	return start + index
}
