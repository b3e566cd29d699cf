package icetcp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// dialInterval separates the attempts of one Dial, as RFC 8305 advises.
const dialInterval = 250 * time.Millisecond

// ErrUnreachable replaces the system's errors, whose text has addresses.
var ErrUnreachable = errors.New("no TCP candidate accepted a connection")

// DialFunc opens a TCP connection. A wrapper of the socket needs a method NetConn that returns it.
type DialFunc func(ctx context.Context, address netip.AddrPort) (net.Conn, error)

// DialHost is the DialFunc of the host's network.
func DialHost(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address.String())
}

// Dial attaches the first connection that one of addresses accepts, and returns that address. The
// attempts start dialInterval apart, and may repeat an address, so that a lost SYN costs less than
// the kernel's second. It skips the ports that nat.IsAllowedTCPPort rejects. ctx covers only this call.
func (c *Conn) Dial(ctx context.Context, dial DialFunc, addresses ...netip.AddrPort) (netip.AddrPort, error) {
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address netip.AddrPort) bool { return !nat.IsAllowedTCPPort(address.Port()) })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	for index, address := range addresses {
		attempts.Go(func() {
			if backoff.Sleep(ctx, time.Duration(index)*dialInterval) != nil {
				return
			}
			if conn, err := dial(ctx, address); err == nil && !c.attach(conn, conn, address) {
				_ = conn.Close() // Nothing was written.
			}
		})
	}
	go func() {
		select {
		case <-c.ready:
			cancel()
		case <-ctx.Done():
		}
	}()
	attempts.Wait()
	if attached := c.getStream(); attached != nil {
		return attached.remote.AddrPort(), nil
	}
	return netip.AddrPort{}, errors.Join(ErrUnreachable, context.Cause(ctx))
}
