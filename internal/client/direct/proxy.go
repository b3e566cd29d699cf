package direct

import (
	"context"
	"errors"
	"net"
	"sync"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

// RouteProxy returns tunnel with r's destinations taken out of it.
func (r *Router) RouteProxy(tunnel proxy.Tunnel) proxy.Tunnel {
	routed := tunnel
	routed.ListenPacketEarly = nil
	routed.Dial = func(ctx context.Context, destination string) (proxy.Stream, error) {
		if address, err := udp.ParseAddress(destination); err == nil && r.IsDirect(address) {
			return r.Dial(ctx, address)
		}
		return tunnel.Dial(ctx, destination)
	}
	if tunnel.DialWithHello != nil {
		routed.DialWithHello = func(ctx context.Context, destination string, hello []byte) (proxy.Stream, error) {
			address, err := udp.ParseAddress(destination)
			if err != nil || !r.IsDirect(address) {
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
		if err != nil || r.GetList().CountEntries() == 0 {
			return flow, err
		}
		return newRoutedFlow(r.openFlow(), flow), nil
	}
	return routed
}

// routedFlow joins a direct flow and one of the tunnel. It ends with either.
type routedFlow struct {
	*packetConn
	tunnelFlow net.PacketConn
	reader     sync.WaitGroup
}

func newRoutedFlow(directFlow *packetConn, tunnelFlow net.PacketConn) *routedFlow {
	f := &routedFlow{packetConn: directFlow, tunnelFlow: tunnelFlow}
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

func (f *routedFlow) WriteTo(payload []byte, destination net.Addr) (int, error) {
	switch address, err := udp.FromNetAddr(destination); {
	case err != nil:
		return 0, err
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
