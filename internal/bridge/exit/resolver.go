package exit

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/miekg/dns"
)

const (
	// maxCachedNames, for which each record type counts, and maxNameAddresses bound the cache at about 40 MB.
	maxCachedNames   = 1 << 15
	maxNameAddresses = 32
	// maxCacheTTL also bounds how long the speed of a lookup shows that another user made it.
	maxCacheTTL = 5 * time.Minute
	// resolutionDelay is how long a dial that has a usable IPv4 address waits for the AAAA answer before it starts.
	resolutionDelay = 500 * time.Millisecond
)

// resolution is the result of resolving one name.
type resolution struct {
	addresses []netip.Addr
	err       error
	expiry    time.Time
}

// resolveFunc returns the addresses of recordType, which is A or AAAA.
type resolveFunc func(ctx context.Context, domain string, recordType uint16) resolution

type nameKey struct {
	domain     string
	recordType uint16
}

// nameCache keeps resolutions in memory for their TTL, and merges concurrent lookups of one nameKey.
type nameCache struct {
	resolve resolveFunc
	ports   *portBudget
	entries *lru.Cache[nameKey, resolution]

	// mutex guards lookups and the waiterCount of each.
	mutex   sync.Mutex
	lookups map[nameKey]*pendingLookup
}

type pendingLookup struct {
	waiterCount int
	cancel      context.CancelFunc
	// result is set before done is closed.
	result resolution
	done   chan struct{}
}

func newNameCache(resolve resolveFunc, ports *portBudget) *nameCache {
	entries, _ := lru.New[nameKey, resolution](maxCachedNames) // It fails only for a size below 1.
	return &nameCache{resolve: resolve, ports: ports, entries: entries, lookups: map[nameKey]*pendingLookup{}}
}

func (c *nameCache) getResolution(ctx context.Context, session SessionKey, key nameKey) resolution {
	if cached, found := c.entries.Get(key); found && time.Now().Before(cached.expiry) {
		return cached
	}
	lookup := c.joinLookup(session, key)
	if lookup == nil {
		return resolution{err: ErrResourceLimit}
	}
	defer c.leaveLookup(key, lookup)
	select {
	case <-lookup.done:
		return lookup.result
	case <-ctx.Done():
		return resolution{err: context.Cause(ctx)}
	}
}

// joinLookup returns nil if the lookup is new and session gets no port for it.
func (c *nameCache) joinLookup(session SessionKey, key nameKey) *pendingLookup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lookup := c.lookups[key]; lookup != nil {
		lookup.waiterCount++
		return lookup
	}
	releasePort, isAdmitted := c.ports.acquirePort(portHolder{session: session, isLookup: true})
	if !isAdmitted {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	lookup := &pendingLookup{waiterCount: 1, cancel: cancel, done: make(chan struct{})}
	c.lookups[key] = lookup
	go func() {
		defer close(lookup.done)
		defer releasePort()
		lookup.result = c.resolve(ctx, key.domain, key.recordType)
		if time.Now().Before(lookup.result.expiry) && len(lookup.result.addresses) <= maxNameAddresses {
			c.entries.Add(key, lookup.result)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeLookup(key, lookup)
	}()
	return lookup
}

// leaveLookup ends a lookup with its last waiter, whose stream is what accounts for its socket.
func (c *nameCache) leaveLookup(key nameKey, lookup *pendingLookup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lookup.waiterCount--; lookup.waiterCount == 0 {
		lookup.cancel()
		c.removeLookup(key, lookup)
	}
}

// removeLookup needs the mutex.
func (c *nameCache) removeLookup(key nameKey, lookup *pendingLookup) {
	if c.lookups[key] == lookup {
		delete(c.lookups, key)
	}
}

// getCachedResolver returns the resolver for the lookups of session.
func (e *Exit) getCachedResolver(session SessionKey) resolveFunc {
	return func(ctx context.Context, domain string, recordType uint16) resolution {
		return e.names.getResolution(ctx, session, nameKey{domain, recordType})
	}
}

// resolveType is the resolveFunc without a cache.
func (e *Exit) resolveType(ctx context.Context, domain string, recordType uint16) resolution {
	if e.config.Resolve == nil {
		return e.nameServers.resolveType(ctx, domain, recordType)
	}
	addresses, err := e.config.Resolve(ctx, domain)
	return resolution{addresses: filterAddresses(addresses, recordType), err: err}
}

// resolveAddresses returns an error, or the addresses of both IP versions with IPv4 first. If an IPv4 address
// satisfies isUsable and the AAAA query outlasts resolutionDelay, that query runs on until ctx ends, and
// pendingIPv6 delivers its result. Otherwise pendingIPv6 is nil.
func resolveAddresses(ctx context.Context, domain string, resolve resolveFunc, isUsable func(netip.Addr) bool) (merged resolution, pendingIPv6 <-chan resolution) {
	ipv6Results := make(chan resolution, 1)
	go func() { ipv6Results <- resolve(ctx, domain, dns.TypeAAAA).limitAddresses() }()
	ipv4 := resolve(ctx, domain, dns.TypeA).limitAddresses()
	var ipv6 resolution
	select {
	case ipv6 = <-ipv6Results:
	case <-time.After(resolutionDelay):
		if slices.ContainsFunc(ipv4.addresses, isUsable) {
			return resolution{addresses: ipv4.addresses, expiry: ipv4.expiry}, ipv6Results
		}
		ipv6 = <-ipv6Results
	}
	for _, result := range []resolution{ipv4, ipv6} {
		if len(result.addresses) > 0 && (len(merged.addresses) == 0 || result.expiry.Before(merged.expiry)) {
			merged.expiry = result.expiry
		}
		merged.addresses = append(merged.addresses, result.addresses...)
	}
	if len(merged.addresses) == 0 {
		if isNotFound(ipv4.err) {
			ipv4.err = nil // A failure of the other question leaves the name's existence open.
		}
		merged.err = cmp.Or[error](ipv4.err, ipv6.err, errNoSuchName)
	}
	return merged, nil
}

func (r resolution) limitAddresses() resolution {
	r.addresses = r.addresses[:min(len(r.addresses), maxNameAddresses)]
	return r
}

// targetList holds the addresses of a destination that may be dialed.
type targetList struct {
	port     uint16
	isUsable func(netip.AddrPort) bool
	targets  []netip.AddrPort
	// pendingIPv6 is the second result of resolveAddresses.
	pendingIPv6 <-chan resolution
}

// addAddresses appends each new address that satisfies isUsable to targets.
func (l *targetList) addAddresses(addresses []netip.Addr) {
	for _, address := range addresses {
		if target := netip.AddrPortFrom(address.Unmap(), l.port); l.isUsable(target) && !slices.Contains(l.targets, target) {
			l.targets = append(l.targets, target)
		}
	}
}

// addDomain adds the addresses of domain, and returns their expiry. ctx must end once the list is no longer used.
func (l *targetList) addDomain(ctx context.Context, domain string, resolve resolveFunc, canRoute func(netip.Addr) bool) (time.Time, error) {
	var result resolution
	result, l.pendingIPv6 = resolveAddresses(ctx, domain, resolve, func(address netip.Addr) bool {
		return l.isUsable(netip.AddrPortFrom(address.Unmap(), l.port)) && canRoute(address.Unmap())
	})
	l.addAddresses(result.addresses)
	return result.expiry, result.err
}
