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
	// MaxCheckInterval is the longest ResponseMessage.CheckInterval that a client follows.
	MaxCheckInterval = 15 * time.Second
	// A front that accepts no pings is checked with a request, at least minRequestCheckDelay after its last response.
	// Such a request releases a held one, so the checks replace the renewals and cost less than as much again.
	minRequestCheckDelay = 2 * time.Second
)

// Pinger is a Front whose connection can be checked without a request.
type Pinger interface {
	// Ping returns once the front has replied, or with an error after a timeout.
	Ping() error
}

// frontCheck is the state of a Conn's checks. The zero value permits none.
type frontCheck struct {
	// pinger is nil unless the front accepts pings. pingCount counts those since the last request.
	pinger    Pinger
	pingCount uint8
	// The next check may start minInterval after lastTime, which is zero until a front has responded.
	lastTime    time.Time
	minInterval time.Duration
	isRunning   bool
	// needsRequest is set until the request of a check is sent. The next response closes responded, unless that is nil.
	needsRequest bool
	responded    chan struct{}
}

// CheckFront asks the front for a reply, unless a check is under way or too recent. It does not block.
func (c *Conn) CheckFront() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := &c.check
	if check.lastTime.IsZero() || check.isRunning || time.Since(check.lastTime) < check.minInterval {
		return
	}
	check.lastTime, check.isRunning = time.Now(), true
	if check.pinger != nil {
		check.pingCount = min(check.pingCount, math.MaxUint8-1) + 1
		go c.runCheck(check.pinger.Ping, lateReplyMargin)
		return
	}
	responded := make(chan struct{})
	check.needsRequest, check.responded = true, responded
	c.wakeExchange()
	go c.runCheck(func() error {
		select {
		case <-responded:
		case <-c.ctx.Done():
		}
		return nil
	}, lateReplyMargin+MaxResponseDelay)
}

func (c *Conn) runCheck(awaitReply func() error, margin time.Duration) {
	result := make(chan error, 1)
	go func() { result <- awaitReply() }()
	var err error
	select {
	case err = <-result:
	case <-time.After(pingRoundTripCount*c.GetRoundTrip() + margin):
		c.setFrontLate(true)
		err = <-result
	}
	if c.ctx.Err() == nil {
		c.setFrontLate(err != nil)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.check.isRunning = false
}

// IsFrontLate reports whether the front has left a check unanswered, and has sent nothing since.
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
	c.needsSpare, c.spareRate = response.NeedsSpare, response.SpareRate
	check := &c.check
	if check.responded != nil {
		close(check.responded)
	}
	check.pinger, check.responded, check.needsRequest = nil, nil, false
	check.minInterval = min(response.CheckInterval, MaxCheckInterval)
	if response.AcceptsPings {
		check.pinger, _ = front.(Pinger)
	}
	if check.pinger == nil {
		check.lastTime, check.minInterval = time.Now(), max(check.minInterval, minRequestCheckDelay)
	} else if check.lastTime.IsZero() {
		check.lastTime = time.Now().Add(-check.minInterval)
	}
}

func (c *Conn) needsCheckRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.check.needsRequest
}

// takeChecks returns what the next request must say.
func (c *Conn) takeChecks() (pingCount uint8, needsResponse bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pingCount, needsResponse = c.check.pingCount, c.check.needsRequest
	c.check.pingCount, c.check.needsRequest = 0, false
	return pingCount, needsResponse
}
