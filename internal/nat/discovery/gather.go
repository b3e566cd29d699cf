package discovery

import (
	"context"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

const (
	// gatherTimeout allows four transmissions to the first server and a query
	// to each of eight.
	gatherTimeout = 2 * time.Second
	// failingGatherTimeout applies after a gathering without a response, so that
	// blocked STUN does not add gatherTimeout to every rendezvous. Classification
	// keeps trying every server meanwhile.
	failingGatherTimeout = 600 * time.Millisecond
)

// Addresses are the addresses at which one socket may be reachable.
type Addresses struct {
	// Local are the source addresses of the default routes.
	Local []netip.AddrPort
	// Mapped is what a STUN server observed. It is zero if none responded.
	Mapped netip.AddrPort
	// Forwarded is the public address of a ForwardedPort, or zero.
	Forwarded netip.AddrPort
	// ExpectedPort is the socket's public port if its router preserves or forwards it.
	ExpectedPort uint16
	// IsTranslated reports whether a NAT changed the address.
	IsTranslated bool
	// IsIPv6Only means that the host reaches no IPv4 address, even through NAT64.
	IsIPv6Only bool
}

// Gather finds the addresses of socket in one STUN round trip.
func (d *Discoverer) Gather(ctx context.Context, socket *stunsocket.Socket) (addresses Addresses) {
	local := d.findLocalAddresses()
	for _, address := range []netip.Addr{local.ipv4, local.ipv6} {
		if address.IsValid() {
			addresses.Local = append(addresses.Local, netip.AddrPortFrom(address, socket.GetAddress().Port()))
		}
	}
	forwarded := d.forwardedPort.Load()
	isForwarded := forwarded != nil && forwarded.Socket.GetAddress() == socket.GetAddress()
	if addresses.ExpectedPort = socket.GetAddress().Port(); isForwarded {
		addresses.ExpectedPort = forwarded.ExternalPort
	}
	timeout := gatherTimeout
	if d.IsSTUNFailing() {
		timeout = failingGatherTimeout
	}
	queryContext, cancel := context.WithTimeout(ctx, d.scaleTimeout(timeout))
	defer cancel()
	if bindings := d.queryServers(queryContext, socket, 1, func([]binding) bool { return true }); len(bindings) > 0 {
		addresses.Mapped, addresses.IsTranslated = bindings[0].mapped, d.isTranslated(socket, bindings[0])
		if isForwarded {
			addresses.Forwarded = netip.AddrPortFrom(addresses.Mapped.Addr(), forwarded.ExternalPort)
		}
		d.retestAfterOutage()
	} else if ctx.Err() == nil {
		d.mutex.Lock()
		if !d.isSTUNFailing && d.lastResponseTime > 0 {
			signal(d.retest) // A classification waits longer, and finds a round trip that has grown.
		}
		d.isSTUNFailing = true
		d.mutex.Unlock()
	}
	addresses.IsIPv6Only = !addresses.Mapped.Addr().Is4() && d.IsIPv6Only()
	return addresses
}

// IsSTUNFailing reports whether a Gather has got no response, and no server has responded since.
func (d *Discoverer) IsSTUNFailing() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isSTUNFailing
}

// RestoreGatherTimeout gives the next Gather its full timeout. A host that does not Run needs
// it to find a round trip above failingGatherTimeout.
func (d *Discoverer) RestoreGatherTimeout() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isSTUNFailing = false
}

func (d *Discoverer) isTranslated(socket *stunsocket.Socket, b binding) bool {
	return b.mapped != netip.AddrPortFrom(stunsocket.FindSourceAddress(d.config.Network, b.server), socket.GetAddress().Port())
}

// localAddresses are the source addresses of the default routes; zero if absent.
type localAddresses struct {
	ipv4, ipv6 netip.Addr
}

// FindLocalIPv4 returns the source address of the IPv4 default route, or the zero Addr. It sends no packet.
func (d *Discoverer) FindLocalIPv4() netip.Addr { return d.findLocalAddresses().ipv4 }

// findLocalAddresses looks up the routes to two documentation addresses.
func (d *Discoverer) findLocalAddresses() localAddresses {
	return localAddresses{
		ipv4: stunsocket.FindSourceAddress(d.config.Network, netip.MustParseAddrPort("192.0.2.1:9")),
		ipv6: stunsocket.FindSourceAddress(d.config.Network, netip.MustParseAddrPort("[3fff::1]:9")),
	}
}
