package discovery

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

const (
	// nat64Name has only A records, so an AAAA record for it was made by DNS64 (RFC 7050).
	// A Network may resolve it by connecting a socket, for which BSD refuses port 0.
	nat64Name = "ipv4only.arpa:9"
	// nat64WaitTimeout is how long sockets wait for a lookup, and separates lookups that get no
	// answer. A later result still serves later sockets.
	nat64WaitTimeout = 2 * time.Second
	// nat64RetryInterval separates lookups after the answer that the network has no NAT64.
	nat64RetryInterval = 30 * time.Second
)

// wellKnownNAT64Prefix is 64:ff9b::/96 (RFC 6052).
var wellKnownNAT64Prefix, _ = stunsocket.FindNAT64Prefix(netip.MustParseAddr("64:ff9b::192.0.0.170"))

// nat64Discovery is the search for the prefix on one network. Discoverer.mutex guards it.
type nat64Discovery struct {
	// pending ends with the first lookup, or after nat64WaitTimeout. A retry delays no offer.
	pending    context.Context
	lookupTime time.Time
	hasAnswer  bool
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
// Without an answer it guesses: the last known prefix, or the well-known one.
func (d *Discoverer) findNAT64(ctx context.Context) (_ stunsocket.NAT64Prefix, isFound bool) {
	if !d.findLocalAddresses().lacksIPv4Route() {
		return stunsocket.NAT64Prefix{}, false
	}
	discovery := d.startNAT64Lookup()
	select {
	case <-discovery.pending.Done():
	case <-ctx.Done():
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasNAT64Prefix {
		return d.nat64Prefix, true
	}
	return wellKnownNAT64Prefix, !discovery.hasAnswer
}

// startNAT64Lookup sends a query if one is due.
func (d *Discoverer) startNAT64Lookup() *nat64Discovery {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	discovery, endWait := d.nat64, func() {}
	if discovery == nil {
		discovery = &nat64Discovery{}
		discovery.pending, endWait = context.WithTimeout(context.Background(), nat64WaitTimeout)
	} else if age := time.Since(discovery.lookupTime); age < nat64WaitTimeout || (discovery.hasAnswer && (d.hasNAT64Prefix || age < nat64RetryInterval)) {
		return discovery
	}
	d.nat64, discovery.lookupTime = discovery, time.Now()
	go func() {
		defer endWait()
		address, err := d.config.Network.ResolveUDPAddr("udp6", nat64Name)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.nat64 == discovery && (err == nil || isNegativeAnswer(err)) {
			discovery.hasAnswer = true
			d.nat64Prefix, d.hasNAT64Prefix = stunsocket.FindNAT64Prefix(stunsocket.ToAddrPort(address).Addr())
		}
	}()
	return discovery
}

// isNegativeAnswer reports whether err means that the name has no address of the requested family.
func isNegativeAnswer(err error) bool {
	dnsError, isDNSError := errors.AsType[*net.DNSError](err)
	_, isWrongFamily := errors.AsType[*net.AddrError](err)
	return isWrongFamily || (isDNSError && dnsError.IsNotFound)
}

// IsIPv6Only reports whether the host has neither an IPv4 route nor a known NAT64 prefix.
func (d *Discoverer) IsIPv6Only() bool {
	lacksRoute := d.findLocalAddresses().lacksIPv4Route()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return lacksRoute && !d.hasNAT64Prefix
}
