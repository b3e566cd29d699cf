// Package bridge is the bridge role. A node accepts relays' carriers (ingress.go),
// routes each of their channels (route.go) to the node that owns its session (package forward), and as an
// owner runs sessions (owner.go, session.go) and dials their streams (package exit).
package bridge

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/bridge/forward"
	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/netutil/openfiles"
	"pathfrost.org/pathfrost/internal/netutil/pending"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// drainPollInterval is how soon a drained node notices that it is empty.
	drainPollInterval = 50 * time.Millisecond
	// resetTimeout bounds the wait for broken streams to reset their sockets.
	// The end of the process resets the rest.
	resetTimeout = 6 * time.Second
	// bufferBudgetDivisor gives the share of memory_limit_mib for stream buffers.
	bufferBudgetDivisor = 4
)

// node is one running bridge.
type node struct {
	// config is the local configuration. settings also has the keys that the manifest sets.
	config     Config
	settings   atomic.Pointer[Config]
	member     *cluster.Member
	publicKey  ed25519.PublicKey
	telemetry  *telemetry.Telemetry
	logger     *slog.Logger
	metrics    *nodeMetrics
	pathServer *path.Server[*ownedSession]
	tasks      *taskQueue
	carriers   carrierSet
	forwarder  *forward.Forwarder
	exit       *exit.Exit
	resolve    func(ctx context.Context, domain string) ([]netip.Addr, error)
	sessions   *sessionTable
	matches    *matchTable
	reporter   *feedback.Reporter
	tokenKeys  atomic.Pointer[tokenKeys]

	capacity     *capacity
	bufferBudget *session.MemoryBudget
	pending      *pending.Set
	streamCount  atomic.Int64

	isStarved func(schedulingDelay time.Duration) bool
	// nextProbeAt is when maintenance should wake, and delayedAt when it last woke late.
	nextProbeAt, delayedAt atomic.Pointer[time.Time]
	// pathlessCount is the number of sessions without a path at the last maintenance.
	pathlessCount atomic.Int64
	// fairShare is in bytes per second, and 0 unless the node is overloaded.
	fairShare atomic.Int64
	// exitFailureTime is nil while the exit reaches its canaries.
	exitFailureTime atomic.Pointer[time.Time]
	// drainDeadline is nil until the node drains.
	drainDeadline atomic.Pointer[time.Time]
	// ctx ends after the drain.
	ctx  context.Context
	stop context.CancelFunc
}

// Run serves as a bridge node until ctx ends, and then drains.
func Run(ctx context.Context, config Config, roleTelemetry *telemetry.Telemetry) error {
	exitConfig, err := config.getExitConfig()
	if err != nil {
		return err
	}
	for _, address := range config.ExitAddresses {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
		if err != nil {
			return fmt.Errorf("exit_addresses: %w", err)
		}
		_ = socket.Close()
	}
	member, err := cluster.Open(config.StateDirectory, roleTelemetry.Logger)
	if err != nil {
		return err
	}
	roleTelemetry.AddReadinessCheck(member.CheckMembership)
	if role := member.View().Self.Role; role != cluster.RoleBridge {
		return fmt.Errorf("state_directory: node %s is a %s, not a bridge", member.Name(), role)
	}
	linkListener, err := net.Listen("tcp", config.LinkListen)
	if err != nil {
		return fmt.Errorf("link_listen: %w", err)
	}
	defer linkListener.Close()
	n, err := newNode(config, member, roleTelemetry, exitConfig, int64(openfiles.GetLimit()))
	if err != nil {
		return err
	}
	server, err := n.listen()
	if err != nil {
		return err
	}
	defer server.Close()
	debug.SetMemoryLimit(n.capacity.memoryLimit)
	return n.serve(ctx, server, linkListener)
}

func newNode(config Config, member *cluster.Member, roleTelemetry *telemetry.Telemetry, exitConfig exit.Config, openFileLimit int64) (*node, error) {
	pathServer, err := path.NewServer[*ownedSession](member.Name(), member.PrivateKey())
	if err != nil {
		return nil, err
	}
	resolve := exitConfig.Resolve
	if resolve == nil {
		resolve = exit.ResolveDomain
	}
	exitConfig.IsTestNetwork = member.View().Directory.IsTestNetwork
	memoryLimit := int64(config.MemoryLimitMiB) << 20
	n := &node{
		config: config, member: member, telemetry: roleTelemetry, logger: roleTelemetry.Logger,
		publicKey: member.PrivateKey().Public().(ed25519.PublicKey), pathServer: pathServer, tasks: newTaskQueue(), isStarved: overload.IsStarved,
		exit: exit.New(exitConfig), resolve: resolve,
		sessions: newSessionTable(), matches: newMatchTable(),
		capacity:     newCapacity(openFileLimit, memoryLimit),
		bufferBudget: session.NewMemoryBudget(memoryLimit / bufferBudgetDivisor),
	}
	n.settings.Store(&config)
	n.pending = pending.NewSet(int(min(n.capacity.descriptorLimit/pendingDescriptorDivisor+1, maxPendingConnections)))
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.metrics = newMetrics(roleTelemetry.Registry, n)
	n.reporter = feedback.NewReporter(member, n.getLoad)
	n.forwarder = forward.New(forward.Options{
		Dial: func(ctx context.Context, nodeName string) (net.Conn, error) {
			return member.Dial(ctx, nodeName, forward.Protocol)
		},
		AcceptChannel: n.acceptForwardedChannel, TakesSessions: n.prefersSessions, CountDrop: n.metrics.forwardDrops.Inc,
	})
	return n, nil
}

