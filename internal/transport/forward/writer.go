package forward

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// A channel's datagrams are dropped while its queue is older than maxQueueDelay or
	// larger than maxChannelBytes, or all queues are larger than maxLinkBytes. A channel
	// may always queue sparseBytes, so acknowledgements and chat pass a congested link.
	maxQueueDelay   = 100 * time.Millisecond
	maxChannelBytes = 1 << 20
	maxLinkBytes    = 4 << 20
	sparseBytes     = 2 * (carrier.MaxDatagramSize + carrier.BatchOverhead)
	// A write is shared among the waiting channels. Its size halves when it takes longer
	// than slowWriteDuration and otherwise doubles, so that a channel soon has its turn.
	minWriteSize      = 4 << 10
	maxWriteSize      = 64 << 10
	slowWriteDuration = 20 * time.Millisecond
)

var queuePool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// frameWriter serves the queues of a link's channels in round robin.
type frameWriter struct {
	conn      net.Conn
	countDrop func()
	// socket lies under conn. It is nil without an event loop, and writes then block.
	socket *eventloop.Conn
	// scheduleWrite makes writeQueues run, to which the next three fields belong.
	scheduleWrite func()
	frames        []byte
	writeSize     int
	writeDeadline time.Time

	// mutex guards the fields below and the queue of each Channel.
	mutex sync.Mutex
	// isWriting is set from scheduleWrite until the queues are empty.
	isWriting bool
	// control holds whole frames, which precede all datagrams.
	control []byte
	// The channels with a queue: newlyActive have not had a turn yet, and go first.
	newlyActive, backlogged channelList
	queuedBytes             int
	err                     error
}

// channelList is a FIFO that reuses its array.
type channelList struct {
	channels []*Channel
	head     int
}

func (l *channelList) countChannels() int { return len(l.channels) - l.head }

func (l *channelList) pushChannel(channel *Channel) { l.channels = append(l.channels, channel) }

func (l *channelList) popChannel() *Channel {
	channel := l.channels[l.head]
	l.head++
	if 2*l.head >= len(l.channels) {
		count := copy(l.channels, l.channels[l.head:])
		clear(l.channels[count:])
		l.channels, l.head = l.channels[:count], 0
	}
	return channel
}

func (w *frameWriter) enqueueDatagrams(channel *Channel, datagrams [][]byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil || channel.isClosed {
		return net.ErrClosed
	}
	isStale := channel.queue != nil && time.Since(channel.markTime) > maxQueueDelay
	for _, datagram := range datagrams {
		if channel.queue == nil {
			channel.queue, channel.markOffset, channel.markTime = queuePool.Get().(*bytes.Buffer), 0, time.Now()
			w.newlyActive.pushChannel(channel)
		}
		size := carrier.BatchOverhead + len(datagram)
		if total := channel.queue.Len() + size; total > sparseBytes && (isStale || total > maxChannelBytes || w.queuedBytes > maxLinkBytes) {
			w.countDrop()
			continue
		}
		channel.queue.Grow(size)
		channel.queue.Write(carrier.AppendToBatch(channel.queue.AvailableBuffer(), datagram))
		w.queuedBytes += size
	}
	w.startWriting()
	return nil
}

func (w *frameWriter) enqueueClose(channel *Channel, reason []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if channel.isClosed {
		return
	}
	channel.isClosed = true
	if channel.queue != nil {
		channel.closeReason = bytes.Clone(reason)
	} else {
		w.appendControlFrame(frameClose, channel.id, reason)
	}
}

func (w *frameWriter) enqueueFrame(kind byte, id uint64, payload []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appendControlFrame(kind, id, payload)
}

func (w *frameWriter) appendControlFrame(kind byte, id uint64, payload []byte) {
	if w.err == nil {
		w.control = appendFrame(w.control, kind, id, payload)
		w.startWriting()
	}
}

func appendFrame(frames []byte, kind byte, id uint64, payload []byte) []byte {
	frames = binary.BigEndian.AppendUint64(append(frames, kind), id)
	return append(binary.BigEndian.AppendUint16(frames, uint16(len(payload))), payload...)
}

func (w *frameWriter) startWriting() {
	if !w.isWriting {
		w.isWriting = true
		w.scheduleWrite()
	}
}

