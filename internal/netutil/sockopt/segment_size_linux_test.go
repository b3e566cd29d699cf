package sockopt

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestPeerSendsSegmentsOfTheContextsSize(t *testing.T) {
	const maxSize = 1220
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for _, requestedSize := range []int{0, maxSize} {
		conn, err := (&net.Dialer{ControlContext: ApplyContext}).DialContext(WithMaxSegmentSize(t.Context(), requestedSize), "tcp", listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		peer, err := listener.Accept()
		require.NoError(t, err)
		defer peer.Close()
		socket, err := peer.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		var size int
		require.NoError(t, Apply(socket, func(descriptor uintptr) (err error) {
			size, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
			return err
		}))
		if (size <= maxSize) != (requestedSize > 0) {
			t.Errorf("the peer's MSS is %d for a requested size of %d", size, requestedSize)
		}
	}
}
