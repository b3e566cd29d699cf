package flowtable

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

// answeringFlow answers each datagram with an empty one from its destination.
type answeringFlow struct {
	net.PacketConn
	ctx     context.Context
	sources chan net.Addr
}

func (f answeringFlow) WriteTo(payload []byte, destination net.Addr) (int, error) {
	f.sources <- destination
	return len(payload), nil
}

func (f answeringFlow) ReadFrom([]byte) (int, net.Addr, error) {
	select {
	case source := <-f.sources:
		return 0, source, nil
	case <-f.ctx.Done():
		return 0, nil, net.ErrClosed
	}
}

func (answeringFlow) Close() error { return nil }

func TestAnsweredLookupsEvictNoOtherFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupCount = 300
		var flowCount atomic.Int64
		table := New(t.Context(), Options{
			StartHandler: func(handle func()) { go handle() }, Deliver: func(net.Addr, netip.AddrPort, []byte) {},
			ListenPacket: IgnoreEarly(func(ctx context.Context) (net.PacketConn, error) {
				flowCount.Add(1)
				return answeringFlow{ctx: ctx, sources: make(chan net.Addr, 1)}, nil
			}),
		})
		sendDatagram := func(sourcePort uint16, destination string) {
			table.SendDatagram(netip.AddrPortFrom(netip.MustParseAddr("192.168.1.2"), sourcePort), udp.FromAddrPort(netip.MustParseAddrPort(destination)), nil)
			synctest.Wait()
		}
		sendDatagram(5000, "192.0.2.1:3478")
		for index := range uint16(lookupCount) {
			sendDatagram(10_000+index, "192.0.2.53:53")
		}
		previousCount := flowCount.Load()
		sendDatagram(5000, "192.0.2.1:3478")
		knownbug.ExpectFailure(t, "phone-lookups-evict-udp-flows", func() error {
			if flowCount.Load() != previousCount {
				return fmt.Errorf("after %d answered lookups a socket got a new flow, and so another source port", lookupCount)
			}
			return nil
		})
	})
}
