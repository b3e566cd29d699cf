package direct

import (
	"context"
	"errors"
	"net"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

// RouteProxy returns tunnel with r's destinations taken out of it.
func (r *Router) RouteProxy(tunnel proxy.Tunnel) proxy.Tunnel {
	routed := tunnel
	routed.ListenPacketEarly = nil
	routed.Dial = func(ctx context.Context, destination string) (proxy.Stream, error) {
		address, destination, isDirect := r.routeDestination(destination)
		if isDirect {
			return r.Dial(ctx, address)
		}
		return tunnel.Dial(ctx, destination)
	}
	if tunnel.DialWithHello != nil {
		routed.DialWithHello = func(ctx context.Context, destination string, hello []byte) (proxy.Stream, error) {
			address, destination, isDirect := r.routeDestination(destination)
			if !isDirect {
				return tunnel.DialWithHello(ctx, destination, hello)
			}
			opened, err := r.Dial(ctx, address)
			if err == nil {
				_, _ = opened.Write(hello) // After a failed write, the read fails too.
			}
			return opened, err
		}
	}
	routed.ListenPacket = func(ctx context.Context) (net.PacketConn, error) {
		flow, err := tunnel.ListenPacket(ctx)
		if err != nil || r.GetList().CountEntries() == 0 && r.placeholders.Load() == nil {
			return flow, err
		}
		return newRoutedFlow(r.openFlow(), flow), nil
	}
	return routed
}

// routeDestination returns a "host:port" as an address and as text, with a name in place of its placeholder.
func (r *Router) routeDestination(destination string) (_ udp.Address, _ string, isDirect bool) {
	parsed, err := udp.ParseAddress(destination)
	if err != nil {
		return parsed, destination, false
	}
	address := r.restoreName(parsed)
	if address != parsed {
		destination = address.String()
	}
	return address, destination, r.IsDirect(address)
}

// routedFlow joins a direct flow and one of the tunnel. It ends with either.
type routedFlow struct {
	*packetConn
	tunnelFlow net.PacketConn
	reader     sync.WaitGroup
	// placeholders has the placeholder by which the application last wrote to a name. It labels the replies.
	placeholders *lru.Cache[udp.Address, udp.Address]
}

func newRoutedFlow(directFlow *packetConn, tunnelFlow net.PacketConn) *routedFlow {
	f := &routedFlow{packetConn: directFlow, tunnelFlow: tunnelFlow}
	f.placeholders, _ = lru.New[udp.Address, udp.Address](maxPeers) // It fails only for a size below 1.
	f.reader.Go(func() { f.cancel(f.forwardDatagrams()) })
	return f
}

func (f *routedFlow) forwardDatagrams() error {
	buffer := make([]byte, udp.MaxDatagramSize)
	for {
		size, sender, err := f.tunnelFlow.ReadFrom(buffer)
		if err != nil {
			return err
		}
		address, _ := udp.FromNetAddr(sender) // A flow returns valid addresses.
		if err := f.deliverDatagram(address, buffer[:size]); err != nil {
			return err
		}
	}
}

func (f *routedFlow) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, source, err := f.packetConn.ReadFrom(buffer)
	if address, isAddress := source.(udp.Address); isAddress {
		if placeholder, hasPlaceholder := f.placeholders.Get(address); hasPlaceholder {
			source = placeholder
		}
	}
	return size, source, err
}

func (f *routedFlow) WriteTo(payload []byte, destination net.Addr) (int, error) {
	written, err := udp.FromNetAddr(destination)
	if err != nil {
		return 0, err
	}
	address := f.router.restoreName(written)
	if address != written {
		f.placeholders.Add(address, written)
	} else {
		f.placeholders.Remove(address)
	}
	switch {
	case f.router.IsDirect(address):
		return f.packetConn.WriteTo(payload, address)
	case f.flow.HasPeer(address):
		return len(payload), nil // It has seen the user's address, and would link the exit's to it.
	default:
		return f.tunnelFlow.WriteTo(payload, address)
	}
}

func (f *routedFlow) Close() error {
	defer f.reader.Wait()
	return errors.Join(f.packetConn.Close(), f.tunnelFlow.Close())
}
