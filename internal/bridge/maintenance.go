package bridge

import (
	"context"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// maintenanceInterval is how often every session is visited.
	maintenanceInterval = time.Second
	// probeInterval is how often the scheduling delay and the link are measured.
	probeInterval = 100 * time.Millisecond
	// maxRoundDuration is how long a working path stays suspect at a node with a quarter of the CPU that it needs.
	maxRoundDuration = 5 * time.Second
	// Streams yield to carriers while over 1/deferralSessionDivisor of the sessions are disconnected. A few percent always are, since their clients have left.
	deferralSessionDivisor = 10
)

// maintainer is the state of a node's periodic work.
type maintainer struct {
	*node
	controller overload.Controller
	applied    overload.Limit
	hops       hopSampler
	// delayedAt is the end of the last late probe.
	delayedAt time.Time
}

func (n *node) runMaintenance(ctx context.Context) {
	m := &maintainer{node: n}
	for intervalStart, probeCount, lateCount := time.Now(), 1, 0; ; probeCount++ {
		wakeTime := time.Now().Add(probeInterval)
		if backoff.Sleep(ctx, probeInterval) != nil {
			return
		}
		// A probe never waits in the event loop's queue, so the overload is declared while that grows.
		now := time.Now()
		timerDelay, isDue := now.Sub(wakeTime), now.Sub(intervalStart) >= maintenanceInterval
		if n.isShortOfCPU() || timerDelay >= overload.MinStallDuration && n.isStarved(timerDelay) {
			m.controller.AddStall(now)
		}
		if n.isStarved(n.loop.GetMaxDelay()) {
			lateCount++
		}
		if n.isStarved(max(timerDelay, n.loop.GetTransportDelay())) {
			m.delayedAt = now
		}
		referenceDelays := n.owner.health.SampleQueueDelays()
		// A pause of this host looks like a congested link for a while.
		if hops, isReady := m.hops.sampleHops(now, isDue); isReady && now.Sub(m.delayedAt) >= maintenanceInterval {
			m.controller.AddLinkSample(now, hops, referenceDelays)
		}
		if isDue {
			n.enforceRevocation()
			n.router.keepPeerLinks()
			m.hops.chooseHops(now, now.Sub(intervalStart), n.ingress.carriers.listCarriers())
			n.adaptCollector()
			n.ingress.matches.expireEntries(now)
			n.owner.isEveryExitDown.Store(n.owner.isExitDown() && !n.router.hasAlternativeExit())
			m.controller.AddNodeSample(now, overload.IsBacklogged(lateCount, probeCount), n.owner.maintainSessions(now))
			intervalStart, probeCount, lateCount = now, 0, 0
		}
		if limit := m.controller.GetLimit(); limit != m.applied || isDue {
			m.applyLimit(now, limit)
		}
	}
}

// keepPeerLinks gives every owner a route through this node before its relays need one.
func (r *channelRouter) keepPeerLinks() {
	for _, bridge := range r.member.View().Directory.Bridges {
		if !bridge.PublicKey.Equal(r.publicKey) {
			r.forwarder.KeepLink(bridge.Name)
		}
	}
}

func (n *node) adaptCollector() {
	n.capacity.sampleMemory()
	// The generations share the memory that is left for garbage equally.
	others, memory := n.otherUsage.Load(), n.capacity
	freeBytes := max(memory.memoryLimit-memory.getMemoryBytes(), 0)
	n.setMemoryLimit(min(memory.memoryBytes.Load()+freeBytes/(others.ProcessCount+1), memory.memoryLimit))
	if n.owner.isOverloaded() {
		n.setGCPercent(overloadedGCPercent)
	} else {
		n.setGCPercent(memory.getGCPercent())
	}
}

// maintainSessions returns the sessions that are sending.
func (o *sessionOwner) maintainSessions(now time.Time) (flows []overload.Flow) {
	o.sessions.releaseFinishedSessions()
	pathCount, disconnectedCount := 0, int64(0)
	for _, owned := range o.sessions.listSessions() {
		stats := owned.maintain(now)
		if isDisconnected(stats) {
			disconnectedCount++
		}
		pathCount += len(stats.Paths)
		if stats.SendRate >= 1 || stats.IsBacklogged {
			flows = append(flows, overload.Flow{Rate: stats.SendRate, IsBacklogged: stats.IsBacklogged})
		}
	}
	o.disconnectedCount.Store(disconnectedCount)
	o.loop.SetDeferral(disconnectedCount*deferralSessionDivisor > int64(o.sessions.countSessions()))
	o.pathCount.Store(int64(pathCount))
	return flows
}

// isDisconnected reports whether a session breaks unless it gets a new path. An overloaded node keeps a silent path for half
// of the resume window. It also suspects working ones for a round of its loop, and new carriers would only lengthen that.
func isDisconnected(stats session.Stats) bool {
	return len(stats.Paths) == 0 || stats.ResumeTimeLeft > 0 && stats.ResumeTimeLeft < session.ResumeWindow-maxRoundDuration
}

// applyLimit also applies a change of session_max_mbit.
func (m *maintainer) applyLimit(now time.Time, limit overload.Limit) {
	wasOverloaded := m.owner.isOverloaded()
	m.owner.fairShare.Store(int64(limit.Share))
	if limit.IsLink || m.applied.IsLink {
		carriers := m.ingress.carriers.listCarriers()
		pacingRate := computePacingRate(limit, len(carriers), m.owner.sessions.countSessions())
		for _, open := range carriers {
			open.paceCarrier(pacingRate)
		}
	}
	for _, owned := range m.owner.sessions.listSessions() {
		owned.applyRateLimits(m.owner.getFairShare())
		if wasOverloaded != m.owner.isOverloaded() {
			owned.sendUpdates(now)
		}
	}
	switch {
	case m.owner.isOverloaded() && (!wasOverloaded || limit.IsLink != m.applied.IsLink):
		m.logger.Warn("this node is overloaded, and limits each session to a fair share", "is_link_congested", limit.IsLink)
	case wasOverloaded && !m.owner.isOverloaded():
		m.logger.Info("this node is no longer overloaded")
	case limit != m.applied:
		m.logger.Debug("fair_share", "bytes_per_second", int64(limit.Share))
	}
	m.applied = limit
}

// isShortOfCPU reports whether the sessions' input waits so long that clients are about to suspect their paths. Holding
// new work back any sooner would leave cores idle.
func (n *nodeState) isShortOfCPU() bool {
	return n.isStarved(n.loop.GetTransportDelay() - overload.MaxInputDelay)
}

// getFairShare returns each session's limit in bytes per second, or 0 unless the node is overloaded.
func (o *sessionOwner) getFairShare() float64 { return float64(o.fairShare.Load()) }

func (o *sessionOwner) isOverloaded() bool { return o.fairShare.Load() > 0 }
