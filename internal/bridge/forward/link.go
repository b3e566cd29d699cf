// Package forward multiplexes clients' paths between bridge nodes over a few shared
// links, so that a forwarded path costs no handshake, descriptor or goroutine.
//
// A channel transports datagrams unchanged. A link has no flow control and is always
// read. Its sender serves the channels in turn and drops what would wait too long,
// so a session sees a congested link as it would a router.
package forward

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Protocol is the name of the cluster link protocol.
const Protocol = "pathfrost-forward/2"

// A frame is a kind byte, a uint64 channel ID, a uint16 payload length and the payload.
const (
	// frameOpen starts a channel, from the dialer only. Its payload is the header.
	frameOpen = iota + 1
	// frameDatagrams holds a batch of datagrams.
	frameDatagrams
	// frameClose ends a channel after its earlier datagrams. Its payload is the reason.
	frameClose
	// frameStatus proves liveness. Its one byte is 1 if the sender takes new sessions.
	frameStatus

	frameHeaderSize = 11
)

const (
	// statusInterval is also how stale a peer's TakesSessions can be.
	statusInterval = time.Second
	// stallTimeout of silence makes a link refuse new channels. It is short because
	// clients move new streams after such a refusal.
	stallTimeout = 4 * time.Second
	// silenceTimeout ends a link. It outlasts TCP's backoff under congestion, when
	// closing would end all of the link's paths.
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
	batch.LimitUnsentBytes(conn)
	l := &link{
		conn: conn, options: options, isAccepted: isAccepted,
		ready: make(chan struct{}), done: make(chan struct{}), channels: map[uint64]*Channel{},
	}
	l.writer.conn, l.writer.countDrop, l.writer.hasWork.L = conn, options.CountDrop, &l.writer.mutex
	return l
}

// run serves the link until it fails, and then ends its channels.
func (l *link) run() {
	var senders sync.WaitGroup
	defer senders.Wait()
	senders.Go(l.sendStatus)
	senders.Go(l.writer.run)
	l.writer.fail(l.readFrames())
	l.mutex.Lock()
	channels := l.channels
	l.channels = nil
	l.mutex.Unlock()
	close(l.done)
	for _, channel := range channels {
		channel.receiver.HandleClose(nil)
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
	var datagrams [][]byte
	for {
		header, err := reader.Peek(frameHeaderSize)
		if err != nil {
			return err
		}
		kind, id, size := header[0], binary.BigEndian.Uint64(header[1:]), int(binary.BigEndian.Uint16(header[9:]))
		if size > carrier.MaxBatchSize {
			return fmt.Errorf("%w: payload of %d bytes exceeds %d", errMalformedFrame, size, carrier.MaxBatchSize)
		}
		frame, err := reader.Peek(frameHeaderSize + size)
		if err != nil {
			return err
		}
		switch payload := frame[frameHeaderSize:]; {
		case kind == frameDatagrams:
			if datagrams, err = carrier.ParseBatch(datagrams[:0], payload); err != nil {
				return err
			}
			if channel := l.findChannel(id); channel != nil {
				channel.hasInput = true
				channel.receiver.ReceiveDatagrams(datagrams)
			}
		case kind == frameClose:
			if channel := l.removeChannel(id); channel != nil {
				channel.receiver.HandleClose(payload)
			}
		case kind == frameStatus && size > 0:
			l.peerTakesSessions.Store(payload[0] == 1)
			markReady()
		case kind == frameOpen && l.isAccepted && l.findChannel(id) == nil:
			if err := l.acceptChannel(id, payload); err != nil {
				return err
			}
		default:
			return fmt.Errorf("%w: unexpected kind %d", errMalformedFrame, kind)
		}
		_, _ = reader.Discard(len(frame)) // Peek has buffered these bytes.
	}
}

func (l *link) acceptChannel(id uint64, encodedHeader []byte) error {
	var header Header
	if _, err := binary.Decode(encodedHeader, binary.BigEndian, &header); err != nil {
		return fmt.Errorf("%w: header: %w", errMalformedFrame, err)
	}
	channel := &Channel{link: l, id: id}
	l.mutex.Lock()
	l.channels[id] = channel
	l.mutex.Unlock()
	if channel.receiver = l.options.AcceptChannel(channel, header); channel.receiver == nil {
		channel.Close(nil)
	}
	return nil
}

func (l *link) openChannel(header Header, receiver Receiver) (*Channel, error) {
	encodedHeader, err := binary.Append(nil, binary.BigEndian, header)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.channels == nil || l.isStalled.Load() {
		return nil, net.ErrClosed
	}
	l.lastID++
	channel := &Channel{link: l, id: l.lastID, receiver: receiver}
	l.channels[channel.id] = channel
	l.writer.enqueueFrame(frameOpen, channel.id, encodedHeader)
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

// markStalled ends the channels that still wait for the owner's first datagram.
func (l *link) markStalled() {
	l.mutex.Lock()
	l.isStalled.Store(true)
	channels := slices.Collect(maps.Values(l.channels))
	l.mutex.Unlock()
	for _, channel := range channels {
		if !channel.hasInput && !l.isAccepted {
			channel.Close(nil)
			channel.receiver.HandleClose(nil)
		}
	}
}
