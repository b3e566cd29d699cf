package session

import (
	"cmp"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

const (
	// minPacketSize holds two acknowledgements and a frame, and maxPacketSize is Ethernet's.
	minPacketSize, maxPacketSize = 800, 1500
	// largeLossCount large packets lost in a row, while a smaller one passes, show that the
	// path drops them (RFC 8899, section 4.3).
	largeLossCount = 3
	// Probes for the largest size back off between these intervals. They are sent only
	// on a path that carries sizeProbeRate bytes per second, which repays them.
	minSizeProbeInterval, maxSizeProbeInterval = 500 * time.Millisecond, 10 * time.Minute
	sizeProbeRate                              = 8 << 10
	// Repeated proofs of minLargeSize or more take at most paddingRate bytes per second, a third of
	// the narrowest usable link, unless the session has delivered sizeProbeRate.
	minLargeSize, paddingRate = 400, 400
	// minSerializationDelay is a full packet at 20 kbit/s, and beyond the jitter of a mobile link.
	minSerializationDelay = 500 * time.Millisecond
)

// sizeProbe selects a path's packet size: maxSize once it has passed, or else minSize.
type sizeProbe struct {
	packetSize, minSize, maxSize int
	largeLosses                  int
	sizeProbeAt                  monotime.Time
	sizeProbeInterval            time.Duration
	// largeRTT is the least round trip of a packet of minSize or more, or zero.
	largeRTT time.Duration
}

func newSizeProbe(options PathOptions) sizeProbe {
	probe := sizeProbe{packetSize: options.MinPacketSize, minSize: options.MinPacketSize, maxSize: options.MaxPacketSize}
	if options.IsReliable {
		probe.packetSize = probe.maxSize
	}
	return probe
}

// recordSizeDelay takes the newest packet of an acknowledgement. The first one for an older packet may have been lost.
func (s *sizeProbe) recordSizeDelay(size int, roundTrip time.Duration) {
	if size >= s.minSize && roundTrip > 0 {
		s.largeRTT = min(cmp.Or(s.largeRTT, roundTrip), roundTrip)
	}
}

func (s *sizeProbe) recordDeliveredSize(size int) {
	if size > s.minSize {
		s.largeLosses = 0
	}
	if size == s.maxSize {
		s.packetSize, s.sizeProbeInterval = size, 0
	}
}

// recordLostSize takes the size of a lost packet, and the largest in the last acknowledgement.
func (s *sizeProbe) recordLostSize(size, deliveredSize int) {
	if size > s.minSize && deliveredSize <= s.minSize {
		s.largeLosses++
		if s.largeLosses >= largeLossCount {
			s.packetSize = s.minSize
		}
	}
}

// getSerializationDelay returns how much longer every large packet has taken than the quickest
// small one, if that shows a throttled link. Otherwise it is zero.
func (p *pathState) getSerializationDelay() time.Duration {
	if delay := p.largeRTT - p.rtt.Min; delay > minSerializationDelay {
		return delay
	}
	return 0
}

// allowsPadding reports whether a packet may repeat the proof of path's unprovenSize. On a narrow link
// the earlier proofs are still in the queue, and further ones would keep it full. On a throttled one,
// the reply to a small probe must first show that they were lost. A link that was fast may have
// become narrow, if its replies are slow or none has come for maxRecentAge.
func (e *engine) allowsPadding(path *pathState) bool {
	mayHaveQueue := e.isRecovering() || path.getReplyDelay() >= maxInheritedRTT || (path.health == healthSuspect && !e.isRecentlyConfirmed() && !path.isLossProven)
	if path.unprovenSize < minLargeSize || (e.controller.GetPeakRate() >= sizeProbeRate && !mayHaveQueue) {
		return true
	}
	return path.history.GetBytesInFlight() < path.unprovenSize || (e.paddingPacer.GetSendTime(e.now) <= e.now && !e.isThrottled())
}

// chargePadding records a packet on path that was padded to size.
func (e *engine) chargePadding(path *pathState, size int) {
	if size >= minLargeSize && size == path.unprovenSize && e.paddingPacer.GetSendTime(e.now) <= e.now {
		e.paddingPacer.Charge(e.now, size, paddingRate, 0)
	}
}

func (e *engine) sendSizeProbe(path *pathState) {
	if path.packetSize == path.maxSize || e.now < path.sizeProbeAt || path.health != healthResponsive || path.sendMeter.GetRate(e.now) < sizeProbeRate {
		return
	}
	path.sizeProbeInterval = min(max(2*path.sizeProbeInterval, minSizeProbeInterval), maxSizeProbeInterval)
	path.sizeProbeAt = e.now.Add(path.rtt.Smoothed + path.sizeProbeInterval)
	e.startPacket(path)
	e.output.appendPing(wire.Flags(0))
	e.output.padTo(path.maxSize)
	e.finishPacket(path)
}
