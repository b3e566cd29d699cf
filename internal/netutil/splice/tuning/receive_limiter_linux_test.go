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
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// bufferSize is that of a splice's reads and writes.
const bufferSize = 32 << 10

func newSlowReaderLimiter(socket *net.TCPConn) *ReceiveLimiter {
	return NewReceiveLimiter(socket, func() (int, float64) { return 0, 0 }, NewSpoolBudget(1<<30, nil).NewShare().NewAccount())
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
		{500_000, burstBufferSize, burstBufferSize},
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

// rampWindow returns a limiter after an origin at 100 ms has filled its window for ten round trips, up to 1 MB.
func rampWindow(t *testing.T, level int, capacity float64, budget *SpoolBudget) *ReceiveLimiter {
	return rampWindowInShare(t, level, capacity, budget.NewShare())
}

func rampWindowInShare(t *testing.T, level int, capacity float64, share *SpoolShare) *ReceiveLimiter {
	const roundTrip = 100 * time.Millisecond
	_, socket := connectOrigin(t)
	limiter, now := NewReceiveLimiter(socket, func() (int, float64) { return level, capacity }, share.NewAccount()), time.Now()
	limiter.getRoundTrip = func(*net.TCPConn) time.Duration { return roundTrip - readLatency }
	for index := 0; index < 10 && limiter.burst.byteCount < 1_000_000; index++ {
		now = now.Add(roundTrip)
		limiter.RecordRead(now, limiter.window)
	}
	return limiter
}

func TestWindowFollowsTheReaderLevel(t *testing.T) {
	for name, test := range map[string]struct {
		level       int
		capacity    float64
		budgetBytes int64
		expected    int
		isReserved  bool
	}{
		"slow reader":                 {0, 0, 1 << 30, burstWindow, true},
		"first level":                 {1, 0, 1 << 30, 320 << 10, true},
		"second level":                {2, 0, 1 << 30, 640 << 10, true},
		"narrow link":                 {maxReaderLevel, 1_000_000, 1 << 30, 125_000, false},
		"slow reader without memory":  {0, 0, 0, minWindow, false},
		"second level without memory": {2, 0, 0, (256 << 10) / safeWindowDivisor, false},
	} {
		budget := NewSpoolBudget(test.budgetBytes, nil)
		if window := rampWindow(t, test.level, test.capacity, budget).window; window != test.expected || (budget.UsedBytes() > 0) != test.isReserved {
			t.Errorf("%s: the window has %d bytes and a reservation of %d, expected %d and one: %v", name, window, budget.UsedBytes(), test.expected, test.isReserved)
		}
	}
}

func TestStreamsThatStartTogetherDoNotOvercommitTheSpools(t *testing.T) {
	const limitBytes = 256 << 20
	budget, neededBytes := NewSpoolBudget(limitBytes, nil), int64(0)
	for range 20 {
		limiter := rampWindow(t, 1, 0, budget)
		neededBytes += limiter.getReservationBytes(limiter.window)
	}
	if neededBytes == 0 || neededBytes > limitBytes || neededBytes != budget.UsedBytes() {
		t.Errorf("the windows can need %d bytes and %d are reserved, expected the same, from 1 to %d", neededBytes, budget.UsedBytes(), limitBytes)
	}
}

func TestClientsMemoryStartsMoreStreamsThanTheNodeCouldReserveFor(t *testing.T) {
	const limitBytes, sessionCount = 16 << 20, 100
	budget := NewSpoolBudget(limitBytes, nil)
	var limiters []*ReceiveLimiter
	for index := range sessionCount {
		limiter := rampWindowInShare(t, 1, testCapacity, newPeerShare(budget))
		if expected := levelGain * getLevelBytes(1); limiter.window != expected || budget.UsedBytes() > limitBytes {
			t.Fatalf("session %d has a window of %d, and the node uses %d bytes, expected %d and at most %d", index, limiter.window, budget.UsedBytes(), expected, limitBytes)
		}
		limiters = append(limiters, limiter)
	}
	for _, limiter := range limiters {
		limiter.CheckIdleOrigin(limiter.busyTime.Add(IdleCheckInterval))
	}
	if budget.UsedBytes() != 0 {
		t.Errorf("idle origins keep %d bytes, expected 0", budget.UsedBytes())
	}
}

// Release 0.3.2 gave every stream burstWindow.
func TestWindowReachesBurstSizeWithNoSpoolMemoryAtEitherEnd(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-start-without-spool-memory", func() error {
		if window := rampWindow(t, 0, testCapacity, NewSpoolBudget(0, nil)).window; window < burstWindow {
			return fmt.Errorf("the window has %d bytes, expected at least %d", window, burstWindow)
		}
		return nil
	})
}

func TestIdleOriginFreesItsReservation(t *testing.T) {
	for level, expected := range []int{minWindow, 320 << 10} {
		budget := NewSpoolBudget(1<<30, nil)
		limiter := rampWindow(t, level, 0, budget)
		if limiter.CheckIdleOrigin(limiter.busyTime.Add(IdleCheckInterval / 2)); !limiter.HasReservation() {
			t.Errorf("level %d: the reservation ended between two flights", level)
		}
		if limiter.CheckIdleOrigin(limiter.busyTime.Add(IdleCheckInterval)); budget.UsedBytes() != 0 || limiter.window != expected {
			t.Errorf("level %d: %d bytes are reserved for a window of %d, expected none and %d", level, budget.UsedBytes(), limiter.window, expected)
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