func (n *node) listen() (*httpserver.Server, error) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+ws.Path, n.acceptWebSocket)
	options := n.config.getServerOptions()
	options.WrapListener = func(listener net.Listener) net.Listener {
		return batch.Listener{Listener: &gatedListener{Listener: listener, node: n}}
	}
	server, err := httpserver.Listen(options, mux, n.logger)
	if err == nil {
		server.HTTP.ConnState, server.HTTP.ConnContext = n.countConnection, addSocketToContext
	}
	return server, err
}

// serve runs the node until drainSignal ends or a listener fails.
func (n *node) serve(drainSignal context.Context, server *httpserver.Server, linkListener net.Listener) error {
	defer n.forwarder.Close()
	defer n.carriers.closeAll()
	defer n.stop()
	viewChanged := n.member.Changed()
	watcher := &exitPolicyWatcher{node: n, resolved: map[string][]netip.Addr{}}
	if err := errors.Join(watcher.reloadSettings(), watcher.reloadDenyList()); err != nil {
		return err
	}
	watcher.updateOwnNodes(drainSignal)

	group, ctx := errgroup.WithContext(n.ctx)
	group.Go(func() error { return server.Serve(ctx) })
	group.Go(func() error {
		return n.member.Serve(ctx, batch.Listener{Listener: linkListener}, map[string]cluster.Handler{
			forward.Protocol:       n.serveForwardLink,
			cluster.StatusProtocol: cluster.NewStatusHandler(n.telemetry.WriteMetrics),
		})
	})
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { watcher.run(ctx, viewChanged) })
	workers.Go(func() { n.exit.RunCanaries(ctx, n.handleExitHealth) })
	workers.Go(func() { n.reporter.Run(ctx) })
	workers.Go(func() { n.runMaintenance(ctx) })
	workers.Go(func() { n.runSlotPolicy(ctx) })
	workers.Go(func() { n.tasks.run(ctx, n.isShortOfCPU) })
	n.telemetry.SetReadinessCheck(server.HasCertificates)
	n.telemetry.SetReady(true)
	n.logger.Info("bridge is ready", "name", n.member.Name(), "descriptor_limit", n.capacity.descriptorLimit)

	select {
	case <-drainSignal.Done():
		n.drainSessions(ctx)
	case <-ctx.Done():
	}
	n.closeSessions()
	n.stop()
	return group.Wait()
}

func (n *node) handleExitHealth(isHealthy bool) {
	if isHealthy {
		n.exitFailureTime.Store(nil)
		n.logger.Info("the exit reaches its canaries again")
		return
	}
	n.exitFailureTime.Store(new(time.Now()))
	n.logger.Error("the exit reaches none of exit_canaries; sessions move to other nodes")
}

// getLoadPercent is 100 where the node stops taking sessions.
func (n *node) getLoadPercent() int {
	return max(100*n.sessions.countSessions()/n.config.MaxSessions, 100*n.capacity.getUsedPercent()/newSessionThreshold)
}

// drainSessions keeps serving carriers and streams, new ones too, since this may be
// the only node. It returns when every session is idle or drain_timeout has passed.
func (n *node) drainSessions(ctx context.Context) {
	deadline := time.Now().Add(time.Duration(n.config.DrainTimeout))
	n.drainDeadline.Store(&deadline)
	n.telemetry.SetReady(false)
	n.logger.Info("draining; a second signal stops at once", "session_count", n.sessions.countSessions(), "timeout", n.config.DrainTimeout.String())
	for _, owned := range n.sessions.listSessions() {
		owned.sendUpdates(time.Now())
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	waitUntil(ctx, func() bool {
		return n.streamCount.Load() == 0 && !slices.ContainsFunc(n.sessions.listSessions(), (*ownedSession).delaysDrain)
	})
}

// closeSessions breaks the remaining sessions, which resets their streams at both ends.
func (n *node) closeSessions() {
	n.sessions.stopCreating()
	var closers sync.WaitGroup
	for _, owned := range n.sessions.listSessions() {
		closers.Go(func() { _ = owned.session.Close() })
	}
	closers.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), resetTimeout)
	defer cancel()
	waitUntil(ctx, func() bool { return n.sessions.countSessions() == 0 && n.streamCount.Load() == 0 })
}

func waitUntil(ctx context.Context, isDone func() bool) {
	for ctx.Err() == nil && !isDone() {
		time.Sleep(drainPollInterval)
	}
}
