package tunnel

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/tunnel/policy"
	"pathfrost.org/pathfrost/internal/signaling"
)

// preferredOwnerTimeout ends the preference of a session that has not been created, since that
// bridge may be broken in a way that only this client sees.
const preferredOwnerTimeout = 10 * time.Second

// ownerRecordInterval renews the preference during a long session.
const ownerRecordInterval = 30 * time.Minute

// BridgeRecorder keeps the exit address stable across sessions. *state.BridgeRecorder documents its methods.
type BridgeRecorder interface {
	GetBridge() string
	RecordBridge(name string)
}

// getPreferredOwner returns the bridge that should create the newest session, or "".
func (m *Manager) getPreferredOwner(avoided []string) string {
	name := m.config.Bridges.GetBridge()
	if len(name) > signaling.MaxNameLength || slices.Contains(avoided, name) || time.Since(m.sessionStartTime) > preferredOwnerTimeout {
		return ""
	}
	return name
}

// recordOwner follows each change of the status, and ownerRecordInterval without one.
func (m *Manager) recordOwner() {
	m.ownerRecordTime = time.Now()
	if m.status.State != policy.StateConnected || m.current.identity == nil {
		return
	}
	owner := m.current.identity.Owner
	m.workers.Go(func() { m.config.Bridges.RecordBridge(owner) })
}
