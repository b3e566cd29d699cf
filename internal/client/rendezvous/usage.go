package rendezvous

import (
	"context"
	"net"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/signaling"
)

// udpHeaderSize is the IPv4 and UDP headers, which a mobile operator bills too.
const udpHeaderSize = 28

// Usage counts every UDP packet with its headers, the bytes of TCP connections to relays, and signaling
// messages and the standby's datagrams without their TLS and HTTP framing.
type Usage struct {
	BytesSent, BytesReceived atomic.Int64
}

type meteredNetwork struct {
	stunsocket.Network
	usage *Usage
}

func (n meteredNetwork) ListenPacket(network, address string) (net.PacketConn, error) {
	conn, err := n.Network.ListenPacket(network, address)
	if err != nil {
		return nil, err
	}
	return meteredPacketConn{conn, n.usage}, nil
}

type meteredPacketConn struct {
	net.PacketConn
	usage *Usage
}

func (c meteredPacketConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, address, err := c.PacketConn.ReadFrom(buffer)
	if err == nil {
		c.usage.BytesReceived.Add(int64(size + udpHeaderSize))
	}
	return size, address, err
}

func (c meteredPacketConn) WriteTo(packet []byte, address net.Addr) (int, error) {
	size, err := c.PacketConn.WriteTo(packet, address)
	if err == nil {
		c.usage.BytesSent.Add(int64(size + udpHeaderSize))
	}
	return size, err
}

type meteredConn struct {
	net.Conn
	usage *Usage
}

func (c meteredConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.usage.BytesReceived.Add(int64(size))
	return size, err
}

func (c meteredConn) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	c.usage.BytesSent.Add(int64(size))
	return size, err
}

// NetConn lets the carrier set options of the system's socket.
func (c meteredConn) NetConn() net.Conn { return c.Conn }

type meteredTransport struct {
	signaling.Transport
	usage *Usage
}

func (t meteredTransport) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	metered := request
	metered.Validate = func(reply []byte) error {
		t.usage.BytesSent.Add(int64(len(request.Body)))
		t.usage.BytesReceived.Add(int64(len(reply)))
		return request.Validate(reply)
	}
	return t.Transport.Post(ctx, metered)
}
