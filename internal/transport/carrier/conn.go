//go:build !js

package carrier

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
)

// creditThreshold is how many consumed bytes are returned in one credit. It
// keeps credits below 0.1% of the traffic and 94% of the window usable.
const creditThreshold = WindowSize / 16

// paddedMessageCount is how many data messages each end pads at first. It covers
// the TLS handshake and the attach, whose sizes would otherwise be constant.
const paddedMessageCount = 4

// ErrExtraCarrierRefused means that the relay declined an extra carrier.
var ErrExtraCarrierRefused = errors.New("relay refused the extra carrier")

// Options configures a Conn.
type Options struct {
	// IsClient accepts the messages that a relay sends only to clients: the exit
	// announcement and extra-carrier answers.
	IsClient bool
}

// Conn is the byte stream between a client and a bridge, across one relay. It
// implements net.Conn. One goroutine reads the hop at all times, so credits and
// announcements arrive even while nobody calls Read; the window bounds its queue.
//
// A write deadline that expires while the hop blocks closes the Conn, because
// part of a message may have been sent.
type Conn struct {
	hop     MessageConn
	options Options
	exiting chan struct{}
	done    chan struct{}

	// writeMutex keeps the messages of one Write together, and guards paddedCount.
	writeMutex  sync.Mutex
	paddedCount int

	// mutex guards the fields below, and is the lock of both conditions.
	mutex                       sync.Mutex
	readable, writable          sync.Cond
	readDeadline, writeDeadline deadline
	queue                       byteQueue
	sendWindow, receiveWindow   Window
	consumedBytes               int // read and not yet credited
	isCrediting                 bool
	isWritingHop                bool
	isExiting                   bool
	isClosed                    bool // by Close, which discards the queue
	err                         error
	nextRequestID               uint8
	extraAnswers                map[uint8]chan *Descriptor
}

// NewConn takes ownership of hop. On a bridge, call ReadToken first.
func NewConn(hop MessageConn, options Options) *Conn {
	c := &Conn{hop: hop, options: options, exiting: make(chan struct{}), done: make(chan struct{})}
	c.readable.L, c.writable.L = &c.mutex, &c.mutex
	go func() { c.closeWithError(c.receiveMessages()) }()
	return c
}

// Exiting is closed when the relay announces that it will stop soon.
func (c *Conn) Exiting() <-chan struct{} { return c.exiting }

// Done is closed when the hop has ended. Read still returns the queued data.
func (c *Conn) Done() <-chan struct{} { return c.done }

func (c *Conn) receiveMessages() error {
	for {
		encoded, err := c.hop.ReadMessage()
		if err != nil {
			return err
		}
		message, err := ParseMessage(encoded)
		if err != nil {
			return err
		}
		if err := c.handleMessage(message); err != nil {
			return err
		}
	}
}

func (c *Conn) handleMessage(message Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.err != nil:
		return c.err
	case message.Type == TypeData:
		if err := c.receiveWindow.AddData(len(message.Payload)); err != nil {
			return err
		}
		c.queue.write(message.Payload)
		c.readable.Broadcast()
	case message.Type == TypeCredit:
		c.writable.Broadcast()
		return c.sendWindow.AddCredit(message.Credit)
	case message.Type == TypeExit && c.options.IsClient:
		if !c.isExiting {
			c.isExiting = true
			close(c.exiting)
		}
	case message.Type == TypeExtraAnswer && c.options.IsClient:
		// An answer without a request is late: its caller was cancelled.
		if answer, isPending := c.extraAnswers[message.RequestID]; isPending {
			delete(c.extraAnswers, message.RequestID)
			answer <- message.Descriptor
		}
	default:
		return fmt.Errorf("%w: unexpected message type %d", ErrProtocol, message.Type)
	}
	return nil
}

// Read implements net.Conn. Data received before the hop ended is returned
// before the error.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queue.isEmpty() && c.err == nil && !c.readDeadline.isExpired {
		c.readable.Wait()
	}
	switch {
	case c.isClosed:
		return 0, net.ErrClosed
	case c.readDeadline.isExpired:
		return 0, os.ErrDeadlineExceeded
	case c.queue.isEmpty():
		return 0, c.err
	}
	count := c.queue.read(buffer)
	c.consumedBytes += count
	if c.consumedBytes >= creditThreshold && !c.isCrediting {
		// The hop may block behind an upload, which must not delay Read.
		c.isCrediting = true
		go c.sendCredits()
	}
	return count, nil
}

