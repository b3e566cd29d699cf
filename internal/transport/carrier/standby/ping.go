package standby

import (
	"math"
	"time"
)

// A held request shows a blocked front only when it times out. A client that holds no spare must know sooner,
// since its last relay is then its only route to the brokers. journal/standby-policy.md has the measurements.

const (
	// A reply is late after two of TCP's retransmissions, whose timeout is a round trip and minRetransmissionDelay at first.
	pingRoundTripCount, minRetransmissionDelay = 4, 200 * time.Millisecond
	lateReplyMargin                            = 3 * minRetransmissionDelay
	// A front that is short of CPU time gets one ping in pingSpacingFactor times its spacing.
	pingSpacingFactor = 15
)

// Pinger is a Front whose connection can be checked without a request.
type Pinger interface {
	// Ping returns once the front has replied, or with an error after a timeout.
	Ping() error
}

// CheckFront sends a ping, unless one is under way or the front accepts none now. It does not block.
func (c *Conn) CheckFront() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pinger == nil || c.isPinging || time.Since(c.pingTime) < c.minPingInterval {
		return
	}
	c.pingTime = time.Now()
	c.isPinging, c.pingCount = true, min(c.pingCount, math.MaxUint8-1)+1
	go c.pingFront(c.pinger)
}

func (c *Conn) pingFront(pinger Pinger) {
	result := make(chan error, 1)
	go func() { result <- pinger.Ping() }()
	var err error
	select {
	case err = <-result:
	case <-time.After(pingRoundTripCount*c.GetRoundTrip() + lateReplyMargin):
		c.setFrontLate(true)
		err = <-result
	}
	if c.ctx.Err() == nil {
		c.setFrontLate(err != nil)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPinging = false
}

// IsFrontLate reports whether the front has left a ping unanswered, and has sent nothing since.
func (c *Conn) IsFrontLate() bool { return c.isFrontLate.Load() }

func (c *Conn) setFrontLate(isLate bool) {
	if isLate && c.request.OnFrontLate != nil {
		c.request.OnFrontLate()
	}
	c.setState(&c.isFrontLate, isLate)
}

// recordResponse takes the front that has responded.
func (c *Conn) recordResponse(front Front, response ResponseMessage) {
	c.setFrontLate(false)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pinger, c.minPingInterval = nil, pingSpacingFactor*min(response.Spacing, MaxSpacing)
	if response.AcceptsPings {
		c.pinger, _ = front.(Pinger)
	}
}

func (c *Conn) takePingCount() (count uint8) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count, c.pingCount = c.pingCount, 0
	return count
}
