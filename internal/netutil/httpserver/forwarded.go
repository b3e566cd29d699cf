package httpserver

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

// ForwardedForHeader lists the addresses that a request came through, the
// nearest last.
const ForwardedForHeader = "X-Forwarded-For"

// TrustedProxies are the prefixes whose X-Forwarded-For header is believed.
type TrustedProxies []netip.Prefix

// ParseTrustedProxies parses CIDR prefixes and single addresses. An error names key.
func ParseTrustedProxies(key string, values []string) (TrustedProxies, error) {
	var proxies TrustedProxies
	for _, value := range values {
		prefix, err := netip.ParsePrefix(value)
		if address, addressErr := netip.ParseAddr(value); addressErr == nil {
			prefix, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %q is neither an IP address nor a CIDR prefix", key, value)
		}
		proxies = append(proxies, netpolicy.UnmapPrefix(prefix)) // Addresses are compared in unmapped form.
	}
	return proxies, nil
}

// The widest public prefixes that one operator plausibly has to itself.
const minExclusiveIPv4Bits, minExclusiveIPv6Bits = 24, 48

// CheckIsExclusive returns an error that names key if a prefix is a wide public range,
// such as a CDN's. Any other customer in it could forge X-Forwarded-For.
func (t TrustedProxies) CheckIsExclusive(key string) error {
	for _, prefix := range t {
		first, last := prefix.Masked().Addr(), getLastAddress(prefix)
		isWide := prefix.Bits() < minExclusiveIPv4Bits || first.Is6() && prefix.Bits() < minExclusiveIPv6Bits
		// Every range that is not public is narrower than a /7.
		if isWide && (prefix.Bits() < 7 || isOnInternet(first) || isOnInternet(last)) {
			return fmt.Errorf("%s: %s is a wide public range, from which others can forge users' addresses: list only your own hosts, "+
				"and put a CDN before a front that has origin_url", key, prefix)
		}
	}
	return nil
}

func isOnInternet(address netip.Addr) bool {
	return netpolicy.IsPublic(address) && !netpolicy.IsInTestRange(address)
}

func getLastAddress(prefix netip.Prefix) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for bit := prefix.Bits(); bit < 8*len(octets); bit++ {
		octets[bit/8] |= 0x80 >> (bit % 8)
	}
	last, _ := netip.AddrFromSlice(octets)
	return last
}

// Contains reports whether address belongs to a trusted proxy.
func (t TrustedProxies) Contains(address netip.Addr) bool {
	return slices.ContainsFunc(t, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// GetClientAddress returns the address that request came from: the nearest hop
// that is not a trusted proxy. Entries farther away are the client's own claim
// and are ignored. At a malformed entry it returns the proxy that reported it.
func (t TrustedProxies) GetClientAddress(request *http.Request) netip.Addr {
	return t.ResolveClientAddress(parseHop(request.RemoteAddr), request.Header[ForwardedForHeader])
}

// GetForwardedAddress is GetClientAddress for a request whose sender has authenticated
// itself as a proxy, and values of the header in which it lists the hops. It returns the zero Addr if there is none.
func (t TrustedProxies) GetForwardedAddress(values []string) netip.Addr {
	hops := strings.Join(values, ",")
	commaIndex := strings.LastIndexByte(hops, ',')
	return t.ResolveClientAddress(parseHop(strings.TrimSpace(hops[commaIndex+1:])), []string{hops[:max(commaIndex, 0)]})
}

// ResolveClientAddress is GetClientAddress for a peer's address and the values
// of its X-Forwarded-For header.
func (t TrustedProxies) ResolveClientAddress(peer netip.Addr, forwardedFor []string) netip.Addr {
	for _, hops := range slices.Backward(forwardedFor) {
		for hops != "" {
			if !t.Contains(peer) {
				return peer
			}
			commaIndex := strings.LastIndexByte(hops, ',')
			hop := parseHop(strings.TrimSpace(hops[commaIndex+1:]))
			if !hop.IsValid() {
				return peer
			}
			peer, hops = hop, hops[:max(commaIndex, 0)]
		}
	}
	return peer
}

// parseHop accepts an address with or without a port, since some CDNs add one.
// It returns the zero Addr for anything else.
func parseHop(text string) netip.Addr {
	var address netip.Addr
	if strings.HasPrefix(text, "[") || strings.Count(text, ":") == 1 {
		addressPort, _ := netip.ParseAddrPort(text)
		address = addressPort.Addr()
	} else {
		address, _ = netip.ParseAddr(text)
	}
	return address.Unmap().WithZone("")
}
