package egress

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
)

const (
	// MaxNameAddresses is the most addresses of each IP version that a dial takes from a name.
	MaxNameAddresses = 32
	// MaxCacheTTL also bounds how long the speed of a lookup shows that another user made it.
	MaxCacheTTL = 5 * time.Minute
	// ResolutionDelay is how long a dial that has a usable IPv4 address waits for the AAAA answer before it starts.
	ResolutionDelay = 500 * time.Millisecond
)

// Resolution is the result of resolving one name.
type Resolution struct {
	Addresses []netip.Addr
	Err       error
	Expiry    time.Time
}

// ResolveFunc returns the addresses of recordType, which is A or AAAA.
type ResolveFunc func(ctx context.Context, domain string, recordType uint16) Resolution

// resolveAddresses returns an error, or the addresses of both IP versions with IPv4 first. If an IPv4 address
// satisfies isUsable and the AAAA query outlasts ResolutionDelay, that query runs on until ctx ends, and
// pendingIPv6 delivers its result. Otherwise pendingIPv6 is nil.
func resolveAddresses(ctx context.Context, domain string, resolve ResolveFunc, isUsable func(netip.Addr) bool) (merged Resolution, pendingIPv6 <-chan Resolution) {
	ipv6Results := make(chan Resolution, 1)
	go func() { ipv6Results <- resolve(ctx, domain, dns.TypeAAAA).limitAddresses() }()
	ipv4 := resolve(ctx, domain, dns.TypeA).limitAddresses()
	var ipv6 Resolution
	select {
	case ipv6 = <-ipv6Results:
	case <-time.After(ResolutionDelay):
		if slices.ContainsFunc(ipv4.Addresses, isUsable) {
			return Resolution{Addresses: ipv4.Addresses, Expiry: ipv4.Expiry}, ipv6Results
		}
		ipv6 = <-ipv6Results
	}
	for _, result := range []Resolution{ipv4, ipv6} {
		if len(result.Addresses) > 0 && (len(merged.Addresses) == 0 || result.Expiry.Before(merged.Expiry)) {
			merged.Expiry = result.Expiry
		}
		merged.Addresses = append(merged.Addresses, result.Addresses...)
	}
	if len(merged.Addresses) == 0 {
		if IsNotFound(ipv4.Err) {
			ipv4.Err = nil // A failure of the other question leaves the name's existence open.
		}
		merged.Err = cmp.Or[error](ipv4.Err, ipv6.Err, errNoSuchName)
	}
	return merged, nil
}

func (r Resolution) limitAddresses() Resolution {
	r.Addresses = r.Addresses[:min(len(r.Addresses), MaxNameAddresses)]
	return r
}

// TargetList holds the addresses of a destination that may be dialed.
type TargetList struct {
	Port     uint16
	IsUsable func(netip.AddrPort) bool
	Targets  []netip.AddrPort
	// pendingIPv6 is the second result of resolveAddresses.
	pendingIPv6 <-chan Resolution
}

// AddAddresses appends each new address that satisfies IsUsable to Targets.
func (l *TargetList) AddAddresses(addresses []netip.Addr) {
	for _, address := range addresses {
		if target := netip.AddrPortFrom(address.Unmap(), l.Port); l.IsUsable(target) && !slices.Contains(l.Targets, target) {
			l.Targets = append(l.Targets, target)
		}
	}
}

// AddDomain adds the addresses of domain, and returns their expiry. ctx must end once the list is no longer used.
func (l *TargetList) AddDomain(ctx context.Context, domain string, resolve ResolveFunc, canRoute func(netip.Addr) bool) (time.Time, error) {
	var result Resolution
	result, l.pendingIPv6 = resolveAddresses(ctx, domain, resolve, func(address netip.Addr) bool {
		return l.IsUsable(netip.AddrPortFrom(address.Unmap(), l.Port)) && canRoute(address.Unmap())
	})
	l.AddAddresses(result.Addresses)
	return result.Expiry, result.Err
}

// Destination holds the allowed addresses of a name, or one literal address.
type Destination struct {
	TargetList
	// Domain is the name to which the rules apply, or "".
	Domain string
	Expiry time.Time
}
