package tun

import (
	"context"
	"math"
	"sync"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/transport/session"
)

var (
	endpointIDv4 = stack.TransportEndpointID{LocalAddress: destinationIP, LocalPort: 80, RemoteAddress: applicationIP, RemotePort: 1000}
	endpointIDv6 = stack.TransportEndpointID{LocalAddress: tcpip.AddrFrom16([16]byte{0x20}), LocalPort: 80, RemoteAddress: tcpip.AddrFrom16([16]byte{0xfd}), RemotePort: 1000}
)

func encodeEmptySegment(endpointID stack.TransportEndpointID, flags header.TCPFlags) []byte {
	segment := make(header.TCP, header.TCPMinimumSize)
	segment.Encode(&header.TCPFields{SrcPort: endpointID.RemotePort, DstPort: endpointID.LocalPort, DataOffset: header.TCPMinimumSize, Flags: flags})
	if endpointID.LocalAddress.Len() == header.IPv4AddressSize {
		return encodeIPv4(header.IPv4Fields{Protocol: uint8(header.TCPProtocolNumber)}, segment)
	}
	packet := header.IPv6(append(make([]byte, header.IPv6MinimumSize), segment...))
	packet.Encode(&header.IPv6Fields{PayloadLength: header.TCPMinimumSize, TransportProtocol: header.TCPProtocolNumber, SrcAddr: endpointID.RemoteAddress, DstAddr: endpointID.LocalAddress})
	return packet
}

func TestOnlyAResetWithAnACKFlagIsAnAbort(t *testing.T) {
	for _, endpointID := range []stack.TransportEndpointID{endpointIDv4, endpointIDv6} {
		for flags, isAbortExpected := range map[header.TCPFlags]bool{header.TCPFlagAck: false, header.TCPFlagRst: false, header.TCPFlagRst | header.TCPFlagAck: true} {
			link, otherID := connectApplication(t).link, endpointID
			otherID.RemotePort++
			var previous, local, other localConn
			stopWatchingPrevious := link.inspector.watchConnection(endpointID, &previous.peerState)
			link.inspector.watchConnection(endpointID, &local.peerState)
			link.inspector.watchConnection(otherID, &other.peerState)
			stopWatchingPrevious()
			link.injectPacket(encodeEmptySegment(endpointID, flags))
			if local.WasAborted() != isAbortExpected || other.WasAborted() {
				t.Errorf("%v, flags %v: WasAborted is %v, and %v for another port, expected %v and false", endpointID, flags, local.WasAborted(), other.WasAborted(), isAbortExpected)
			}
		}
	}
}

// idleStream has no data until ctx ends. It calls onRead at each Read.
type idleStream struct {
	proxy.Stream
	ctx    context.Context
	onRead func()
}

func (s idleStream) Read([]byte) (int, error) {
	s.onRead()
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

func (s idleStream) Context() context.Context  { return s.ctx }
func (idleStream) Drain(context.Context) error { return nil }
func (idleStream) CloseRead()                  {}
func (idleStream) CloseWrite() error           { return nil }
func (idleStream) Close() error                { return nil }
func (idleStream) Reset(session.Code)          {}

func TestSplicedConnectionIsWatchedForAnAbort(t *testing.T) {
	application := connectApplication(t)
	s := &server{ctx: t.Context(), inspector: newSegmentInspector()}
	application.link.inspector = s.inspector
	streamContext, endStream := context.WithCancel(t.Context())
	spliceStarted := make(chan struct{})
	var handler sync.WaitGroup
	handler.Go(func() {
		s.spliceConnection(application.local, idleStream{ctx: streamContext, onRead: sync.OnceFunc(func() { close(spliceStarted) })})
	})
	<-spliceStarted
	application.sendSegment(header.TCPFlagRst|header.TCPFlagAck, 1, application.firstNumber)
	if !application.local.WasAborted() {
		t.Error("WasAborted is false after the application's reset")
	}
	endStream()
	handler.Wait()
	if len(s.inspector.connections) > 0 {
		t.Error("the connection is still watched after its splice has ended")
	}
}

func FuzzInspectPacket(f *testing.F) {
	f.Add(encodeEmptySegment(endpointIDv4, header.TCPFlagRst|header.TCPFlagAck))
	f.Add(encodeEmptySegment(endpointIDv6, header.TCPFlagRst|header.TCPFlagAck))
	f.Fuzz(func(t *testing.T, data []byte) {
		inspector := newSegmentInspector()
		var local localConn
		inspector.watchConnection(endpointIDv4, &local.peerState)
		if inspector.inspectPacket(data); local.WasAborted() && header.IPv4(data).SourceAddress() != applicationIP {
			t.Error("a packet from another address aborted the connection")
		}
	})
}

func TestWindowEdgeUsesTheScaleOfTheSYN(t *testing.T) {
	const scale, firstNumber = 7, math.MaxUint32 - 10
	inspector := newSegmentInspector()
	inspectSegment := func(fields header.TCPFields, options ...byte) {
		segment := header.TCP(append(make([]byte, header.TCPMinimumSize), options...))
		fields.SrcPort, fields.DstPort, fields.DataOffset = endpointIDv4.RemotePort, endpointIDv4.LocalPort, uint8(len(segment))
		segment.Encode(&fields)
		inspector.inspectPacket(encodeIPv4(header.IPv4Fields{Protocol: uint8(header.TCPProtocolNumber)}, segment))
	}
	inspectSegment(header.TCPFields{Flags: header.TCPFlagSyn}, header.TCPOptionNOP, header.TCPOptionWS, header.TCPOptionWSLength, scale)
	var peer peerState
	inspector.watchConnection(endpointIDv4, &peer)
	inspectSegment(header.TCPFields{Flags: header.TCPFlagAck, AckNum: firstNumber, WindowSize: 500})
	inspectSegment(header.TCPFields{Flags: header.TCPFlagAck, AckNum: 989, WindowSize: 600})
	if actual, expected := peer.GetWindowEdge(), uint32(1000+100<<scale); actual != expected {
		t.Errorf("the window has advanced by %d bytes, expected %d", actual, expected)
	}
}
