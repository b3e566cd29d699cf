package forward

import (
	"errors"
	"os"
	"time"
)

// silenceReader marks its link as stalled after about stallTimeout without bytes, and
// fails after silenceTimeout.
type silenceReader struct {
	link     *link
	deadline lazyDeadline
}

func (r *silenceReader) Read(buffer []byte) (int, error) {
	conn := r.link.conn
	if err := r.deadline.extend(conn.SetReadDeadline, stallTimeout); err != nil {
		return 0, err
	}
	size, err := conn.Read(buffer)
	if size > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		return size, err
	}
	r.link.markStalled()
	if err := conn.SetReadDeadline(time.Now().Add(silenceTimeout - stallTimeout)); err != nil {
		return 0, err
	}
	size, err = conn.Read(buffer)
	r.link.isStalled.Store(err != nil)
	return size, err
}

// lazyDeadline keeps a deadline ahead without resetting a timer on every call.
type lazyDeadline struct{ expiry time.Time }

func (d *lazyDeadline) extend(setDeadline func(time.Time) error, timeout time.Duration) error {
	if time.Until(d.expiry) >= timeout {
		return nil
	}
	d.expiry = time.Now().Add(timeout + statusInterval/2)
	return setDeadline(d.expiry)
}
