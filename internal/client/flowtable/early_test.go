package flowtable

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"pathfrost.org/pathfrost/internal/transport/udp"
)

// pendingFlow records its datagrams.
type pendingFlow struct {
	net.PacketConn
	payloads []string
}

func (f *pendingFlow) WriteTo(payload []byte, _ net.Addr) (int, error) {
	f.payloads = append(f.payloads, string(payload))
	return len(payload), nil
}

func TestDatagramsAreSentOnceWhileTheirFlowOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attempts := make(chan net.PacketConn)
		defer close(attempts)
		table := New(t.Context(), Options{
			StartHandler: func(handle func()) { go handle() },
			ListenPacket: func(ctx context.Context, sendEarly func(net.PacketConn)) (net.PacketConn, error) {
				for pending := range attempts {
					sendEarly(pending)
				}
				<-ctx.Done()
				return nil, ctx.Err()
			},
		})
		var first, moved pendingFlow
		table.SendDatagram(netip.AddrPort{}, udp.Address{}, []byte("queued"))
		for _, pending := range []*pendingFlow{&first, &moved} {
			attempts <- pending
			synctest.Wait()
			table.SendDatagram(netip.AddrPort{}, udp.Address{}, []byte("next"))
		}
		if !slices.Equal(first.payloads, []string{"queued", "next"}) || !slices.Equal(moved.payloads, []string{"next"}) {
			t.Errorf("the attempts got %q and %q, expected each datagram once, in order", first.payloads, moved.payloads)
		}
	})
}
