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
	"pathfrost.org/pathfrost/internal/broker/matching"
	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/gcpercent"
	"pathfrost.org/pathfrost/internal/netutil/rawconn"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/brokerlink"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/telemetry"
)

const (
	// joinTimeout is how long a starting node waits for its peers' counts and
	// clocks before it serves with its own polls alone.
	joinTimeout = 500 * time.Millisecond
	// drainTimeout lets a stopping node finish its searches.
	drainTimeout = signaling.SearchTimeout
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
	go gcpercent.Adapt(memoryContext, idleGCPercent, busyGCPercent, func() bool { return b.admission.HasShedRecently(b.readClock()) })
	roleTelemetry.Logger.Info("broker is listening", telemetry.ListenKey, listener.Addr().String(), "node", member.Name())
	return b.Serve(ctx, listener, linkListener, roleTelemetry)
}

// Serve answers fronts on listener and other nodes on linkListener. When ctx ends
// it releases its polls, finishes the offers in progress and closes both.
func (b *Broker) Serve(ctx context.Context, listener, linkListener net.Listener, roleTelemetry *telemetry.Telemetry) error {
	defer listener.Close()
	filter, err := newFrontFilter(b, roleTelemetry)
	if err != nil {
		return err
	}
	roleTelemetry.AddReadinessCheck(b.member.CheckMembership)
	serveContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, serveContext := errgroup.WithContext(serveContext)
	group.Go(func() error {
		b.runCore(serveContext)
		return nil
	})
	group.Go(func() error {
		return b.member.Serve(serveContext, rawconn.Listener{Listener: linkListener}, b.getLinkHandlers(roleTelemetry))
	})
	group.Go(func() error {
		feedback.MaintainBrokerLinks(serveContext, b.member, peerProtocol, redialDelay, func(ctx context.Context, conn *cluster.Conn) {
			b.writeToPeer(ctx, conn.Peer.Name, peerConn{conn})
		})
		return nil
	})
	b.waitUntil(joinTimeout, func(stats matching.Stats) bool { return stats.LivePeerCount == stats.PeerCount })
	group.Go(func() error {
		return longpoll.Serve(serveContext, listener, longpoll.Options{
			Handler: filter, Paths: []string{signaling.ClientPath, signaling.RelayPath, signaling.ShortRelayPath},
			MaxBodySize: signaling.MaxRequestSize, TrustedProxies: filter, MemoryBudget: b.connectionBudget,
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
		brokerlink.Protocol: func(ctx context.Context, conn *cluster.Conn) {
			switch conn.Peer.Role {
			case cluster.RoleBridge:
				brokerlink.Serve(ctx, peerConn{conn}, b.handleSessionRequest)
			case cluster.RoleGateway:
				brokerlink.Serve(ctx, peerConn{conn}, b.handleGatewayRequest)
			}
		},
		feedback.Protocol: func(_ context.Context, conn *cluster.Conn) {
			if conn.Peer.Role == cluster.RoleBridge {
				b.serveBridge(conn.Peer.Name, peerConn{conn})
			}
		},
	}
}

// runCore runs the public-key workers and the engine's timers until ctx ends.
func (b *Broker) runCore(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer b.admission.WakeWorkers()
	// One core stays free for polls and refusals, however long the queues are.
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		workers.Go(func() { b.runWorker(ctx) })
	}
	for {
		select {
		case <-b.turnTimer.C:
			b.lock()
			b.nextTurnAt = -1 // The timer needs a reset whatever the next deadline is.
			if b.member.CheckMembership() != nil {
				b.engine.ReleasePolls() // No offer can reach them here any more.
			}
			b.unlock()
		case <-ctx.Done():
			return
		}
	}
}

// drain sends the relays to the other nodes and waits for the offers in progress.
func (b *Broker) drain() {
	b.lock()
	b.isDraining.Store(true)
	b.engine.StartDrain()
	b.unlock()
	// Requests that were admitted are still being opened.
	time.Sleep(membership.HeartbeatInterval)
	b.waitUntil(drainTimeout, func(stats matching.Stats) bool { return stats.OfferCount == 0 })
}

// waitUntil polls condition for at most timeout.
func (b *Broker) waitUntil(timeout time.Duration, condition func(matching.Stats) bool) {
	for deadline := b.readClock().Add(timeout); b.readClock() < deadline && !condition(b.getStats()); {
		time.Sleep(membership.HeartbeatInterval / 5)
	}
}
