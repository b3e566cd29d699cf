package ws

import (
	"crypto/tls"
	"net"
	"sync"
)

// batchConn turns the writes of one frame into one write. A WebSocket client masks
// 4 KiB at a time, and each piece would cost a system call and a TLS record.
type batchConn struct {
	net.Conn

	// mutex guards batch, and orders the writes to Conn.
	mutex sync.Mutex
	// batch is nil outside a batch.
	batch []byte
}

// writeBatch sends what write writes. Calls must not overlap.
func (c *batchConn) writeBatch(write func() error) error {
	storage := bufferPool.Get().(*buffer)
	defer bufferPool.Put(storage)
	c.mutex.Lock()
	c.batch = storage[:0]
	c.mutex.Unlock()
	err := write()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		_, err = c.Conn.Write(c.batch)
	}
	c.batch = nil
	return err
}

func (c *batchConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A peer's pings could otherwise grow the batch.
	if c.batch != nil && len(c.batch)+len(data) > cap(c.batch) {
		if _, err := c.Conn.Write(c.batch); err != nil {
			return 0, err
		}
		c.batch = c.batch[:0]
	}
	if c.batch == nil {
		return c.Conn.Write(data)
	}
	c.batch = append(c.batch, data...)
	return len(data), nil
}

// Close skips TLS's close_notify, which blocks for seconds if the peer has gone.
func (c *batchConn) Close() error {
	if tlsConn, isTLS := c.Conn.(*tls.Conn); isTLS {
		return tlsConn.NetConn().Close()
	}
	return c.Conn.Close()
}
