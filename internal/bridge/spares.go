package bridge

import (
	"cmp"
	"context"
	"slices"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// spareState is what the slot policy keeps for one session, under its mutex.
type spareState struct {
	// isScarce is what the client was last told.
	isScarce bool
}

// runSlotPolicy gives back spare matches while the brokers report that relays are short.
func (n *node) runSlotPolicy(ctx context.Context) {
	for backoff.Sleep(ctx, maintenanceInterval) == nil {
		scarcity := n.reporter.GetScarcity()
		for _, owned := range n.sessions.listSessions() {
			owned.applyScarcity(scarcity)
		}
	}
}

func (s *ownedSession) applyScarcity(scarcity feedback.Scarcity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isScarce := scarcity.IsScarce(s.class, uint8(s.ticketSession))
	if isScarce != s.spares.isScarce && s.sendMessage(control.Scarcity{IsScarce: isScarce}) {
		s.spares.isScarce = isScarce
	}
	if isScarce {
		for _, spare := range selectSpares(s.session.Stats().Paths) {
			spare.Path.Retire()
			s.node.metrics.sparesClosed.Inc()
		}
	}
}

// selectSpares returns every healthy path except the one with the highest throughput,
// or the oldest among equals. Unhealthy paths are left to the session, which closes
// them if they do not recover.
func selectSpares(paths []session.PathStats) []session.PathStats {
	paths = slices.DeleteFunc(paths, func(stats session.PathStats) bool { return !stats.IsHealthy() })
	slices.SortStableFunc(paths, func(a, b session.PathStats) int {
		return cmp.Compare(b.SendRate+b.ReceiveRate, a.SendRate+a.ReceiveRate)
	})
	return paths[min(1, len(paths)):]
}
