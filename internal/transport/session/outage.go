package session

import (
	"slices"
	"time"
)

// When a shared link returns, all of its users send what has waited, and fill its queue. Probes and copies at the
// pace of the earlier round trip would multiply that load. journal/recovery-budget.md has the measurements.
const (
	// The recovery lasts as long as an outage of minOutage or more, up to maxRecoveryDuration.
	minOutage, maxRecoveryDuration = 3 * time.Second, 10 * time.Second
	// recoveryReplyDelay is the part of getThrottleMargin that allows for that queue.
	recoveryReplyDelay = 500 * time.Millisecond
)

// recordOutageEnd runs when the session becomes connected. The link was at fault only if a path from before the outage works again.
func (e *engine) recordOutageEnd() {
	outage := e.now.Sub(e.connectionChangedAt)
	if outage >= minOutage && slices.ContainsFunc(e.paths, func(path *pathState) bool { return path.isConnected() && path.addedAt < e.connectionChangedAt }) {
		e.recoveryEndsAt = e.now.Add(min(outage, maxRecoveryDuration))
	}
}

func (e *engine) isRecovering() bool { return e.now < e.recoveryEndsAt }
