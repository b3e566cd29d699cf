package tunnel

import (
	"errors"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/tunnel/policy"
)

// Status is a snapshot of a Manager.
type Status struct {
	State  policy.State
	Bridge policy.BridgeState
	// Failure is the last failed attempt while connecting or reconnecting, or nil.
	Failure *rendezvous.Failure
	// MatchCount counts the relays that carry sessions.
	MatchCount, SessionCount, StreamCount int
}

// GetStatus returns the status and a channel that is closed when it next changes.
func (m *Manager) GetStatus() (Status, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.status, m.changed
}

func (m *Manager) publishStatus() {
	decided := m.policy.GetStatus()
	m.current = m.sessions[decided.Current]
	status := Status{
		State: decided.State, Bridge: decided.Bridge,
		MatchCount: decided.MatchCount, SessionCount: decided.SessionCount, StreamCount: decided.StreamCount,
	}
	if decided.Failure == m.failure {
		status.Failure = m.status.Failure
	} else if m.failure = decided.Failure; m.failure != nil {
		status.Failure = &rendezvous.Failure{Stage: rendezvous.StageBridge, LacksMapping: m.failure.LacksMapping}
		errors.As(m.failure.Cause, &status.Failure)
	}
	if status != m.status {
		close(m.changed)
		m.status, m.changed = status, make(chan struct{})
	}
}
