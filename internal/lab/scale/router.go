package scale

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

// The peers of a host share its address, like the subscribers of one carrier-grade
// NAT. Each type of symmetric router has its own range of ports.
const (
	firstSequentialPort, sequentialPortCount = 10240, 14336
	firstBlockPort, blockPortCount           = 24576, 8192
	firstRandomPort, randomPortCount         = 32768, 32768
	// maxBindAttempts bounds the search for a port that no other peer uses.
	maxBindAttempts = 200
)

const (
	// socketQueueLength is about the packets that a default socket buffer holds.
	socketQueueLength = 128
)

var errMappingLimit = errors.New("the router's mapping limit is reached")

// peerNetwork is one client's or relay's router and link, on the host's real sockets.
// They apply to UDP, and the link also to the connections of dialOverLink and listenOverLink.
type peerNetwork struct {
	stunsocket.HostNetwork
	nat      scenario.NAT
	options  network.RouterOptions
	up, down *linkDirection
	// roundTrip is that of the link alone.
	roundTrip time.Duration
	// drawPort returns the next public port that a symmetric router tries.
	drawPort func() int
	// lacksUDP is set behind a router that passes no UDP.
	lacksUDP  bool
	udpBlocks []udpBlock
	// isBlackholed drops all traffic to clients and fronts from then on.
	isBlackholed atomic.Bool
	mappingCount atomic.Int32
	// onPacket, if set, is called with the remote address of each packet or TCP segment.
	onPacket func(remote netip.AddrPort, size int)

	// mutex guards openPorts.
	mutex     sync.Mutex
	openPorts map[uint16]bool
}

func (h *host) newPeerNetwork(cohort scenario.Cohort, router scenario.NAT, random *rand.Rand) *peerNetwork {
	link := cohort.Link.Draw(random, network.Link{})
	n := &peerNetwork{
		nat: router, lacksUDP: router.GetClass() == nat.Unknown, options: cohort.Router, openPorts: map[uint16]bool{}, roundTrip: 2 * link.Delay,
		drawPort: func() int { return firstRandomPort + rand.IntN(randomPortCount) },
		up:       newLinkDirection(link, network.Upstream, random), down: newLinkDirection(link, network.Downstream, random),
	}
	switch router.GetSymmetricType() {
	case network.SymmetricSequential:
		n.drawPort = func() int {
			backgroundFlowCount := int64(n.options.BackgroundFlowRate * max(0, time.Since(h.Start).Seconds()))
			return firstSequentialPort + int((h.sequentialFlowCount.Add(1)+backgroundFlowCount)%sequentialPortCount)
		}
	case network.SymmetricBlock:
		size := cmp.Or(n.options.BlockSize, network.DefaultBlockSize)
		first := firstBlockPort + random.IntN(blockPortCount/size)*size
		n.drawPort = func() int { return first + rand.IntN(size) }
	}
	return n
}

// Dial implements stunsocket.Network. It hides the host's IPv6 route, which need not
// reach the other hosts, so that peers gather no IPv6 candidate.
func (n *peerNetwork) Dial(_, address string) (net.Conn, error) {
	return n.HostNetwork.Dial("udp4", address)
}

// listOpenPorts returns the ports by which others know this peer.
func (n *peerNetwork) listOpenPorts() (ports []uint16) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for port := range n.openPorts {
		ports = append(ports, port)
	}
	return ports
}

// ListenPacket implements stunsocket.Network.
func (n *peerNetwork) ListenPacket(protocol, address string) (net.PacketConn, error) {
	conn, err := n.HostNetwork.ListenPacket(protocol, address)
	if err != nil {
		return nil, err
	}
	s := &natSocket{
		PacketConn: conn, network: n, mappings: map[netip.AddrPort]flow{},
		packets: make(chan packet, socketQueueLength), closed: make(chan struct{}),
	}
	if n.nat.GetClass() == nat.Symmetric {
		return s, conn.Close()
	}
	go s.receivePackets(conn, n.markOpen(conn))
	return s, nil
}

// openMapping returns a socket at the router's next public port.
func (n *peerNetwork) openMapping() (conn net.PacketConn, err error) {
	for range maxBindAttempts {
		if conn, err = n.HostNetwork.ListenPacket("udp", ":"+strconv.Itoa(n.drawPort())); err == nil {
			break
		}
	}
	return conn, err
}

func (n *peerNetwork) markOpen(conn net.PacketConn) (markClosed func()) {
	return n.markPortOpen(stunsocket.ToAddrPort(conn.LocalAddr()).Port())
}

func (n *peerNetwork) markPortOpen(port uint16) (markClosed func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.openPorts[port] = true
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.openPorts, port)
	}
}

type packet struct {
	data   []byte
	source net.Addr
}

// flow is a router's state for one socket and destination.
type flow struct {
	// public is nil if the port is outside the emulated range.
	public   net.PacketConn
	sendTime time.Time
}

