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
	stream, err := c.openStream(ctx, session.DatagramDestination)
	if err != nil {
		return nil, err
	}
	return udp.NewPacketConn(stream), nil
}
