package tunnel

import (
	"context"
	"errors"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// A path that goes silent within cutPathAge and cutPathBytes was probably cut.
	// Censors let about 16 KB pass, enough for every handshake and probe.
	cutPathAge, cutPathBytes = 30 * time.Second, 64 << 10
	// minExtraCarrierDelay and maxExtraCarrierDelay pace a match's failed extra carriers.
	minExtraCarrierDelay, maxExtraCarrierDelay = 10 * time.Second, 5 * time.Minute
)

var errCreateSuperseded = errors.New("another carrier created the session first")

// match is one relay slot, from the offer until its last carrier closes. The
// Manager's mutex guards the fields after cancel.
type match struct {
	group  uint64
	kind   signaling.Kind
	ctx    context.Context
	cancel context.CancelFunc

	// grant and answerTime are set when the broker has answered.
	grant      *rendezvous.Match
	answerTime time.Time
	// handshakeTime is when the data channel of latestCarrier opened.
	latestCarrier *rendezvous.Carrier
	handshakeTime time.Time
	// isBorrowed is set if the slot is that of another session, which reports on it.
	isBorrowed bool
	// isConnected is set once a path has been verified.
	isConnected bool
	// isReleased is set once the match is given up; its paths are retiring.
	isReleased bool
	// isCut is set once the match has been reported for going silent early.
	isCut bool
	links []*link
	// pendingCarrierCount includes the first carrier.
	pendingCarrierCount int
	extraFailureCount   int
	extraRetryTime      time.Time
	// rate is the smoothed sum of both directions, in bytes per second.
	rate float64
}

// link is a carrier with the path that runs over it.
type link struct {
	carrier *rendezvous.Carrier
	path    *session.Path
	// stats is from the last reconciliation.
	stats     session.PathStats
	isRetired bool
}

func (l *link) isActive() bool { return !l.isRetired && !l.stats.Retiring }

func (l *link) retire() {
	l.isRetired = true
	l.path.Retire()
}

func (m *match) release() {
	m.isReleased = true
	for _, link := range m.links {
		link.retire()
	}
}

// isUsable reports whether the match counts toward the session's allocation.
func (m *match) isUsable() bool {
	return m.isConnected && !m.isReleased && slices.ContainsFunc(m.links, func(link *link) bool {
		return link.isActive() && link.stats.Verified && link.stats.SuspectDuration < spareReplacementDelay
	})
}

// reportIfCut withdraws the success of a match whose paths all went silent early.
// The brokers would otherwise prefer its relay, which a bridge has seen working.
func (m *match) reportIfCut() {
	if !m.isConnected || m.isReleased || m.isCut || m.isBorrowed || len(m.links) == 0 || m.isSilentBeyondRelay(0) {
		return
	}
	for _, link := range m.links {
		stats := link.stats
		if stats.SuspectDuration < spareReplacementDelay || stats.Age > cutPathAge || stats.BytesSent+stats.BytesReceived > cutPathBytes {
			return
		}
	}
	m.isCut = true
	m.grant.ReportCut()
}

// findHealthyLink returns nil if the match has none.
func (m *match) findHealthyLink() *link {
	for _, link := range m.links {
		if link.isActive() && link.stats.IsHealthy() {
			return link
		}
	}
	return nil
}

func (t *tunnel) addMatch(kind signaling.Kind) *match {
	t.lastGroup++
	m := &match{group: t.lastGroup, kind: kind, pendingCarrierCount: 1}
	m.ctx, m.cancel = context.WithCancel(t.ctx)
	t.matches = append(t.matches, m)
	return m
}

// startMatch requests a relay. The caller holds the Manager's mutex.
func (t *tunnel) startMatch(request rendezvous.Request) {
	m := t.addMatch(request.Kind)
	t.lastRequestTime = time.Now()
	t.manager.workers.Go(func() {
		grant, err := t.manager.dialer.RequestMatch(m.ctx, request)
		if err == nil {
			t.manager.update(func() {
				m.grant, m.answerTime = grant, time.Now()
				t.budget.chargeMatch(m.answerTime)
			})
			err = t.runCarrier(m, grant.Connect)
		}
		t.manager.update(func() { t.endCarrier(m, err) })
	})
}

// startExtraCarrier asks for another carrier over via. The caller holds the Manager's mutex.
func (t *tunnel) startExtraCarrier(m *match, via *rendezvous.Carrier) {
	m.pendingCarrierCount++
	t.manager.workers.Go(func() {
		err := t.runCarrier(m, func(ctx context.Context) (*rendezvous.Carrier, error) {
			return t.manager.dialer.ConnectExtraCarrier(ctx, via)
		})
		t.manager.update(func() {
			if err != nil {
				m.extraRetryTime = time.Now().Add(getExponentialDelay(minExtraCarrierDelay, maxExtraCarrierDelay, m.extraFailureCount))
				m.extraFailureCount++
			}
			t.endCarrier(m, nil)
		})
	})
}

