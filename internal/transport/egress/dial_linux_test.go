package egress

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const greeting = "421 too many connections\r\n"

func listenOnLoopback(t *testing.T) (*net.TCPListener, netip.AddrPort) {
	t.Helper()
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.(*net.TCPListener), listener.Addr().(*net.TCPAddr).AddrPort()
}

func writeGreetingAndReset(listener *net.TCPListener) error {
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return err
	}
	_, err = io.WriteString(accepted, greeting)
	return errors.Join(err, splice.ResetOnClose(accepted), accepted.Close())
}

func TestDialKeepsTheBytesBeforeAnImmediateReset(t *testing.T) {
	t.Parallel()
	listener, target := listenOnLoopback(t)
	file, err := startHandshake(netip.Addr{}, target, splice.PrepareDialer)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, writeGreetingAndReset(listener))
	rawSocket, err := file.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawSocket.Read(func(descriptor uintptr) bool {
		_, err := unix.Getpeername(int(descriptor))
		return err != nil // The reset has arrived.
	}))
	socket, err := finishHandshake(t.Context(), file)
	require.NoError(t, err)
	defer socket.Close()
	if received, err := io.ReadAll(socket); string(received) != greeting || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("received %q and error %v, expected %q and ECONNRESET", received, err, greeting)
	}
}

func TestDialedSocketHasTheOptionsOfADialer(t *testing.T) {
	t.Parallel()
	_, target := listenOnLoopback(t)
	actual, err := DialTarget(t.Context(), netip.Addr{}, target, splice.PrepareDialer)
	require.NoError(t, err)
	defer actual.Close()
	expected, err := DialAddress(t.Context(), netip.Addr{}, target.String(), splice.PrepareDialer)
	require.NoError(t, err)
	defer expected.Close()
	getOption := func(socket *net.TCPConn, option [2]int) (value int) {
		rawSocket, err := socket.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, rawSocket.Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), option[0], option[1]) }))
		require.NoError(t, err)
		return value
	}
	for _, option := range [][2]int{
		{unix.SOL_SOCKET, unix.SO_LINGER}, {unix.SOL_SOCKET, unix.SO_OOBINLINE}, {unix.SOL_SOCKET, unix.SO_KEEPALIVE}, {unix.IPPROTO_TCP, unix.TCP_NODELAY},
		{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE}, {unix.IPPROTO_TCP, unix.TCP_KEEPINTVL}, {unix.IPPROTO_TCP, unix.TCP_KEEPCNT},
	} {
		if value, expectedValue := getOption(actual, option), getOption(expected, option); value != expectedValue {
			t.Errorf("level and option %v: value is %d, expected %d", option, value, expectedValue)
		}
	}
}

func TestPendingHandshakeEndsWithItsContext(t *testing.T) {
	t.Parallel()
	listener, target := listenOnLoopback(t)
	rawListener, err := listener.SyscallConn()
	require.NoError(t, err)
	// The filter drops every SYN.
	require.NoError(t, rawListener.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := DialTarget(ctx, netip.Addr{}, target, splice.PrepareDialer); !os.IsTimeout(err) {
		t.Errorf("error is %v, expected a timeout", err)
	}
}
