//go:build !portable

package splice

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
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, rawSocket syscall.RawConn) error {
		return sockopt.Apply(rawSocket, func(descriptor uintptr) error { return setMaxSegmentSize(descriptor, 1460) })
	}}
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
	newReceiveBufferLimiter(socket)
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
	limiter, now := newReceiveBufferLimiter(socket), time.Now()
	limiter.getRoundTrip = func(*net.TCPConn) time.Duration { return 20 * time.Millisecond }
	rawSocket, err := limiter.SyscallConn()
	require.NoError(t, err)
	// A buffer is at most twice its window.
	for _, phase := range []struct{ bytesPerSecond, minSize, maxSize int }{
		{8_000, initialBufferSize, initialBufferSize},
		{500_000, initialBufferSize, initialBufferSize},
		{2_000_000, 100_000, 210_000},
		{12_500_000, 625_000, 1_300_000},
		{16_000, 625_000, 1_300_000},
	} {
		for range 4 * fastStreamBytes / bufferSize {
			now = now.Add(time.Second * bufferSize / time.Duration(phase.bytesPerSecond))
			limiter.recordRead(now, bufferSize)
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

func TestReadRestoresTheInitialReceiveBuffer(t *testing.T) {
	t.Parallel()
	origin, socket := connectOrigin(t)
	stream, result := newFakeStream(), make(chan error, 1)
	startOnLoop(t, socket, stream, result)
	growReceiveWindow(socket, 1<<20)
	_, err := origin.Write([]byte{0})
	require.NoError(t, err)
	_, err = stream.farReader.Read(make([]byte, 1))
	require.NoError(t, err)
	if size := getSocketOption(t, socket, unix.SOL_SOCKET, unix.SO_RCVBUF); size != initialBufferSize {
		t.Errorf("after a read the buffer has %d bytes, expected %d", size, initialBufferSize)
	}
	stream.reset()
	<-result
}

// The origin is a model, because a host may lack BBR. The journal has the measurements.
func TestWindowKeepsABBROriginWritingAt32Kilobits(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, sendBufferWindows, sendTimeout = 4000, 15, time.Minute
	origin, socket := connectOrigin(t)
	newReceiveBufferLimiter(socket)
	require.NoError(t, origin.SetWriteBuffer(1<<20))
	_, err := origin.Write(make([]byte, 200_000))
	require.NoError(t, err)
	require.NoError(t, waitUntilAcknowledged(t, origin))
	window := 200_000 - countQueuedBytes(origin)
	knownbug.ExpectFailure(t, "origin-writes-in-large-steps", func() error {
		// Linux wakes the writer when a third of the send buffer is free.
		if gap := time.Duration(sendBufferWindows*window/3) * time.Second / bytesPerSecond; gap >= sendTimeout {
			return fmt.Errorf("a window of %d bytes blocks the origin for %v, expected less than %v", window, gap, sendTimeout)
		}
		return nil
	})
}

func TestSmallSegmentsCloseTheWindowOfAnUnreadSocket(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	require.NoError(t, fillUnreadSocket(t, 800))
}

func TestSegmentsBelowTheWindowScaleCloseTheWindow(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	err := fillUnreadSocket(t, 120)
	knownbug.AllowFailure(t, "small-segments-keep-window-open", func() error { return err })
}

// fillUnreadSocket returns an error unless segments of segmentSize, each acknowledged alone, close the window.
func fillUnreadSocket(t *testing.T, segmentSize int) error {
	const maxAcceptedBytes = 2 * initialBufferSize
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{Control: func(network, address string, rawSocket syscall.RawConn) error {
		require.NoError(t, PrepareDialer(network, address, rawSocket))
		return sockopt.Apply(rawSocket, func(descriptor uintptr) error { return setMaxSegmentSize(descriptor, 1460) })
	}}
	socket, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	origin, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer origin.Close()
	newReceiveBufferLimiter(socket.(*net.TCPConn))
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
