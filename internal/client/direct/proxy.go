package direct

import (
	"context"
	"net"
	"slices"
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
		socket, err := r.ListenPacket(ctx)
		if err != nil {
			_ = flow.Close()
			return nil, err
		}
		return newRoutedFlow(r, flow, socket), nil
	}
	return routed
}

// routedFlow joins a flow of the tunnel and a direct one. It has no deadlines.
type routedFlow struct {
	net.PacketConn
	router   *Router
	socket   net.PacketConn
	received chan datagram
	// ctx ends with the error of either flow.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	readers sync.WaitGroup
}

func newRoutedFlow(router *Router, flow, socket net.PacketConn) *routedFlow {
	f := &routedFlow{PacketConn: flow, router: router, socket: socket, received: make(chan datagram)}
	f.ctx, f.cancel = context.WithCancelCause(context.Background())
	for _, source := range []net.PacketConn{flow, socket} {
		f.readers.Go(func() { f.cancel(f.forwardDatagrams(source)) })
	}
	return f
}

func (f *routedFlow) forwardDatagrams(source net.PacketConn) error {
	buffer := make([]byte, udp.MaxDatagramSize)
	for {
		size, sender, err := source.ReadFrom(buffer)
		if err != nil {
			return err
		}
		address, _ := udp.FromNetAddr(sender) // Both flows return valid addresses.
		select {
		case f.received <- datagram{address, slices.Clone(buffer[:size])}:
		case <-f.ctx.Done():
			return nil
		}
	}
}

func (f *routedFlow) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case next := <-f.received:
		return copy(buffer, next.payload), next.address, nil
	case <-f.ctx.Done():
		return 0, nil, context.Cause(f.ctx)
	}
}

func (f *routedFlow) WriteTo(payload []byte, destination net.Addr) (int, error) {
	if address, err := udp.FromNetAddr(destination); err == nil && f.router.IsDirect(address) {
		return f.socket.WriteTo(payload, address)
	}
	return f.PacketConn.WriteTo(payload, destination)
}

func (f *routedFlow) Close() error {
	f.cancel(net.ErrClosed)
	defer f.readers.Wait()
	_ = f.socket.Close()
	return f.PacketConn.Close()
}
