package tunnel

import "pathfrost.org/pathfrost/internal/client/rendezvous"

// State is what a client is doing.
type State string

// The states of a Manager.
const (
	// StateConnecting means that the session for new streams has not worked yet.
	StateConnecting State = "connecting"
	// StateConnected means that it has a healthy path.
	StateConnected State = "connected"
	// StateReconnecting means that it has lost its paths, and streams are waiting.
	StateReconnecting State = "reconnecting"
	// StateIdle means that no relay is held until the next stream is opened.
	StateIdle State = "idle"
	// StateClosed is final.
	StateClosed State = "closed"
)

// Status is a snapshot of a Manager.
type Status struct {
	State State
	// Failure is the last failed attempt while connecting or reconnecting, or nil.
	Failure *rendezvous.Failure
	// MatchCount counts the relays that carry sessions, and PathCount their carriers.
	MatchCount, PathCount int
	SessionCount          int
	StreamCount           int
}

// GetStatus returns the status and a channel that is closed when it next changes.
func (m *Manager) GetStatus() (Status, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.status, m.changed
}

func (m *Manager) publishStatus() {
	status := Status{SessionCount: len(m.tunnels), StreamCount: m.countStreams()}
	for _, t := range m.tunnels {
		status.MatchCount += len(t.takeCensus().usable)
		status.PathCount += len(t.carryingPaths)
	}
	switch {
	case m.isClosed:
		status.State = StateClosed
	case m.current == nil:
		status.State = StateIdle
	case m.current.hasHealthyPath:
		status.State = StateConnected
	case m.current.hasConnected:
		status.State, status.Failure = StateReconnecting, m.backoff.lastFailure
	default:
		status.State, status.Failure = StateConnecting, m.backoff.lastFailure
	}
	if status != m.status {
		close(m.changed)
		m.status, m.changed = status, make(chan struct{})
	}
}
