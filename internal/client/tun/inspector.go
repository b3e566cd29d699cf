package tun

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// firstSYNTimeout exceeds the 3 s after which the slowest systems first repeat a SYN. Each further interval is at most
	// twice the last. synBackoffPercent and synSlack add the coarseness of the kernel's timers.
	firstSYNTimeout   = 4 * time.Second
	synBackoffPercent = 225
	synSlack          = time.Second
)

// segmentInspector reads from applications' TCP segments what the stack does not report. It is safe for concurrent use.
type segmentInspector struct {
	// mutex guards the fields below.
	mutex       sync.Mutex
	connections map[stack.TransportEndpointID]*peerState
	// handshakes holds the last SYN of each connection until that is watched.
	handshakes *simplelru.LRU[stack.TransportEndpointID, handshake]
}

// handshake is what the SYNs of one connection show.
type handshake struct {
	windowScale    int
	sequenceNumber uint32
	// The application has given up unless it repeats the SYN of lastTime before expiry.
	lastTime, expiry time.Time
}

// peerState is what a segmentInspector knows of one application's socket. It is safe for concurrent use.
type peerState struct {
	// mutex guards the fields below.
	mutex sync.Mutex
	// wasAborted is set by a reset with the ACK flag. The one with which a kernel answers a keepalive for an
	// expired socket has none (RFC 9293, section 3.10.7.1), but the stack reports both alike.
	wasAborted  bool
	windowScale int
	// firstEdge and lastEdge are the sequence numbers at which the receive window ended.
	hasEdge             bool
	firstEdge, lastEdge uint32
	window              int
}

func (p *peerState) WasAborted() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.wasAborted
}

func (p *peerState) GetWindowEdge() uint32 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastEdge - p.firstEdge
}

// getWindow returns 0 before the first segment.
func (p *peerState) getWindow() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.window
}

func (p *peerState) recordAcknowledgement(segment header.TCP) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wasAborted = p.wasAborted || segment.Flags().Contains(header.TCPFlagRst)
	p.window = int(segment.WindowSize()) << p.windowScale
	p.lastEdge = segment.AckNumber() + uint32(p.window)
	if !p.hasEdge {
		p.hasEdge, p.firstEdge = true, p.lastEdge
	}
}

func newSegmentInspector() *segmentInspector {
	handshakes, _ := simplelru.NewLRU[stack.TransportEndpointID, handshake](2*maxPendingConnections, nil) // It fails only for a size below 1.
	return &segmentInspector{connections: map[stack.TransportEndpointID]*peerState{}, handshakes: handshakes}
}

func (i *segmentInspector) watchConnection(endpointID stack.TransportEndpointID, peer *peerState) (stopWatching func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	completed, _ := i.handshakes.Peek(endpointID)
	peer.windowScale = completed.windowScale
	i.handshakes.Remove(endpointID)
	i.connections[endpointID] = peer
	return func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		if i.connections[endpointID] == peer {
			delete(i.connections, endpointID)
		}
	}
}

// inspectPacket must see an IP packet before the stack does.
func (i *segmentInspector) inspectPacket(data []byte) {
	var endpointID stack.TransportEndpointID
	var segment header.TCP
	if packet := header.IPv4(data); packet.IsValid(len(data)) && packet.TransportProtocol() == header.TCPProtocolNumber {
		endpointID.LocalAddress, endpointID.RemoteAddress, segment = packet.DestinationAddress(), packet.SourceAddress(), packet.Payload()
	} else if packet := header.IPv6(data); packet.IsValid(len(data)) && packet.TransportProtocol() == header.TCPProtocolNumber {
		endpointID.LocalAddress, endpointID.RemoteAddress, segment = packet.DestinationAddress(), packet.SourceAddress(), packet.Payload()
	}
	if len(segment) < header.TCPMinimumSize || segment.DataOffset() < header.TCPMinimumSize || int(segment.DataOffset()) > len(segment) {
		return
	}
	endpointID.LocalPort, endpointID.RemotePort = segment.DestinationPort(), segment.SourcePort()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if segment.Flags().Contains(header.TCPFlagSyn) {
		i.recordSYN(endpointID, segment)
	} else if peer := i.connections[endpointID]; peer != nil && segment.Flags().Contains(header.TCPFlagAck) {
		peer.recordAcknowledgement(segment)
	}
}

// recordSYN needs the mutex.
func (i *segmentInspector) recordSYN(endpointID stack.TransportEndpointID, segment header.TCP) {
	now, timeout := time.Now(), firstSYNTimeout
	if previous, isKnown := i.handshakes.Peek(endpointID); isKnown && previous.sequenceNumber == segment.SequenceNumber() {
		timeout = max(timeout, now.Sub(previous.lastTime)*synBackoffPercent/100+synSlack)
	}
	i.handshakes.Add(endpointID, handshake{max(header.ParseSynOptions(segment.Options(), false).WS, 0), segment.SequenceNumber(), now, now.Add(timeout)})
}

// waitForSYNExpiry reports true once the application has stopped repeating its SYN, and false if ctx ends first.
// A socket that is closed during its handshake sends nothing, so there is no other sign.
func (i *segmentInspector) waitForSYNExpiry(ctx context.Context, endpointID stack.TransportEndpointID) bool {
	for remaining := firstSYNTimeout; remaining > 0; {
		if backoff.Sleep(ctx, remaining) != nil {
			return false
		}
		i.mutex.Lock()
		last, _ := i.handshakes.Peek(endpointID)
		i.mutex.Unlock()
		remaining = time.Until(last.expiry)
	}
	return true
}
