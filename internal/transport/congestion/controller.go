// Package congestion decides how fast one path may send.
//
// The Controller grows a window while the one-way delay shows no queue. When a queue
// forms, it sets the window to the measured rate times the RTT without that queue.
// Loss on an empty queue is therefore ignored, and paths that share a link all see its
// queue and bound their sum. A queue that this does not drain belongs to a competing
// flow, and the window then follows TCP's rules. journal/congestion-control.md has the
// measurements behind each constant.
package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// PacketSize is the unit of the window's limits and of additive increase.
const PacketSize = 1100

const (
	// minWindow bounds the response to loss, and minDelayWindow that to delay, which
	// lets a voice call keep its rate behind anyone's queue.
	minWindow      = 2 * PacketSize
	minDelayWindow = 8 * PacketSize
	// maxWindow is 300 Mbit/s at 200 ms.
	maxWindow = 8 << 20

	// A queue is drained once it exceeds the noise by minTolerance, or by a share of the RTT.
	minTolerance     = 8 * time.Millisecond
	toleranceDivisor = 20
	// The growth per round starts at minGain after a drain. It doubles with each round
	// that has no queue, after the first emptyRoundLag, whose effect is not yet visible.
	minGain        = 1.0 / 24
	maxGain        = 0.5
	maxSiblingGain = 0.2
	emptyRoundLag  = 2
	// maxOvershoot bounds growth beyond the window that a measured rate implies.
	maxOvershoot = 1.2
	// competingDrainCount drains in a row that leave a queue show a competing flow.
	// The window is drained again after competingDuration, in case that flow has ended.
	competingDrainCount = 3
	competingDuration   = 12 * time.Second
	// While competing, the window grows by a packet per round for each competingIncreaseInterval
	// of queue, because CUBIC grows with time and not with rounds. It shrinks by competingDecrease
	// on a loss at a full queue, and keeps at most maxCompetingQueue bytes queued.
	competingIncreaseInterval = 42 * time.Millisecond
	competingDecrease         = 0.7
	maxCompetingQueue         = 64 << 10
	// Two rounds in a row that each lose heavyLossShare and heavyLossBytes show a policer
	// or a queue too short to measure. One outage does not.
	heavyLossShare = 0.08
	heavyLossBytes = 2 * PacketSize

	// A burst lasts a share of the RTT, within bounds. Longer bursts cost fewer system
	// calls, and overflow shorter queues.
	// Each of the first maxOverflowCount reductions for heavy loss halves them.
	burstDivisor     = 14
	maxOverflowCount = 2
	minBurst         = 2 * time.Millisecond
	maxBurst         = 16 * time.Millisecond
)

type phase uint8

const (
	phaseStartup   phase = iota // the window doubles in each round
	phaseSteady                 // it grows slowly until a queue forms
	phaseDrain                  // it is the measured rate times the RTT without the queue
	phaseCompeting              // additive increase, multiplicative decrease
)

// Delivery describes an acknowledged packet.
type Delivery struct {
	Size   int
	SentAt monotime.Time
	// DeliveredBefore is the result of OnSent.
	DeliveredBefore uint64
	// ReceivedAt is on the peer's clock, and valid if HasReceiveTime.
	ReceivedAt     monotime.Time
	HasReceiveTime bool
}

