package probe

import (
	"context"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/icetcp"
)

const (
	// tcpDialTimeout, plus a round trip, covers two attempts, so that one lost SYN does not decide. It
	// is the duration of the filtering test, so a relay behind a firewall waits no longer than others.
	tcpDialTimeout = filterCheckCount * filterCheckInterval
	// tcpResponseTimeout, plus a round trip, covers two retransmissions of the check.
	tcpResponseTimeout = 2 * time.Second
)

// testTCP reports whether the relay answers a check on a TCP connection to address. The relay
// must already have answered a UDP check from that IP address.
func (p *prober) testTCP(ctx context.Context, check ice.Check, address netip.AddrPort, roundTrip time.Duration) bool {
	if !nat.IsAllowedTCPPort(address.Port()) {
		return false
	}
	conn := icetcp.NewConn()
	socket := stunsocket.NewSocket(conn)
	defer socket.Close()
	dialContext, cancelDial := context.WithTimeout(ctx, tcpDialTimeout+roundTrip)
	defer cancelDial()
	if _, err := conn.Dial(dialContext, p.dialTCP, address, address); err != nil {
		return false
	}
	check.IsTCP = true
	request := check.Build()
	responses, unsubscribe := socket.Subscribe(request)
	defer unsubscribe()
	socket.Send(request.Raw, address)
	select {
	case response := <-responses:
		return ice.IsAuthentic(response.Message, check.Remote.Password)
	case <-time.After(tcpResponseTimeout + roundTrip):
	case <-socket.Stopped():
	case <-ctx.Done():
	}
	return false
}
