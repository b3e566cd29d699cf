//go:build lab

package tuning

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/deploy"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func useBBR(_, _ string, rawSocket syscall.RawConn) error {
	return sockopt.Apply(rawSocket, func(descriptor uintptr) error {
		return unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}

// newOriginDialer returns a function that connects a host with the package's kernel settings to a BBR origin behind link.
func newOriginDialer(t *testing.T, link network.Link) func(*testing.T) (origin, socket *net.TCPConn) {
	internet := network.New(1)
	t.Cleanup(internet.Close)
	bridge, err := internet.AddHost(network.HostConfig{Name: "bridge"})
	require.NoError(t, err)
	require.NoError(t, bridge.ApplySysctls(deploy.Sysctls))
	originHost, err := internet.AddHost(network.HostConfig{Name: "origin", Link: link})
	require.NoError(t, err)
	return func(t *testing.T) (origin, socket *net.TCPConn) {
		var listener net.Listener
		require.NoError(t, originHost.Do(func() (err error) {
			listener, err = (&net.ListenConfig{Control: useBBR}).Listen(t.Context(), "tcp4", originHost.GetAddress().String()+":0")
			return err
		}))
		defer listener.Close()
		dialer := net.Dialer{Control: func(_, _ string, rawSocket syscall.RawConn) error { return sockopt.Apply(rawSocket, LimitWindowScale) }}
		var conn net.Conn
		require.NoError(t, bridge.Do(func() (err error) {
			conn, err = dialer.DialContext(t.Context(), "tcp4", listener.Addr().String())
			return err
		}))
		t.Cleanup(func() { _ = conn.Close() })
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = accepted.Close() })
		return accepted.(*net.TCPConn), conn.(*net.TCPConn)
	}
}

// writeIfWritable writes as nginx does, and reports whether the kernel has woken the origin.
func writeIfWritable(origin *net.TCPConn) (isWritable bool) {
	batch.ControlSocket(origin, func(descriptor int) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
		isWritable = readyCount > 0
		for data := make([]byte, bufferSize); isWritable; {
			if _, err := unix.Write(descriptor, data); err != nil {
				return
			}
		}
	})
	return isWritable
}

// checkSlowReader returns an error if a reader of 32 kbit/s blocks a BBR origin for its send timeout.
// The virtual clock stands while segments are in flight.
func checkSlowReader(t *testing.T, origin, socket *net.TCPConn, duration time.Duration) error {
	const stepBytes, stepDuration = 20_000, 5 * time.Second
	exit := newBlockedExit(t, socket, 1<<30)
	wakeTime, dueBytes := exit.now, 20*stepBytes // The buffers towards the reader fill at once.
	for end := exit.now.Add(duration); exit.now.Before(end); exit.now = exit.now.Add(stepDuration) {
		dueBytes += stepBytes
		for isBusy := true; isBusy; isBusy = dueBytes > 0 || exit.spool.dueBytes > 0 {
			if dueBytes > 0 {
				size, _ := exit.spool.Read(make([]byte, min(dueBytes, bufferSize)))
				exit.spool.RecordProgress(size)
				dueBytes -= size
			}
			time.Sleep(backlogCheckInterval) // A window update may be in flight.
			if writeIfWritable(origin) {
				wakeTime = exit.now
			}
			if err := waitUntilAcknowledged(t, origin); err != nil {
				return err
			}
			if dueBytes == 0 {
				exit.fillSpool()
			}
		}
		if wait := exit.now.Sub(wakeTime); wait >= nginxSendTimeout {
			return fmt.Errorf("the origin was blocked for %v, expected under %v", wait, nginxSendTimeout)
		}
	}
	return nil
}

func TestNearOriginKeepsWritingToASlowReader(t *testing.T) {
	t.Parallel()
	origin, socket := connectOrigin(t)
	// BBR gives an origin within 0.1 ms a buffer of up to 2.5 MB. wmem_max may forbid that here.
	batch.ControlSocket(origin, func(descriptor int) {
		require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 1_250_000))
	})
	require.NoError(t, checkSlowReader(t, origin, socket, 5*time.Minute))
}

func TestLossyOriginKeepsWritingToSlowReaders(t *testing.T) {
	t.Parallel()
	connect := newOriginDialer(t, network.Link{Delay: 10 * time.Millisecond, Loss: 0.02})
	const readerCount = 12
	results := make(chan error)
	for range readerCount {
		origin, socket := connect(t)
		go func() { results <- checkSlowReader(t, origin, socket, 3*time.Minute) }()
	}
	for range readerCount {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
}

// A retracted window would leave segments unacknowledged, and their sender in retransmission backoff.
func TestPausedReaderLeavesNoSegmentOfADistantOriginUnacknowledged(t *testing.T) {
	t.Parallel()
	connect := newOriginDialer(t, network.Link{Delay: 50 * time.Millisecond})
	for _, segmentSize := range []int{160, 320, 1000} {
		t.Run(fmt.Sprint(segmentSize), func(t *testing.T) {
			t.Parallel()
			origin, socket := connect(t)
			require.NoError(t, origin.SetWriteBuffer(1<<20))
			exit := newBlockedExit(t, socket, 1<<30)
			for index := range 150_000 / segmentSize {
				_, err := origin.Write(make([]byte, segmentSize))
				require.NoError(t, err)
				if time.Sleep(time.Duration(segmentSize) * time.Second / 100_000); index < 30_000/segmentSize {
					_, _ = exit.spool.Read(make([]byte, bufferSize))
				}
			}
			require.NoError(t, waitUntilAcknowledged(t, origin))
		})
	}
}
