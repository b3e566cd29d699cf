package bridge

import (
	"context"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// spareState is what the slot policy keeps for one session, under its mutex.
type spareState struct {
	slots feedback.SessionSlots[*session.Path]
	// notice is what the client was last told.
	notice control.Scarcity
}

// runSlotPolicy tells the brokers which slots this node's sessions could give up, and gives
// up those that they ask for.
func (n *node) runSlotPolicy(ctx context.Context) {
	ticker := time.NewTicker(feedback.ReportInterval)
	defer ticker.Stop()
	var index feedback.ReleaseIndex[*ownedSession]
	for {
		select {
		case <-ticker.C:
			index = n.indexSlots(time.Now())
		case release := <-n.reporter.Releases():
			index.ServeRelease(release, func(owned *ownedSession) bool { return owned.releaseSlot(release, time.Now()) })
		case <-ctx.Done():
			return
		}
		n.reporter.SetReleasable(index.CountCandidates())
	}
}

// indexSlots also tells each session whether others wait for its slots.
func (n *node) indexSlots(now time.Time) (index feedback.ReleaseIndex[*ownedSession]) {
	scarceGroups := n.reporter.GetScarceGroups()
	var idle, active []*ownedSession
	for _, owned := range n.sessions.listSessions() {
		if owned.streamCount.Load() == 0 {
			idle = append(idle, owned)
		} else {
			active = append(active, owned)
		}
	}
	// Sessions without streams come last, and so give up their spares first.
	for _, owned := range append(active, idle...) {
		owned.mutex.Lock()
		owned.observeMatchesLocked()
		feedback.AddSession(&index, owned, &owned.spares.slots, now)
		owned.sendScarcityLocked(scarceGroups, now)
		owned.mutex.Unlock()
	}
	return index
}

func (s *ownedSession) observeMatchesLocked() {
	var healthy []feedback.HeldMatch[*session.Path]
	for _, stats := range s.session.Stats().Paths {
		index := slices.IndexFunc(s.paths, func(owned ownedPath) bool { return owned.path == stats.Path })
		if index >= 0 && stats.IsHealthy() {
			healthy = append(healthy, feedback.HeldMatch[*session.Path]{Handle: stats.Path, Token: s.paths[index].match, Rate: stats.SendRate + stats.ReceiveRate})
		}
	}
	s.spares.slots.SetMatches(healthy)
}

func (s *ownedSession) sendScarcityLocked(scarceGroups signaling.GroupSet, now time.Time) {
	notice := control.Scarcity{IsScarce: s.spares.slots.HoldsSlotIn(scarceGroups), LeavesOpenRelays: s.spares.slots.IsMoving(now)}
	if notice != s.spares.notice && s.sendMessage(notice) {
		s.spares.notice = notice
	}
}

// releaseSlot reports whether the session, as it is now, can serve release.
func (s *ownedSession) releaseSlot(release feedback.Release, now time.Time) bool {
	if s.node.isShortOfCPU() {
		// The health of the session's paths is out of date, and the waiting clients are
		// probably this node's own, whose relays still work.
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observeMatchesLocked()
	retired, isApplied := s.spares.slots.ApplyRelease(release, now)
	if retired != nil {
		retired.Retire()
		s.node.metrics.sparesClosed.Inc()
	} else if isApplied {
		s.sendScarcityLocked(s.node.reporter.GetScarceGroups(), now)
	}
	return isApplied
}
