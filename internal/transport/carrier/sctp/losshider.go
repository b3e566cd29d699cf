package sctp

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// journal/datagram-carrier.md has the measurements behind these values.
const (
	// After burstPacketCount chunks a SACK waits only burstSACKDelay, so that the delay
	// uses little of the browser's window.
	burstPacketCount = 8
	burstSACKDelay   = 30 * time.Millisecond

	// On a throttled uplink a SACK waits throttledSACKDelay, which is within dcSCTP's least timeout.
	// A full window gets throttledSplitCount further ones, each of which widens it by a packet.
	throttledSACKDelay  = 300 * time.Millisecond
	throttledSplitCount = 3

	// A pause after tailPacketCount chunks is probed probeCount times, probeInterval apart
	// and so within dcSCTP's least timeout of 400 ms. A probe covers probeLength lost chunks.
	tailPacketCount = 4
	probeCount      = 2
	probeInterval   = 150 * time.Millisecond
	probeLength     = 8

	// dcSCTP's timeout starts at initialTimeout, which a longer round trip would always
	// exceed. So until data arrives, one more TSN is acknowledged every openingInterval.
	initialTimeout  = 500 * time.Millisecond
	openingInterval = 350 * time.Millisecond
	maxOpeningSACKs = 5

	// A browser that answers a datagram freezeDelay later than a round trip may have been frozen.
	freezeDelay = 3 * time.Second

	// A run of optimistic SACKs has at least two full packets of them, and at most ten.
	minRunLength, maxRunLength = 92, 460
	minRunInterval             = 25 * time.Millisecond
	// Each SACK of a run spends its size, runSACKSize, of the bytes that the relay has sent. A full
	// window pays for a run many times over, and a relay cannot multiply its own traffic.
	runSACKSize  = elementHeaderSize + sackFieldsSize + gapBlockSize
	maxRunCredit = 2 * (minRunLength + maxRunLength) * runSACKSize
	// optimisticGapBlock reports the second TSN after the cumulative one. dcSCTP takes no
	// round-trip sample from a SACK with a gap block, so its timeout stays above the real
	// round trip.
	optimisticGapBlock = "\x00\x02\x00\x02"
)

// lossHider keeps dcSCTP's congestion control out of the way of the session's. It
// acknowledges the highest TSN received, whatever was lost before it. It also relies
// on dcSCTP ignoring a SACK for a TSN that it has not sent:
//
//   - Probe SACKs acknowledge the TSNs after the highest, in case the end of a burst
//     was lost. A timeout would shrink the window to one packet.
//   - Optimistic SACKs acknowledge TSNs one by one before they arrive. Each widens a
//     full window by one packet. dcSCTP fragments a datagram when its window is full,
//     which is the signal to send them.
//   - Leading SACKs (see leadSender) keep the window from filling again.
type lossHider struct {
	getRoundTrip func() time.Duration
	// isThrottled may be nil.
	isThrottled func() bool
	// splitCount SACKs for earlier TSNs precede the next ordinary one.
	splitCount tsn
	// highest has arrived, and acknowledged was in the last ordinary SACK.
	highest, acknowledged tsn
	lastDataTime          time.Time
	wasLarge              bool
	// burstLength counts the chunks since the last pause of probeInterval.
	burstLength     int
	remainingProbes int
	deadline        time.Time
	openingCount    tsn
	lead            leadSender
	// hasTimedOut means that the window now grows by only one packet a round trip.
	hasTimedOut, needsRestart bool

	// isRunDue requests optimistic SACKs. The last run was sent at runTime, when the
	// highest TSN was runStart, and went up to runEnd.
	isRunDue         bool
	runTime          time.Time
	runStart, runEnd tsn
	// runCredit is in bytes.
	runCredit int
}

func newLossHider(now time.Time, highest tsn, getRoundTrip func() time.Duration) *lossHider {
	return &lossHider{
		getRoundTrip: getRoundTrip, highest: highest, acknowledged: highest, runStart: highest, runEnd: highest, deadline: now.Add(openingInterval),
		runCredit: minRunLength * runSACKSize,
	}
}

func (h *lossHider) addData(now time.Time, number tsn, size int, isFragment bool) {
	if !number.isAfter(h.highest) {
		return
	}
	if h.isThrottled != nil && h.isThrottled() {
		h.addThrottledData(now, number, isFragment)
		return
	}
	h.runCredit = min(h.runCredit+size, maxRunCredit)
	h.wasLarge = size > carrier.MaxDatagramSize/2
	if h.wasLarge {
		h.lead.addDatagram(now, h.getRoundTrip)
	}
	if h.lastDataTime.IsZero() {
		h.deadline = now
	} else if h.highest == h.acknowledged {
		h.deadline = now.Add(sackDelay)
	}
	if now.Sub(h.lastDataTime) >= probeInterval {
		h.burstLength = 0
	}
	h.highest, h.lastDataTime, h.burstLength = number, now, h.burstLength+1
	h.remainingProbes = 0
	if h.burstLength >= tailPacketCount {
		h.remainingProbes = probeCount
	}
	if h.highest-h.acknowledged >= burstPacketCount {
		h.deadline = getEarlier(h.deadline, now.Add(burstSACKDelay))
	}
	h.needsRestart = h.needsRestart || (h.hasTimedOut && isFragment)
	if isFragment && h.runCredit >= minRunLength*runSACKSize && now.Sub(h.runTime) >= max(h.getRoundTrip()/2, minRunInterval) {
		h.isRunDue, h.deadline = true, now
	}
}

