package congestion

import (
	"math"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// journal/acknowledgement-rate.md has the measurements.
const (
	// wireOverhead is what the carrier and packet protection add to a packet, and ackWireSize the
	// usual size of an acknowledgement with that.
	wireOverhead, ackWireSize = 112, 150
	// Acknowledgements get ackCapacityShare of a saturated link. Window updates, probes, messages
	// and signaling need the rest.
	ackCapacityShare = 0.15
	// The estimate stays between these bytes per second. Above them it sets no limit.
	minReverseCapacity, maxReverseCapacity = 1e3, 64e3
	// A sample of the peer's packets has at least this duration and count.
	minReverseSampleDuration, minReverseSampleCount = 250 * time.Millisecond, 4
	// A link is saturated if its queue grows by overloadShare of the time, if that share of the
	// packets is lost apart from each other, or if the queue exceeds saturatedQueue.
	overloadShare  = 0.25
	saturatedQueue = 750 * time.Millisecond
	// A base round trip beyond maxRouteRTT is a queue that has been there since the path's handshake.
	maxRouteRTT = time.Second
	// Loss counts only above forwardLossFactor times that of the other direction.
	forwardLossFactor, forwardSpan = 4, 128 * PacketSize
	// gapSpan is long enough that a burst of loss, which leaves one gap on each path, is no saturation.
	gapSpan = 24
	// The estimate grows by reverseGrowth with each sample, and at least once a second. A queue above
	// maxReverseQueue undoes that, unless it outlasts foreignQueueDuration and so is another flow's.
	reverseGrowth        = 1.05
	maxReverseQueue      = 100 * time.Millisecond
	foreignQueueDuration = 6 * time.Second

	unknownQueue = time.Hour
)

// AckPacer limits the peer's acknowledgements to a share of what the way back carries. It sets
// no limit until two samples in a row show that they saturate it.
type AckPacer struct {
	// capacity is in bytes per second, or infinite. It starts at measuredCapacity.
	capacity, measuredCapacity float64
	sample                     reverseSample
	previousQueue              time.Duration
	wasSaturated               bool
	// gapShare is the share of about the last gapSpan packets that followed a missing one.
	gapShare float64
	// forward counts about the last forwardSpan bytes of the other direction.
	forward lossSample
	// queuedAt is the last saturation, or the last sample without a queue.
	queuedAt monotime.Time
}

// reverseSample describes the packets that have arrived from the peer, on any path.
type reverseSample struct {
	startedAt monotime.Time
	// gapCount packets followed a missing one.
	wireBytes, packetCount, gapCount int
	// queue is the least that an acknowledgement has met.
	queue time.Duration
}

// NewAckPacer returns a pacer that sets no limit.
func NewAckPacer() AckPacer {
	return AckPacer{capacity: math.Inf(1), sample: reverseSample{queue: unknownQueue}}
}

// GetInterval returns the time that should pass between two acknowledgements, on all paths
// together. Zero means no limit.
func (p *AckPacer) GetInterval() time.Duration {
	return monotime.ConvertSeconds(ackWireSize / (ackCapacityShare * p.capacity))
}

// AssumeThrottled sets the strictest limit, before any acknowledgement has saturated the way back.
func (p *AckPacer) AssumeThrottled() {
	p.capacity, p.measuredCapacity = minReverseCapacity, minReverseCapacity
}

// AddQueue records the queue that an acknowledgement has met. It follows path.AddReverseDelay.
func (p *AckPacer) AddQueue(path *PathLimit) {
	hiddenQueue := max(path.delay.baseRTT-maxRouteRTT, 0)
	// A queue that the other direction meets too is the relay's, where fewer acknowledgements would gain nothing.
	// It may have doubled between a packet and its acknowledgement.
	queue := max(path.delay.reverse.getLatest()-2*path.delay.forward.getLatest(), 0)
	p.sample.queue = min(p.sample.queue, queue+hiddenQueue)
}

// AddOutcome records this endpoint's packets that have been acknowledged or lost.
func (p *AckPacer) AddOutcome(ackedBytes, lostBytes int) {
	p.forward = lossSample{p.forward.ackedBytes + ackedBytes, p.forward.lostBytes + lostBytes}
	if p.forward.getSize() > forwardSpan {
		p.forward = lossSample{p.forward.ackedBytes / 2, p.forward.lostBytes / 2}
	}
}

// getUsualGapShare returns the share of gaps that loss in both directions explains.
func (p *AckPacer) getUsualGapShare() float64 {
	return forwardLossFactor * float64(p.forward.lostBytes) / float64(p.forward.getSize()+1)
}

// AddPacket records a packet of size bytes from the peer.
func (p *AckPacer) AddPacket(now monotime.Time, size int, isAfterGap bool) {
	s := &p.sample
	s.wireBytes, s.packetCount = s.wireBytes+size+wireOverhead, s.packetCount+1
	p.gapShare -= p.gapShare / gapSpan
	if isAfterGap {
		s.gapCount, p.gapShare = s.gapCount+1, p.gapShare+1.0/gapSpan
	}
	if now.Sub(s.startedAt) < minReverseSampleDuration || s.packetCount < minReverseSampleCount {
		return
	}
	if s.queue == unknownQueue {
		s.queue = p.previousQueue
	}
	isSaturated := p.isSaturated(now)
	p.updateCapacity(now, isSaturated)
	p.wasSaturated, p.previousQueue, p.sample = isSaturated, s.queue, reverseSample{startedAt: now, queue: unknownQueue}
}

func (s *reverseSample) getRate(now monotime.Time) float64 {
	return float64(s.wireBytes) / now.Sub(s.startedAt).Seconds()
}

func (p *AckPacer) isSaturated(now monotime.Time) bool {
	s := &p.sample
	// The peer's own congestion control handles its data, and a few packets fill no link.
	if s.wireBytes > 3*ackWireSize*s.packetCount || s.getRate(now) < minReverseCapacity/2 {
		return false
	}
	growth := (s.queue - p.previousQueue).Seconds() / now.Sub(s.startedAt).Seconds()
	return growth > overloadShare || s.queue > saturatedQueue || p.gapShare > max(overloadShare, p.getUsualGapShare())
}

func (p *AckPacer) updateCapacity(now monotime.Time, isSaturated bool) {
	rate, usualGapCount := p.sample.getRate(now), int(p.getUsualGapShare()*float64(p.sample.packetCount))
	hasQueue := p.sample.queue > maxReverseQueue || p.sample.gapCount > 1+usualGapCount
	if isSaturated || !hasQueue {
		p.queuedAt = now
	}
	switch {
	case isSaturated && p.wasSaturated:
		// Other traffic may be what fills the link now, so one sample at most halves the estimate.
		p.capacity = max(min(rate, p.capacity), p.measuredCapacity/2, minReverseCapacity)
		p.measuredCapacity, p.gapShare = p.capacity, 0
	case p.capacity > maxReverseCapacity:
		p.capacity, p.measuredCapacity = math.Inf(1), 0
	case isSaturated || hasQueue && now.Sub(p.queuedAt) < foreignQueueDuration:
		p.measuredCapacity = max(p.measuredCapacity, rate)
		p.capacity = max(p.capacity/2, p.measuredCapacity)
	default:
		p.capacity = max(p.capacity*math.Pow(reverseGrowth, max(now.Sub(p.sample.startedAt).Seconds(), 1)), rate)
	}
}
