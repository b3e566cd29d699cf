// Package exit connects streams to their destinations. It resolves names itself
// and applies its policy to each address just before dialing that same address,
// so DNS rebinding cannot bypass it. No error of this package names a destination.
package exit

import (
	"cmp"
	"context"
	"hash/maphash"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/transport/egress"
)

// dialTimeout bounds resolving and connecting together. It covers four SYN
// retransmissions.
const dialTimeout = 20 * time.Second

// The errors of Exit.Dial.
var (
	ErrDenied, ErrNameNotFound, ErrRefused = egress.ErrDenied, egress.ErrNameNotFound, egress.ErrRefused
	ErrUnreachable, ErrTimeout             = egress.ErrUnreachable, egress.ErrTimeout
	ErrPortsExhausted, ErrResourceLimit    = egress.ErrPortsExhausted, egress.ErrResourceLimit
)

// Config configures an Exit. The zero value dials public addresses directly.
type Config struct {
	// AllowedPrefixes are exceptions to the default refusal of non-public
	// addresses and of the cluster's nodes.
	AllowedPrefixes []netip.Prefix
	// IsTestNetwork makes the ranges of netpolicy.IsInTestRange count as public.
	IsTestNetwork bool
	DeniedPorts   []uint16
	// SourceAddresses, if any, are the only local addresses that are dialed from.
	// Each session keeps one for each IP version.
	SourceAddresses []netip.Addr
	// Canaries are "host:port" destinations that RunCanaries expects to accept connections.
	Canaries []string
	// Upstream, if set, is the socks5:// proxy that makes every connection.
	Upstream *url.URL

	// Resolve and Connect replace the system's resolver and dialer when set. The results
	// of Resolve have no TTL, and are not cached.
	Resolve func(ctx context.Context, domain string) ([]netip.Addr, error)
	Connect func(ctx context.Context, target netip.AddrPort) (*net.TCPConn, error)
}

// Exit dials destinations. It is safe for concurrent use.
type Exit struct {
	config      Config
	policy      atomic.Pointer[policy]
	nameServers egress.NameServers
	names       *nameCache
	ports       *portBudget
	// answeredDomains holds the name that each address last answered, so that the deny list
	// applies to a client that connects by address.
	answeredDomains *lru.Cache[sessionAddress, string]
	floodGuard      *floodGuard
	sources         []*source
	seed            maphash.Seed
	canaries        atomic.Pointer[[]string]
	isUnhealthy     atomic.Bool
	hasQueried      atomic.Bool

	// mutex guards connections and orders changes of policy.
	mutex       sync.Mutex
	connections map[*Connection]struct{}
}

// Connection is an open destination socket, which resets when it is closed.
type Connection struct {
	Socket *net.TCPConn

	exit   *Exit
	domain string
	target netip.AddrPort
	// The exit's mutex guards the fields below.
	isDenied     bool
	handleDenial func()
}

// SetDenialHandler sets what is called after a change of policy has closed Socket, also if
// one already has. handleDenial must not block or call the Exit.
func (c *Connection) SetDenialHandler(handleDenial func()) {
	c.exit.mutex.Lock()
	defer c.exit.mutex.Unlock()
	c.handleDenial = handleDenial
	if c.isDenied {
		handleDenial()
	}
}

// Release must be called once Socket is closed.
func (c *Connection) Release() {
	c.exit.mutex.Lock()
	defer c.exit.mutex.Unlock()
	delete(c.exit.connections, c)
}

// New returns an Exit with an empty deny list and no own nodes.
func New(config Config) *Exit {
	exit := &Exit{
		config: config, sources: newSources(config.SourceAddresses), seed: maphash.MakeSeed(), floodGuard: newFloodGuard(), connections: map[*Connection]struct{}{},
	}
	exit.nameServers.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		exit.hasQueried.Store(true)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	exit.ports = newPortBudget(countEphemeralPorts())
	exit.names = newNameCache(exit.resolveType, exit.ports)
	exit.answeredDomains, _ = lru.New[sessionAddress, string](maxAnsweredDomains) // It fails only for a size below 1.
	exit.SetCanaries(config.Canaries)
	exit.policy.Store(&policy{allowedPrefixes: config.AllowedPrefixes, allowsTestRanges: config.IsTestNetwork, deniedPorts: config.DeniedPorts, denyList: &DenyList{}})
	return exit
}

