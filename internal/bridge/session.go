package bridge

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// ticketCount covers the offers in flight during a failover, whose replies each
	// renew one ticket.
	ticketCount = 8
	// ticketInterval replaces lost tickets, well within token.Lifetime.
	ticketInterval = time.Hour
	// drainIdleTimeout is how long a draining node keeps a session without streams
	// after telling its client, which needs a rendezvous to open the next one.
	drainIdleTimeout = 10 * time.Second
)

// ownedSession is a session with the state that its owner keeps beside it.
type ownedSession struct {
	node        *node
	id          path.SessionID
	secret      path.Secret
	createTime  time.Time
	session     *session.Session
	dialLimiter *rate.Limiter
	// firstMatch created the session. The sessionTable's mutex guards it.
	firstMatch signaling.MatchID
	// ticketSession stands for the session at the brokers. Its low byte is the
	// session's rank in giving up spares.
	ticketSession uint64
	streamCount   atomic.Int32

	// mutex guards the fields below.
	mutex sync.Mutex
	// unconfirmed holds the matches not yet reported to the brokers, by path group.
	unconfirmed map[uint64]signaling.MatchID
	hasHello    bool
	class       nat.Class
	// The client's last known state, so that each change is sent once.
	directoryVersion uint64
	ticketSecret     [32]byte
	ticketTime       time.Time
	drainingTime     time.Time
	isScarce         bool
	counted          session.Counters
}

func (n *node) newSession(id path.SessionID, secret path.Secret) *ownedSession {
	var random [8]byte
	rand.Read(random[:])
	owned := &ownedSession{
		node: n, id: id, secret: secret, createTime: time.Now(), ticketSession: binary.BigEndian.Uint64(random[:]),
		dialLimiter: rate.NewLimiter(rate.Limit(n.config.SessionDialRate), n.config.SessionDialRate*int(dialBurstDuration/time.Second)),
	}
	sessionBytes := n.config.SessionMemoryMiB << 20
	owned.session = session.New(session.Config{
		HandleStream: owned.serveStream, HandleControl: owned.handleControl, OnChange: owned.removeIfEnded, Budget: n.bufferBudget,
		Limits: session.Limits{MaxStreams: n.config.SessionStreams, SessionBufferBytes: sessionBytes, StreamBufferBytes: sessionBytes / 2},
	})
	n.metrics.sessionsCreated.Inc()
	n.logger.Debug("session_created")
	return owned
}

func (s *ownedSession) addPath(conn io.ReadWriteCloser, match signaling.MatchID) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := getPathGroup(match)
	if _, err := s.session.AddPath(conn, session.PathOptions{Group: group}); err != nil {
		return err
	}
	// An extra carrier does not confirm its match a second time.
	if paths := s.session.Stats().Paths; !slices.ContainsFunc(paths, func(stats session.PathStats) bool { return stats.Group == group && stats.Verified }) {
		if s.unconfirmed == nil {
			s.unconfirmed = map[uint64]signaling.MatchID{}
		}
		s.unconfirmed[group] = match
	}
	s.sendUpdatesLocked(time.Now())
	return nil
}

// getPathGroup folds a match ID into a group, which must not be zero.
func getPathGroup(match signaling.MatchID) uint64 {
	return binary.BigEndian.Uint64(match[:8]) ^ binary.BigEndian.Uint64(match[8:]) | 1
}

func (s *ownedSession) removeIfEnded() {
	err := s.session.Err()
	if err == nil || !s.node.sessions.removeSession(s) {
		return
	}
	reason := "closed"
	switch {
	case errors.Is(err, session.ErrResumeTimeout):
		reason = "timeout"
	case errors.Is(err, session.ErrProtocol):
		reason = "protocol"
	case errors.Is(err, errMemoryShort):
		reason = "memory"
	case !errors.Is(err, session.ErrPeerClosed):
		reason = "drained"
	}
	s.mutex.Lock()
	s.countBytes(s.session.Stats().Counters)
	s.mutex.Unlock()
	s.node.metrics.sessionsEnded.WithLabelValues(reason).Inc()
	s.node.logger.Debug("session_ended", "reason", reason)
}

