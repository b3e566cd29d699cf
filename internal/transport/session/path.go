package session

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// idleReadSize is the read buffer of a path that receives only small frames.
const idleReadSize = 512

// readBufferPool is an allocation cache, so that idle paths hold no large buffer.
var readBufferPool = sync.Pool{New: func() any { return new([maxFrameSize]byte) }}

// BatchWriter is optionally implemented by a path's connection, to send several
// writes with one system call. The session calls BeginBatch before each group of
// writes, and EndBatch after it, even if a write failed.
type BatchWriter interface {
	BeginBatch()
	EndBatch() error
}

// Path is one connection of a session. Its methods are safe for concurrent use.
type Path struct {
	session *Session
	state   *pathState
	conn    io.ReadWriteCloser
	done    chan struct{}
	// hasWork wakes the writer. It uses the session's mutex.
	hasWork sync.Cond
	// closeTimer closes conn, once, after the path has ended.
	closeTimer *time.Timer
	// isUnreadable is true once the reader has stopped.
	isUnreadable bool
}

func startPath(session *Session, state *pathState, conn io.ReadWriteCloser) *Path {
	p := &Path{session: session, state: state, conn: conn, done: make(chan struct{})}
	p.hasWork.L = &session.mutex
	state.handle = p
	session.openConnections.Add(1)
	go p.runReader()
	go p.runWriter()
	return p
}

// Retire moves the traffic of both endpoints to other paths and then closes
// this one. Until another path is healthy, this one stays in use.
func (p *Path) Retire() {
	p.session.lock()
	defer p.session.unlock()
	p.session.engine.retirePath(p.state)
}

// Close closes the path at once. Its unacknowledged data moves to other paths.
func (p *Path) Close() error {
	p.session.lock()
	defer p.session.unlock()
	p.session.engine.closePath(p.state, ErrPathClosed)
	return nil
}

// Done is closed when the session has stopped using the path.
func (p *Path) Done() <-chan struct{} { return p.done }

// Err returns why the path was closed, or nil while it is open.
func (p *Path) Err() error {
	p.session.mutex.Lock()
	defer p.session.mutex.Unlock()
	return p.state.err
}

// finish acts on the engine's closing of the path. If the session ended here,
// the connection stays open until the peer has read the close frame and closed
// its own end: closing first could discard the frame in the carrier.
func (p *Path) finish() {
	var delay time.Duration
	if err := p.state.err; errors.Is(err, ErrBroken) && !errors.Is(err, ErrPeerClosed) && !p.isUnreadable && !p.state.isSuspect {
		delay = flushTimeout
	}
	p.closeTimer = time.AfterFunc(delay, func() {
		defer p.session.openConnections.Done()
		_ = p.conn.Close() // The path already has its error.
	})
	close(p.done)
	p.hasWork.Signal()
}

// handleConnectionError closes the path after a failed read or write.
func (p *Path) handleConnectionError(err error) {
	p.session.lock()
	defer p.session.unlock()
	p.isUnreadable = true
	if p.closeTimer != nil && p.closeTimer.Stop() {
		p.closeTimer.Reset(0)
	}
	cause := ErrPathRetired
	if !p.state.isRetiring {
		cause = fmt.Errorf("%w: %w", ErrPathLost, err)
	}
	p.session.engine.closePath(p.state, cause)
}

func (p *Path) runReader() {
	idleBuffer := make([]byte, idleReadSize)
	for {
		size, err := p.readOnce(idleBuffer)
		if err == nil && size == idleReadSize {
			buffer := readBufferPool.Get().(*[maxFrameSize]byte)
			for err == nil && size >= idleReadSize {
				size, err = p.readOnce(buffer[:])
			}
			readBufferPool.Put(buffer)
		}
		if err != nil {
			p.handleConnectionError(err)
			return
		}
	}
}

func (p *Path) readOnce(buffer []byte) (int, error) {
	size, err := p.conn.Read(buffer)
	p.session.lock()
	defer p.session.unlock()
	p.session.engine.receive(p.state, buffer[:size])
	return size, err
}

func (p *Path) runWriter() {
	for batch := p.waitForOutput(); batch != nil; batch = p.waitForOutput() {
		if err := p.writeBatch(batch); err != nil {
			p.handleConnectionError(err)
			return
		}
	}
}

func (p *Path) writeBatch(batch *outputBatch) (err error) {
	defer batch.release()
	if writer, ok := p.conn.(BatchWriter); ok {
		writer.BeginBatch()
		defer func() { err = errors.Join(err, writer.EndBatch()) }()
	}
	for data := range batch.iterateWrites {
		if _, err := p.conn.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// waitForOutput returns the next batch, or nil after the last one.
func (p *Path) waitForOutput() *outputBatch {
	p.session.mutex.Lock()
	defer p.session.mutex.Unlock()
	for p.state.output == nil && p.state.err == nil {
		p.hasWork.Wait()
	}
	wasFull := p.state.getOutputSize() >= maxOutputBytes
	batch := p.state.takeOutput()
	if wasFull {
		p.session.updateTime()
		p.session.advance()
	}
	return batch
}
