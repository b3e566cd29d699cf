package scale

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

// symmetricQueueLength is about the packets that a default socket buffer holds.
const symmetricQueueLength = 128

// peerNetwork is one client's or relay's home router, on the host's real sockets.
type peerNetwork struct {
	stunsocket.HostNetwork
	class nat.Class
	// isBlackholed drops all UDP and signaling traffic from then on.
	isBlackholed atomic.Bool
	// onPacket, if set, is called with the remote address of each packet.
	onPacket func(remote netip.AddrPort, size int)

	// mutex guards openPorts.
	mutex     sync.Mutex
	openPorts map[uint16]bool
}

func newPeerNetwork(class nat.Class) *peerNetwork {
	return &peerNetwork{class: class, openPorts: map[uint16]bool{}}
}

// listOpenPorts returns the UDP ports by which others know this peer.
func (n *peerNetwork) listOpenPorts() (ports []uint16) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for port := range n.openPorts {
		ports = append(ports, port)
	}
	return ports
}

func (n *peerNetwork) ListenPacket(network, address string) (net.PacketConn, error) {
	socket, err := n.openSocket(network, address)
	if err != nil {
		return nil, err
	}
	if n.class != nat.Symmetric {
		return socket, nil
	}
	return &symmetricSocket{
		filteredSocket: socket, mappings: map[netip.AddrPort]*filteredSocket{},
		packets: make(chan packet, symmetricQueueLength), closed: make(chan struct{}),
	}, nil
}

func (n *peerNetwork) openSocket(network, address string) (*filteredSocket, error) {
	conn, err := net.ListenPacket(network, address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.openPorts[stunsocket.ToAddrPort(conn.LocalAddr()).Port()] = true
	return &filteredSocket{PacketConn: conn, network: n}, nil
}

// filteredSocket is one NAT mapping. Unless the class is open, it admits only
// addresses and ports that it has sent to.
type filteredSocket struct {
	net.PacketConn
	network *peerNetwork
	// destinations is a set of netip.AddrPort.
	destinations sync.Map
}

func (s *filteredSocket) WriteTo(data []byte, address net.Addr) (int, error) {
	if s.network.isBlackholed.Load() {
		return len(data), nil
	}
	remote := stunsocket.ToAddrPort(address)
	if _, isKnown := s.destinations.Load(remote); !isKnown {
		s.destinations.Store(remote, nil)
	}
	if s.network.onPacket != nil {
		s.network.onPacket(remote, len(data))
	}
	return s.PacketConn.WriteTo(data, address)
}

func (s *filteredSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, address, err := s.PacketConn.ReadFrom(buffer)
		if err != nil {
			return size, address, err
		}
		remote := stunsocket.ToAddrPort(address)
		if _, isKnown := s.destinations.Load(remote); s.network.isBlackholed.Load() || (!isKnown && s.network.class != nat.Open) {
			continue
		}
		if s.network.onPacket != nil {
			s.network.onPacket(remote, size)
		}
		return size, address, nil
	}
}

func (s *filteredSocket) Close() error {
	s.network.mutex.Lock()
	delete(s.network.openPorts, stunsocket.ToAddrPort(s.LocalAddr()).Port())
	s.network.mutex.Unlock()
	return s.PacketConn.Close()
}

type packet struct {
	data   []byte
	source net.Addr
}

// symmetricSocket uses another port for each destination. The embedded socket
// only supplies the local address.
type symmetricSocket struct {
	*filteredSocket
	packets chan packet
	closed  chan struct{}

	// mutex guards mappings, which is nil after Close.
	mutex    sync.Mutex
	mappings map[netip.AddrPort]*filteredSocket
}

func (s *symmetricSocket) WriteTo(data []byte, address net.Addr) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mappings == nil {
		return 0, net.ErrClosed
	}
	remote := stunsocket.ToAddrPort(address)
	if s.mappings[remote] == nil {
		mapping, err := s.network.openSocket("udp", stunsocket.AnyAddress)
		if err != nil {
			return 0, err
		}
		s.mappings[remote] = mapping
		go s.receivePackets(mapping)
	}
	return s.mappings[remote].WriteTo(data, address)
}

func (s *symmetricSocket) receivePackets(mapping *filteredSocket) {
	buffer := make([]byte, stunsocket.MaxPacketSize)
	for {
		size, source, err := mapping.ReadFrom(buffer)
		if err != nil {
			return
		}
		select {
		case s.packets <- packet{bytes.Clone(buffer[:size]), source}:
		default:
		}
	}
}

func (s *symmetricSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case received := <-s.packets:
		return copy(buffer, received.data), received.source, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *symmetricSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mappings == nil {
		return net.ErrClosed
	}
	for _, mapping := range s.mappings {
		_ = mapping.Close()
	}
	s.mappings = nil
	close(s.closed)
	return s.filteredSocket.Close()
}

// dialFront opens a signaling connection that a blackhole silences without
// closing it, so that the broker keeps holding the relay's poll.
func (n *peerNetwork) dialFront(ctx context.Context, network, address string) (net.Conn, error) {
	if n.isBlackholed.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return silenceableConn{conn, n}, nil
}

type silenceableConn struct {
	net.Conn
	network *peerNetwork
}

func (c silenceableConn) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.network.isBlackholed.Load() {
			return size, err
		}
	}
}

func (c silenceableConn) Write(data []byte) (int, error) {
	if c.network.isBlackholed.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c silenceableConn) Close() error {
	if c.network.isBlackholed.Load() {
		time.AfterFunc(blackholeDuration, func() { _ = c.Conn.Close() })
		return nil
	}
	return c.Conn.Close()
}
