// Package forward multiplexes carriers between bridge nodes over a few shared
// links, so that a forwarded carrier costs no handshake, descriptor or port.
//
// A channel transports a carrier's hop messages unchanged. The hop protocol's
// credits run from the client to the owner and bound what a channel can queue, so
// a link needs no flow control of its own and is always read: a blocked carrier
// delays no other, and one that overruns its queue is closed.
package forward

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Protocol is the name of the cluster link protocol.
const Protocol = "pathfrost-forward/1"

// A frame is a kind byte, a uint64 channel ID, a uint16 payload length and the payload.
const (
	// frameOpen starts a channel, from the dialer only. Its payload is the header.
	frameOpen = iota + 1
	// frameMessage holds one hop message.
	frameMessage
	// frameClose ends a channel after its earlier messages. It is empty.
	frameClose
	// frameStatus proves liveness. Its one byte is 1 if the sender takes new sessions.
	frameStatus

	frameHeaderSize = 11
)

const (
	// statusInterval is also how stale a peer's TakesSessions can be.
	statusInterval = time.Second
	// stallTimeout of silence makes a link refuse new carriers. It is short because
	// clients move new streams after such a refusal.
	stallTimeout = 4 * time.Second
	// silenceTimeout ends a link. It outlasts TCP's backoff under congestion, when
	// closing would make all of the link's carriers repeat their handshakes.
	silenceTimeout = 25 * time.Second
	// readBufferSize holds several TLS records.
	readBufferSize = 64 << 10
)

var errMalformedFrame = errors.New("malformed forwarding frame")

// link is one connection between two nodes.
type link struct {
	conn    net.Conn
	options *Options
	writer  frameWriter
	// isAccepted is true on the owner's end, the only one that accepts channels.
	isAccepted bool
	// ready is closed by the peer's first status frame, and done when the link ends.
	ready, done       chan struct{}
	peerTakesSessions atomic.Bool
	// isStalled is true from stallTimeout of silence until the next byte.
	isStalled atomic.Bool

	// mutex guards channels, which is nil once the link has ended, and lastID.
	mutex    sync.Mutex
	channels map[uint64]*Channel
	lastID   uint64
}

func newLink(conn net.Conn, options *Options, isAccepted bool) *link {
	l := &link{
		conn: conn, options: options, isAccepted: isAccepted,
		ready: make(chan struct{}), done: make(chan struct{}), channels: map[uint64]*Channel{},
	}
	l.writer.conn, l.writer.drained.L = conn, &l.writer.mutex
	return l
}

// run serves the link until it fails, and then ends its channels.
func (l *link) run() {
	var statusSender sync.WaitGroup
	defer statusSender.Wait()
	statusSender.Go(l.sendStatus)
	l.writer.fail(l.readFrames())
	l.mutex.Lock()
	channels := l.channels
	l.channels = nil
	l.mutex.Unlock()
	close(l.done)
	for _, channel := range channels {
		channel.endInput(ErrUnreachable)
	}
}

func (l *link) hasEnded() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

func (l *link) sendStatus() {
	ticker := time.NewTicker(statusInterval)
	defer ticker.Stop()
	for {
		status := []byte{0}
		if l.options.TakesSessions() {
			status[0] = 1
		}
		l.writer.enqueueFrame(frameStatus, 0, status)
		select {
		case <-ticker.C:
		case <-l.done:
			return
		}
	}
}

func (l *link) readFrames() error {
	reader := bufio.NewReaderSize(&silenceReader{link: l}, readBufferSize)
	markReady := sync.OnceFunc(func() { close(l.ready) })
	for {
		header, err := reader.Peek(frameHeaderSize)
		if err != nil {
			return err
		}
		kind, id, size := header[0], binary.BigEndian.Uint64(header[1:]), int(binary.BigEndian.Uint16(header[9:]))
		if size > carrier.MaxMessageSize {
			return fmt.Errorf("%w: payload of %d bytes exceeds %d", errMalformedFrame, size, carrier.MaxMessageSize)
		}
		frame, err := reader.Peek(frameHeaderSize + size)
		if err != nil {
			return err
		}
		switch payload := frame[frameHeaderSize:]; {
		case kind == frameMessage:
			if channel := l.findChannel(id); channel != nil {
				channel.deliverMessage(payload)
			}
		case kind == frameClose:
			if channel := l.removeChannel(id); channel != nil {
				channel.endInput(io.EOF)
			}
		case kind == frameStatus && size > 0:
			l.peerTakesSessions.Store(payload[0] == 1)
			markReady()
		case kind == frameOpen && l.isAccepted && l.findChannel(id) == nil:
			channel := newChannel(l, id)
			l.mutex.Lock()
			l.channels[id] = channel
			l.mutex.Unlock()
			l.options.HandleChannel(channel, payload)
		default:
			return fmt.Errorf("%w: unexpected kind %d", errMalformedFrame, kind)
		}
		_, _ = reader.Discard(len(frame)) // Peek has buffered these bytes.
	}
}

func (l *link) openChannel(header []byte) (*Channel, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.channels == nil || l.isStalled.Load() {
		return nil, net.ErrClosed
	}
	l.lastID++
	channel := newChannel(l, l.lastID)
	l.channels[channel.id] = channel
	l.writer.enqueueFrame(frameOpen, channel.id, header)
	return channel, nil
}

func (l *link) findChannel(id uint64) *Channel {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.channels[id]
}

func (l *link) removeChannel(id uint64) *Channel {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	channel := l.channels[id]
	delete(l.channels, id)
	return channel
}

// markStalled refuses the carriers that still wait for the owner's first message.
func (l *link) markStalled() {
	l.mutex.Lock()
	l.isStalled.Store(true)
	channels := slices.Collect(maps.Values(l.channels))
	l.mutex.Unlock()
	for _, channel := range channels {
		if !channel.hasInput.Load() && !l.isAccepted {
			channel.endInput(ErrUnreachable)
		}
	}
}
