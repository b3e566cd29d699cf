package standby

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// maxOpeningDatagrams is the most fragments that a hello has.
const maxOpeningDatagrams = 4

// Request says where a Conn leads.
type Request struct {
	// Owner names the bridge of the session to attach to. It is empty for a new session.
	Owner string
	// PreferredBridge, if set, should own a new session.
	PreferredBridge string
	// AvoidedBridges should not own a new session. The last MaxAvoidedBridges count.
	AvoidedBridges []string
	// AvoidedFront, if set, is the result of another Conn's GetFront. This one does not use that front.
	AvoidedFront Front
	// RefusalCutoff ends the hints of all refusals up to that time, so that their fronts are asked again.
	RefusalCutoff time.Time
	// HasRelay, if set, reports whether a relay carries the session now. A front with little budget
	// refuses or ends such a carrier first. It is called without locks, for each request.
	HasRelay func() bool
	// OnChange, if set, is called without locks whenever Conn.IsBridgeSilent or Conn.IsFrontLate changes.
	OnChange func()
	// OnFrontLate, if set, is called without locks before Conn.IsFrontLate becomes true.
	OnFrontLate func()
}

// IsPrecaution returns the result of HasRelay, or false without one.
func (r Request) IsPrecaution() bool { return r.HasRelay != nil && r.HasRelay() }

// Front is the route to one front.
type Front interface {
	// Post returns the body of the response. It is called concurrently. Its error is
	// ErrUnavailable if the front's connections cannot carry a standby, ErrForeignResponse after a status of 4xx
	// other than 429, and otherwise ErrFrontFailed if no repetition can help.
	Post(ctx context.Context, body []byte) ([]byte, error)
	// GetRoundTrip returns an estimate, or 0.
	GetRoundTrip() time.Duration
	// ReportError takes the reason for which the Conn has left the front. It also
	// takes ErrBridgeUnreachable for each report of a silent bridge.
	ReportError(err error)
}

// RejectingFront is a Front that remembers its rejections of carriers.
type RejectingFront interface {
	// HasRejectedRecently makes a Conn send one request at a time, until the front accepts it.
	HasRejectedRecently() bool
}

// Config connects a Conn to the client's fronts and directory.
type Config struct {
	AccessKey AccessKey
	// SelectFront returns the next front to try, or the error with which the Conn ends.
	SelectFront         func(ctx context.Context) (Front, error)
	GetDirectoryVersion func() uint64
	// AdoptDirectory takes a ResponseMessage.SealedDirectory before the datagrams that follow it.
	AdoptDirectory func(sealed []byte)
}

// Conn is a carrier.Conn for one path. It is safe for concurrent use.
type Conn struct {
	request  Request
	config   Config
	received *carrier.ReceiveQueue
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
	// hasOutput has a value after a write, or when a check needs a request.
	hasOutput                   chan struct{}
	isBridgeSilent, isFrontLate atomic.Bool
	roundTrip                   atomic.Int64
	// takeoverPollCount is the requests that would carry one round trip of the session's download.
	takeoverPollCount atomic.Int64

	// mutex guards the fields below.
	mutex  sync.Mutex
	output Queue
	front  Front
	// openingDatagrams holds the first ones written, and is nil once a front has accepted the carrier.
	openingDatagrams map[string]bool
	check            frontCheck
	// These are from the last response.
	needsSpare bool
	spareRate  uint32
}

