package eventloop

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

// maxBacklogSize is a few messages. Only a writer that ignores HasBacklog reaches it, such
// as one that answers the pings of a peer that does not read.
const maxBacklogSize = 128 << 10

// ErrWouldBlock is the result of a read that found no input. It is a temporary net.Error,
// after which a tls.Conn can be read again.
var ErrWouldBlock net.Error = wouldBlockError{}

var errBacklogFull = errors.New("the peer does not read its connection")

var backlogPool = sync.Pool{New: func() any { return new([]byte) }}

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "the read would block" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

// Listener accepts connections of type *Conn.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConn(conn), nil
}

// Conn is an ordinary connection until Attach, and never blocks after it. It lies below
// TLS, so that the handshake runs on a goroutine and the records that follow on a loop.
type Conn struct {
	net.Conn
	socket Socket
	task   atomic.Pointer[Task]

	// mutex guards the fields below and the writes of socket, and is the lock of flushed.
	mutex   sync.Mutex
	flushed sync.Cond
	// backlog is what the kernel did not take at once. It is nil again once a goroutine has written all of it.
	backlog *[]byte
}

// NewConn wraps a TCP connection.
func NewConn(conn net.Conn) *Conn {
	c := &Conn{Conn: conn}
	c.flushed.L = &c.mutex
	return c
}

// NetConn returns the next lower layer, as that of tls.Conn does.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// SetExtraReadCount lets c be read count more times before other tasks have their turn. Call it before Attach.
func (c *Conn) SetExtraReadCount(count int) { c.socket.extraReadCount = count }

// Attach schedules task now, when input arrives and when c is closed. From then on only
// task may read, and it reads until ErrWouldBlock. No read or write may be in progress.
// If the loop cannot watch c, Attach closes it.
func (c *Conn) Attach(task *Task) {
	c.mutex.Lock()
	c.task.Store(task)
	err := c.socket.Watch(c.Conn, task)
	c.mutex.Unlock()
	if err != nil {
		_ = c.Close()
	}
	task.Schedule()
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if c.task.Load() == nil {
		return c.Conn.Read(buffer)
	}
	return c.socket.TryRead(buffer)
}

// Write implements net.Conn. After Attach a failure closes c.
func (c *Conn) Write(data []byte) (int, error) {
	if c.task.Load() == nil {
		return c.Conn.Write(data)
	}
	if err := c.writeOrQueue(data); err != nil {
		_ = c.Close()
		return 0, err
	}
	return len(data), nil
}

func (c *Conn) writeOrQueue(data []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.backlog == nil {
		size, err := c.socket.TryWrite(data)
		if err != nil || size == len(data) {
			return err
		}
		data, c.backlog = data[size:], backlogPool.Get().(*[]byte)
		go c.writeBacklog()
	}
	if len(*c.backlog)+len(data) > maxBacklogSize {
		return errBacklogFull
	}
	*c.backlog = append(*c.backlog, data...)
	return nil
}

func (c *Conn) writeBacklog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset := 0; offset < len(*c.backlog); {
		data := (*c.backlog)[offset:]
		c.mutex.Unlock()
		if _, err := c.Conn.Write(data); err != nil {
			_ = c.Close()
		}
		c.mutex.Lock()
		offset += len(data)
	}
	*c.backlog = (*c.backlog)[:0]
	backlogPool.Put(c.backlog)
	c.backlog = nil
	c.flushed.Broadcast()
}

// HasBacklog reports whether written bytes wait for the kernel to take them.
func (c *Conn) HasBacklog() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.backlog != nil
}

// WaitForBacklog returns once they are written, or have failed.
func (c *Conn) WaitForBacklog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.backlog != nil {
		c.flushed.Wait()
	}
}

// Close implements net.Conn, and discards the backlog.
func (c *Conn) Close() error {
	err := c.Conn.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if task := c.task.Load(); task != nil {
		c.socket.Unwatch()
		c.socket.ForceRead()
		task.Schedule()
	}
	return err
}
