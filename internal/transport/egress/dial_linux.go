package egress

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// DialTarget connects a socket that control has prepared. source may be zero.
//
// It succeeds whenever the handshake does. net.Dialer fails if a reset arrives before its
// goroutine runs again, and discards the bytes that the destination had sent.
func DialTarget(ctx context.Context, source netip.Addr, target netip.AddrPort, control ControlFunc) (*net.TCPConn, error) {
	file, err := startHandshake(source, target, control)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return finishHandshake(ctx, file)
}

func startHandshake(source netip.Addr, target netip.AddrPort, control ControlFunc) (*os.File, error) {
	family, address := toSocketAddress(target)
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(descriptor), "tcp")
	rawSocket, err := file.SyscallConn()
	if err == nil {
		err = control("tcp", target.String(), rawSocket)
	}
	if err == nil && source.IsValid() {
		err = bindSource(descriptor, source)
	}
	if err == nil {
		if connectErr := unix.Connect(descriptor, address); connectErr != syscall.EINPROGRESS { //nolint:errorlint // It is a bare errno.
			err = os.NewSyscallError("connect", connectErr)
		}
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// bindSource makes the kernel choose the source port at connect, not at bind.
// Otherwise all destinations together share one range of about 28,000 ports.
func bindSource(descriptor int, source netip.Addr) error {
	if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	_, address := toSocketAddress(netip.AddrPortFrom(source, 0))
	return os.NewSyscallError("bind", unix.Bind(descriptor, address))
}

func toSocketAddress(address netip.AddrPort) (family int, _ unix.Sockaddr) {
	if host := address.Addr().Unmap(); host.Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: host.As4(), Port: int(address.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}

// finishHandshake returns a duplicate of file. A reset after the handshake stays pending for its reader.
func finishHandshake(ctx context.Context, file *os.File) (*net.TCPConn, error) {
	rawSocket, err := file.SyscallConn()
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = file.SetWriteDeadline(time.Now()) })()
	var handshakeErr error
	err = rawSocket.Write(func(descriptor uintptr) (isDone bool) {
		isDone, handshakeErr = getHandshakeResult(int(descriptor))
		return isDone
	})
	if err := cmp.Or(ctx.Err(), err, handshakeErr); err != nil {
		return nil, err
	}
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.TCPConn)
	// Without a listener on a local target's port, the kernel can connect a socket to itself.
	if remote, isConnected := socket.RemoteAddr().(*net.TCPAddr); isConnected && remote.String() == socket.LocalAddr().String() {
		_ = socket.Close()
		return nil, syscall.ECONNREFUSED
	}
	_ = socket.SetKeepAlivePeriod(keepAlivePeriod) // FileConn has enabled keepalives.
	return socket, nil
}

// getHandshakeResult consumes the socket's error only if the handshake has failed.
func getHandshakeResult(descriptor int) (isDone bool, _ error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch {
	case err != nil:
		return true, os.NewSyscallError("getsockopt", err)
	case info.State == unix.BPF_TCP_SYN_SENT || info.State == unix.BPF_TCP_SYN_RECV:
		return false, nil
	case info.State != unix.BPF_TCP_CLOSE || info.Bytes_acked > 0: // The SYN counts as a byte.
		return true, nil
	}
	code, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ERROR)
	return true, os.NewSyscallError("connect", cmp.Or(err, error(cmp.Or(syscall.Errno(code), syscall.ECONNABORTED))))
}