func (c *Conn) sendCredits() {
	for credit := c.takeCredit(); credit > 0; credit = c.takeCredit() {
		if err := c.hop.WriteMessage(Message{Type: TypeCredit, Credit: credit}.Marshal()); err != nil {
			return // receiveMessages reports the failure after the last data.
		}
	}
}

func (c *Conn) takeCredit() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	credit := c.consumedBytes
	if credit < creditThreshold {
		c.isCrediting = false
		return 0
	}
	c.consumedBytes = 0
	c.receiveWindow.outstanding -= credit
	return credit
}

// Write implements net.Conn. Up to MaxDataSize bytes travel as one message,
// which the far end can read only once it is complete.
func (c *Conn) Write(data []byte) (total int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for total < len(data) && err == nil {
		var count int
		count, err = c.writeData(data[total:])
		total += count
	}
	return total, err
}

func (c *Conn) writeData(data []byte) (int, error) {
	count, err := c.reserveWindow(min(len(data), MaxDataSize))
	if err != nil {
		return 0, err
	}
	buffer := blockPool.Get().(*block)
	err = c.hop.WriteMessage(append(c.appendDataHeader(buffer.data[:0], count), data[:count]...))
	blockPool.Put(buffer)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWritingHop = false
	if err == nil {
		return count, nil
	}
	if c.err != nil {
		err = c.err
	}
	return 0, err
}

// appendDataHeader needs c.writeMutex.
func (c *Conn) appendDataHeader(encoded []byte, dataSize int) []byte {
	spareSize := MaxDataSize - paddingLengthSize - dataSize
	if c.paddedCount == paddedMessageCount || spareSize < 0 {
		return append(encoded, byte(TypeData))
	}
	c.paddedCount++
	paddingSize := rand.N(min(spareSize, maxPaddingSize) + 1)
	encoded = binary.BigEndian.AppendUint16(append(encoded, byte(typePaddedData)), uint16(paddingSize))
	return append(encoded, make([]byte, paddingSize)...)
}

func (c *Conn) reserveWindow(maxBytes int) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.sendWindow.GetAvailable() == 0 && c.err == nil && !c.writeDeadline.isExpired {
		c.writable.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	if c.writeDeadline.isExpired {
		return 0, os.ErrDeadlineExceeded
	}
	count := min(maxBytes, c.sendWindow.GetAvailable())
	c.isWritingHop = true
	return count, c.sendWindow.AddData(count)
}

// RequestExtraCarrier sends offer to the relay and returns its answer, which
// opens another carrier in the same match. The relay bounds the wait only if it
// is alive, so ctx should have a deadline.
func (c *Conn) RequestExtraCarrier(ctx context.Context, offer Descriptor) (Descriptor, error) {
	answer := make(chan *Descriptor, 1)
	c.mutex.Lock()
	requestID := c.nextRequestID
	c.nextRequestID++
	if c.extraAnswers == nil {
		c.extraAnswers = make(map[uint8]chan *Descriptor)
	}
	c.extraAnswers[requestID] = answer // At most 256 entries.
	c.mutex.Unlock()

	go func() {
		// A write fails only when the hop has ended, which closes c.done.
		_ = c.hop.WriteMessage(Message{Type: TypeExtraOffer, RequestID: requestID, Descriptor: &offer}.Marshal())
	}()
	select {
	case descriptor := <-answer:
		if descriptor == nil {
			return Descriptor{}, ErrExtraCarrierRefused
		}
		return *descriptor, nil
	case <-c.done:
		return Descriptor{}, c.err // Constant once c.done is closed.
	case <-ctx.Done():
		return Descriptor{}, context.Cause(ctx)
	}
}

// Close implements net.Conn. It discards queued data and closes the hop.
func (c *Conn) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.queue = byteQueue{}
	c.readDeadline.stop()
	c.writeDeadline.stop()
	c.mutex.Unlock()
	c.closeWithError(net.ErrClosed)
	return nil
}

func (c *Conn) closeWithError(err error) {
	c.mutex.Lock()
	isFirst := c.err == nil
	if isFirst {
		c.err = err
		close(c.done)
		c.readable.Broadcast()
		c.writable.Broadcast()
	}
	c.mutex.Unlock()
	if isFirst {
		_ = c.hop.Close() // err is the cause that callers need.
	}
}

// LocalAddr implements net.Conn. A carrier exposes no address.
func (c *Conn) LocalAddr() net.Addr { return anonymousAddr{} }

// RemoteAddr implements net.Conn. A carrier exposes no address.
func (c *Conn) RemoteAddr() net.Addr { return anonymousAddr{} }

type anonymousAddr struct{}

func (anonymousAddr) Network() string { return "carrier" }
func (anonymousAddr) String() string  { return "carrier" }
