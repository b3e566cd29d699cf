package proxy

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// deadlineRecorder keeps the longest time that a deadline lay ahead when it was set.
type deadlineRecorder struct {
	net.Conn
	maxLead time.Duration
}

func (r *deadlineRecorder) SetDeadline(deadline time.Time) error {
	r.maxLead = max(r.maxLead, time.Until(deadline))
	return r.Conn.SetDeadline(deadline)
}

// A suspension can expire only a deadline that has been set.
func TestHandshakeDeadlineIsSetOnlyForItsLastSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		application, pipe := net.Pipe()
		socket, startTime := &deadlineRecorder{Conn: pipe}, time.Now()
		endHandshake := limitHandshake(socket)
		_, err := socket.Read(make([]byte, 1))
		endHandshake()
		if wait := time.Since(startTime); !errors.Is(err, os.ErrDeadlineExceeded) || wait != handshakeTimeout || socket.maxLead > handshakeGrace {
			t.Errorf("Read returned %v after %v, by a deadline set %v ahead, expected a timeout after %v and at most %v", err, wait, socket.maxLead, handshakeTimeout, handshakeGrace)
		}
		go func() { _, _ = application.Write([]byte{0}) }()
		_, err = socket.Read(make([]byte, 1))
		require.NoError(t, err)
	})
}