// addThrottledData schedules only SACKs for what has arrived, in one small packet.
func (h *lossHider) addThrottledData(now time.Time, number tsn, isFragment bool) {
	if h.highest == h.acknowledged {
		h.deadline = now.Add(throttledSACKDelay)
	}
	if isFragment {
		h.splitCount = throttledSplitCount
	}
	h.highest, h.lastDataTime, h.remainingProbes, h.lead = number, now, 0, leadSender{}
}

// skipTo follows a timeout, since no gap was reported. On a long path a restart waits
// for a backlog: an idle browser would get no opening SACK, and time out again.
func (h *lossHider) skipTo(now time.Time, cumulative tsn) {
	if h.isThrottled != nil && h.isThrottled() {
		// The SACK was only queued. A restart would reset the timeout that has just adapted to that.
		h.addData(now, cumulative, 0, false)
		h.hasTimedOut, h.deadline = true, getEarlier(h.deadline, now.Add(throttledSACKDelay))
		return
	}
	h.needsRestart = h.needsRestart || h.burstLength >= tailPacketCount || h.getRoundTrip() < initialTimeout-burstSACKDelay*2
	h.addData(now, cumulative, 0, h.burstLength >= tailPacketCount)
	h.hasTimedOut, h.deadline = true, now
}

// handleResponseDelay requests a restart after a freeze of the browser. A SACK that waited in its socket
// has made dcSCTP's timeout as long as the freeze, so the next lost window would stop it for that long.
func (h *lossHider) handleResponseDelay(delay time.Duration) {
	if delay >= freezeDelay && delay-h.getRoundTrip() >= freezeDelay && (h.isThrottled == nil || !h.isThrottled()) {
		h.needsRestart = true
	}
}

func (h *lossHider) getDeadline() time.Time { return getEarlier(h.deadline, h.lead.deadline) }

func (h *lossHider) writeSACKs(now time.Time, writer *packetWriter) {
	h.writeOwnSACKs(now, writer)
	h.lead.writeSACKs(now, h.highest, writer)
}

func (h *lossHider) writeOwnSACKs(now time.Time, writer *packetWriter) {
	isProbe := h.highest == h.acknowledged
	switch {
	case h.isRunDue:
		h.writeOptimisticSACKs(now, writer)
	case h.lastDataTime.IsZero():
		if isDue(h.deadline, now) {
			h.writeOpeningSACKs(now, writer)
		}
		return
	case !isProbe:
		for offset := min(h.splitCount, h.highest-h.acknowledged-1); offset > 0; offset-- {
			writer.addSACK(h.highest-offset, nil)
		}
		h.splitCount = 0
		writer.addSACK(h.highest, nil)
	case isDue(h.deadline, now):
		writer.addSACK(h.highest, nil)
		if h.remainingProbes > 0 {
			h.remainingProbes--
			for offset := range tsn(probeLength) {
				writer.addSACK(h.highest+1+offset, nil)
			}
		}
	default:
		if now.Sub(h.lastDataTime) >= probeInterval {
			// After an outage this makes the browser send before its timer expires.
			writer.addSACK(h.highest, nil)
			if h.wasLarge && h.lead.deadline.IsZero() {
				h.lead.repeatSACKs(h.highest, writer)
			}
		}
		return
	}
	h.acknowledged, h.deadline = h.highest, time.Time{}
	if h.remainingProbes > 0 {
		h.deadline = now.Add(probeInterval)
	}
}

func (h *lossHider) writeOpeningSACKs(now time.Time, writer *packetWriter) {
	h.openingCount++
	for offset := range h.openingCount {
		writer.addSACK(h.highest+1+offset, nil)
	}
	h.deadline = now.Add(openingInterval)
	if h.openingCount == maxOpeningSACKs {
		h.deadline = time.Time{}
	}
}

// writeOptimisticSACKs goes beyond the last run by twice the TSNs that arrive in a
// round trip.
func (h *lossHider) writeOptimisticSACKs(now time.Time, writer *packetWriter) {
	roundTrip, elapsed := h.getRoundTrip(), now.Sub(h.runTime)
	// The peer chooses the TSNs, so the length is computed in a type that cannot wrap around.
	length := max(minRunLength, 2*float64(h.highest-h.runStart)*min(1, roundTrip.Seconds()/elapsed.Seconds()))
	if h.runEnd.isAfter(h.highest) && elapsed < 2*roundTrip {
		length += float64(h.runEnd - h.highest)
	}
	first := h.highest - min(h.highest-h.acknowledged, minRunLength, tsn(h.runCredit/runSACKSize-1))
	length = min(length, maxRunLength, float64(h.runCredit/runSACKSize+1)-float64(h.highest-first))
	h.isRunDue, h.runTime, h.runStart, h.runEnd = false, now, h.highest, h.highest+tsn(length)
	h.runCredit -= int(h.runEnd-first-1) * runSACKSize
	for number := first + 1; number != h.runEnd; number++ {
		if number.isAfter(h.highest) {
			writer.addSACK(number, []byte(optimisticGapBlock))
		} else {
			writer.addSACK(number, nil)
		}
	}
}
