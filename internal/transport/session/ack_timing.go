package session

import (
	"math"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/congestion"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

// An acknowledgement covers at most ackDuration of a flow, within these bounds.
const (
	ackDuration              = 30 * time.Millisecond
	minAckBytes, maxAckBytes = 4 << 10, 64 << 10
	// Outside a bulk transfer it then waits for the rest of the chunk, for this share of the usual delay.
	chunkAckDivisor = 8
	// maxUnthrottledRTT exceeds the round trip over a geostationary satellite and a relay.
	maxUnthrottledRTT = 1500 * time.Millisecond
	// A client takes half of its round trip, within these bounds, for the Config.GetInputDelay of an overloaded bridge.
	minOverloadedDelay, maxOverloadedDelay = 500 * time.Millisecond, 2 * time.Second
)

// scheduleAck decides when to acknowledge the packet of size bytes that has just arrived on path.
func (e *engine) scheduleAck(path *pathState, size int, isProbe, isOutOfOrder bool) {
	delay := path.rtt.GetAckDelay()
	byteLimit := min(max(int(path.receiveMeter.GetRate(e.now)*ackDuration.Seconds()), minAckBytes), maxAckBytes)
	switch {
	case isProbe:
		delay = 0
	case e.parser.AckDelay > 0:
		delay, byteLimit, e.hasHadAckLimit = e.parser.AckDelay, math.MaxInt, true
	case isOutOfOrder:
		delay = 0
	case !e.bulk.isActive && path.receiver.GetUnreportedBytes()+size >= byteLimit:
		delay, byteLimit = delay/chunkAckDivisor, max(byteLimit, congestion.MaxChunkSize)
	}
	if !isProbe {
		e.requestedAckDelay = e.parser.AckDelay
	}
	path.receiver.RequireAck(e.now, delay, size, byteLimit)
}

// requestAckDelay asks for fewer acknowledgements while they congest the way back on path.
func (e *engine) requestAckDelay(path *pathState) {
	delay := e.ackPacer.GetInterval()
	if delay == 0 {
		return
	}
	pathCount := 1
	for _, other := range e.paths {
		if other != path && other.history.GetBytesInFlight() > minAckBytes {
			pathCount++
		}
	}
	if delay = min(delay*time.Duration(pathCount), wire.MaxAckDelay); delay > ackDuration {
		e.output.buffer, e.output.content.ackDelay = wire.AppendAckDelay(e.output.buffer, delay), delay
	}
}

// reportThrottling tells the server what the handshake has shown of the uplink. The server's own
// measurement needs a full queue, and replaces this report once it has set a limit.
func (e *engine) reportThrottling(path *pathState) {
	if e.isClient && !e.hasHadAckLimit && !path.IsReliable && path.getSerializationDelay() > 0 {
		e.output.buffer = wire.AppendThrottled(e.output.buffer)
	}
}

// isThrottled is Stats.IsThrottled. It outlasts the paths that showed it until another carries data.
func (e *engine) isThrottled() bool {
	return e.requestedAckDelay >= minSerializationDelay || slices.ContainsFunc(e.paths, (*pathState).seemsThrottled) ||
		(e.primaryPath != nil && e.primaryPath.seemsThrottled())
}

// seemsThrottled also holds for a link whose queue has never been short enough to show its serialization
// delay. A reliable carrier's delay may be a retransmission.
func (p *pathState) seemsThrottled() bool {
	return !p.IsReliable && (p.getSerializationDelay() > 0 || p.largeRTT > maxUnthrottledRTT)
}

// getThrottleMargin returns how much later replies come, and how much rarer probes must be, while
// acknowledgements are limited in either direction or the bridge is behind. Otherwise it is zero.
func (e *engine) getThrottleMargin() time.Duration {
	delay := e.requestedAckDelay + e.ackPacer.GetInterval() + e.inputDelay
	if e.isClient && e.isBridgeOverloaded && e.primaryPath != nil {
		delay += min(max(e.primaryPath.rtt.Smoothed/2, minOverloadedDelay), maxOverloadedDelay)
	}
	if e.isRecovering() {
		delay += recoveryReplyDelay
	}
	return 2 * delay
}
