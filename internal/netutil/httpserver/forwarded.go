package httpserver

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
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
		proxies = append(proxies, prefix)
	}
	return proxies, nil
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