// Controller is the congestion control of one path in one direction.
type Controller struct {
	phase                 phase
	window, siblingWindow float64
	// rtt is the time from a packet to its acknowledgement, and emptyRTT that without the queue.
	rtt, emptyRTT time.Duration
	delay         delayFilter
	rate          rateEstimator
	pacer         Pacer

	// A round ends when a packet that was sent after roundAt is acknowledged.
	roundAt                     monotime.Time
	roundAckedBytes             int
	roundLostBytes              int
	peaksInFlight               [2]int
	hadQueue, hadHeavyLoss      bool
	emptyRoundCount, drainCount int
	lossShare                   float64
	// overflowCount counts the reductions for heavy loss. Growth stays slow near the
	// window that the last one set.
	overflowCount  int
	overflowWindow float64

	// reducedAt is the last reduction. Packets sent before it cause no other.
	reducedAt monotime.Time
	// windowBeforeDrains is the window before the drains that drainCount counts.
	windowBeforeDrains float64
	// firstDrainQueue is what an earlier one of those drains left.
	firstDrainQueue time.Duration
	// gain is the last growth per round on an empty queue.
	gain float64
	// emptiedAt is the last drain that was no trim.
	isTrimming     bool
	emptiedAt      monotime.Time
	competingUntil monotime.Time
}

// New returns a controller in startup. rtt is a guess.
func New(window int, rtt time.Duration) Controller {
	return Controller{window: float64(window), rtt: rtt, emptyRTT: rtt, reducedAt: monotime.LongAgo}
}

// GetWindow returns the limit on the bytes in flight.
func (c *Controller) GetWindow() int { return int(c.window) }

// GetRate returns the bytes per second that the window allows.
func (c *Controller) GetRate() float64 {
	// The smoothed RTT lags behind a queue that is going away.
	rtt := c.emptyRTT + c.delay.getNoise()
	if c.phase != phaseDrain {
		rtt += c.delay.getQueue()
	}
	return c.window / max(min(c.rtt, rtt), time.Millisecond).Seconds()
}

// GetDeliveryRate returns the bytes per second that were last delivered.
func (c *Controller) GetDeliveryRate() float64 { return c.rate.roundRate }

// GetQueueDelay returns the standing queue, less what may be jitter.
func (c *Controller) GetQueueDelay() time.Duration {
	return max(c.delay.getQueue()-c.delay.getNoise(), 0)
}

// GetDrainTime returns how long bytesInFlight need at the measured rate, or zero while
// no queue shows that this rate is the path's limit.
func (c *Controller) GetDrainTime(bytesInFlight int) time.Duration {
	if c.rate.trainRate == 0 {
		return 0
	}
	return monotime.ConvertSeconds(float64(bytesInFlight) / c.rate.getRate())
}

// GetLossShare returns the recent fraction of bytes lost.
func (c *Controller) GetLossShare() float64 { return c.lossShare }

// GetReductionTime returns when the window was last reduced.
func (c *Controller) GetReductionTime() monotime.Time { return c.reducedAt }

// GetSendTime returns when pacing allows the next packet.
func (c *Controller) GetSendTime() monotime.Time { return c.pacer.GetSendTime() }

// GetBurst returns the time whose packets should leave together.
func (c *Controller) GetBurst() time.Duration {
	return max(min(c.emptyRTT/burstDivisor, maxBurst)>>c.overflowCount, minBurst)
}

// OnSent records a packet, which bytesInFlight includes. Its result belongs in the
// packet's Delivery.
func (c *Controller) OnSent(now monotime.Time, size, bytesInFlight int) (deliveredBefore uint64) {
	gain := 1.2
	if c.phase == phaseStartup {
		gain = 2
	}
	c.pacer.Charge(now, size, gain*c.GetRate(), c.GetBurst())
	c.peaksInFlight[0] = max(c.peaksInFlight[0], bytesInFlight)
	return c.rate.deliveredBytes
}

