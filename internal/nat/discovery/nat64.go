package discovery

import (
	"context"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

const (
	// nat64Name has only A records, so an AAAA record for it was made by DNS64 (RFC 7050).
	nat64Name = "ipv4only.arpa:0"
	// nat64WaitTimeout is how long sockets wait for a lookup. A later result still serves
	// later sockets.
	nat64WaitTimeout = 2 * time.Second
	// nat64RetryInterval separates lookups on a network that seems to have no NAT64.
	nat64RetryInterval = 30 * time.Second
)

// nat64Lookup is one query for the prefix. Discoverer.mutex guards the result.
type nat64Lookup struct {
	// pending ends with the query, or after nat64WaitTimeout.
	pending   context.Context
	startTime time.Time
	prefix    stunsocket.NAT64Prefix
	isFound   bool
}

// lacksIPv4Route is false on a host with no route at all, which has only loopback.
func (l localAddresses) lacksIPv4Route() bool { return !l.ipv4.IsValid() && l.ipv6.IsValid() }

// MapAddress returns the address to dial for address, which differs only behind NAT64.
func (d *Discoverer) MapAddress(ctx context.Context, address netip.Addr) netip.Addr {
	if prefix, isFound := d.findNAT64(ctx); isFound {
		return prefix.Embed(address)
	}
	return address
}

// findNAT64 returns the prefix of a host that has no IPv4 route. Other hosts send no query.
func (d *Discoverer) findNAT64(ctx context.Context) (_ stunsocket.NAT64Prefix, isFound bool) {
	if !d.findLocalAddresses().lacksIPv4Route() {
		return stunsocket.NAT64Prefix{}, false
	}
	lookup := d.startNAT64Lookup()
	select {
	case <-lookup.pending.Done():
	case <-ctx.Done():
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return lookup.prefix, lookup.isFound
}

// startNAT64Lookup returns the last lookup unless that failed long enough ago.
func (d *Discoverer) startNAT64Lookup() *nat64Lookup {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nat64 != nil && (d.nat64.isFound || time.Since(d.nat64.startTime) < nat64RetryInterval) {
		return d.nat64
	}
	timeout := nat64WaitTimeout
	if d.nat64 != nil {
		timeout = 0 // A retry delays no offer.
	}
	pending, endWait := context.WithTimeout(context.Background(), timeout)
	lookup := &nat64Lookup{pending: pending, startTime: time.Now()}
	go func() {
		defer endWait()
		if address, err := d.config.Network.ResolveUDPAddr("udp6", nat64Name); err == nil {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			lookup.prefix, lookup.isFound = stunsocket.FindNAT64Prefix(stunsocket.ToAddrPort(address).Addr())
		}
	}()
	d.nat64 = lookup
	return lookup
}

// isIPv6Only reports whether the host has neither an IPv4 route nor a known NAT64 prefix.
func (d *Discoverer) isIPv6Only() bool {
	lacksRoute := d.findLocalAddresses().lacksIPv4Route()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return lacksRoute && (d.nat64 == nil || !d.nat64.isFound)
}
