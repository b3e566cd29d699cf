package direct

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// maxPeers bounds the destinations that a flow remembers.
	maxPeers = 256
	// maxExtraSockets bounds the sockets of all flows for lookups, and for further names of one address.
	maxExtraSockets = 1024
)

type datagram struct {
	address udp.Address
	payload []byte
}

// packetConn behaves as a flow of the tunnel: a write never blocks, and only its destinations can reply. It has no deadlines.
type packetConn struct {
	router   *Router
	flow     *egress.Flow
	received chan datagram
	// ctx ends with the error of further reads.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// ListenPacket opens a UDP flow that drops datagrams unless IsDirect. Its addresses are udp.Address values.
// Its reads fail once the list no longer covers one of its destinations.
func (r *Router) ListenPacket(context.Context) (net.PacketConn, error) { return r.openFlow(), nil }

func (r *Router) openFlow() *packetConn {
	c := &packetConn{router: r, received: make(chan datagram)}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.flow = egress.NewFlow(c.ctx, flowHost{c}, maxPeers, r.heldBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flows[c] = struct{}{}
	return c
}

func (c *packetConn) WriteTo(payload []byte, destination net.Addr) (int, error) {
	address, err := udp.FromNetAddr(destination)
	if err != nil {
		return 0, err
	}
	c.flow.SendDatagram(address, payload)
	return len(payload), nil
}

func (c *packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case next := <-c.received:
		return copy(buffer, next.payload), next.address, nil
	case <-c.ctx.Done():
		return 0, nil, context.Cause(c.ctx)
	}
}

// deliverDatagram waits for ReadFrom.
func (c *packetConn) deliverDatagram(source udp.Address, payload []byte) error {
	select {
	case c.received <- datagram{source, slices.Clone(payload)}:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

func (c *packetConn) Close() error {
	c.cancel(net.ErrClosed)
	c.flow.Close()
	c.router.mutex.Lock()
	defer c.router.mutex.Unlock()
	delete(c.router.flows, c)
	return nil
}

func (*packetConn) LocalAddr() net.Addr              { return udp.Address{} }
func (*packetConn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*packetConn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*packetConn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

// flowHost implements egress.FlowHost. It limits no rate, since the datagrams are the user's own.
type flowHost struct{ *packetConn }

func (h flowHost) Resolve(ctx context.Context, address udp.Address) (egress.Destination, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return h.router.resolveTargets(ctx, address)
}

func (h flowHost) CanRouteTo(address netip.Addr) bool { return h.router.canRouteTo(address) }

func (h flowHost) GetRules() egress.Rules { return h.router.rules.Load() }

func (h flowHost) AcquireLookupSockets() (release func(), isAdmitted bool) {
	return h.acquireSockets(egress.LookupSocketCount)
}

func (h flowHost) acquireSockets(count int64) (release func(), isAdmitted bool) {
	if !h.router.extraSockets.TryAcquire(count) {
		return func() {}, false
	}
	return func() { h.router.extraSockets.Release(count) }, true
}

func (h flowHost) AcquireExtraSocket() (release func(), isAdmitted bool) { return h.acquireSockets(1) }

func (h flowHost) OpenSocket(ctx context.Context, destination netip.Addr) (*net.UDPConn, error) {
	return egress.ListenUDP(ctx, netip.Addr{}, destination, h.router.control)
}

func (h flowHost) DeliverDatagram(source udp.Address, payload []byte) error {
	return h.deliverDatagram(source, payload)
}

func (flowHost) GetConsent(netip.AddrPort) *egress.Consent                      { return &egress.Consent{} }
func (flowHost) AllowNewPeer() bool                                             { return true }
func (flowHost) AllowDatagram(time.Time, netip.Addr, int, *egress.Consent) bool { return true }
func (flowHost) CountOutcome(egress.Outcome)                                    {}