// OnDelivered records an acknowledged packet.
func (c *Controller) OnDelivered(now monotime.Time, packet Delivery) {
	elapsed := max(now.Sub(packet.SentAt), time.Microsecond)
	if c.rate.deliveredBytes == 0 {
		c.rtt, c.emptyRTT = elapsed, elapsed
	}
	c.rtt += (elapsed - c.rtt) / 8
	c.rate.addDelivery(packet, elapsed)
	if packet.HasReceiveTime {
		delay := packet.ReceivedAt.Sub(packet.SentAt)
		c.delay.addSample(packet.SentAt, delay, c.emptyRTT)
		queue := delay - c.delay.getBase()
		// Acknowledgements share the relay's uplink, and therefore part of a long queue.
		if sample := max(elapsed-queue, 0); sample < c.emptyRTT || queue < 2*c.delay.getNoise()+minTolerance {
			c.emptyRTT += (sample - c.emptyRTT) / 16
		}
		c.rate.addArrival(packet.ReceivedAt, queue > c.delay.getNoise(), c.emptyRTT)
	}
	c.roundAckedBytes += packet.Size
	c.hadQueue = c.hadQueue || c.GetQueueDelay() > 0
	if packet.SentAt > c.roundAt {
		c.endRound(now)
	}
	c.updateWindow(now, packet)
}

func (c *Controller) updateWindow(now monotime.Time, packet Delivery) {
	queue, size := c.GetQueueDelay(), float64(packet.Size)
	tolerance := max(minTolerance, c.emptyRTT/toleranceDivisor)
	isLong := queue > tolerance
	switch {
	case packet.SentAt <= c.reducedAt:
		c.isTrimming = c.isTrimming && queue < 3*tolerance
		if c.phase == phaseDrain && !c.isTrimming {
			c.window = c.getDrainWindow()
		}
	case c.phase == phaseDrain:
		// The queue that the window had built is gone only one round later.
		if !isLong || packet.SentAt > c.reducedAt.Add(c.rtt) {
			c.endDrain(now, isLong)
		}
	case c.phase == phaseCompeting && queue > 0 && now < c.competingUntil:
		if c.rate.roundRate*queue.Seconds() < maxCompetingQueue {
			c.grow(PacketSize*size/c.window*max(queue.Seconds()/competingIncreaseInterval.Seconds(), 1), 1.25)
		}
	case isLong:
		c.startDrain(now, false)
	case c.hadHeavyLoss:
	case c.rate.exceedsTrain(c.window/maxOvershoot/(c.emptyRTT+c.delay.getNoise()).Seconds(), c.emptyRTT):
		// A burst has shown the path's rate, a round before the queue becomes a standing one.
	case c.phase == phaseStartup:
		c.grow(size, 2)
	case queue > 0:
		c.grow(PacketSize*size/c.window, 1.25)
	default:
		c.phase = phaseSteady
		gain := min(minGain*float64(int(1)<<min(max(c.emptyRoundCount-emptyRoundLag, 0), 8)), maxGain)
		c.gain = gain
		gain = min(gain*max(c.siblingWindow/c.window, 1), max(gain, maxSiblingGain))
		c.grow(max(gain, PacketSize/c.window)*size, 1.25+gain)
	}
}

// grow adds increase, unless the window is already limit times what the sender uses.
func (c *Controller) grow(increase, limit float64) {
	if c.window < limit*float64(max(c.peaksInFlight[0], c.peaksInFlight[1])) {
		c.window = min(c.window+increase, maxWindow)
	} else {
		c.emptyRoundCount = min(c.emptyRoundCount, emptyRoundLag)
	}
}

func (c *Controller) getDrainWindow() float64 {
	window := c.rate.getRate() * (c.emptyRTT + c.delay.getNoise()/2).Seconds()
	return min(max(window, minDelayWindow), c.windowBeforeDrains)
}

// startDrain only trims a queue that has grown slowly, so that the link never idles. It
// empties any other, and does so often enough to measure the base delay again.
func (c *Controller) startDrain(now monotime.Time, isLoss bool) {
	c.isTrimming = !isLoss && c.phase == phaseSteady && c.gain <= 2*minGain && now.Sub(c.emptiedAt) < basePeriod/3
	if c.drainCount == 0 {
		c.windowBeforeDrains = c.window
	}
	if c.drainCount++; c.phase == phaseCompeting {
		c.drainCount = competingDrainCount
	}
	c.phase, c.reducedAt, c.emptyRoundCount = phaseDrain, now, 0
	if c.isTrimming {
		c.window = max(c.window-c.rate.getRate()*max(c.GetQueueDelay()-minTolerance/4, 0).Seconds(), min(c.window, minDelayWindow))
	} else {
		c.window, c.emptiedAt, c.gain = c.getDrainWindow(), now, 0
	}
}

