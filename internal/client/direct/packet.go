package direct

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// maxQueuedDatagrams holds what an application sends during a lookup.
	maxQueuedDatagrams = 64
	// maxPeers bounds the destinations that a flow remembers.
	maxPeers = 256
)

type datagram struct {
	address udp.Address
	payload []byte
}

// packetConn behaves as a flow of the tunnel: a write never blocks, and only its destinations can reply.
type packetConn struct {
	net.PacketConn
	router *Router
	queue  chan datagram
	// peers has the application's form of each address that was written to, and resolved the reverse for names.
	peers    *lru.Cache[netip.AddrPort, udp.Address]
	resolved *lru.Cache[string, netip.Addr]
	stop     context.CancelFunc
	writer   sync.WaitGroup
}

// ListenPacket opens a UDP flow that drops datagrams unless IsDirect. Its addresses are udp.Address values.
func (r *Router) ListenPacket(ctx context.Context) (net.PacketConn, error) {
	socket, err := (&net.ListenConfig{Control: r.dialer.Control}).ListenPacket(ctx, "udp", "")
	if err != nil {
		return nil, &session.OpenError{Code: session.CodeLimit}
	}
	c := &packetConn{PacketConn: socket, router: r, queue: make(chan datagram, maxQueuedDatagrams)}
	c.peers, _ = lru.New[netip.AddrPort, udp.Address](maxPeers) // Both fail only for a size below 1.
	c.resolved, _ = lru.New[string, netip.Addr](maxPeers)
	ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	c.writer.Go(func() {
		for {
			select {
			case next := <-c.queue:
				c.sendDatagram(ctx, next)
			case <-ctx.Done():
				return
			}
		}
	})
	return c, nil
}

func (c *packetConn) WriteTo(payload []byte, destination net.Addr) (int, error) {
	address, err := udp.FromNetAddr(destination)
	if err != nil {
		return 0, err
	}
	select {
	case c.queue <- datagram{address, slices.Clone(payload)}:
	default:
	}
	return len(payload), nil
}

func (c *packetConn) sendDatagram(ctx context.Context, next datagram) {
	if !c.router.IsDirect(next.address) {
		return
	}
	peer := netip.AddrPortFrom(next.address.IP, next.address.Port)
	if next.address.Name != "" {
		peer = netip.AddrPortFrom(c.resolveName(ctx, normalizeAddress(next.address).Name), next.address.Port)
	}
	if peer.IsValid() {
		c.peers.Add(peer, next.address)
		_, _ = c.PacketConn.WriteTo(next.payload, net.UDPAddrFromAddrPort(peer)) // A failure is a lost datagram.
	}
}

// resolveName prefers IPv4, since a datagram cannot show that IPv6 has no route. It returns the zero value after a failure.
func (c *packetConn) resolveName(ctx context.Context, name string) netip.Addr {
	if address, isKnown := c.resolved.Get(name); isKnown {
		return address
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	addresses, err := c.router.dialer.Resolver.LookupNetIP(ctx, "ip", name)
	addresses = slices.DeleteFunc(addresses, func(found netip.Addr) bool { return !c.router.isAllowedAddress(found) })
	if err != nil || len(addresses) == 0 {
		return netip.Addr{}
	}
	address := addresses[max(slices.IndexFunc(addresses, func(found netip.Addr) bool { return found.Unmap().Is4() }), 0)].Unmap()
	c.resolved.Add(name, address)
	return address
}

func (c *packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, source, err := c.PacketConn.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, nil, err
		} else if err != nil || size == len(buffer) {
			continue // The datagram may be truncated, which Windows reports as an error.
		}
		sender, _ := udp.FromNetAddr(source)
		if address, isPeer := c.peers.Get(netip.AddrPortFrom(sender.IP, sender.Port)); isPeer {
			return size, address, nil
		}
	}
}

func (c *packetConn) Close() error {
	c.stop()
	defer c.writer.Wait()
	return c.PacketConn.Close()
}
