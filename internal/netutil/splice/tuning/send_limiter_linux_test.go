package tuning

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestSocketOfAPausedReaderQueuesLittle(t *testing.T) {
	_, socket := connectSockets(t, nil)
	limited := NewSendLimiter(socket, SendOptions{ReadsAhead: true})
	_ = socket.SetDeadline(time.Now().Add(200 * time.Millisecond))
	_, _ = limited.Write(make([]byte, 8<<20))
	if count := countQueuedBytes(socket); count > 3*maxUnsentBytes {
		t.Fatalf("%d bytes are queued, expected about %d", count, maxUnsentBytes)
	}
}

// newBlockedSocket returns a socket whose peer never reads, with about unsentSize bytes in its queue.
func newBlockedSocket(t *testing.T, unsentSize int) *SendLimiter {
	_, socket := connectSockets(t, nil)
	setUnsentLimit(socket, unsentSize)
	for count := 1; count > 0 || countQueuedBytes(socket) == 0; {
		_ = socket.SetDeadline(time.Now().Add(300 * time.Millisecond))
		count, _ = socket.Write(make([]byte, unsentSize))
	}
	blocked := NewSendLimiter(socket, SendOptions{})
	blocked.readAheadInterval = time.Millisecond
	return blocked
}

func TestWritesProgressWhileThePeersWindowIsZero(t *testing.T) {
	t.Parallel()
	limiter := newBlockedSocket(t, maxUnsentBytes)
	_ = limiter.socket.SetDeadline(time.Now().Add(time.Minute))
	_, err := limiter.Write(make([]byte, bufferSize))
	require.NoError(t, err)
	if limit := getSocketOption(t, limiter.socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); limit != maxUnsentBytes {
		t.Fatalf("TCP_NOTSENT_LOWAT is %d after the write, expected %d", limit, maxUnsentBytes)
	}
}

func TestReadAheadEndsAtItsLimit(t *testing.T) {
	t.Parallel()
	limiter := newBlockedSocket(t, maxReadAheadBytes+maxUnsentBytes)
	_ = limiter.socket.SetDeadline(time.Now().Add(300 * time.Millisecond))
	if _, err := limiter.Write(make([]byte, bufferSize)); err == nil {
		t.Fatalf("a write succeeded with %d bytes queued, expected it to block above %d", countQueuedBytes(limiter.socket), maxReadAheadBytes)
	}
}
