package broker

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/telemetry"
)

const (
	// maintenanceInterval paces the work that scans a table.
	maintenanceInterval = 250 * time.Millisecond
	// joinTimeout is how long a starting node waits for its peers' counts and
	// clocks before it serves with its own polls alone.
	joinTimeout = 500 * time.Millisecond
	// drainTimeout lets the offers in progress on a stopping node hedge once.
	drainTimeout = 2 * hedgeDelay
	// releaseBatchSize spreads a new directory to 20,000 relays over 2.5 s, so that
	// most of the pool stays available meanwhile.
	releaseBatchSize = 2000
)

// Run serves as a broker node until ctx ends, and then drains.
func Run(ctx context.Context, settings Config, roleTelemetry *telemetry.Telemetry) error {
	member, err := cluster.Open(settings.StateDirectory, roleTelemetry.Logger)
	if err != nil {
		return err
	}
	if role := member.View().Self.Role; role != cluster.RoleBroker {
		return fmt.Errorf("state_directory belongs to %s, whose role is %s", member.Name(), role)
	}
	b, err := New(settings, member, roleTelemetry)
	if err != nil {
		return err
	}
	linkListener, err := net.Listen("tcp", settings.LinkListen)
	if err != nil {
		return fmt.Errorf("link_listen: %w", err)
	}
	defer linkListener.Close()
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	memoryContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go b.manageMemory(memoryContext)
	roleTelemetry.Logger.Info("broker is listening", telemetry.ListenKey, listener.Addr().String(), "node", member.Name())
	return b.Serve(ctx, listener, linkListener, roleTelemetry)
}

// Serve answers fronts on listener and other nodes on linkListener. When ctx ends
// it releases its polls, finishes the offers in progress and closes both.
func (b *Broker) Serve(ctx context.Context, listener, linkListener net.Listener, roleTelemetry *telemetry.Telemetry) error {
	defer listener.Close()
	serveContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, serveContext := errgroup.WithContext(serveContext)
	group.Go(func() error {
		b.runCore(serveContext)
		return nil
	})
	group.Go(func() error { return b.member.Serve(serveContext, linkListener, b.getLinkHandlers(roleTelemetry)) })
	group.Go(func() error {
		feedback.MaintainBrokerLinks(serveContext, b.member, peerProtocol, redialDelay, func(ctx context.Context, conn *cluster.Conn) {
			b.writeToPeer(ctx, conn.Peer.Name, peerConn{conn})
		})
		return nil
	})
	b.waitUntil(joinTimeout, func() bool { return !b.hasMissingPeer() })
	group.Go(func() error {
		return longpoll.Serve(serveContext, listener, longpoll.Options{
			Handler: b, Paths: []string{signaling.ClientPath, signaling.RelayPath},
			MaxBodySize: signaling.MaxRequestSize, TrustedProxies: b.trustedFronts,
		})
	})
	roleTelemetry.SetReady(true)
	select {
	case <-ctx.Done():
	case <-serveContext.Done():
	}
	roleTelemetry.SetReady(false)
	b.drain()
	stop()
	return group.Wait()
}

func (b *Broker) getLinkHandlers(roleTelemetry *telemetry.Telemetry) map[string]cluster.Handler {
	return map[string]cluster.Handler{
		cluster.StatusProtocol: cluster.NewStatusHandler(roleTelemetry.WriteMetrics),
		peerProtocol: func(_ context.Context, conn *cluster.Conn) {
			if conn.Peer.Role == cluster.RoleBroker && conn.Peer.Name != b.member.Name() {
				b.readFromPeer(conn.Peer.Name, conn)
			}
		},
		feedback.Protocol: func(_ context.Context, conn *cluster.Conn) {
			if conn.Peer.Role == cluster.RoleBridge {
				defer b.forgetBridge(conn.Peer.Name)
				// The error only says how the link ended; the bridge dials again.
				_ = feedback.Serve(conn, func(report feedback.Report) feedback.Scarcity { return b.handleBridgeReport(conn.Peer.Name, report) })
			}
		},
	}
}

// runCore runs the public-key workers and the periodic work until ctx ends.
func (b *Broker) runCore(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer b.admission.wakeWorkers()
	// One core stays free for polls and refusals, however long the queues are.
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		workers.Go(func() { b.runWorker(ctx) })
	}
	// One ticker serves both: selecting on a second one that is already due can crash
	// the race detector under testing/synctest.
	heartbeats := time.NewTicker(heartbeatInterval)
	defer heartbeats.Stop()
	for tickCount := 1; ; tickCount++ {
		select {
		case <-heartbeats.C:
			if b.checkPeers(); tickCount%int(maintenanceInterval/heartbeatInterval) == 0 {
				b.runMaintenance()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (b *Broker) checkPeers() {
	b.lock()
	defer b.unlock()
	b.isStatusUrgent = true
	if len(b.peers) > 0 && (!b.isMembershipStable() || b.hasMissingPeer()) {
		b.unstableAt = b.now
	}
	for _, peer := range b.peers {
		if b.now-peer.echoedAt > peerTimeout {
			b.losePeer(peer)
		}
	}
}

func (b *Broker) runMaintenance() {
	b.lock()
	defer b.unlock()
	for match, returning := range b.returningPolls {
		if b.now > returning.deadline {
			b.endReturn(match)
		}
	}
	b.expireForwardedOffers()
	b.finishedOffers.expire(b.now)
	b.largestSiteSlots = b.pool.getLargestSiteUsage()
	total := b.getTotalSupply()
	b.demand.updateScarcity(&total)
	if version := b.getKeys().view.Directory.Version; version != b.announcedVersion && b.releaseOutdatedPolls(version) {
		b.announcedVersion = version
	}
}

// releaseOutdatedPolls sends a new directory, with any new key or revocation, to a
// batch of relays. It reports whether that was the last batch.
func (b *Broker) releaseOutdatedPolls(version uint64) bool {
	count := 0
	for _, p := range b.pool.byRelay {
		if p.directoryVersion < version {
			if count++; count > releaseBatchSize {
				return false
			}
			b.completePoll(p)
		}
	}
	return true
}

// drain sends the relays to the other nodes and waits for the offers in progress.
func (b *Broker) drain() {
	b.lock()
	b.isDraining.Store(true)
	b.isStatusUrgent = true
	for _, p := range b.pool.byRelay {
		b.completePoll(p)
	}
	b.unlock()
	// Requests that were admitted, or that peers sent before they heard, are still arriving.
	time.Sleep(heartbeatInterval)
	b.waitUntil(drainTimeout, func() bool { return len(b.offers)+len(b.forwardedRequests) == 0 })
}

// waitUntil polls condition under the mutex for at most timeout.
func (b *Broker) waitUntil(timeout time.Duration, condition func() bool) {
	for deadline := b.readClock() + timeout; b.readClock() < deadline; time.Sleep(heartbeatInterval / 5) {
		b.lock()
		isMet := condition()
		b.unlock()
		if isMet {
			return
		}
	}
}
