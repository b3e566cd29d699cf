package tunnel

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// tunnel is one session with its matches. The Manager's mutex guards the fields
// after created.
type tunnel struct {
	manager       *Manager
	session       *session.Session
	avoidedOwners []string
	// ctx ends with the tunnel, and with it every match.
	ctx    context.Context
	cancel context.CancelFunc
	// created is closed once identity is set.
	created chan struct{}

	// replaced ends when streams that are still opening should move to another
	// session. It is renewed if the tunnel becomes the current one again.
	replaced         context.Context
	markReplaced     context.CancelFunc
	pendingOpenCount int

	// createWaitDeadline is when a create in progress has stalled. Until then other
	// carriers wait for it, so that they attach instead of creating a second session.
	createWaitDeadline time.Time

	identity   *path.Identity
	matches    []*match
	lastGroup  uint64
	lastPathID int
	// stats is from the last reconciliation, at statsTime.
	stats     session.Stats
	statsTime time.Time
	// roundTrip is the largest minimum round trip of the last paths.
	roundTrip      time.Duration
	hasHealthyPath bool
	hasConnected   bool
	// isSuccessor is set if the session replaces one whose owner left, which
	// entitles it to that session's priority.
	isSuccessor                         bool
	lastStreamTime, lastInteractiveTime time.Time
	// releasedDomain is that of the last match that ended, at releasedTime.
	releasedDomain signaling.Domain
	releasedTime   time.Time

	sentHello            control.Hello
	hasTickets, isScarce bool
	isDraining           bool
	// ownerRefusalCount counts attaches that did not reach the owner since the last
	// healthy path, and failureCount all failed matches.
	ownerRefusalCount, failureCount int
	isOwnerSuspect                  bool
	lastRequestTime                 time.Time
	ownerRetryTime                  time.Time
	spareBackoff                    spareBackoff
	budget                          requestBudget
	// isBridgeSilent is set while a match waits for a bridge behind a live relay.
	isBridgeSilent bool
	// detourCount counts the requests of one incident that might have avoided the owner.
	detourCount int

	tuner tuner
	// interactiveMatch gets one more carrier while a stream is interactive.
	interactiveMatch *match
	// pathGeneration changes with carryingPaths.
	pathGeneration int
	carryingPaths  []*session.Path
}

func newTunnel(manager *Manager, avoidedOwners []string) *tunnel {
	t := &tunnel{manager: manager, avoidedOwners: avoidedOwners, created: make(chan struct{}), budget: newRequestBudget()}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.session = session.New(session.Config{IsClient: true, Metered: manager.config.Metered, HandleControl: t.handleControl, OnChange: manager.wake})
	return t
}

// close tells the owner, then releases every match. It does not block.
func (t *tunnel) close() {
	t.manager.workers.Go(func() {
		_ = t.session.Close()
		t.cancel()
	})
}

func (t *tunnel) handleControl(encoded []byte) {
	message, err := control.Parse(encoded)
	if err != nil && !errors.Is(err, control.ErrUnknownType) {
		t.manager.logger.Warn("the bridge sent a malformed control message", "error", err)
	}
	switch message := message.(type) {
	case control.Directory:
		if _, err := t.manager.store.Update(message.Signed); err != nil {
			t.manager.logger.Debug("directory_update_failed", "error", err)
		}
	case control.Tickets:
		t.manager.dialer.SetTickets(message.Tickets)
		t.manager.update(func() { t.hasTickets = true })
	case control.Draining:
		t.manager.update(func() { t.isDraining = true })
	case control.Scarcity:
		t.manager.update(func() { t.isScarce = message.IsScarce })
	}
}

// syncWithDirectory keeps the owner informed, and ends the session if it was revoked.
func (t *tunnel) syncWithDirectory() {
	if t.identity == nil {
		return
	}
	current := t.manager.store.Current()
	if t.identity.IsOwnerRevoked(current) {
		t.session.Abort(path.ErrUnknownSession)
		return
	}
	hello := control.Hello{DirectoryVersion: current.Version, Class: uint8(t.manager.dialer.GetClass())}
	if hello != t.sentHello && t.session.SendControl(control.Marshal(hello)) == nil {
		t.sentHello = hello
	}
}