// isOutsideEmulatedRange decides whether the mapping that firstPacket opens gets a port that the host
// has no room for. A real random router has twice randomPortCount ports, so without this a
// guess would be right twice as often. It applies only to mappings that are opened to be
// guessed, whose socket begins with an ICE check.
func (n *peerNetwork) isOutsideEmulatedRange(firstPacket []byte) bool {
	message, isSTUN := stunsocket.Decode(firstPacket)
	return n.nat.GetSymmetricType() == network.SymmetricRandom && isSTUN && message.Contains(stun.AttrUsername) && rand.IntN(nat.GuessPortCount) >= randomPortCount
}

// natSocket is a peer's socket behind its router. Behind a symmetric one, the
// embedded socket is closed and only supplies the local address. Deadlines have no effect.
type natSocket struct {
	net.PacketConn
	network *peerNetwork
	packets chan packet
	closed  chan struct{}

	// mutex guards mappings, which is indexed by destination. It is nil after Close.
	mutex    sync.Mutex
	mappings map[netip.AddrPort]flow
}

func (s *natSocket) findMapping(remote netip.AddrPort, data []byte) (net.PacketConn, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mappings == nil {
		return nil, net.ErrClosed
	} else if known, isKnown := s.mappings[remote]; isKnown {
		s.mappings[remote] = flow{known.public, time.Now()}
		return known.public, nil
	} else if limit := s.network.options.MappingLimit; limit > 0 && int(s.network.mappingCount.Load()) >= limit {
		return nil, errMappingLimit
	}
	mapping := s.PacketConn
	if len(s.mappings) == 0 && s.network.isOutsideEmulatedRange(data) {
		mapping = nil
	} else if s.network.nat.GetClass() == nat.Symmetric {
		var err error
		if mapping, err = s.network.openMapping(); err != nil {
			return nil, err
		}
		go s.receivePackets(mapping, s.network.markOpen(mapping))
	}
	s.mappings[remote] = flow{mapping, time.Now()}
	s.network.mappingCount.Add(1)
	return mapping, nil
}

func (s *natSocket) WriteTo(data []byte, address net.Addr) (int, error) {
	remote := stunsocket.ToAddrPort(address)
	mapping, err := s.findMapping(remote, data)
	if errors.Is(err, errMappingLimit) || (mapping == nil && err == nil) || s.network.dropsUDP() {
		return len(data), nil
	} else if err != nil {
		return 0, err
	}
	if s.network.onPacket != nil {
		s.network.onPacket(remote, len(data))
	}
	sent := bytes.Clone(data)
	s.network.up.send(len(sent), func() { _, _ = mapping.WriteTo(sent, net.UDPAddrFromAddrPort(remote)) }) // A failed write is a lost packet.
	return len(data), nil
}

// SetWriteDeadline does nothing, since WriteTo never blocks. On the embedded socket, the
// deadline would expire while the link delays a packet.
func (*natSocket) SetWriteDeadline(time.Time) error { return nil }

// isAdmitted applies the router's filter: an open one admits everything, and the
// others only what comes from an address and port that the mapping has recently sent to.
func (s *natSocket) isAdmitted(mapping net.PacketConn, remote netip.AddrPort) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.mappings[remote]
	isLive := known.public == mapping && time.Since(known.sendTime) < network.UDPTimeout
	return !s.network.dropsUDP() && (s.network.nat.GetClass() == nat.Open || isLive)
}

func (s *natSocket) receivePackets(mapping net.PacketConn, markClosed func()) {
	defer markClosed()
	buffer := make([]byte, stunsocket.MaxPacketSize)
	for {
		size, source, err := mapping.ReadFrom(buffer)
		if err != nil {
			return
		}
		remote := stunsocket.ToAddrPort(source)
		if !s.isAdmitted(mapping, remote) {
			continue
		}
		if s.network.onPacket != nil {
			s.network.onPacket(remote, size)
		}
		received := packet{bytes.Clone(buffer[:size]), source}
		s.network.down.send(size, func() {
			select {
			case s.packets <- received:
			default:
			}
		})
	}
}

func (s *natSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case received := <-s.packets:
		return copy(buffer, received.data), received.source, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *natSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mappings := s.mappings
	if mappings == nil {
		return net.ErrClosed
	}
	s.mappings = nil
	close(s.closed)
	// The link still holds the last packets, such as a relay's notice of its exit.
	s.network.up.runWhenDrained(func() {
		for _, mapping := range mappings {
			if mapping.public != nil {
				_ = mapping.public.Close()
			}
		}
		_ = s.PacketConn.Close()
	})
	mappingCount := int32(len(mappings))
	if s.network.options.MappingLimit > 0 {
		time.AfterFunc(network.UDPTimeout, func() { s.network.mappingCount.Add(-mappingCount) })
	}
	return nil
}
