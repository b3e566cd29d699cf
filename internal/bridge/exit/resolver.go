package exit

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sync/singleflight"
)

const (
	// maxCachedNames and maxNameAddresses bound the cache at about 40 MB.
	maxCachedNames   = 1 << 15
	maxNameAddresses = 32
	// maxCacheTTL also bounds how long the speed of a lookup shows that another user made it.
	maxCacheTTL = 5 * time.Minute
)

// resolution is the result of resolving one name.
type resolution struct {
	addresses []netip.Addr
	err       error
	expiry    time.Time
}

// nameCache keeps resolutions in memory for their TTL, and merges concurrent lookups of one name.
type nameCache struct {
	resolve func(ctx context.Context, domain string) resolution
	entries *lru.Cache[string, resolution]
	lookups singleflight.Group
}

func newNameCache(resolve func(ctx context.Context, domain string) resolution) *nameCache {
	entries, _ := lru.New[string, resolution](maxCachedNames) // It fails only for a size below 1.
	return &nameCache{resolve: resolve, entries: entries}
}

func (c *nameCache) getResolution(ctx context.Context, domain string) resolution {
	if cached, found := c.entries.Get(domain); found && time.Now().Before(cached.expiry) {
		return cached
	}
	results := c.lookups.DoChan(domain, func() (any, error) {
		// Other streams may be waiting for this lookup when its own is cancelled.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), dialTimeout)
		defer cancel()
		result := c.resolve(ctx, domain)
		if time.Now().Before(result.expiry) {
			c.entries.Add(domain, result)
		}
		return result, nil
	})
	select {
	case result := <-results:
		return result.Val.(resolution)
	case <-ctx.Done():
		return resolution{err: ctx.Err()}
	}
}

// ResolveDomain asks the system's name servers, without a cache.
func ResolveDomain(ctx context.Context, domain string) ([]netip.Addr, error) {
	result := nameServers{new(net.Dialer).DialContext}.resolve(ctx, domain)
	return result.addresses, result.err
}

// nameServers asks the system's name servers with Go's resolver, which holds no thread
// during a query. That resolver returns no TTL, so its responses are read in passing.
type nameServers struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
}

func (s nameServers) newResolver() (*net.Resolver, *ttlRecorder) {
	recorder := &ttlRecorder{ttl: maxCacheTTL}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := s.dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		recorder.addQuery()
		// The resolver selects the framing by whether the connection is a net.PacketConn.
		if socket, isUDP := conn.(*net.UDPConn); isUDP {
			return recordedUDPConn{socket, recorder}, nil
		}
		return &recordedTCPConn{Conn: conn, recorder: recorder}, nil
	}}, recorder
}

func (s nameServers) resolve(ctx context.Context, domain string) resolution {
	if strings.Contains(domain, ".") {
		domain += "." // A rooted name skips the host's search list.
	}
	resolver, recorder := s.newResolver()
	startTime := time.Now()
	addresses, err := resolver.LookupNetIP(ctx, "ip", domain)
	result := resolution{addresses: limitAddresses(addresses), err: err}
	if err == nil || isNotFound(err) {
		result.expiry = startTime.Add(recorder.getTTL())
	}
	return result
}

// limitAddresses keeps both IP versions of a long list.
func limitAddresses(addresses []netip.Addr) (kept []netip.Addr) {
	countByVersion := map[bool]int{}
	for _, address := range addresses {
		address = address.Unmap()
		if countByVersion[address.Is4()]++; countByVersion[address.Is4()] <= maxNameAddresses/2 {
			kept = append(kept, address)
		}
	}
	return kept
}

func isNotFound(err error) bool {
	dnsError, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError && dnsError.IsNotFound
}

// partialResultTTL applies if a query of the lookup got no usable response, since the
// result may lack one IP version.
const partialResultTTL = 5 * time.Second

// ttlRecorder finds the smallest TTL in the responses of one lookup.
type ttlRecorder struct {
	// mutex guards the fields below.
	mutex           sync.Mutex
	ttl             time.Duration
	hasTTL          bool
	unansweredCount int
}

func (r *ttlRecorder) addQuery() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unansweredCount++
}

// getTTL returns 0 if no response had one, as for a name in the hosts file.
func (r *ttlRecorder) getTTL() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case !r.hasTTL:
		return 0
	case r.unansweredCount > 0:
		return min(r.ttl, partialResultTTL)
	}
	return r.ttl
}

func (r *ttlRecorder) addResponse(encoded []byte) {
	var response dnsmessage.Message
	if response.Unpack(encoded) != nil || (response.RCode != dnsmessage.RCodeSuccess && response.RCode != dnsmessage.RCodeNameError) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unansweredCount--
	addTTL := func(seconds uint32) { r.ttl, r.hasTTL = min(r.ttl, time.Duration(seconds)*time.Second), true }
	for _, record := range response.Answers {
		addTTL(record.Header.TTL)
	}
	for _, record := range response.Authorities {
		// RFC 2308, section 5: the TTL of a negative answer.
		if start, isSOA := record.Body.(*dnsmessage.SOAResource); isSOA {
			addTTL(min(record.Header.TTL, start.MinTTL))
		}
	}
}

type recordedUDPConn struct {
	*net.UDPConn
	recorder *ttlRecorder
}

func (c recordedUDPConn) Read(buffer []byte) (int, error) {
	size, err := c.UDPConn.Read(buffer)
	c.recorder.addResponse(buffer[:size])
	return size, err
}

// recordedTCPConn carries one response, after its two-byte length.
type recordedTCPConn struct {
	net.Conn
	recorder *ttlRecorder
	received []byte
}

func (c *recordedTCPConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.received = append(c.received, buffer[:size]...); len(c.received) > 2 && len(c.received) == 2+int(binary.BigEndian.Uint16(c.received)) {
		c.recorder.addResponse(c.received[2:])
	}
	return size, err
}