// runCarrier connects a carrier and runs a path over it until that ends. It
// returns nil if the path was ever verified, and leaves the carrier counted as
// pending for endCarrier.
func (t *tunnel) runCarrier(m *match, connect func(context.Context) (*rendezvous.Carrier, error)) error {
	conn, err := connect(m.ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(m.ctx, func() { _ = conn.Close() })()
	t.manager.update(func() { m.latestCarrier, m.handshakeTime = conn, time.Now() })
	pathConn, err := t.openPath(m, conn)
	if err != nil {
		return t.handlePathError(err)
	}
	sessionPath, err := t.session.AddPath(pathConn, session.PathOptions{Group: m.group})
	if err != nil {
		return t.handlePathError(err)
	}
	added := &link{carrier: conn, path: sessionPath}
	logger := t.manager.logger
	t.manager.update(func() {
		m.pendingCarrierCount--
		m.links = append(m.links, added)
		if m.isReleased {
			added.retire()
		}
		t.lastPathID++
		logger = logger.With("match", m.grant.ID.String(), "path", t.lastPathID, "owner", t.identity.Owner)
	})
	if err = pathConn.AwaitVerdict(); err == nil {
		logger.Debug("path_attached")
		select {
		case <-conn.Exiting():
			t.manager.update(m.release)
			<-sessionPath.Done()
		case <-sessionPath.Done():
		}
		err = sessionPath.Err()
		logger.Debug("path_closed", "reason", getCloseReason(err))
	}
	_ = sessionPath.Close()
	err = t.handlePathError(err)
	// The session closes the carrier, but only after a final frame has left it.
	<-conn.Done()
	t.manager.update(func() {
		m.pendingCarrierCount++
		m.links = slices.DeleteFunc(m.links, func(other *link) bool { return other == added })
		if added.stats.Verified {
			err = nil
		}
	})
	return err
}

// getCloseReason names the cause without its text, which may hold addresses.
func getCloseReason(err error) string {
	switch {
	case errors.Is(err, session.ErrPathTimeout):
		return "timeout"
	case errors.Is(err, session.ErrPathRetired):
		return "retired"
	case errors.Is(err, session.ErrPathLost):
		return "lost"
	case errors.Is(err, session.ErrProtocol):
		return "protocol"
	default:
		return "closed"
	}
}

// openPath attaches conn to the session, which it creates if it is the first.
func (t *tunnel) openPath(m *match, conn *rendezvous.Carrier) (*path.Conn, error) {
	ctx, cancel := context.WithTimeout(m.ctx, slowAttachTimeout)
	defer cancel()
	defer time.AfterFunc(rendezvous.StageTimeout, func() {
		t.manager.update(func() {
			if !conn.IsAcknowledged() {
				cancel()
			}
		})
	}).Stop()
	var wait time.Duration
	t.manager.update(func() {
		wait = time.Until(t.createWaitDeadline)
		if wait <= 0 {
			t.createWaitDeadline = time.Now().Add(t.getStallDelay(m))
		}
	})
	select {
	case <-t.created:
	case <-time.After(wait):
	}
	current := t.manager.store.Current()
	select {
	case <-t.created:
		return path.Attach(ctx, conn, current, t.identity)
	default:
	}
	pathConn, identity, err := path.Create(ctx, conn, current, t.avoidedOwners)
	if err != nil {
		return nil, err
	}
	t.manager.update(func() {
		if t.identity != nil {
			err = errCreateSuperseded
			return
		}
		t.identity = identity
		close(t.created)
		t.manager.logger.Debug("session_created", "owner", identity.Owner)
	})
	return pathConn, err
}

// handlePathError applies what err says about the session, and returns it as a failure.
func (t *tunnel) handlePathError(err error) error {
	failure := &rendezvous.Failure{Stage: rendezvous.StageBridge, Cause: err}
	switch {
	case errors.Is(err, errCreateSuperseded):
		return err
	case errors.Is(err, path.ErrUnknownSession):
		t.session.Abort(err)
	case failure.IsBridgeRefusal():
		t.manager.update(func() { t.recordOwnerRefusal(time.Now()) })
	}
	return failure
}

// endCarrier removes m after its last carrier. setupErr is why its first carrier
// never worked. The caller holds the Manager's mutex.
func (t *tunnel) endCarrier(m *match, setupErr error) {
	if failure, isFailure := errors.AsType[*rendezvous.Failure](setupErr); isFailure && m.ctx.Err() == nil && t.session.Err() == nil {
		t.recordFailure(m, failure)
	}
	if m.pendingCarrierCount--; len(m.links) > 0 {
		return
	}
	// An extra carrier that is still connecting belongs to a relay that is gone.
	m.isReleased = true
	m.cancel()
	if m.pendingCarrierCount > 0 {
		return
	}
	t.matches = slices.DeleteFunc(t.matches, func(other *match) bool { return other == m })
	if m.grant != nil && !m.isBorrowed {
		t.releasedDomain, t.releasedTime = m.grant.Domain, time.Now()
		t.manager.logger.Debug("match_ended", "match", m.grant.ID.String())
	}
}
