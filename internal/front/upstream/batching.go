package upstream

import (
	"net"
	"sync"
	"time"
)

// maxBatchSize bounds the bytes that wait behind one write in progress.
const maxBatchSize = 256 << 10

// batchingConn queues writes for one goroutine, which sends all that have
// gathered in one system call. The HTTP/2 client flushes twice for each request
// while it holds the connection's lock, so without this a connection carries one
// frame per packet. It adds no timer: on an idle connection a write leaves at once.
type batchingConn struct {
	net.Conn

	// mutex guards the fields below. hasRoom is signalled with it.
	mutex      sync.Mutex
	hasRoom    sync.Cond
	queued     []byte
	spare      []byte
	isFlushing bool
	err        error
}

func newBatchingConn(conn net.Conn) *batchingConn {
	c := &batchingConn{Conn: conn}
	c.hasRoom.L = &c.mutex
	return c
}

// Write returns the error of an earlier write, which also closed the connection.
func (c *batchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && len(c.queued) >= maxBatchSize {
		c.hasRoom.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	c.queued = append(c.queued, data...)
	if !c.isFlushing {
		c.isFlushing = true
		go c.flushQueue()
	}
	return len(data), nil
}

func (c *batchingConn) flushQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && len(c.queued) > 0 {
		batch := c.queued
		c.queued = c.spare[:0]
		c.hasRoom.Broadcast()
		c.mutex.Unlock()
		_ = c.SetWriteDeadline(time.Now().Add(silenceTimeout))
		_, err := c.Conn.Write(batch)
		if err != nil {
			_ = c.Close()
		}
		c.mutex.Lock()
		c.spare, c.err = batch, err
	}
	c.isFlushing = false
	c.hasRoom.Broadcast()
}
