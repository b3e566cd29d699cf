package session

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// An overdue reply may be a burst of loss on the client's link, which only waiting tells from a lost relay.
// The hop between a bridge and a relay does not cross that link, so its silence needs no such wait.
// journal/takeover.md has the measurements.

const (
	// hopCheckDelay is how overdue a reply must be before the hop is checked, which costs a system call.
	hopCheckDelay = 30 * time.Millisecond
	// heldMargin covers one burst. A packet too many costs its own time, and one too few a round trip.
	heldMargin = 15 * time.Millisecond
)

// HopState is what a carrier knows of its hop between this endpoint and the relay. The zero value is unknown.
type HopState struct {
	RoundTrip time.Duration
	// AckSilence is the time since the relay's host last acknowledged anything, and AckTimeout how long
	// it may take to acknowledge a packet. Both are zero if the hop has no acknowledgements of its own.
	AckSilence, AckTimeout time.Duration
}

// HopMonitor is optionally implemented by a PacketWriter.
type HopMonitor interface {
	// GetHopState is called under the session's lock. It must not block or call the session.
	GetHopState() HopState
}

// hopWatch is a path's state of the checks.
type hopWatch struct {
	// hopCheckAt is the earliest next check, or Never for a hop without acknowledgements.
	hopCheckAt monotime.Time
	// lastSentAt is the last packet of any kind.
	lastSentAt monotime.Time
	// hopRoundTrip is the last known HopState.RoundTrip, which outlasts the carrier, or zero.
	hopRoundTrip time.Duration
	// isHopSilent is true from a failed check until the next acknowledgement on the path.
	isHopSilent bool
	// hasHopAcks is true if the last HopState had an AckTimeout.
	hasHopAcks bool
}

// readHopState also updates hopRoundTrip and hasHopAcks.
func (p *pathState) readHopState() HopState {
	monitor, isMonitor := p.writer.(HopMonitor)
	if !isMonitor {
		return HopState{}
	}
	state := monitor.GetHopState()
	p.hopRoundTrip, p.hasHopAcks = cmp.Or(state.RoundTrip, p.hopRoundTrip), state.AckTimeout > 0
	return state
}

func (p *pathState) hasNewlySilentHop() bool { return p.isHopSilent && p.health == healthLate }

// getHopCheckTime returns when checkHop must run, or Never. An overloaded bridge delays every hop.
func (e *engine) getHopCheckTime(path *pathState) monotime.Time {
	if path.isHopSilent || path.health == healthSuspect || len(e.paths) == 1 || e.isBridgeOverloaded {
		return monotime.Never
	}
	return max(min(path.getReplyTime(), e.getEarlyHopCheckTime(path)).Add(hopCheckDelay), path.hopCheckAt)
}

// getEarlyHopCheckTime covers the cases in which no reply is due for a round trip or longer. Otherwise it returns Never.
func (e *engine) getEarlyHopCheckTime(path *pathState) monotime.Time {
	switch oldest := path.history.GetOldest(); {
	case e.isClient, path.isVerified() && !path.hasHopAcks:
	case e.bulk.isActive && e.isReceiving(path):
		// The receiver of a transfer awaits no reply, but its acknowledgements cross the hop too.
		return path.dataReceivedAt.Add(stopReportDelay)
	case oldest != nil && oldest.SentAt > path.progressAt && (e.bulk.isActive || slices.ContainsFunc(e.paths, (*pathState).hasNewlySilentHop)):
		// The relay that takes over may have vanished too.
		return oldest.SentAt
	}
	return monotime.Never
}

// checkHop makes path late if its hop has left a packet unacknowledged for too long.
func (e *engine) checkHop(path *pathState) {
	hop := path.readHopState()
	if hop.AckTimeout == 0 {
		path.hopCheckAt = monotime.Never
		return
	}
	waitingSince, heardAt := e.now, e.now.Add(-hop.AckSilence)
	if path.lastSentAt > heardAt {
		waitingSince = path.lastSentAt
	}
	for packet := range path.history.Since(0) {
		if packet.SentAt > heardAt {
			waitingSince = packet.SentAt
			break
		}
	}
	path.hopCheckAt = waitingSince.Add(hop.AckTimeout)
	path.isHopSilent = e.now >= path.hopCheckAt
	if path.isHopSilent && path.health == healthResponsive {
		e.markLate(path)
	}
}

// getHeldDuration returns for how long before the last sign of a lost relay the packets of path have
// probably not passed it. Earlier ones have arrived, and only their acknowledgements are missing.
func (e *engine) getHeldDuration(path *pathState) time.Duration {
	path.readHopState()
	switch {
	case path.hopRoundTrip == 0:
		return path.rtt.Min / 2
	case e.isClient:
		// An upload queues before the relay. A download queues behind it, or at its uplink, which the hop's round trip includes.
		return path.hopRoundTrip + path.limit.GetQueue()
	}
	return path.hopRoundTrip + heldMargin
}
