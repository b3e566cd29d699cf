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

func (m *Manager) startStandby(action policy.OpenStandby) {
	s, request := m.sessions[action.Session], standby.Request{AvoidedBridges: action.AvoidedOwners, OnChange: m.wake}
	request.HasRelay = s.hasPromptRelay
	identity := s.identity
	if identity != nil {
		request.Owner, request.AvoidedBridges = identity.Owner, nil
	} else {
		request.PreferredBridge = m.getPreferredOwner(action.AvoidedOwners)
	}
	// The carrier outlasts the path, so that it delivers the path's last datagram.
	conn, err := m.config.Standby.OpenStandby(context.Background(), request)
	if err != nil {
		m.handleEvent(newStandbyEnded(action.Session, err))
		m.wake()
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	started := &clientStandby{clientPath: clientPath{cancel: cancel, logger: m.config.Logger.With("is_standby", true)}, conn: conn}
	s.standby = started
	m.workers.Go(func() {
		defer cancel()
		mux := path.NewMux(conn)
		defer mux.Close()
		mux.SetPathTraits(session.PathTraits{IsFallback: true, IsReliable: true})
		opening := policy.OpenPath{PathID: policy.PathID{Session: action.Session}, AvoidedOwners: action.AvoidedOwners}
		err := m.runPath(ctx, &started.clientPath, s, func() (*session.Path, error) { return m.joinSession(ctx, opening, s, identity, mux) })
		m.update(func() {
			if !started.isClosed {
				s.standby = nil
				m.handleEvent(newStandbyEnded(action.Session, err))
			}
		})
	})
}

// hasPromptRelay takes no lock of the Manager.
func (s *clientSession) hasPromptRelay() bool {
	return slices.ContainsFunc(s.Stats().Paths, func(stats session.PathStats) bool { return !stats.IsFallback && stats.IsHealthy() && !stats.Late })
}

func (s *clientSession) closeStandby() {
	if s.standby != nil {
		s.standby.close()
		s.standby = nil
	}
}

func newStandbyEnded(id policy.SessionID, err error) policy.StandbyEnded {
	event := policy.StandbyEnded{Session: id, IsBridgeUnreachable: errors.Is(err, standby.ErrBridgeUnreachable)}
	if refusal, isRefused := errors.AsType[*standby.RefusedError](err); isRefused {
		event.RetryAfter = refusal.RetryAfter
	} else if errors.Is(err, standby.ErrUnavailable) {
		event.RetryAfter = unavailableStandbyDelay
	}
	return event
}

func (s *clientSession) observeStandby(stats session.Stats) (observed policy.StandbyObservation) {
	if s.standby == nil {
		return observed
	}
	if s.standby.joined != nil {
		observed.State = s.standby.observe(0, stats).State
	}
	observed.IsBridgeSilent, observed.IsFrontLate = s.standby.conn.IsBridgeSilent(), s.standby.conn.IsFrontLate()
	return observed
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
