package tun

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
)

// resolveTimeout bounds a lookup whose caller has no context.
const resolveTimeout = 10 * time.Second

// Bypass opens the client's own sockets, whose packets must not enter the device.
type Bypass struct {
	// Protect routes a socket that has sent nothing around the device.
	Protect func(descriptor uintptr) error
	// GetNameServer returns the "ip:53" to ask in place of one from the system's
	// configuration, which may lead into the device.
	GetNameServer func(configured string) string
	// lookups, if set, replaces GetNameServer.
	lookups *ownLookups
}

// Configure makes a client open every socket through b.
func (b Bypass) Configure(config *client.Config) {
	config.Network, config.DialFront, config.Resolver = b, b.dialContext, b.newResolver()
}

// Control is Protect for a net.Dialer or a net.ListenConfig.
func (b Bypass) Control(_, _ string, socket syscall.RawConn) error {
	return sockopt.Apply(socket, b.Protect)
}

func (b Bypass) newResolver() *net.Resolver {
	if b.lookups != nil {
		return &net.Resolver{PreferGo: true, Dial: b.lookups.dialNameServer}
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		return b.dialAddress(ctx, network, b.GetNameServer(address))
	}}
}

// dialAddress takes no host name.
func (b Bypass) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{Control: b.Control}).DialContext(ctx, network, address)
}

func (b Bypass) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := b.NewDialer()
	dialer.ControlContext = func(ctx context.Context, network, address string, socket syscall.RawConn) error {
		return errors.Join(b.Control(network, address, socket), sockopt.ApplyContext(ctx, network, address, socket))
	}
	return dialer.DialContext(ctx, network, address)
}

// NewDialer returns a dialer whose sockets and lookups bypass the device.
func (b Bypass) NewDialer() *net.Dialer {
	return &net.Dialer{Control: b.Control, Resolver: b.newResolver()}
}

// Dial implements client.Network.
func (b Bypass) Dial(network, address string) (net.Conn, error) {
	return b.dialContext(context.Background(), network, address)
}

// ListenPacket implements client.Network.
func (b Bypass) ListenPacket(network, address string) (net.PacketConn, error) {
	conn, err := stunsocket.HostNetwork{}.ListenPacket(network, address)
	if err != nil {
		return nil, err
	}
	socket, err := conn.(syscall.Conn).SyscallConn()
	if err == nil {
		err = b.Control(network, address, socket)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// ResolveUDPAddr implements client.Network.
func (b Bypass) ResolveUDPAddr(network, address string) (*net.UDPAddr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	// Connecting a UDP socket resolves the name and sends nothing.
	conn, err := b.dialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.RemoteAddr().(*net.UDPAddr), nil
}
