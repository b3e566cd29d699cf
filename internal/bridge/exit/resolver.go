package exit

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pathfrost.org/pathfrost/internal/transport/egress"
)

// maxCachedNames, for which each record type counts, and egress.MaxNameAddresses bound the cache at about 40 MB.
const maxCachedNames = 1 << 15

type nameKey struct {
	domain     string
	recordType uint16
}

// nameCache keeps resolutions in memory for their TTL, and merges concurrent lookups of one nameKey.
type nameCache struct {
	resolve egress.ResolveFunc
	ports   *portBudget
	entries *lru.Cache[nameKey, egress.Resolution]

	// mutex guards lookups and the waiterCount of each.
	mutex   sync.Mutex
	lookups map[nameKey]*pendingLookup
}

type pendingLookup struct {
	waiterCount int
	cancel      context.CancelFunc
	// result is set before done is closed.
	result egress.Resolution
	done   chan struct{}
}

func newNameCache(resolve egress.ResolveFunc, ports *portBudget) *nameCache {
	entries, _ := lru.New[nameKey, egress.Resolution](maxCachedNames) // It fails only for a size below 1.
	return &nameCache{resolve: resolve, ports: ports, entries: entries, lookups: map[nameKey]*pendingLookup{}}
}

func (c *nameCache) getResolution(ctx context.Context, session SessionKey, key nameKey) egress.Resolution {
	if cached, found := c.entries.Get(key); found && time.Now().Before(cached.Expiry) {
		return cached
	}
	lookup := c.joinLookup(session, key)
	if lookup == nil {
		return egress.Resolution{Err: ErrResourceLimit}
	}
	defer c.leaveLookup(key, lookup)
	select {
	case <-lookup.done:
		return lookup.result
	case <-ctx.Done():
		return egress.Resolution{Err: context.Cause(ctx)}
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
		if time.Now().Before(lookup.result.Expiry) && len(lookup.result.Addresses) <= egress.MaxNameAddresses {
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
func (e *Exit) getCachedResolver(session SessionKey) egress.ResolveFunc {
	return func(ctx context.Context, domain string, recordType uint16) egress.Resolution {
		return e.names.getResolution(ctx, session, nameKey{domain, recordType})
	}
}

// resolveType is the egress.ResolveFunc without a cache.
func (e *Exit) resolveType(ctx context.Context, domain string, recordType uint16) egress.Resolution {
	if e.config.Resolve == nil {
		return e.nameServers.ResolveType(ctx, domain, recordType)
	}
	addresses, err := e.config.Resolve(ctx, domain)
	return egress.Resolution{Addresses: egress.FilterAddresses(addresses, recordType), Err: err}
}
