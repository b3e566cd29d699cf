// Package health decides whether a bridge's network or name servers are so much worse than
// another bridge's that new connections should go there. It measures only its own traffic, to
// nodes of the cluster and to its name servers, so no failure of a user's or a relay's counts.
// journal/bridge-health.md has the measurements.
package health

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

// tickInterval separates evaluations, and the reports to other bridges. Durations are counted
// in ticks, so that a pause of this process is no fault of its network.
const tickInterval = 250 * time.Millisecond

// Options configures a Monitor. All fields but ReadCounters are required.
type Options struct {
	// ListPeers returns the other nodes of role.
	ListPeers func(role cluster.Role) []cluster.Node
	// Dial opens a link for cluster.HealthProtocol.
	Dial func(ctx context.Context, node cluster.Node) (net.Conn, error)
	// ReadCounters replaces tcpinfo.ReadCounters.
	ReadCounters func(conn net.Conn) (tcpinfo.Counters, bool)
	// UsesNameServers reports whether the exit has ever sent a query.
	UsesNameServers func() bool
	// ProbeNameServers reports whether the name servers answer a query before ctx ends.
	ProbeNameServers func(ctx context.Context) bool
	// TakesSessions reports whether other bridges may send their new sessions to this one.
	TakesSessions func() bool
	// OnChange is called with the fault when this bridge becomes impaired, and with NoFault when that ends.
	OnChange func(fault Fault)
}

// Monitor measures one bridge. It is safe for concurrent use.
type Monitor struct {
	options      Options
	probeLimiter *rate.Limiter
	measurement  atomic.Pointer[measurement]
	// isNameProbeRequested means that another bridge has doubted its name servers.
	isNameProbeRequested atomic.Bool
	// hasLinkDoubt means that another bridge has doubted its link during this tick, and isLinkDoubted during this or the last.
	hasLinkDoubt, isLinkDoubted atomic.Bool

	// mutex guards references and the fields of each.
	mutex      sync.Mutex
	references []*reference
}

// NewMonitor returns a Monitor that reports good health until Run has measured otherwise.
func NewMonitor(options Options) *Monitor {
	if options.ReadCounters == nil {
		options.ReadCounters = tcpinfo.ReadCounters
	}
	m := &Monitor{options: options, probeLimiter: rate.NewLimiter(sustainedProbeRate, probeBurst)}
	m.measurement.Store(&measurement{})
	return m
}

// Run measures until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, role := range append(slices.Repeat([]cluster.Role{cluster.RoleBridge}, maxPeerBridges), cluster.RoleBroker, cluster.RoleProbe) {
		workers.Go(func() { m.keepReference(ctx, role) })
	}
	names := nameProbe{tickCount: nameProbeTickCount - 1} // The first query is due at once.
	var judge judge
	for ticks := time.Tick(tickInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		m.isLinkDoubted.Store(m.hasLinkDoubt.Swap(false))
		if m.shouldProbeNames() && names.advance() {
			workers.Go(func() { names.sendQuery(ctx, m.options.ProbeNameServers) })
		}
		current, peerReportCount := m.sampleReferences()
		current.nameDelay = names.getDelay()
		m.measurement.Store(&current)
		if judge.addTick(current, peerReportCount) {
			m.options.OnChange(judge.fault)
		}
	}
}

func (m *Monitor) hasPeerBridge() bool { return len(m.options.ListPeers(cluster.RoleBridge)) > 0 }

func (m *Monitor) shouldProbeNames() bool {
	return m.hasPeerBridge() && (m.options.UsesNameServers() || m.isNameProbeRequested.Load())
}

// ServeLink reports this bridge's health to the bridge that dialed conn, until the link fails.
func (m *Monitor) ServeLink(conn net.Conn) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		readFlags(conn, func(flags byte) {
			if flags&flagDoubtsNames != 0 {
				m.isNameProbeRequested.Store(true)
			}
			if flags&flagDoubtsLink != 0 {
				m.hasLinkDoubt.Store(true)
				m.isLinkDoubted.Store(true)
			}
		})
	}()
	for {
		select {
		case <-time.After(backoff.GetAlignedDelay(tickInterval)):
		case <-ended:
			return
		}
		var flags byte
		if m.measurement.Load().isGood() && m.options.TakesSessions() {
			flags = flagIsGood
		}
		if _, err := conn.Write([]byte{flags}); err != nil {
			_ = conn.Close() // It ends the reader.
		}
	}
}
