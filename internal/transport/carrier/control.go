package carrier

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// An unacknowledged message is repeated at intervals that double between these bounds.
	// The first is below a usual round trip, so that one lost packet costs little.
	minRepeatInterval, maxRepeatInterval = 100 * time.Millisecond, 3200 * time.Millisecond
	// Beyond this rate a new message waits for minRepeatInterval.
	sendBurst, sendsPerSecond = 8, 4
	// A peer that exceeds this rate of control messages violates the protocol.
	receiveBurst, receivesPerSecond = 256, 32
)

// Control is either end of the exchange of string messages on a data channel. It provides
// the methods that ClientConn and RelayConn have for them, and is safe for concurrent use.
//
// The channel is unreliable and unordered, so each end numbers its messages and repeats
// the newest until the peer has acknowledged that number.
type Control struct {
	sendText func(text string)
	exiting  chan struct{}
	exitOnce sync.Once
	states   chan HopState
	requests chan RedialRequest

	// mutex guards the fields below, and is held while sendText runs.
	mutex                       sync.Mutex
	sendLimiter, receiveLimiter *rate.Limiter
	sentNumber, receivedNumber  uint32
	// report is the newest one that a relay has sent or a client has received.
	report hopReport
	// acknowledgementTime spaces the replies to a repeated report. A relay repeats it before the first reply has left a narrow uplink.
	acknowledgementTime time.Time
	// unacknowledged is empty unless repeatTimer has to send it.
	unacknowledged string
	repeatInterval time.Duration
	repeatTimer    *time.Timer
	isStopped      bool
}

// NewControl returns a Control that sends with sendText, which must not call it.
func NewControl(sendText func(text string)) *Control {
	return &Control{
		sendText: sendText, exiting: make(chan struct{}), states: make(chan HopState, 1), requests: make(chan RedialRequest, 1),
		sendLimiter: rate.NewLimiter(sendsPerSecond, sendBurst), receiveLimiter: rate.NewLimiter(receivesPerSecond, receiveBurst),
	}
}

// Exiting implements ClientConn.
func (c *Control) Exiting() <-chan struct{} { return c.exiting }

// HopStates implements ClientConn.
func (c *Control) HopStates() <-chan HopState { return c.states }

// RequestRedial implements ClientConn.
func (c *Control) RequestRedial(request RedialRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request.Generation = c.report.Generation
	c.sentNumber++
	c.sendReliably(formatRequest(c.sentNumber, request))
	c.publishState()
}

// AnnounceExit implements RelayConn.
func (c *Control) AnnounceExit() { c.sendText(ExitMessage) }

// RedialRequests implements RelayConn.
func (c *Control) RedialRequests() <-chan RedialRequest { return c.requests }

// ReportHop implements RelayConn.
func (c *Control) ReportHop(state HopState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := hopReport{state, c.report.requestNumber, c.report.backup}
	if len(c.requests) == 0 {
		report.requestNumber = c.receivedNumber
	}
	if report != c.report || c.sentNumber == 0 {
		c.sendReport(report)
	}
}

func (c *Control) sendReport(report hopReport) {
	c.report, c.sentNumber = report, c.sentNumber+1
	c.sendReliably(formatReport(c.sentNumber, report))
}

// HandleText takes a string message of the peer. Its error wraps ErrProtocol.
func (c *Control) HandleText(text string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.receiveLimiter.Allow() {
		return fmt.Errorf("%w: over %d string messages a second", ErrProtocol, receivesPerSecond)
	}
	number, message, err := parseControlMessage(text)
	switch message := message.(type) {
	case exitNotice:
		c.exitOnce.Do(func() { close(c.exiting) })
	case acknowledgement:
		c.handleAcknowledgement(number)
	case RedialRequest:
		if number > c.receivedNumber {
			c.receivedNumber = number
			replaceValue(c.requests, message)
		}
	case hopReport:
		if number > c.receivedNumber || time.Since(c.acknowledgementTime) >= maxRepeatInterval {
			c.acknowledgementTime = time.Now()
			c.sendText(formatAcknowledgement(number))
		}
		if number > c.receivedNumber {
			c.receivedNumber, c.report = number, message
			c.handleAcknowledgement(message.requestNumber)
			c.publishState()
		}
	}
	return err
}

// StopRepeating releases the timer of a closed channel.
func (c *Control) StopRepeating() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopped, c.unacknowledged = true, ""
	if c.repeatTimer != nil {
		c.repeatTimer.Stop()
	}
}

func (c *Control) publishState() {
	state := c.report.HopState
	state.IsRedialing = state.IsRedialing || c.report.requestNumber != c.sentNumber
	replaceValue(c.states, state)
}

func (c *Control) handleAcknowledgement(number uint32) {
	if number == c.sentNumber {
		c.unacknowledged = ""
	}
}

func (c *Control) sendReliably(text string) {
	if c.isStopped {
		return
	}
	c.unacknowledged, c.repeatInterval = text, minRepeatInterval
	if c.sendLimiter.Allow() {
		c.sendText(text)
	}
	if c.repeatTimer == nil {
		c.repeatTimer = time.AfterFunc(c.repeatInterval, c.repeatMessage)
	} else {
		c.repeatTimer.Reset(c.repeatInterval)
	}
}

func (c *Control) repeatMessage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unacknowledged != "" {
		c.sendText(c.unacknowledged)
		c.repeatInterval = min(2*c.repeatInterval, maxRepeatInterval)
		c.repeatTimer.Reset(c.repeatInterval)
	}
}

// replaceValue makes value the content of a channel that has capacity 1 and one sender.
func replaceValue[Value any](channel chan Value, value Value) {
	select {
	case <-channel:
	default:
	}
	channel <- value
}
