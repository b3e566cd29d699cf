package splice

import (
	"io"
	"net"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// A large window enlarges the origin's send buffer, which a slow reader cannot drain within the origin's timeout.
func TestDestinationWindowStaysSmallForASlowReader(t *testing.T) {
	// burstSize is what local buffers take for a reader of any rate.
	const burstSize, segmentSize, fastLevel = 512 << 10, 1460, 7
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, rawSocket syscall.RawConn) error {
		return sockopt.Apply(rawSocket, func(descriptor uintptr) error {
			return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize)
		})
	}}
	socket, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	origin, err := listener.AcceptTCP()
	require.NoError(t, err)
	applicationEnd, destinationEnd := NewPipe(nil)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer origin.Close()
	defer applicationEnd.Abort(net.ErrClosed)
	workers.Go(func() {
		_ = RunDestination(t.Context(), socket.(*net.TCPConn), destinationEnd, tuning.NewSpoolBudget(0, func() {}).NewShare().NewAccount(), func() { destinationEnd.Abort(net.ErrClosed) })
	})
	workers.Go(func() { _, _ = io.Copy(origin, signalingReader(nil)) })

	_, err = io.CopyN(io.Discard, applicationEnd, burstSize)
	require.NoError(t, err)
	if size := getSocketOption(t, socket, unix.SOL_SOCKET, unix.SO_RCVBUF); size > 3*tuning.InitialBufferSize {
		t.Errorf("the receive buffer has %d bytes at reader level 0, expected at most %d", size, 3*tuning.InitialBufferSize)
	}
	applicationEnd.SetReaderLevel(fastLevel)
	if level, _ := destinationEnd.getPeerReader(); level != fastLevel {
		t.Errorf("the destination's end has reader level %d, expected %d", level, fastLevel)
	}
}
