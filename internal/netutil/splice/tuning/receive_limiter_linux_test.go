package tuning

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// bufferSize is that of a splice's reads and writes.
const bufferSize = 32 << 10

func newSlowReaderLimiter(socket *net.TCPConn) *ReceiveLimiter {
	return NewReceiveLimiter(socket, func() (int, float64) { return 0, 0 }, NewSpoolBudget(1<<30, nil).NewShare())
}

func setEthernetSegmentSize(descriptor uintptr) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460)
}

func getSocketOption(t *testing.T, socket net.Conn, level, option int) (value int) {
	t.Helper()
	var err error
	batch.ControlSocket(socket, func(descriptor int) { value, err = unix.GetsockoptInt(descriptor, level, option) })
	require.NoError(t, err)
	return value
}

func countQueuedBytes(socket *net.TCPConn) (count int) {
	batch.ControlSocket(socket, func(descriptor int) { count, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) })
	return count
}

// waitUntilAcknowledged returns nil once origin has sent all that its peer's window allows, and that is acknowledged.
func waitUntilAcknowledged(t *testing.T, origin *net.TCPConn) error {
	t.Helper()
	const timeout = 5 * time.Second
	for deadline := time.Now().Add(timeout); ; time.Sleep(time.Millisecond) {
		var info *unix.TCPInfo
		var err error
		batch.ControlSocket(origin, func(descriptor int) { info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO) })
		require.NoError(t, err)
		if info.Unacked == 0 && (info.Notsent_bytes == 0 || info.Snd_wnd < info.Snd_mss) {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v, %d segments are unacknowledged with backoff %d, expected none", timeout, info.Unacked, info.Backoff)
		}
	}
}

func connectOrigin(t *testing.T) (origin, socket *net.TCPConn) {
	t.Helper()
	return connectSockets(t, func(_, _ string, rawSocket syscall.RawConn) error {
		return sockopt.Apply(rawSocket, setEthernetSegmentSize)
	})
}

// connectSockets takes the Control function of the dialer, which may be nil.
func connectSockets(t *testing.T, prepareDialer func(string, string, syscall.RawConn) error) (origin, socket *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{Control: prepareDialer}
	conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	origin, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = origin.Close() })
	return origin, conn.(*net.TCPConn)
}

func TestUnreadSocketAcceptsItsAdvertisedWindow(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	origin, socket := connectOrigin(t)
	newSlowReaderLimiter(socket)
	require.NoError(t, origin.SetWriteBuffer(1<<20))
	// The segments total more than the window, and each is too small for the kernel's estimate of its overhead.
	for range 120 {
		_, err := origin.Write(make([]byte, 800))
		require.NoError(t, err)
		require.NoError(t, waitUntilAcknowledged(t, origin))
	}
}

func isReceiveBufferLocked(t *testing.T, socket net.Conn) bool {
	t.Helper()
	return getSocketOption(t, socket, unix.SOL_SOCKET, unix.SO_BUF_LOCK)&unix.SOCK_RCVBUF_LOCK != 0
}

func TestReceiveBufferGrowsOnlyForAFastStream(t *testing.T) {
	t.Parallel()
	_, socket := connectOrigin(t)
	limiter, now := newSlowReaderLimiter(socket), time.Now()
	limiter.getRoundTrip = func(*net.TCPConn) time.Duration { return 20 * time.Millisecond }
	rawSocket, err := limiter.SyscallConn()
	require.NoError(t, err)
	// A buffer is at most twice its window.
	for _, phase := range []struct{ bytesPerSecond, minSize, maxSize int }{
		{8_000, InitialBufferSize, InitialBufferSize},
		{500_000, InitialBufferSize, InitialBufferSize},
		{2_000_000, 100_000, 210_000},
		{12_500_000, 625_000, 1_300_000},
		{16_000, 625_000, 1_300_000},
	} {
		for range 4 * fastStreamBytes / bufferSize {
			now = now.Add(time.Second * bufferSize / time.Duration(phase.bytesPerSecond))
			limiter.RecordRead(now, bufferSize)
		}
		var isLockedDuringRead bool
		require.NoError(t, rawSocket.Read(func(uintptr) bool {
			isLockedDuringRead = isReceiveBufferLocked(t, socket)
			return true
		}))
		if isLocked := isReceiveBufferLocked(t, socket); isLocked || !isLockedDuringRead {
			t.Errorf("at %d B/s the lock is %v during a read and %v after it, expected true and false", phase.bytesPerSecond, isLockedDuringRead, isLocked)
		}
		if size := getSocketOption(t, socket, unix.SOL_SOCKET, unix.SO_RCVBUF); size < phase.minSize || size > phase.maxSize {
			t.Errorf("at %d B/s the buffer has %d bytes, expected %d to %d", phase.bytesPerSecond, size, phase.minSize, phase.maxSize)
		}
	}
}

// measureWindow returns the window after an origin at 100 ms has filled it for ten round trips, up to 1 MB.
func measureWindow(t *testing.T, level int, capacity float64, spooledBytes int64) int {
	const roundTrip = 100 * time.Millisecond
	_, socket := connectOrigin(t)
	budget, now := NewSpoolBudget(1<<30, nil), time.Now()
	budget.AddExternalBytes(spooledBytes)
	limiter := NewReceiveLimiter(socket, func() (int, float64) { return level, capacity }, budget.NewShare())
	limiter.getRoundTrip = func(*net.TCPConn) time.Duration { return roundTrip - readLatency }
	for index := 0; index < 10 && limiter.burst.byteCount < 1_000_000; index++ {
		now = now.Add(roundTrip)
		limiter.RecordRead(now, limiter.window)
	}
	return limiter.window
}

func TestWindowFollowsTheReaderLevel(t *testing.T) {
	for name, test := range map[string]struct {
		level        int
		capacity     float64
		spooledBytes int64
		expected     int
	}{
		"slow reader":        {0, 0, 0, initialWindow},
		"first level":        {1, 0, 0, 320 << 10},
		"second level":       {2, 0, 0, 640 << 10},
		"narrow link":        {maxReaderLevel, 1_000_000, 0, 125_000},
		"nearly full spools": {maxReaderLevel, 0, 3 << 28, minWindow},
	} {
		if window := measureWindow(t, test.level, test.capacity, test.spooledBytes); window != test.expected {
			t.Errorf("%s: the window has %d bytes, expected %d", name, window, test.expected)
		}
	}
}

func TestSmallSegmentsCloseTheWindowOfAnUnreadSocket(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	require.NoError(t, fillUnreadSocket(t, 800))
}

// fillUnreadSocket returns an error unless segments of segmentSize, each acknowledged alone, close the window.
func fillUnreadSocket(t *testing.T, segmentSize int) error {
	const maxAcceptedBytes = 2 * InitialBufferSize
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, rawSocket syscall.RawConn) error {
		require.NoError(t, sockopt.Apply(rawSocket, LimitWindowScale))
		return sockopt.Apply(rawSocket, setEthernetSegmentSize)
	}}
	socket, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	origin, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer origin.Close()
	newSlowReaderLimiter(socket.(*net.TCPConn))
	for total := 0; countQueuedBytes(origin) == 0; total += segmentSize {
		if total > maxAcceptedBytes {
			return fmt.Errorf("the unread socket accepted %d bytes, expected at most %d", total, maxAcceptedBytes)
		}
		_, err := origin.Write(make([]byte, segmentSize))
		require.NoError(t, err)
		require.NoError(t, waitUntilAcknowledged(t, origin))
	}
	return nil
}
