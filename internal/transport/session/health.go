package session

import (
	"slices"
	"time"
)

// A path with an unacknowledged frame passes through three stages: late (its
// frames are reinjected), suspect (it is also silent, and the client is told),
// and closed. Probes ensure that a silent path has such a frame.

func (p *pathState) getLateTime() instant { return p.getReplyTime(p.progressAt) + p.getLateMargin() }

// recordProgress credits size acknowledged bytes, the oldest of which was
// expected at expectedAt. A path that delivers less than 1/minProgressDivisor of
// its rate falls behind, and becomes late like a silent one.
func (p *pathState) recordProgress(now, expectedAt instant, size int) {
	p.progressAt = min(now, max(p.progressAt, expectedAt)+minProgressDivisor*p.getTransmitTime(size))
	p.acknowledgedAt, p.deliveredAt, p.isLate = now, now, false
}

func (p *pathState) getSuspectTime() instant {
	return max(p.getReplyTime(p.acknowledgedAt), p.receivedAt) + p.getSuspectMargin()
}

func (e *engine) getCloseTime(path *pathState) instant {
	closeAt := max(path.acknowledgedAt, path.records.get(0).sentAt) + acknowledgementTimeout
	if !path.isSuspect {
		return closeAt
	}
	// Counting from suspectAt lets a process that was paused read its sockets first.
	closeAt = max(closeAt, path.suspectAt+recoveryGrace)
	if e.isConnected {
		closeAt = min(closeAt, max(path.suspectAt+suspectPathTimeout, e.connectionChangedAt+recoveryGrace))
	}
	return closeAt
}

// getHealthDeadline returns the time of the next change in checkPaths.
func (e *engine) getHealthDeadline(path *pathState) instant {
	if path.records.count == 0 {
		return path.retireAt
	}
	deadline := min(path.retireAt, e.getCloseTime(path))
	if !path.isLate {
		deadline = min(deadline, path.getLateTime())
	}
	if !path.isSuspect {
		deadline = min(deadline, path.getSuspectTime())
	}
	return deadline
}

// checkPaths updates the health of each path and of the session.
func (e *engine) checkPaths() {
	for _, path := range e.paths {
		if path.records.count == 0 {
			continue
		}
		path.isLate = path.isLate || e.now >= path.getLateTime()
		if !path.isSuspect && e.now >= path.getSuspectTime() {
			path.isSuspect, path.suspectAt, e.events.hasStateChange = true, e.now, true
		}
	}
	e.updateConnection()
	hasHealthyPath := slices.ContainsFunc(e.paths, (*pathState).isHealthy)
	for index := len(e.paths) - 1; index >= 0; index-- {
		path := e.paths[index]
		if !path.isRetiring || !hasHealthyPath {
			path.retireAt = never
		} else if path.retireAt == never {
			path.retireAt = e.now + flushTimeout
		}
		switch {
		case e.now >= path.retireAt:
			e.closePath(path, ErrPathRetired)
		case path.records.count > 0 && e.now >= e.getCloseTime(path):
			e.closePath(path, ErrPathTimeout)
		}
	}
	e.updateConnection()
	if e.now >= e.getResumeDeadline() {
		e.fail(ErrResumeTimeout)
	}
}

// getProbeInterval returns the silence on path after which it is probed.
func (e *engine) getProbeInterval(path *pathState) time.Duration {
	limit := idleProbeInterval
	if first := e.paths[0]; path != first && first.isHealthy() {
		// One path is enough to show that an idle session is connected.
		limit *= 2
	}
	interval := min(max(activeProbeInterval, path.receivedAt-e.activeAt), limit)
	if path.receivedAt-path.dataReceivedAt < streamingProbeInterval {
		interval = min(interval, max(streamingProbeInterval, 3*path.dataInterval))
	}
	if !e.isClient {
		// The client's probes normally arrive first, which halves the idle cost.
		interval += interval/8 + path.getMinRTT() + lateSlack
	}
	return interval
}

// sendDueFrames sends path's probe and acknowledgement if they are due, and
// returns the time of the next one.
func (e *engine) sendDueFrames(path *pathState) instant {
	deadline := never
	if path.records.count == 0 {
		if probeAt := path.receivedAt + e.getProbeInterval(path); e.now < probeAt {
			deadline = probeAt
		} else {
			e.sendRecord(path, frame{kind: framePing}, nil)
		}
	}
	if e.now < path.acknowledgeAt {
		return min(deadline, path.acknowledgeAt)
	}
	// With a full output queue, the driver calls advance when it takes the queue.
	if path.getOutputSize() < maxOutputBytes {
		e.sendAck(path)
	}
	return deadline
}