// SetOwnNodes replaces the cluster's addresses.
func (e *Exit) SetOwnNodes(nodes OwnNodes) {
	normalized := OwnNodes{LinkPorts: nodes.LinkPorts, LoopbackPorts: nodes.LoopbackPorts}
	for _, address := range nodes.Addresses {
		normalized.Addresses = append(normalized.Addresses, netpolicy.Normalize(address))
	}
	for _, listener := range nodes.PrivateListeners {
		normalized.PrivateListeners = append(normalized.PrivateListeners, netip.AddrPortFrom(netpolicy.Normalize(listener.Addr()), listener.Port()))
	}
	e.updatePolicy(func(next *policy) { next.ownNodes = normalized })
}

func (e *Exit) updatePolicy(edit func(*policy)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	next := *e.policy.Load()
	edit(&next)
	e.policy.Store(&next)
	for connection := range e.connections {
		if !connection.isAllowedBy(&next) {
			_ = connection.Socket.Close()
			connection.isDenied = true
			connection.handleDenial()
		}
	}
}

func (c *Connection) isAllowedBy(current *policy) bool {
	return current.allowsName(c.domain, c.target.Port()) && current.allowsAddress(c.target) && current.allowsTCPPort(c.target.Port())
}

// Dial connects to a "host:port" destination. It returns one of this package's errors.
func (e *Exit) Dial(ctx context.Context, session SessionKey, destination string) (*Connection, error) {
	ctx, cancel := withDialTimeout(ctx)
	defer cancel()
	resolved, err := e.resolveTargets(ctx, session, destination)
	if err != nil {
		return nil, err
	}
	if !e.policy.Load().allowsTCPPort(resolved.Port) {
		return nil, ErrDenied
	}
	socket, target, err := egress.RaceTargets(ctx, resolved.TargetList, func(ctx context.Context, target netip.AddrPort) (*net.TCPConn, error) {
		return e.connectFromPool(ctx, session, target)
	})
	if err != nil {
		return nil, egress.ClassifyError(cmp.Or(context.Cause(ctx), err))
	}
	connection := &Connection{Socket: socket, exit: e, domain: resolved.Domain, target: target, handleDenial: func() {}}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The policy may have changed during the dial.
	if !connection.isAllowedBy(e.policy.Load()) {
		_ = socket.Close()
		return nil, ErrDenied
	}
	e.connections[connection] = struct{}{}
	return connection, nil
}

// resolveTargets returns at least one target, or one of this package's errors.
func (e *Exit) resolveTargets(ctx context.Context, session SessionKey, destination string) (egress.Destination, error) {
	host, portText, splitErr := net.SplitHostPort(destination)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil {
		return egress.Destination{}, ErrNameNotFound
	}
	var resolved egress.Destination
	literal, literalErr := netip.ParseAddr(host)
	if literalErr == nil {
		resolved.Domain, _ = e.answeredDomains.Get(sessionAddress{session, literal.Unmap()})
	} else {
		var isValid bool
		if resolved.Domain, isValid = normalizeDomain(host); !isValid {
			return egress.Destination{}, ErrNameNotFound
		}
	}
	if !e.policy.Load().allowsName(resolved.Domain, uint16(port)) {
		return egress.Destination{}, ErrDenied
	}
	resolved.Port = uint16(port)
	resolved.IsUsable = func(target netip.AddrPort) bool { return e.policy.Load().allowsAddress(target) }
	var err error
	if literalErr == nil {
		resolved.AddAddresses([]netip.Addr{literal})
	} else if resolved.Expiry, err = resolved.AddDomain(ctx, resolved.Domain, e.getCachedResolver(session), e.canRouteTo); err != nil {
		return egress.Destination{}, egress.ClassifyError(err)
	}
	if len(resolved.Targets) == 0 {
		return egress.Destination{}, ErrDenied
	}
	return resolved, nil
}
