// Package forward multiplexes clients' paths, between bridges and from fronts to bridges, over a few shared
// links, so that a forwarded path costs no handshake, descriptor or goroutine.
//
// A channel transports datagrams unchanged. A link has no flow control and is always
// read. Its sender serves the channels in turn and drops what would wait too long,
// so a session sees a congested link as it would a router.
package forward

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Protocol is the name of the cluster link protocol.
const Protocol = "pathfrost-forward/2"

// A frame is a kind byte, a uint64 channel ID, a uint16 payload length and the payload.
// A receiver ignores later kinds, and bytes after the fields that it knows.
const (
	// frameOpen starts a channel, from the dialer only. Its payload is the header.
	frameOpen = iota + 1
	// frameDatagrams holds a batch of datagrams.
	frameDatagrams
	// frameClose ends a channel after its earlier datagrams. Its payload is the reason.
	frameClose
	// frameStatus proves liveness. Its first byte is 1 if the sender takes new sessions, and its
	// optional second and third are 1 if the sender was replaced, and if its exit is down.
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
	// A stalled link ends once a new one to its peer has worked for replacementGrace and a round trip. Its
	// connection is then the fault, since a paused peer would have resumed both.
	replacementGrace = time.Second
	// On a slow link these count instead of stallTimeout and silenceTimeout, in round trips of up to maxRoundTrip. TCP takes one to repair
	// a loss, two if that was the last packet of its window, and three to four for a lost repetition.
	stallRoundTrips, silenceRoundTrips = 4, 8
	maxRoundTrip                       = 10 * time.Second
	// writeTimeout ends a link whose peer sends and does not read.
	writeTimeout = silenceRoundTrips * maxRoundTrip
	// readBufferSize holds several TLS records.
	readBufferSize = 64 << 10
	// A link stands for many carriers, so it reads or writes about maxCallsPerTurn times before other tasks have their turn.
	maxCallsPerTurn = 32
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
	ready, done                                       chan struct{}
	peerTakesSessions, isPeerReplaced, isPeerExitDown atomic.Bool
	// isStalled is true from stallTimeout of silence until the next byte.
	isStalled        atomic.Bool
	silentCheckCount atomic.Int64
	// replacementSilence is 0, or the present silence in nanoseconds at the time when a further link to the peer became ready.
	replacementSilence atomic.Int64
	startTime          time.Time

	// These fields belong to the reader, which is a task of the event loop or a goroutine.
	input     *bufio.Reader
	datagrams [][]byte
	markReady func()
	// receiveMutex serializes the calls of Receivers, and guards each Channel's hasInput. It is taken before mutex.
	receiveMutex sync.Mutex

	// mutex guards channels, which is nil once the link has ended, and lastID.
	mutex    sync.Mutex
	channels map[uint64]*Channel
	lastID   uint64
}

func newLink(conn net.Conn, options *Options, isAccepted bool) *link {
	batch.LimitUnsentBytes(conn)
	l := &link{
		conn: conn, options: options, isAccepted: isAccepted, startTime: time.Now(),
		ready: make(chan struct{}), done: make(chan struct{}), channels: map[uint64]*Channel{},
	}
	l.input = bufio.NewReaderSize(silenceReader{l}, readBufferSize)
	l.markReady = sync.OnceFunc(func() { close(l.ready) })
	l.writer.conn, l.writer.countDrop, l.writer.writeSize = conn, options.CountDrop, maxWriteSize
	if options.Loop == nil {
		l.writer.scheduleWrite = func() { go l.writer.writeQueues() }
	} else {
		l.writer.socket = batch.FindConn(conn).Conn.(*eventloop.Conn)
		l.writer.scheduleWrite = l.newTask(l.writer.writeQueues).Schedule
	}
	return l
}

func (l *link) newTask(run func()) *eventloop.Task {
	if l.options.HasPriority {
		return l.options.Loop.NewPriorityTask(run)
	}
	return l.options.Loop.NewTask(run)
}

// startReader returns the channel that receives the error at which the reader ends.
func (l *link) startReader() <-chan error {
	ended, hasEnded := make(chan error, 1), false
	readAvailable := func() {
		if hasEnded {
			return
		}
		if err := l.readFrames(); !errors.Is(err, eventloop.ErrWouldBlock) {
			hasEnded = true
			ended <- err
		}
	}
	if l.options.Loop == nil {
		go readAvailable()
	} else {
		l.writer.socket.SetExtraReadCount(maxCallsPerTurn)
		l.writer.socket.Attach(l.newTask(readAvailable))
	}
	return ended
}

