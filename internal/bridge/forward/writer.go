package forward

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

const (
	// maxPendingBytes is where senders of large messages wait for the link.
	maxPendingBytes = 128 << 10
	// Messages up to smallMessageSize wait only at twice maxPendingBytes, so that
	// interactive frames and credits pass the waiting bulk senders.
	smallMessageSize = 1500
)

// frameWriter batches the frames of all channels. On an idle link the sender
// writes its own frame; on a busy one, frames join the next write.
type frameWriter struct {
	conn net.Conn
	// deadline and spare belong to the one goroutine that is flushing.
	deadline lazyDeadline
	spare    []byte

	// mutex guards the fields below, and is the lock of drained.
	mutex      sync.Mutex
	drained    sync.Cond
	pending    []byte
	isFlushing bool
	err        error
}

// writeMessage blocks while the link is congested, which a write deadline bounds.
func (w *frameWriter) writeMessage(id uint64, message []byte, isBatched bool) error {
	limit := maxPendingBytes
	if len(message) <= smallMessageSize {
		limit *= 2
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.pending) >= limit && w.err == nil {
		w.drained.Wait()
	}
	if w.err != nil {
		return w.err
	}
	w.appendFrame(frameMessage, id, message)
	if !isBatched || len(w.pending) >= maxPendingBytes/2 {
		w.startFlush()
	}
	return w.err
}

// flushPending sends the frames of a batch.
func (w *frameWriter) flushPending() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startFlush()
	return w.err
}

func (w *frameWriter) startFlush() {
	if !w.isFlushing && len(w.pending) > 0 && w.err == nil {
		w.isFlushing = true
		w.flushOnce()
		if w.isFlushing {
			go w.flushAll() // This sender has its own carrier to serve.
		}
	}
}

// enqueueFrame never blocks. It is for the few small frames of each channel.
func (w *frameWriter) enqueueFrame(kind byte, id uint64, payload []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return
	}
	w.appendFrame(kind, id, payload)
	if !w.isFlushing {
		w.isFlushing = true
		go w.flushAll()
	}
}

func (w *frameWriter) appendFrame(kind byte, id uint64, payload []byte) {
	w.pending = binary.BigEndian.AppendUint64(append(w.pending, kind), id)
	w.pending = append(binary.BigEndian.AppendUint16(w.pending, uint16(len(payload))), payload...)
}

func (w *frameWriter) flushAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.isFlushing {
		w.flushOnce()
	}
}

// flushOnce releases the mutex during the write.
func (w *frameWriter) flushOnce() {
	frames := w.pending
	w.pending = w.spare[:0]
	w.drained.Broadcast()
	w.mutex.Unlock()
	if err := w.writeFrames(frames); err != nil {
		w.fail(err)
	}
	w.mutex.Lock()
	w.spare = frames
	w.isFlushing = len(w.pending) > 0 && w.err == nil
}

func (w *frameWriter) writeFrames(frames []byte) (err error) {
	if err := w.deadline.extend(w.conn.SetWriteDeadline, silenceTimeout); err != nil {
		return err
	}
	// Only an accepted link has such a socket, and that is the direction of downloads.
	if socket := batch.FindConn(w.conn); socket != nil {
		socket.BeginBatch()
		defer func() { err = errors.Join(err, socket.EndBatch()) }()
	}
	_, err = w.conn.Write(frames)
	return err
}

// fail closes the link.
func (w *frameWriter) fail(err error) {
	w.mutex.Lock()
	if w.err == nil {
		w.err = err
	}
	w.drained.Broadcast()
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
