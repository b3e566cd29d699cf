package rawconn

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func connectPair(t *testing.T) (dialed *net.TCPConn, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err = Listener{listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestWriteBeyondTheSocketBufferArrivesWholeBeforeEOF(t *testing.T) {
	dialed, accepted := connectPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.Read(expected) // crypto/rand.Read never fails.
	results := make(chan error, 1)
	go func() {
		_, err := accepted.Write(expected)
		results <- errors.Join(err, accepted.Close())
	}()
	actual, err := io.ReadAll(Wrap(dialed))
	if err = errors.Join(err, <-results); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("got %d bytes and error %v, expected the %d that were written", len(actual), err, len(expected))
	}
}

func TestDeadlineResetAndCloseAreReported(t *testing.T) {
	dialed, accepted := connectPair(t)
	require.NoError(t, accepted.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, readErr := accepted.Read(make([]byte, 1))
	_, writeErr := accepted.Write([]byte{1})
	if !errors.Is(readErr, os.ErrDeadlineExceeded) || !errors.Is(writeErr, os.ErrDeadlineExceeded) {
		t.Errorf("after the deadline, Read returned %v and Write %v", readErr, writeErr)
	}
	require.NoError(t, errors.Join(accepted.SetDeadline(time.Time{}), dialed.SetLinger(0), dialed.Close()))
	if _, err := accepted.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("after a reset, Read returned %v", err)
	}
	require.NoError(t, accepted.Close())
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close, Read returned %v", err)
	}
}