// run serves the link until it fails, and then ends its channels.
func (l *link) run() {
	l.writer.fail(l.superviseReader(l.startReader()))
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

// isRetired reports whether the link has outlived Options.LinkLifetime, and so takes no more channels.
func (l *link) isRetired() bool {
	return l.options.LinkLifetime > 0 && time.Since(l.startTime) >= l.options.LinkLifetime
}

// checkLifetime closes a retired link after its last channel.
func (l *link) checkLifetime() {
	l.mutex.Lock()
	isUnused := len(l.channels) == 0
	l.mutex.Unlock()
	if isUnused && l.isRetired() {
		l.writer.fail(net.ErrClosed)
	}
}

// superviseReader sends this node's status and checks the peer's silence, until the reader has ended.
func (l *link) superviseReader(ended <-chan error) error {
	interval := cmp.Or(l.options.StatusInterval, statusInterval)
	statusTimer, silenceTimer := time.NewTimer(backoff.GetAlignedDelay(interval)), time.NewTimer(backoff.GetAlignedDelay(silenceCheckInterval))
	l.sendStatus()
	for replaced := l.options.Replaced; ; {
		select {
		case <-statusTimer.C:
			statusTimer.Reset(backoff.GetAlignedDelay(interval))
			l.sendStatus()
		case <-replaced:
			replaced = nil
			l.sendStatus()
		case <-silenceTimer.C:
			silenceTimer.Reset(backoff.GetAlignedDelay(silenceCheckInterval))
			l.checkSilence()
			l.checkLifetime()
		case err := <-ended:
			return err
		}
	}
}

func (l *link) sendStatus() {
	status := []byte{0, 0, 0}
	if l.options.TakesSessions() {
		status[0] = 1
	}
	select {
	case <-l.options.Replaced:
		status[1] = 1
	default:
	}
	if l.options.IsExitDown != nil && l.options.IsExitDown() {
		status[2] = 1
	}
	l.writer.enqueueFrame(frameStatus, 0, status)
}

// readFrames consumes only whole frames, so it can be called again after eventloop.ErrWouldBlock.
func (l *link) readFrames() error {
	for {
		header, err := l.input.Peek(frameHeaderSize)
		if err != nil {
			return err
		}
		kind, id, size := header[0], binary.BigEndian.Uint64(header[1:]), int(binary.BigEndian.Uint16(header[9:]))
		if size > carrier.MaxBatchSize {
			return fmt.Errorf("%w: payload of %d bytes exceeds %d", errMalformedFrame, size, carrier.MaxBatchSize)
		}
		frame, err := l.input.Peek(frameHeaderSize + size)
		if err != nil {
			return err
		}
		if err := l.handleFrame(kind, id, frame[frameHeaderSize:]); err != nil {
			return err
		}
		_, _ = l.input.Discard(len(frame)) // Peek has buffered these bytes.
	}
}

func (l *link) handleFrame(kind byte, id uint64, payload []byte) (err error) {
	l.receiveMutex.Lock()
	defer l.receiveMutex.Unlock()
	switch {
	case kind == frameDatagrams:
		if l.datagrams, err = carrier.ParseBatch(l.datagrams[:0], payload); err != nil {
			return err
		}
		if channel := l.findChannel(id); channel != nil {
			channel.hasInput = true
			channel.receiver.ReceiveDatagrams(l.datagrams)
		}
	case kind == frameClose:
		if channel := l.removeChannel(id); channel != nil {
			channel.receiver.HandleClose(payload)
		}
	case kind == frameStatus && len(payload) > 0:
		l.peerTakesSessions.Store(payload[0] == 1)
		l.isPeerReplaced.Store(len(payload) > 1 && payload[1] == 1)
		l.isPeerExitDown.Store(len(payload) > 2 && payload[2] == 1)
		l.markReady()
	case kind == frameOpen && l.isAccepted && l.findChannel(id) == nil:
		l.acceptChannel(id, payload)
	case kind > frameStatus:
	default:
		return fmt.Errorf("%w: unexpected kind %d", errMalformedFrame, kind)
	}
	return nil
}

func (l *link) acceptChannel(id uint64, header []byte) {
	channel := &Channel{link: l, id: id}
	l.mutex.Lock()
	l.channels[id] = channel
	l.mutex.Unlock()
	channel.receiver = l.options.AcceptChannel(channel, header)
	if channel.receiver == nil {
		channel.Close(nil)
	}
}

func (l *link) openChannel(header []byte, receiver Receiver) (*Channel, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.channels == nil || l.isStalled.Load() {
		return nil, net.ErrClosed
	}
	l.lastID++
	channel := &Channel{link: l, id: l.lastID, receiver: receiver}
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

// markStalled ends the channels that still wait for the owner's first datagram.
func (l *link) markStalled() {
	l.receiveMutex.Lock()
	defer l.receiveMutex.Unlock()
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
