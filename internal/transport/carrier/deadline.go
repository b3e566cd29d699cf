//go:build !js

package carrier

import (
	"os"
	"time"
)

// deadline is one direction's deadline. Conn.mutex guards it.
type deadline struct {
	timer     *time.Timer
	isExpired bool
}

func (d *deadline) stop() {
	if d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(expiry time.Time) error {
	_ = c.SetReadDeadline(expiry) // It never fails.
	return c.SetWriteDeadline(expiry)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(expiry time.Time) error {
	c.setDeadline(&c.readDeadline, expiry, c.readable.Broadcast)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(expiry time.Time) error {
	c.setDeadline(&c.writeDeadline, expiry, func() {
		c.writable.Broadcast()
		if c.isWritingHop {
			go c.closeWithError(os.ErrDeadlineExceeded)
		}
	})
	return nil
}

// setDeadline calls onExpiry, with c.mutex held, when expiry is reached.
func (c *Conn) setDeadline(d *deadline, expiry time.Time, onExpiry func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d.stop()
	d.isExpired = false
	if expiry.IsZero() || c.isClosed {
		return
	}
	timeout := time.Until(expiry)
	if timeout <= 0 {
		d.isExpired = true
		onExpiry()
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if d.timer == timer {
			d.isExpired = true
			onExpiry()
		}
	})
	d.timer = timer
}