// writeQueues leaves a write that the kernel does not take at once to a goroutine.
func (w *frameWriter) writeQueues() {
	for range maxCallsPerTurn {
		if !w.takeFrames() {
			return
		}
		startTime := time.Now()
		if err := w.writeFrames(startTime); err != nil {
			w.fail(err)
		}
		if w.socket != nil && w.socket.HasBacklog() {
			go func() {
				w.socket.WaitForBacklog()
				w.adaptWriteSize(time.Since(startTime))
				w.scheduleWrite()
			}()
			return
		}
		w.adaptWriteSize(time.Since(startTime))
	}
	w.scheduleWrite()
}

func (w *frameWriter) adaptWriteSize(writeDuration time.Duration) {
	if writeDuration > slowWriteDuration {
		w.writeSize = max(w.writeSize/2, minWriteSize)
	} else if len(w.frames) >= w.writeSize/2 {
		w.writeSize = min(w.writeSize*2, maxWriteSize)
	}
}

// takeFrames fills frames with about writeSize bytes at most. Once it has returned false, another
// call of writeQueues may start.
func (w *frameWriter) takeFrames() (hasFrames bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	countActive := func() int { return w.newlyActive.countChannels() + w.backlogged.countChannels() }
	if w.err != nil || len(w.control) == 0 && countActive() == 0 {
		w.isWriting = false
		return false
	}
	// A control frame that is cut here fills the write, and so no other frame comes between its parts.
	controlSize := min(len(w.control), w.writeSize)
	frames := append(w.frames[:0], w.control[:controlSize]...)
	w.control = slices.Delete(w.control, 0, controlSize)
	quantum := min(max(w.writeSize/max(countActive(), 1), sparseBytes), carrier.MaxBatchSize)
	for len(frames)+quantum/2 < w.writeSize && countActive() > 0 {
		// Backlogged channels get every other turn at least.
		if w.newlyActive.countChannels() > 0 {
			frames = w.dequeueFrame(frames, w.newlyActive.popChannel(), quantum)
		}
		if w.backlogged.countChannels() > 0 {
			frames = w.dequeueFrame(frames, w.backlogged.popChannel(), quantum)
		}
	}
	w.frames = frames
	return true
}

// dequeueFrame appends the whole datagrams that fit in quantum bytes.
func (w *frameWriter) dequeueFrame(frames []byte, channel *Channel, quantum int) []byte {
	queued, size := channel.queue.Bytes(), 0
	for size < len(queued) {
		end := size + carrier.BatchOverhead + int(binary.BigEndian.Uint16(queued[size:]))
		if end > quantum {
			break
		}
		size = end
	}
	frames = appendFrame(frames, frameDatagrams, channel.id, channel.queue.Next(size))
	w.queuedBytes -= size
	if channel.queue.Len() > 0 {
		channel.markOffset -= size
		if channel.markOffset <= 0 {
			channel.markOffset, channel.markTime = channel.queue.Len(), time.Now()
		}
		w.backlogged.pushChannel(channel)
		return frames
	}
	channel.queue.Reset()
	queuePool.Put(channel.queue)
	channel.queue = nil
	if channel.isClosed {
		frames = appendFrame(frames, frameClose, channel.id, channel.closeReason)
	}
	return frames
}

func (w *frameWriter) writeFrames(now time.Time) (err error) {
	if w.writeDeadline.Sub(now) < writeTimeout {
		w.writeDeadline = now.Add(writeTimeout + silenceCheckInterval)
		_ = w.conn.SetWriteDeadline(w.writeDeadline) // If it fails, so does the write.
	}
	if socket := batch.FindConn(w.conn); socket != nil {
		socket.BeginBatch()
		defer func() { err = errors.Join(err, socket.EndBatch()) }()
	}
	_, err = w.conn.Write(w.frames)
	return err
}

// fail closes the link.
func (w *frameWriter) fail(err error) {
	w.mutex.Lock()
	if w.err == nil {
		w.err = err
	}
	w.mutex.Unlock()
	closeAbruptly(w.conn)
}

// closeAbruptly closes the socket under a TLS connection first, so that the
// close_notify alert cannot block on a frozen peer.
func closeAbruptly(conn net.Conn) {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		_ = wrapper.NetConn().Close()
	}
	_ = conn.Close()
}
