package forward

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// maxQueuedBytes bounds one channel. A peer that respects the hop's window stays
	// below it: a queued message takes at most about twice its size.
	maxQueuedBytes = 3 * carrier.WindowSize
	// guaranteedQueuedBytes is what a channel may queue although the Budget is
	// spent, so that only blocked carriers are closed.
	guaranteedQueuedBytes = 128 << 10
	// messageOverhead is the memory that a queued message takes beside its bytes.
	messageOverhead = 64
	// pooledSize holds a hop message with one full TLS record.
	pooledSize = 17 << 10
)

var errOverrun = errors.New("forwarded carrier overran its queue")

var bufferPool = sync.Pool{New: func() any { return new([pooledSize]byte) }}

// Budget bounds the bytes queued in all channels of a node.
type Budget struct {
	LimitBytes int64
	usedBytes  atomic.Int64
}

// GetUsedBytes returns the bytes queued now.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// Channel is one forwarded carrier. It implements carrier.MessageConn, and messages
// written before Close are delivered.
type Channel struct {
	link *link
	id   uint64
	// hasInput is true once a message has arrived.
	hasInput atomic.Bool

	// mutex guards the fields below, and is the lock of readable.
	mutex    sync.Mutex
	readable sync.Cond
	// queue[readIndex:] is unread, and lent is the result of the last ReadMessage.
	queue       [][]byte
	readIndex   int
	lent        []byte
	queuedBytes int
	err         error
	onEnd       func()
	batchDepth  int
}

func newChannel(link *link, id uint64) *Channel {
	channel := &Channel{link: link, id: id}
	channel.readable.L = &channel.mutex
	return channel
}

// deliverMessage never blocks.
func (c *Channel) deliverMessage(payload []byte) {
	c.hasInput.Store(true)
	var message []byte
	if len(payload) > pooledSize/2 && len(payload) <= pooledSize {
		message = bufferPool.Get().(*[pooledSize]byte)[:0]
	}
	message = append(message, payload...)

	c.mutex.Lock()
	isOverrun := false
	if c.err == nil {
		c.queue = append(c.queue, message)
		isBudgetSpent := c.chargeBytes(cap(message)+messageOverhead) > c.link.options.Budget.LimitBytes
		isOverrun = c.queuedBytes > maxQueuedBytes || (isBudgetSpent && c.queuedBytes > guaranteedQueuedBytes)
	}
	c.mutex.Unlock()
	c.readable.Signal()
	if isOverrun {
		c.closeWithError(errOverrun)
	}
}

// chargeBytes returns the node's new total.
func (c *Channel) chargeBytes(byteCount int) int64 {
	c.queuedBytes += byteCount
	return c.link.options.Budget.usedBytes.Add(int64(byteCount))
}

// ReadMessage implements carrier.MessageConn.
func (c *Channel) ReadMessage() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cap(c.lent) == pooledSize {
		bufferPool.Put((*[pooledSize]byte)(c.lent[:pooledSize]))
	}
	c.lent = nil
	for len(c.queue) == 0 {
		if c.err != nil {
			return nil, c.err
		}
		c.readable.Wait()
	}
	c.lent, c.queue[c.readIndex] = c.queue[c.readIndex], nil
	if c.readIndex++; 2*c.readIndex >= len(c.queue) {
		unreadCount := copy(c.queue, c.queue[c.readIndex:])
		clear(c.queue[unreadCount:])
		c.queue, c.readIndex = c.queue[:unreadCount], 0
	}
	c.chargeBytes(-cap(c.lent) - messageOverhead)
	return c.lent, nil
}

// WriteMessage implements carrier.MessageConn.
func (c *Channel) WriteMessage(message []byte) error {
	if len(message) > carrier.MaxMessageSize {
		return carrier.ErrProtocol // The peer would close the whole link.
	}
	c.mutex.Lock()
	err, isBatched := c.err, c.batchDepth > 0
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	return c.link.writer.writeMessage(c.id, message, isBatched)
}

// HasMessage reports whether a message is queued, so that ReadMessage would not block.
func (c *Channel) HasMessage() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue) > 0
}

// BeginBatch implements session.BatchWriter. It delays no other channel.
func (c *Channel) BeginBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batchDepth++
}

// EndBatch implements session.BatchWriter.
func (c *Channel) EndBatch() error {
	c.mutex.Lock()
	c.batchDepth--
	c.mutex.Unlock()
	return c.link.writer.flushPending()
}

// endInput makes ReadMessage return err after the queued messages.
func (c *Channel) endInput(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.err = err
		if c.onEnd != nil {
			c.onEnd()
		}
	}
	c.readable.Signal()
}

// SetEndHandler calls onEnd once no more messages can arrive, although some may
// be unread. onEnd must not block or use the channel.
func (c *Channel) SetEndHandler(onEnd func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.onEnd = onEnd
	if c.err != nil {
		onEnd()
	}
}

// Close implements carrier.MessageConn.
func (c *Channel) Close() error {
	c.closeWithError(net.ErrClosed)
	return nil
}

func (c *Channel) closeWithError(err error) {
	c.endInput(err)
	c.mutex.Lock()
	c.chargeBytes(-c.queuedBytes)
	c.queue, c.readIndex = nil, 0
	c.mutex.Unlock()
	if c.link.removeChannel(c.id) != nil {
		c.link.writer.enqueueFrame(frameClose, c.id, nil)
	}
}
