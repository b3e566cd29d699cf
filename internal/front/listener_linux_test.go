package front

import (
	"log/slog"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestAcceptedConnectionHasBBRUnlessTheFrontWarns(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, sockopt.Apply(socket, func(descriptor uintptr) error {
		return unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}))
	var log strings.Builder
	selectCongestionControl(listener, slog.New(slog.NewTextHandler(&log, nil)))

	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	var algorithm string
	batch.ControlSocket(accepted, func(descriptor int) {
		algorithm, err = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	require.NoError(t, err)
	if (algorithm == "bbr") == strings.Contains(log.String(), "tcp_bbr") {
		t.Errorf("the algorithm is %q and the log is %q, expected bbr or a warning", algorithm, log.String())
	}
}
