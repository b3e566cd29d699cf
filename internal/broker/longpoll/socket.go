package longpoll

import (
	"errors"
	"net"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
)

// inputBufferSize fits any request that is sent at once.
const inputBufferSize = 32 << 10

var inputBuffers = sync.Pool{New: func() any { return new([inputBufferSize]byte) }}

// adoptHTTP1 moves conn, whose first bytes are in input, to the event loop. A goroutine per
// connection would cost a stack that every collector cycle scans, a cold buffer, and a second read per request.
func (s *server) adoptHTTP1(conn net.Conn, input []byte) {
	c := &http1Connection{server: s, peer: getPeerAddress(conn), socket: eventloop.NewConn(conn), deadline: time.Now().Add(readTimeout)}
	c.account = s.MemoryBudget.OpenAccount(c.abort)
	s.http1Connections.Store(c, nil)
	s.http1Readers.Add(1)
	if conn.SetReadDeadline(time.Time{}) != nil {
		c.abort()
	}
	isOpen := true
	c.socket.Attach(s.loop.NewTask(func() {
		if input != nil {
			c.handleInput(input)
			input = nil
		}
		if isOpen && !errors.Is(c.readInput(), eventloop.ErrWouldBlock) {
			isOpen = false
			c.handleClose()
			_ = c.socket.Close()
			s.http1Readers.Done()
		}
	}))
}

// readInput handles input until a read fails.
func (c *http1Connection) readInput() error {
	buffer := inputBuffers.Get().(*[inputBufferSize]byte)
	defer inputBuffers.Put(buffer)
	for {
		size, err := c.socket.Read(buffer[:])
		if err != nil {
			return err
		}
		c.handleInput(buffer[:size])
	}
}

// sendLocked does not block or keep data.
func (c *http1Connection) sendLocked(data []byte) {
	if c.socket.HasBacklog() {
		c.abort() // The peer sent a request before it read the previous response.
	} else if _, err := c.socket.Write(data); err == nil && c.isLast {
		go func() {
			// The peer closes in turn. Closing first could reset a response that it has not read.
			c.socket.WaitForBacklog()
			_ = c.socket.NetConn().(*net.TCPConn).CloseWrite()
		}()
	}
}

// abort ends the connection. Its task then calls handleClose.
func (c *http1Connection) abort() { _ = c.socket.Close() }
