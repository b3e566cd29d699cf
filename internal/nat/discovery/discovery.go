// Package discovery finds a host's candidates and its NAT class with ordinary
// STUN servers, and detects network changes.
package discovery

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

const (
	// stateFileName lists the STUN servers that responded last, one a line.
	stateFileName = statefile.STUNServersName
	// preferredServerCount is the number of servers that a classification needs.
	preferredServerCount = 2
)

// ErrNoResponse means that no STUN server responded: they are blocked, or UDP is.
var ErrNoResponse = errors.New("no STUN server responded")

// Config configures a Discoverer.
type Config struct {
	// GetServers returns the current STUN servers, as host:port. Nil means none.
	GetServers func() []string
	// StateDirectory keeps the last servers that responded across restarts.
	// Empty keeps them in memory only.
	StateDirectory string
	// IsReadOnly reads that file and never writes it.
	IsReadOnly bool
	// GuardSave, if set, runs each write to StateDirectory.
	GuardSave statefile.Guard
	// Network is nil for the operating system's network.
	Network stunsocket.Network
	// Resolver finds the addresses of the servers. Nil asks Network.
	Resolver *resolver.Resolver
	// IsUncensored is for relays. They query at most two servers at a time, where a
	// client scans the list for one that is not blocked.
	IsUncensored bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Discoverer holds what one client or relay knows of its network. It is safe
// for concurrent use.
type Discoverer struct {
	config Config
	// addressChanged signals that STUN reported another public address.
	addressChanged chan struct{}
	networkChanged chan struct{}
	// slowServers has the server whose response increased the round trip, for Run to query again.
	slowServers chan slowResponse
	// retest signals Run to classify again.
	retest         chan struct{}
	failureRetests *rate.Limiter
	forwardedPort  atomic.Pointer[ForwardedPort]
	saver          statefile.Saver

	// mutex guards the fields below.
	mutex             sync.Mutex
	preferredServers  []string
	publicAddress     netip.Addr
	addressChangeTime time.Time
	isSTUNFailing     bool
	// roundTrip is estimated from lastResponseTime and the one before.
	roundTrip, lastResponseTime time.Duration
	// orderSeed selects this host's order of the servers that are not preferred.
	orderSeed  maphash.Seed
	scanBudget *rate.Limiter
	class      nat.Class
	// isClassStale means that the network has changed since class was measured.
	isClassStale bool
	// lacksResponse means that no server responded to the last classification.
	lacksResponse bool
	// classResult ends when the classification that offers wait for has a result or fails.
	classResult       context.Context
	signalClassResult context.CancelFunc
	// cancelClassification ends the classification in progress, if any.
	cancelClassification context.CancelFunc
	// nat64 is nil before the first lookup on this network. nat64Prefix is from the last
	// answer, which may be that of an earlier network.
	nat64          *nat64Discovery
	nat64Prefix    stunsocket.NAT64Prefix
	hasNAT64Prefix bool
}

// New returns a Discoverer. It starts no goroutine and sends nothing.
func New(config Config) *Discoverer {
	if config.Network == nil {
		config.Network = stunsocket.HostNetwork{}
	}
	if config.Resolver == nil {
		config.Resolver = resolver.New(resolver.Config{AllowPrivate: true, LookupHost: func(_ context.Context, _, host string) ([]netip.Addr, error) {
			address, err := config.Network.ResolveUDPAddr("udp", host+":9")
			if err != nil {
				return nil, err
			}
			return []netip.Addr{stunsocket.ToAddrPort(address).Addr()}, nil
		}})
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.GetServers == nil {
		config.GetServers = func() []string { return nil }
	}
	d := &Discoverer{
		config: config, addressChanged: make(chan struct{}, 1), networkChanged: make(chan struct{}, 1), cancelClassification: func() {},
		orderSeed: maphash.MakeSeed(), saver: statefile.Saver{Guard: config.GuardSave}, slowServers: make(chan slowResponse, 1),
		retest: make(chan struct{}, 1), failureRetests: rate.NewLimiter(rate.Every(nat.RetestInterval), 1),
	}
	d.resetScanBudget()
	d.classResult, d.signalClassResult = context.WithCancel(context.Background())
	if config.StateDirectory != "" {
		saved, err := os.ReadFile(filepath.Join(config.StateDirectory, stateFileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			config.Logger.Warn("cannot read the preferred STUN servers", "error", err)
		}
		d.preferredServers = strings.Fields(string(saved))
	}
	return d
}

// FlushState waits for the pending writes of the state file.
func (d *Discoverer) FlushState() { d.saver.Flush() }

// OpenSocket opens a socket with an ephemeral port on the configured network, or shares
// the socket given to SetForwardedPort.
func (d *Discoverer) OpenSocket() (*stunsocket.Socket, error) {
	if forwarded := d.forwardedPort.Load(); forwarded != nil {
		return forwarded.Socket.Share(), nil
	}
	return d.Listen(0)
}

// Listen opens a socket on port, or on an ephemeral port if that is 0.
func (d *Discoverer) Listen(port uint16) (*stunsocket.Socket, error) {
	socket, err := stunsocket.Listen(d.config.Network, netip.AddrPortFrom(netip.IPv4Unspecified(), port).String())
	if err != nil {
		return nil, err
	}
	if prefix, isFound := d.findNAT64(context.Background()); isFound {
		socket.SetNAT64(prefix)
	}
	return socket, nil
}

// ForwardedPort is a relay's socket to which its router forwards ExternalPort.
type ForwardedPort struct {
	Socket       *stunsocket.Socket
	ExternalPort uint16
}

// SetForwardedPort makes every later connection use forwarded. Nil restores ephemeral
// ports. The caller keeps ownership of the socket.
func (d *Discoverer) SetForwardedPort(forwarded *ForwardedPort) { d.forwardedPort.Store(forwarded) }

// listServers returns the configured servers, those that responded last first.
// The order of a long list is random, or every host would query its first entries.
func (d *Discoverer) listServers() []string {
	servers := slices.Clone(d.config.GetServers())
	// An IPv6 server says nothing of the IPv4 NAT, and its response would end a gathering.
	if ipv4Servers := slices.DeleteFunc(slices.Clone(servers), isIPv6Literal); len(ipv4Servers) > 0 && len(ipv4Servers) < len(servers) && !d.IsIPv6Only() {
		servers = ipv4Servers
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(servers) > preferredServerCount {
		slices.SortFunc(servers, func(a, b string) int {
			return cmp.Compare(maphash.String(d.orderSeed, a), maphash.String(d.orderSeed, b))
		})
	}
	getRank := func(server string) int {
		if index := slices.Index(d.preferredServers, server); index >= 0 {
			return index
		}
		return len(d.preferredServers)
	}
	slices.SortStableFunc(servers, func(a, b string) int { return getRank(a) - getRank(b) })
	return servers
}

func isIPv6Literal(server string) bool { return strings.HasPrefix(server, "[") }

// recordSilence makes the next query try other servers beside the preferred one.
func (d *Discoverer) recordSilence() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.orderSeed, d.preferredServers = maphash.MakeSeed(), d.preferredServers[:min(len(d.preferredServers), 1)]
}

// recordSuccess makes the servers of bindings the preferred ones.
func (d *Discoverer) recordSuccess(bindings []binding) {
	listedServers := d.config.GetServers()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isSTUNFailing = false
	d.recordPublicAddress(bindings[0].mapped.Addr())
	var servers []string
	for _, b := range bindings {
		servers = append(servers, b.serverName)
	}
	for _, server := range d.preferredServers {
		// A server that is not listed may be that of an operator that the user has removed.
		if !slices.Contains(servers, server) && slices.Contains(listedServers, server) {
			servers = append(servers, server)
		}
	}
	servers = servers[:min(len(servers), preferredServerCount)]
	if slices.Equal(servers, d.preferredServers) {
		d.saver.RetryFailed()
		return
	}
	d.preferredServers = servers
	if d.config.StateDirectory == "" || d.config.IsReadOnly {
		return
	}
	// The file is only a hint, so it is not synced, which would delay an offer.
	text := strings.Join(servers, "\n") + "\n"
	if err := d.saver.Save(func() error {
		return atomicfile.WriteHint(filepath.Join(d.config.StateDirectory, stateFileName), []byte(text))
	}); err != nil {
		d.config.Logger.Warn("cannot save the preferred STUN servers", "error", err)
	}
}
