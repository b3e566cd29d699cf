package http2server

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
)

// readBuffer lets one read return a batch of requests.
type readBuffer [32 << 10]byte

var readBufferPool = sync.Pool{New: func() any { return new(readBuffer) }}

// ServeConn is New and Serve.
func ServeConn(conn net.Conn, firstInput []byte, options *Options, handler Handler) {
	New(conn, options, handler).Serve(firstInput)
}

// Serve reads on the calling goroutine until the connection ends, and closes it. firstInput was read from it before.
func (c *Connection) Serve(firstInput []byte) {
	defer c.finish()
	c.start(firstInput)
	for buffer := new(readBuffer); ; {
		c.mutex.Lock()
		if c.phase != phaseAborted && c.options.IdleTimeout > 0 {
			_ = c.conn.SetReadDeadline(time.Now().Add(c.options.IdleTimeout)) // Read reports a closed socket.
		}
		c.mutex.Unlock()
		size, err := c.conn.Read(buffer[:])
		c.receive(buffer[:size])
		if errors.Is(err, os.ErrDeadlineExceeded) && !c.isAborted() {
			c.fail(http2.ErrCodeNo)
		} else if err != nil {
			return
		}
	}
}

// Attach is Serve on loop, and returns at once. socket is the lowest layer of the connection, and has
// no deadline. An idle connection then has no goroutine and no buffer. onClose is called at the end.
func (c *Connection) Attach(loop *eventloop.Loop, socket *eventloop.Conn, firstInput []byte, onClose func()) {
	isStarted, isFinished := false, false
	c.mutex.Lock()
	// No one may write until the socket is attached.
	c.socket, c.isWriting = socket, true
	c.mutex.Unlock()
	socket.Attach(loop.NewTask(func() {
		if !isStarted {
			isStarted = true
			c.start(firstInput)
			c.releaseWriter()
		}
		if !isFinished && !c.readAvailableInput() {
			isFinished = true
			c.finish()
			onClose()
		}
	}))
}

func (c *Connection) start(firstInput []byte) {
	c.startInputTimer()
	c.receive(firstInput)
	c.mutex.Lock()
	c.unlockAndFlush()
}

// readAvailableInput sends the replies to all of it in one write. It reports whether the connection is still open.
func (c *Connection) readAvailableInput() bool {
	buffer := readBufferPool.Get().(*readBuffer)
	defer readBufferPool.Put(buffer)
	c.mutex.Lock()
	if !c.isWriting {
		c.isWriting = true
		defer c.releaseWriter()
	}
	c.mutex.Unlock()
	for {
		size, err := c.conn.Read(buffer[:])
		if size > 0 {
			c.receive(buffer[:size])
		}
		if err != nil {
			return errors.Is(err, eventloop.ErrWouldBlock)
		}
	}
}

func (c *Connection) releaseWriter() {
	c.mutex.Lock()
	c.isWriting = false
	c.unlockAndFlush()
}

func (c *Connection) isAborted() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.phase == phaseAborted
}

func (c *Connection) finish() {
	c.stopInputTimer()
	c.cancelStreams()
	_ = c.conn.Close()
}