// Open returns at once. The first datagrams travel with the first request, and the Conn tries one
// front after another until one accepts it. It ends with ctx.
func Open(ctx context.Context, request Request, config Config) *Conn {
	request.AvoidedBridges = request.AvoidedBridges[max(0, len(request.AvoidedBridges)-MaxAvoidedBridges):]
	c := &Conn{request: request, config: config, received: carrier.NewReceiveQueue(), hasOutput: make(chan struct{}, 1), openingDatagrams: map[string]bool{}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	context.AfterFunc(c.ctx, func() { c.received.End(net.ErrClosed) })
	go func() {
		defer c.cancel()
		c.received.End(c.tryFronts())
	}()
	return c
}

func (c *Conn) tryFronts() error {
	var firstDatagrams [][]byte
	for c.ctx.Err() == nil {
		front, err := c.config.SelectFront(c.ctx)
		if c.ctx.Err() != nil {
			break
		} else if err != nil {
			return err
		}
		c.mutex.Lock()
		c.front = front
		c.mutex.Unlock()
		current := newExchange(c, front, firstDatagrams)
		err = current.run()
		front.ReportError(err)
		if refused, isRefused := errors.AsType[*RefusedError](err); isRefused && refused.IsOnlyWithRelay && !c.request.IsPrecaution() {
			err = ErrCarrierLost // The relay was lost meanwhile, so the hint does not apply.
		}
		if current.isAccepted || errors.Is(err, ErrBridgeUnreachable) {
			return err
		}
		firstDatagrams = current.firstDatagrams
	}
	return net.ErrClosed
}

// ReadDatagrams implements carrier.Conn.
func (c *Conn) ReadDatagrams() ([][]byte, error) { return c.received.ReadDatagrams() }

// WriteDatagrams implements carrier.Conn. Until a front has accepted the carrier it drops repeated
// datagrams: the first request is sent until it succeeds, and copies of a hello would only delay it.
func (c *Conn) WriteDatagrams(datagrams [][]byte) error {
	if err := c.Err(); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for _, datagram := range datagrams {
		if c.openingDatagrams[string(datagram)] {
			continue
		}
		if c.openingDatagrams != nil && len(c.openingDatagrams) < maxOpeningDatagrams {
			c.openingDatagrams[string(datagram)] = true
		}
		c.output.Push(datagram, MaxQueueSize, now)
	}
	c.wakeExchange()
	return nil
}

func (c *Conn) wakeExchange() {
	select {
	case c.hasOutput <- struct{}{}:
	default:
	}
}

func (c *Conn) endOpening() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openingDatagrams = nil
}

func (c *Conn) getOutputSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.GetSize()
}

func (c *Conn) takeOutput() [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	datagrams, _ := c.output.Pop(MaxRequestBatchSize)
	return datagrams
}

// Close implements carrier.Conn. One last request takes the queued datagrams to the front.
func (c *Conn) Close() error {
	c.received.End(net.ErrClosed)
	c.cancel()
	return nil
}

// Err returns why the Conn has ended, or nil.
func (c *Conn) Err() error { return c.received.Err() }

// IsBridgeSilent reports whether the front says that the bridge has stopped responding. The Conn
// stays open, and works again if the bridge does.
func (c *Conn) IsBridgeSilent() bool { return c.isBridgeSilent.Load() }

// GetFront returns the front that was selected last, or nil.
func (c *Conn) GetFront() Front {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.front
}

// NeedsSpare reports whether the front, to save its volume, asks a session with rate in bytes per second to keep a spare relay.
func (c *Conn) NeedsSpare(rate float64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.needsSpare && rate >= float64(c.spareRate)
}

// SetReceiveRate takes the bytes per second that the session receives on all paths. The front then holds enough
// requests for the first round trip after the loss of a relay, in which no further one can arrive.
func (c *Conn) SetReceiveRate(rate float64) {
	count := int64(min(rate*c.GetRoundTrip().Seconds()/MaxResponseBatchSize, MaxHeldRequests))
	if c.takeoverPollCount.Swap(count) < count {
		c.wakeExchange()
	}
}

// GetRoundTrip returns the round trip to the front, or 0 before one is selected.
func (c *Conn) GetRoundTrip() time.Duration { return time.Duration(c.roundTrip.Load()) }

func (c *Conn) setState(state *atomic.Bool, value bool) {
	if state.Swap(value) != value && c.request.OnChange != nil {
		go c.request.OnChange()
	}
}
