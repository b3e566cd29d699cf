package splice

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// refusalError says that the other end of a pipe reads no more.
type refusalError struct{ isAbort bool }

func (refusalError) Error() string { return "the other end of the stream reads no more" }

func (e refusalError) IsAbort() bool { return e.isAbort }

// pipe is the state of both ends.
type pipe struct {
	// ctx ends at a reset.
	ctx    context.Context
	cancel context.CancelCauseFunc
	budget *CopyBudget
	// mutex guards each pipeDirection, and orders the end of ctx with them.
	mutex sync.Mutex
}

// pipeDirection holds at most one buffer.
type pipeDirection struct {
	changed sync.Cond
	// unread is a part of buffer, which is nil while unread is empty.
	buffer []byte
	unread []byte
	hasFIN bool
	// readerLevel is that of the application behind the reading end. It needs no mutex.
	readerLevel atomic.Int32
	// isReadClosed refuses further bytes. hasDiscarded is set if some were unread.
	isReadClosed, hasDiscarded bool
}

// PipeEnd is a Stream in memory, which ends as a session's stream does. It is safe for concurrent use.
type PipeEnd struct {
	*pipe
	input, output *pipeDirection
}

// NewPipe returns the two ends of a pipe. budget covers its buffers and that of RunDestination: five if both directions are blocked.
func NewPipe(budget *CopyBudget) (*PipeEnd, *PipeEnd) {
	shared, forward, backward := &pipe{budget: budget}, &pipeDirection{}, &pipeDirection{}
	shared.ctx, shared.cancel = context.WithCancelCause(context.Background())
	forward.changed.L, backward.changed.L = &shared.mutex, &shared.mutex
	return &PipeEnd{shared, backward, forward}, &PipeEnd{shared, forward, backward}
}

// takeBuffer needs the mutex. The caller must return the buffer to the budget.
func (d *pipeDirection) takeBuffer() (buffer []byte, unread []byte) {
	buffer, unread, d.buffer, d.unread = d.buffer, d.unread, nil, nil
	d.changed.Broadcast()
	return buffer, unread
}

// waitForInput needs the mutex. The bytes and the FIN that preceded a reset are still read.
func (e *PipeEnd) waitForInput() error {
	for ; len(e.input.unread) == 0; e.input.changed.Wait() {
		switch {
		case e.input.hasFIN && !e.input.isReadClosed:
			return io.EOF
		case e.ctx.Err() != nil:
			return context.Cause(e.ctx)
		case e.input.isReadClosed:
			return net.ErrClosed
		}
	}
	return nil
}

func (e *PipeEnd) Read(buffer []byte) (int, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.waitForInput(); err != nil {
		return 0, err
	}
	size := copy(buffer, e.input.unread)
	if e.input.unread = e.input.unread[size:]; len(e.input.unread) == 0 {
		emptied, _ := e.input.takeBuffer()
		e.budget.releaseBuffer(emptied)
	}
	return size, nil
}

// WriteTo holds no buffer while it waits for input.
func (e *PipeEnd) WriteTo(destination io.Writer) (total int64, _ error) {
	for {
		e.mutex.Lock()
		err := e.waitForInput()
		buffer, unread := e.input.takeBuffer()
		e.mutex.Unlock()
		if err == io.EOF { //nolint:errorlint // Only the FIN gives this value.
			return total, nil
		} else if err != nil {
			return total, err
		}
		size, err := destination.Write(unread)
		e.budget.releaseBuffer(buffer)
		if total += int64(size); err != nil {
			return total, err
		}
	}
}

// getRefusal needs the mutex. It returns why the other end takes no more bytes, or nil.
func (e *PipeEnd) getRefusal() error {
	if e.ctx.Err() == nil && e.output.isReadClosed {
		return refusalError{isAbort: true}
	}
	return context.Cause(e.ctx)
}

func (e *PipeEnd) Write(data []byte) (size int, _ error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for size < len(data) {
		switch err := e.getRefusal(); {
		case err != nil:
			return size, err
		case e.output.hasFIN:
			return size, net.ErrClosed
		case e.output.buffer != nil:
			e.output.changed.Wait()
		default:
			e.output.buffer = e.budget.acquireBuffer()
			e.output.unread = e.output.buffer[:copy(e.output.buffer, data[size:])]
			size += len(e.output.unread)
			e.output.changed.Broadcast()
		}
	}
	return size, nil
}

// CloseWrite implements Stream.
func (e *PipeEnd) CloseWrite() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.closeWrite()
}

// closeWrite needs the mutex.
func (e *PipeEnd) closeWrite() error {
	if e.ctx.Err() != nil || e.output.hasDiscarded {
		return e.getRefusal()
	}
	e.output.hasFIN = true
	e.output.changed.Broadcast()
	return nil
}

// CloseRead implements Stream.
func (e *PipeEnd) CloseRead() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.closeRead()
}

// closeRead needs the mutex.
func (e *PipeEnd) closeRead() {
	e.input.isReadClosed = true
	if buffer, _ := e.input.takeBuffer(); buffer != nil {
		e.input.hasDiscarded = true
		e.budget.releaseBuffer(buffer)
	}
}

// Drain does not wait, because a write returns only once the other end has its bytes.
func (e *PipeEnd) Drain(context.Context) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.output.hasDiscarded {
		return e.getRefusal()
	}
	return nil
}

// SetReaderLevel implements MeteredStream.
func (e *PipeEnd) SetReaderLevel(level int) { e.input.readerLevel.Store(int32(level)) }

// getPeerReader returns the other end's reader level. No link bounds its capacity.
func (e *PipeEnd) getPeerReader() (level int, capacity float64) {
	return int(e.output.readerLevel.Load()), 0
}

// Context implements Stream.
func (e *PipeEnd) Context() context.Context { return e.ctx }

// Close sends a FIN after the written bytes. Unless the input was read to its FIN, a reset follows that is no abort.
func (e *PipeEnd) Close() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_ = e.closeWrite() // A failed stream needs no FIN.
	if e.closeRead(); !e.input.hasFIN || e.input.hasDiscarded {
		e.reset(refusalError{})
	}
	return nil
}

// Abort resets the stream, with cause as that of Context. The other end still reads the written bytes.
func (e *PipeEnd) Abort(cause error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.closeRead()
	e.reset(cause)
}

// reset needs the mutex.
func (e *PipeEnd) reset(cause error) {
	e.cancel(cause)
	e.input.changed.Broadcast()
	e.output.changed.Broadcast()
}