// refreshStats copies the session's view of each path into its match.
func (t *tunnel) refreshStats(now time.Time) {
	weight := min(now.Sub(t.statsTime).Seconds()/matchRateInterval.Seconds(), 1)
	t.stats, t.statsTime = t.session.Stats(), now
	if t.stats.StreamCount > 0 {
		t.lastStreamTime = now
	}
	if t.stats.Interactive {
		t.lastInteractiveTime = now
	}
	t.hasHealthyPath = slices.ContainsFunc(t.stats.Paths, session.PathStats.IsHealthy)
	if t.hasHealthyPath {
		t.roundTrip = slices.MaxFunc(t.stats.Paths, func(a, b session.PathStats) int { return cmp.Compare(a.MinRTT, b.MinRTT) }).MinRTT
	}
	var carryingPaths []*session.Path
	for _, m := range t.matches {
		var rate float64
		for _, link := range m.links {
			index := slices.IndexFunc(t.stats.Paths, func(stats session.PathStats) bool { return stats.Path == link.path })
			if index < 0 {
				// The path has closed, and its goroutine is about to remove the link.
				link.isRetired = true
				continue
			}
			link.stats = t.stats.Paths[index]
			rate += link.stats.SendRate + link.stats.ReceiveRate
			if link.stats.Verified && !m.isConnected {
				t.recordSuccess(m, now)
			}
			if link.stats.Verified && link.isActive() {
				carryingPaths = append(carryingPaths, link.path)
			}
		}
		if t.hasHealthyPath {
			// Neither the owner nor the client's own link is at fault.
			m.reportIfCut()
		}
		m.rate += weight * (rate - m.rate)
	}
	if !slices.Equal(carryingPaths, t.carryingPaths) {
		t.pathGeneration++
		t.carryingPaths = carryingPaths
	}
}

func (t *tunnel) recordSuccess(m *match, now time.Time) {
	m.isConnected, t.hasConnected = true, true
	if m.isBorrowed {
		return
	}
	m.grant.ReportSuccess()
	if m.kind == signaling.KindSpare {
		t.spareBackoff.failureCount = 0
	}
	t.manager.backoff.recordSuccess(m.grant.HasMapping)
	t.manager.setupDuration = now.Sub(m.answerTime)
}

func (t *tunnel) recordFailure(m *match, failure *rendezvous.Failure) {
	now := time.Now()
	if m.grant != nil {
		failure.LacksMapping = !m.grant.HasMapping
		t.manager.logger.Debug("match_failed", "match", m.grant.ID.String(), "stage", failure.Stage)
		// A bridge crash must not demote every relay that its clients try.
		if failure.Stage != rendezvous.StageBridge || (!failure.IsBridgeRefusal() && !t.isOwnerSuspect) {
			m.grant.ReportFailure(failure)
		}
		t.failureCount++
	}
	switch {
	case m.kind == signaling.KindSpare:
		t.spareBackoff.recordFailure(now, failure)
	case t.hasHealthyPath:
		// A hedged attempt lost the race, which says nothing about the next one.
	case t.isOwnerSuspect && t != t.manager.current && failure.Stage == rendezvous.StageBridge:
		// The dead owner of an old session must not delay the current one.
		t.postponeOwnerRetry(now)
	default:
		t.manager.backoff.recordFailure(now, failure)
	}
}

// getResumeTimeLeft is positive while streams break unless a path is found in time.
func (t *tunnel) getResumeTimeLeft() time.Duration {
	if t.hasConnected && t.stats.StreamCount > 0 && !t.hasHealthyPath {
		if t.stats.ResumeTimeLeft == 0 {
			return session.ResumeWindow
		}
		return t.stats.ResumeTimeLeft
	}
	return 0
}