// handleControl ignores everything but a Hello, as a later release may send more.
func (s *ownedSession) handleControl(encoded []byte) {
	message, _ := control.Parse(encoded)
	hello, isHello := message.(control.Hello)
	if !isHello {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The version never falls, so repeated hellos cannot fetch the directory again.
	s.hasHello, s.class, s.directoryVersion = true, nat.Class(hello.Class), max(s.directoryVersion, hello.DirectoryVersion)
	s.sendUpdatesLocked(time.Now())
}

func (s *ownedSession) sendUpdates(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendUpdatesLocked(now)
}

// sendUpdatesLocked sends whatever the client has not been told. A message that
// does not fit the session's backlog is tried again at the next maintenance.
func (s *ownedSession) sendUpdatesLocked(now time.Time) {
	if deadline := s.node.drainDeadline.Load(); deadline != nil && s.drainingTime.IsZero() && s.sendMessage(control.Draining{Remaining: deadline.Sub(now)}) {
		s.drainingTime = now
	}
	if keys := s.node.getTokenKeys(); keys.secret != s.ticketSecret || now.Sub(s.ticketTime) >= ticketInterval {
		tickets := make([][]byte, ticketCount)
		for index := range tickets {
			tickets[index] = keys.IssueTicket(token.Ticket{Session: s.ticketSession, IssuedAt: now})
		}
		if s.sendMessage(control.Tickets{Tickets: tickets}) {
			s.ticketSecret, s.ticketTime = keys.secret, now
		}
	}
	if current := s.node.member.View().Directory; s.hasHello && s.directoryVersion < current.Version && s.sendMessage(control.Directory{Signed: current.Signed}) {
		s.directoryVersion = current.Version
	}
}

func (s *ownedSession) sendMessage(message control.Message) bool {
	return s.session.SendControl(control.Marshal(message)) == nil
}

// maintain does the session's periodic work and returns its number of paths.
func (s *ownedSession) maintain(now time.Time, scarcity feedback.Scarcity) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.session.Stats()
	s.countBytes(stats.Counters)
	s.confirmMatches(stats.Paths)
	s.sendUpdatesLocked(now)

	isScarce := scarcity.IsScarce(s.class, uint8(s.ticketSession))
	if isScarce != s.isScarce && s.sendMessage(control.Scarcity{IsScarce: isScarce}) {
		s.isScarce = isScarce
	}
	if isScarce {
		groups := selectSpareGroups(stats.Paths)
		for _, pathStats := range stats.Paths {
			if slices.Contains(groups, pathStats.Group) {
				pathStats.Path.Retire()
			}
		}
		s.node.metrics.sparesClosed.Add(float64(len(groups)))
	}
	// Without a healthy path the client may hold streams that have not arrived yet.
	if !s.drainingTime.IsZero() && now.Sub(s.drainingTime) >= drainIdleTimeout && stats.StreamCount == 0 && !stats.NeedsPath {
		s.session.Abort(session.ErrClosed)
	}
	return len(stats.Paths)
}

func (s *ownedSession) countBytes(counters session.Counters) {
	if counters == s.counted {
		return
	}
	metrics := s.node.metrics
	metrics.sentBytes.Add(float64(counters.PayloadBytesSent - s.counted.PayloadBytesSent))
	metrics.receivedBytes.Add(float64(counters.PayloadBytesReceived - s.counted.PayloadBytesReceived))
	metrics.reinjected.Add(float64(counters.ReinjectedBytes - s.counted.ReinjectedBytes))
	s.counted = counters
}

// confirmMatches reports each match once full-size frames have passed both ways.
func (s *ownedSession) confirmMatches(paths []session.PathStats) {
	maps.DeleteFunc(s.unconfirmed, func(group uint64, match signaling.MatchID) bool {
		isOpen := false
		for _, stats := range paths {
			if stats.Group == group && stats.Verified {
				s.node.reporter.ConfirmMatch(match)
				return true
			}
			isOpen = isOpen || stats.Group == group
		}
		return !isOpen
	})
	if len(s.unconfirmed) == 0 {
		s.unconfirmed = nil
	}
}

// selectSpareGroups returns every match that has a healthy path, except the one
// with the highest throughput, or the oldest among equals. Unhealthy matches are
// left to the session, which closes them if they do not recover.
func selectSpareGroups(paths []session.PathStats) []uint64 {
	var groups []uint64
	rates := map[uint64]float64{}
	for _, stats := range paths {
		if stats.IsHealthy() {
			if !slices.Contains(groups, stats.Group) {
				groups = append(groups, stats.Group)
			}
			rates[stats.Group] += stats.SendRate + stats.ReceiveRate
		}
	}
	if len(groups) == 0 {
		return nil
	}
	bestIndex := 0
	for index, group := range groups {
		if rates[group] > rates[groups[bestIndex]] {
			bestIndex = index
		}
	}
	return slices.Delete(groups, bestIndex, bestIndex+1)
}
