// Package congestion decides how fast a session may send, on two levels.
//
// One Controller bounds the sum over all paths, and owns the client's access link. Its
// window is the recent peak of the delivery rate times the RTT without the access link's
// queue, plus headroom. Each path also has a PathLimit, which keeps the path within what its
// relay has shown that it can carry, and yields to the volunteer's own traffic.
// journal/session-congestion-control.md has the measurements behind the constants.
package congestion

import (
	"math"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// PacketSize is the unit of the windows' limits and of additive increase.
const PacketSize = 1100

const (
	minWindow = 4 * PacketSize
	// maxWindow is 300 Mbit/s at 200 ms.
	maxWindow = 8 << 20
	// The window exceeds the bandwidth-delay product by minHeadroom while the link has a queue.
	// The headroom doubles in each round without one, and sets no limit from unlimitedHeadroom on.
	minHeadroom, unlimitedHeadroom = 1.0 / 8, 2
	sessionPacingGain              = 1.1
	// Below fullCapacityShare of the capacity, a short queue does not end that state.
	fullCapacityShare = 0.8
	// Every drainInterval the window is drainGain times that product for one round. The queue
	// that remains is another flow's.
	drainInterval = 10 * time.Second
	drainGain     = 0.75

	// A path that takes over starts with takeoverShare of what the others leave. That is at most maxTakeoverWindow,
	// or maxTakeoverRate bytes per second if that is more, which a front and nearly every relay can carry.
	takeoverShare, maxTakeoverWindow, maxTakeoverRate = 0.5, 100 * PacketSize, 250e3

	// A burst lasts a share of the RTT, within bounds. Longer bursts cost fewer system
	// calls, and overflow shorter queues.
	burstDivisor       = 14
	minBurst, maxBurst = 2 * time.Millisecond, 16 * time.Millisecond
)

// SendState is the state of congestion control when a packet was sent.
type SendState struct {
	session, path counts
	isBacklogged  bool
	// isConsecutive is set if the session's previous packet took the same path.
	isConsecutive bool
}

// Delivery describes the packets that one acknowledgement is the first to cover.
type Delivery struct {
	Size int
	// MeanRTT is the mean time since they were sent.
	MeanRTT time.Duration
	// SentAt and State are those of the newest.
	SentAt monotime.Time
	State  SendState
	// AckInterval is how long the newest asked the peer to hold its acknowledgement, or zero.
	AckInterval time.Duration
}

// CarrierKind groups the paths that one policer can limit without limiting the others.
type CarrierKind uint8

// A censor polices UDP apart from TCP, and a front has a budget of its own.
const (
	CarrierDatagram CarrierKind = iota
	CarrierReliable
	CarrierFallback
	carrierKindCount
)

// carrierLimit paces the paths of one CarrierKind.
type carrierLimit struct {
	bound rateBound
	pacer Pacer
}

// Controller bounds the sum over a session's paths in one direction.
type Controller struct {
	model
	headroom float64
	carriers [carrierKindCount]carrierLimit
	// primaryKind is that of the path that takes data first.
	primaryKind CarrierKind
	lastPath    *PathLimit
	// queuedAt is the last acknowledgement that showed a queue on the access link.
	queuedAt, backloggedAt, lowLatencyUntil monotime.Time
	hadQueue, isDraining                    bool
	// drainedAt is when the bytes in flight fell to the window of the last drain, and
	// crossTrafficQueue the least queue since.
	drainedAt         monotime.Time
	crossTrafficQueue time.Duration
	linkShare         linkShare
	relayPeak         relayPeak
}

// New returns a controller that sets no limit until the link is full. rtt is a guess.
func New(rtt time.Duration) Controller {
	unbounded := carrierLimit{bound: rateBound{rate: math.Inf(1)}}
	return Controller{
		model: model{rtt: rtt, emptyRTT: rtt}, headroom: unlimitedHeadroom, carriers: [...]carrierLimit{unbounded, unbounded, unbounded},
		backloggedAt: monotime.LongAgo, queuedAt: monotime.LongAgo, linkShare: 1,
	}
}

// GetWindow returns the limit on the session's bytes in flight.
func (c *Controller) GetWindow() int {
	gain := 1 + c.headroom
	switch {
	case c.headroom >= unlimitedHeadroom:
		return math.MaxInt32
	case c.isDraining:
		gain = drainGain
	}
	return max(int(gain*c.getBDP()), minWindow)
}

// GetRate returns the pacing rate of the primary path's kind, in bytes per second.
func (c *Controller) GetRate() float64 { return c.getPacingRate(c.primaryKind) }

func (c *Controller) getPacingRate(kind CarrierKind) float64 {
	return min(sessionPacingGain*float64(c.GetWindow())/c.emptyRTT.Seconds(), c.carriers[kind].bound.rate)
}

// SetPrimaryPath records the path that takes data first.
func (c *Controller) SetPrimaryPath(path *PathLimit) {
	if c.primaryKind == CarrierFallback && path.kind != CarrierFallback && path.isInStartup() {
		// The last queue may have been the front's, so the new path's own startup finds the link's rate.
		c.headroom, c.isDraining = unlimitedHeadroom, false
	}
	c.primaryKind = path.kind
}

// GetPeakRate returns the most bytes per second that have been delivered lately.
func (c *Controller) GetPeakRate() float64 { return c.peakRate }

// IsLossLimited reports whether heavy loss bounds the rate of the primary path's kind.
func (c *Controller) IsLossLimited() bool {
	return c.carriers[c.primaryKind].bound.isLimiting(c.peakRate)
}

// IsLinkFull reports whether a recent queue or heavy loss shows that the access link is the bottleneck.
func (c *Controller) IsLinkFull(now monotime.Time) bool {
	return now.Sub(c.queuedAt) < drainInterval || c.IsLossLimited()
}

// RequireLowLatency keeps the queue short until the given time, at some cost in throughput
// on a link whose rate varies.
func (c *Controller) RequireLowLatency(until monotime.Time) { c.lowLatencyUntil = until }

// GetSendTime returns when pacing allows the next packet on path, which is now or later.
func (c *Controller) GetSendTime(now monotime.Time, path *PathLimit) monotime.Time {
	return max(c.carriers[path.kind].pacer.GetSendTime(now), path.pacer.GetSendTime(now))
}

// OnBacklog records that data waits for a window or a pacer.
func (c *Controller) OnBacklog(now monotime.Time) { c.backloggedAt = now }

// OnPathAdded records a new path.
func (c *Controller) OnPathAdded(now monotime.Time, path *PathLimit) {
	if c.headroom < 1 {
		// The path takes the standing queue for part of its route until a drain has emptied that.
		path.comparableAt = now.Add(6 * c.rtt)
		if !c.isDraining {
			c.drainedAt = now.Add(2*c.rtt - drainInterval)
		}
	}
	// A policer of single flows has not yet slowed the path.
	c.carriers[path.kind].bound.lift(now, c.peakRate)
	path.lossShare = c.randomLossShare
}

// RestartFallback forgets the losses of path, a fallback path that comes into use again. The front's budget has
// recovered since, and a loss sample that spanned the idle time would show almost no rate.
func (c *Controller) RestartFallback(now monotime.Time, path *PathLimit) {
	c.carriers[path.kind].bound = rateBound{rate: math.Inf(1), ignoredUntil: now, sampleAt: now}
	path.relayWindow, path.growth, path.lossShare, path.lossAt = maxWindow, 1, 0, monotime.LongAgo
	path.roundRates, path.peakRate = [peakRoundCount]float32{}, 0
	path.updateWindow()
}

// PrepareTakeover lets path, which is idle, start with its part of the session's recent window.
// Other paths have windows of carriedBytes.
func (c *Controller) PrepareTakeover(path *PathLimit, carriedBytes int) {
	limit := max(maxTakeoverWindow, maxTakeoverRate*c.emptyRTT.Seconds())
	path.setTakeoverWindow(min(takeoverShare*(c.getBDP()-float64(carriedBytes)), limit), c.emptyRTT)
}

// Departure describes a packet that is being sent.
type Departure struct {
	// Both counts of bytes in flight include Size.
	Size, SessionBytesInFlight, PathBytesInFlight int
	// IsChunk is set if at most MaxChunkSize bytes wait, in a session that no transfer fills.
	IsChunk bool
	// TimerDelay is how late the host runs timers. A burst lasts at least that long, or the pacers would limit the rate.
	TimerDelay time.Duration
}

// OnSent records a packet on path. Its result belongs in the packet's Delivery.
func (c *Controller) OnSent(now monotime.Time, path *PathLimit, packet Departure) SendState {
	window, burst := c.GetWindow(), max(min(max(c.emptyRTT/burstDivisor, minBurst), maxBurst), packet.TimerDelay)
	state := SendState{
		session:       counts{c.deliveredBytes, uint32(packet.SessionBytesInFlight)},
		path:          counts{path.deliveredBytes, uint32(packet.PathBytesInFlight)},
		isBacklogged:  now.Sub(c.backloggedAt) < c.emptyRTT || packet.SessionBytesInFlight >= window,
		isConsecutive: c.lastPath == path,
	}
	packet.IsChunk = packet.IsChunk && !c.IsLossLimited()
	c.carriers[path.kind].pacer.chargePacket(now, packet, c.getPacingRate(path.kind), burst)
	path.chargePacer(now, packet, burst)
	c.lastPath = path
	if c.isDraining && packet.SessionBytesInFlight-packet.Size < window {
		c.drainedAt = min(c.drainedAt, now)
	}
	return state
}

// OnDelivered records an acknowledgement on path.
func (c *Controller) OnDelivered(now monotime.Time, path *PathLimit, delivery Delivery, others Baseline) {
	delivery.MeanRTT = max(delivery.MeanRTT, time.Millisecond)
	bound, needsLowLatency := &c.carriers[path.kind].bound, now < c.lowLatencyUntil
	path.delay.tolerance = getTolerance(needsLowLatency)
	c.randomLossShare = min(bound.randomShare, path.lossShare)
	path.setRandomLossShare(c.randomLossShare)
	path.recordDelivery(now, &delivery, others, c.getForeignQueue(path.getAccessQueue(now), path))

	queue := min(path.getAccessQueue(now), others.accessQueue)
	if now < path.comparableAt && others.hasPath() {
		queue = others.accessQueue
	}
	if c.isDraining && delivery.SentAt >= c.drainedAt {
		c.isDraining, c.crossTrafficQueue = false, queue
	}
	c.crossTrafficQueue = min(c.crossTrafficQueue, queue)
	isLinkQueued := c.isStanding(queue)
	// Packet pairs that TCP releases together say nothing of the link.
	c.linkShare.addDelivery(now, &delivery, c.rate, &path.capacity, isLinkQueued && path.kind == CarrierDatagram)
	queue -= c.getForeignQueue(queue, path)

	roundCount := peakRoundCount
	if needsLowLatency {
		roundCount = shortPeakRoundCount
	}
	isRoundEnd := c.addDelivery(now, &delivery, delivery.State.session, path.delay.getEmptyRTT(&delivery, queue), roundCount)
	// A burst shows a short queue while the mean rate is still far below the capacity.
	isBurst := c.headroom >= unlimitedHeadroom && queue < c.emptyRTT/2 && c.peakRate < fullCapacityShare*path.GetCapacity()
	if delivery.State.isBacklogged && c.isStanding(queue) && !isBurst {
		// A window without headroom leaves the link idle in each retransmission of an ordered path.
		if !path.delay.isOrdered || needsLowLatency {
			c.headroom, c.hadQueue = minHeadroom, true
		}
		if isRoundEnd {
			c.queuedAt = now
		}
	}
	if path.kind != CarrierFallback {
		c.relayPeak.addDelivery(now, delivery.Size)
	}
	path.recordSessionRate(c.rate, delivery.Size)
	if isRoundEnd {
		c.endRound(now)
	}
	if isLinkQueued {
		// The windows alone correct the overflow of a queue that shows.
		bound.ignoredUntil = now
		if c.linkShare.isContended() {
			c.headroom = min(c.headroom, contendedHeadroom)
		}
	}
	if c.primaryKind == CarrierFallback && path.kind != CarrierFallback {
		// The backlog is the fallback path's, and a handshake shows no rate.
		bound.ignoredUntil = now
	}
	bound.isUplinkShared = path.isUplinkShared() && !others.hasPath()
	bound.recordDelivery(now, &delivery)
}

// getForeignQueue returns the part of the access link's queue that the session does not drain.
func (c *Controller) getForeignQueue(queue time.Duration, path *PathLimit) time.Duration {
	return max(c.crossTrafficQueue, c.linkShare.getForeignQueue(queue, path.delay.baseRTT))
}

func (c *Controller) endRound(now monotime.Time) {
	if !c.hadQueue {
		c.headroom = min(2*c.headroom, unlimitedHeadroom)
	}
	c.hadQueue = false
	if c.headroom < 1 && now.Sub(c.drainedAt) > drainInterval {
		c.isDraining, c.drainedAt = true, monotime.Never
	}
}

// OnLost records a packet on path that later ones have overtaken.
func (c *Controller) OnLost(now monotime.Time, path *PathLimit, size int, sentAt monotime.Time, others Baseline) {
	if isRelayLoss := path.recordLoss(now, sentAt, others); !isRelayLoss {
		c.carriers[path.kind].bound.recordLoss(size, sentAt)
	}
}
