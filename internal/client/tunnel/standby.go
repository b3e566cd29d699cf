package tunnel

import (
	"context"
	"errors"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/tunnel/policy"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// unavailableStandbyDelay separates the attempts while no front offers a standby.
	unavailableStandbyDelay = time.Minute
	// byteLogInterval separates the log's records of the standby's share.
	byteLogInterval = 2 * time.Second
)

// StandbySource opens carriers through the fronts. *rendezvous.Dialer documents its method.
type StandbySource interface {
	OpenStandby(ctx context.Context, request standby.Request) (rendezvous.StandbyConn, error)
}

// clientStandby is a session's path through a front, with its own carrier.
type clientStandby struct {
	clientPath
	conn rendezvous.StandbyConn
}

// startStandby keeps the session's oldest standby, if it has one, and replaces any other.
func (m *Manager) startStandby(action policy.OpenStandby) {
	s, request := m.sessions[action.Session], standby.Request{AvoidedBridges: action.AvoidedOwners, RefusalCutoff: action.RefusalCutoff, OnChange: m.wake}
	request.HasRelay = s.hasPromptRelay
	if s.closeStandbys(1); len(s.standbys) > 0 {
		request.AvoidedFront = s.standbys[0].conn.GetFront()
	}
	identity := s.identity
	if identity != nil {
		request.Owner, request.AvoidedBridges = identity.Owner, nil
	} else {
		request.PreferredBridge = m.getPreferredOwner(action.AvoidedOwners)
	}
	// The carrier outlasts the path, so that it delivers the path's last datagram.
	conn, err := m.config.Standby.OpenStandby(context.Background(), request)
	if err != nil {
		m.reportStandbyEnd(s, err)
		m.wake()
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	started := &clientStandby{clientPath: clientPath{cancel: cancel, logger: m.config.Logger.With("is_standby", true)}, conn: conn}
	s.standbys = append(s.standbys, started)
	m.workers.Go(func() {
		defer cancel()
		mux := path.NewMux(conn)
		defer mux.Close()
		mux.SetPathTraits(session.PathTraits{IsFallback: true, IsReliable: true})
		opening := policy.OpenPath{PathID: policy.PathID{Session: action.Session}, AvoidedOwners: action.AvoidedOwners}
		err := m.runPath(ctx, &started.clientPath, s, func() (*session.Path, error) { return m.joinSession(ctx, opening, s, identity, mux) })
		m.update(func() {
			if !started.isClosed {
				s.standbys = slices.DeleteFunc(s.standbys, func(other *clientStandby) bool { return other == started })
				m.reportStandbyEnd(s, err)
			}
		})
	})
}

// hasPromptRelay takes no lock of the Manager.
func (s *clientSession) hasPromptRelay() bool {
	return slices.ContainsFunc(s.Stats().Paths, func(stats session.PathStats) bool { return !stats.IsFallback && stats.IsHealthy() && !stats.Late })
}

// closeStandbys keeps the oldest keptCount.
func (s *clientSession) closeStandbys(keptCount int) {
	for len(s.standbys) > keptCount {
		s.standbys[keptCount].close()
		s.standbys = slices.Delete(s.standbys, keptCount, keptCount+1)
	}
}

// reportStandbyEnd tells the policy only of the end of the last standby.
func (m *Manager) reportStandbyEnd(s *clientSession, err error) {
	if len(s.standbys) > 0 {
		return
	}
	event := policy.StandbyEnded{Session: s.notice.Session, IsBridgeUnreachable: errors.Is(err, standby.ErrBridgeUnreachable)}
	event.HasFrontFailed = errors.Is(err, standby.ErrFrontFailed) && !errors.Is(err, standby.ErrCarrierLost)
	if refusal, isRefused := errors.AsType[*standby.RefusedError](err); isRefused {
		event.RetryAfter = refusal.RetryAfter
	} else if errors.Is(err, standby.ErrUnavailable) {
		event.RetryAfter = unavailableStandbyDelay
	}
	m.handleEvent(event)
}

// observeStandbys describes the oldest standby that delivers, or else the oldest. The first one that
// delivers makes the other needless.
func (s *clientSession) observeStandbys(stats session.Stats) (oldest policy.StandbyObservation) {
	for index, candidate := range s.standbys {
		observed := policy.StandbyObservation{IsBridgeSilent: candidate.conn.IsBridgeSilent(), IsFrontLate: candidate.conn.IsFrontLate()}
		candidate.conn.SetReceiveRate(stats.ReceiveRate)
		observed.NeedsSpare = candidate.conn.NeedsSpare(stats.SendRate + stats.ReceiveRate)
		if candidate.joined != nil {
			observed.State = candidate.observe(stats).State
		}
		if observed.State == policy.PathResponsive && !observed.IsBridgeSilent {
			s.standbys[0], s.standbys[index] = candidate, s.standbys[0]
			s.closeStandbys(1)
			return observed
		}
		if index == 0 {
			oldest = observed
		}
	}
	return oldest
}

// byteCounts are frame bytes in both directions.
type byteCounts struct{ standby, total uint64 }

// byteLog sums the bytes of all sessions, and what it last wrote of them.
type byteLog struct {
	counts, loggedCounts byteCounts
	logTime              time.Time
}

func (m *Manager) countBytes(s *clientSession, counters session.Counters) {
	counts := byteCounts{counters.FallbackBytesSent + counters.FallbackBytesReceived, counters.FrameBytesSent + counters.FrameBytesReceived}
	m.bytes.counts.standby += counts.standby - s.byteCounts.standby
	m.bytes.counts.total += counts.total - s.byteCounts.total
	s.byteCounts = counts
	if time.Since(m.bytes.logTime) >= byteLogInterval {
		m.logBytes()
	}
}

func (m *Manager) logBytes() {
	if m.bytes.counts != m.bytes.loggedCounts {
		m.bytes.loggedCounts, m.bytes.logTime = m.bytes.counts, time.Now()
		m.config.Logger.Debug("session_bytes", "standby_bytes", m.bytes.counts.standby, "total_bytes", m.bytes.counts.total)
	}
}
