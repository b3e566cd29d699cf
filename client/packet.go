package client

import (
	"context"
	"net"

	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

// UDPAddr is a destination for WriteTo that may have a Name, which the exit resolves,
// in place of an IP. ReadFrom reports replies from it by that name.
type UDPAddr = udp.Address

// ListenPacket opens a UDP socket at the exit, whose address stays the same across
// relay changes. Only addresses that it has written to can reach it. The caller must
// close it, since it keeps relays in use as a connection does.
//
// A datagram has at most about 8,000 bytes. It is never resent, and is dropped without
// an error if the path is congested or the exit's policy denies it. The errors are
// those of DialContext, and of Conn once the session has broken.
func (c *Client) ListenPacket(ctx context.Context) (net.PacketConn, error) {
	return c.ListenPacketEarly(ctx, func(net.PacketConn) {})
}

// ListenPacketEarly is ListenPacket for a caller that has datagrams already, and saves a round trip.
// While the Client is connected, it passes sendEarly a socket that takes writes before the exit has
// answered. That socket must not be read or closed. If the open moves to another bridge, sendEarly
// gets another. sendEarly must not block.
func (c *Client) ListenPacketEarly(ctx context.Context, sendEarly func(pending net.PacketConn)) (net.PacketConn, error) {
	stream, err := c.openStreamEarly(ctx, session.DatagramDestination, func(pending *session.Stream) {
		// Without a path, the session would drop the datagrams that the caller still holds.
		if status, _ := c.manager.GetStatus(); status.State == StateConnected {
			sendEarly(udp.NewPacketConn(pending))
		}
	})
	if err != nil {
		return nil, err
	}
	return udp.NewPacketConn(stream), nil
}