func (c *Controller) endDrain(now monotime.Time, hasQueue bool) {
	switch {
	case !hasQueue:
		c.phase, c.drainCount = phaseSteady, 0
	case c.drainCount < competingDrainCount:
		if c.drainCount == 1 {
			c.firstDrainQueue = c.delay.getQueue()
		}
		c.startDrain(now, false)
	case c.delay.adoptNewRoute(c.firstDrainQueue):
		c.phase, c.drainCount, c.emptyRTT = phaseStartup, 0, c.rtt
		c.window = max(c.window, c.windowBeforeDrains)
	default:
		c.firstDrainQueue = c.delay.getQueue()
		c.phase, c.drainCount, c.competingUntil = phaseCompeting, 0, now.Add(competingDuration)
		c.window = max(c.window, competingDecrease*c.windowBeforeDrains)
	}
}

// OnLost records a packet that later ones have overtaken.
func (c *Controller) OnLost(now monotime.Time, size int, sentAt monotime.Time) {
	if sentAt <= c.reducedAt {
		return
	}
	c.roundLostBytes += size
	switch {
	case !c.delay.mayOverflow():
	case c.phase == phaseCompeting && c.delay.isFull():
		c.window, c.reducedAt = max(competingDecrease*c.window, minWindow), now
	case c.phase == phaseSteady:
		c.startDrain(now, true)
	}
}

func (c *Controller) endRound(now monotime.Time) {
	lossShare := float64(c.roundLostBytes) / float64(c.roundLostBytes+c.roundAckedBytes)
	isHeavy := lossShare > heavyLossShare && c.roundLostBytes >= heavyLossBytes
	if isHeavy && c.hadHeavyLoss {
		c.phase, c.reducedAt, c.drainCount = phaseSteady, now, 0
		c.window = max(min(c.window*(1-heavyLossShare), max(float64(c.roundAckedBytes), c.window/2)), minWindow)
		c.overflowWindow = c.window
		isHeavy, c.overflowCount = false, min(c.overflowCount+1, maxOverflowCount)
	}
	if c.emptyRoundCount++; c.hadQueue || isHeavy || c.window < c.overflowWindow*5/4 {
		c.emptyRoundCount = 0
	}
	c.lossShare += (lossShare - c.lossShare) / 8
	c.delay.endRound()
	c.roundAt, c.roundAckedBytes, c.roundLostBytes = now, 0, 0
	c.hadQueue, c.hadHeavyLoss, c.peaksInFlight = false, isHeavy, [2]int{0, c.peaksInFlight[0]}
}

// OnTimeout halves the window of a path that has gone silent, and restarts its startup.
func (c *Controller) OnTimeout(now monotime.Time) {
	c.phase, c.window, c.reducedAt, c.drainCount = phaseStartup, max(c.window/2, minWindow), now, 0
}

// SetSiblingWindow takes the window of a larger path on the same bottleneck. This one then
// grows by as many bytes as that one, within a limit, so that the two converge.
func (c *Controller) SetSiblingWindow(window int) { c.siblingWindow = float64(window) }

// TakeOver raises the window to rate, in bytes per second, for a path that replaces
// another. It returns the increase.
func (c *Controller) TakeOver(rate float64) int {
	increase := max(min(rate*c.rtt.Seconds(), maxWindow)-c.window, 0)
	c.window += increase
	c.windowBeforeDrains += increase
	return int(increase)
}

// HandBack undoes a TakeOver that returned increase, when the other path has recovered.
func (c *Controller) HandBack(increase int) {
	c.window = max(c.window-float64(increase), min(c.window, minDelayWindow))
}
