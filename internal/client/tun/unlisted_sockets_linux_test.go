package tun

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// An IPv4-mapped loopback address needs no IPv6 on the host, and no other test uses this one.
func TestBoundSocketIsFoundWithoutTheKernelsList(t *testing.T) {
	source := netip.MustParseAddr("::ffff:127.68.68.68")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(socket)
	if isUnusedAndBound(socket, source) {
		t.Error("an unbound socket counts as bound")
	}
	require.NoError(t, unix.Bind(socket, &unix.SockaddrInet6{Addr: source.As16()}))
	if !mayHaveUnlistedSocket(source) {
		t.Error("a bound socket is not found")
	}
	destination := listener.Addr().(*net.TCPAddr).AddrPort()
	require.NoError(t, unix.Connect(socket, &unix.SockaddrInet6{Addr: destination.Addr().As16(), Port: int(destination.Port())}))
	require.NoError(t, listener.Close())
	_, _ = unix.Read(socket, make([]byte, 1)) // It returns at the reset.
	if isUnusedAndBound(socket, source) {
		t.Error("an aborted connection counts as a socket that may still connect")
	}
}
