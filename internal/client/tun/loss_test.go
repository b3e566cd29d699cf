package tun

import (
	"context"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/faketime"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"pathfrost.org/pathfrost/test/testutil/require"
)

const testSegmentSize = 1000

// scriptedApplication is the other end of local, on a manual clock. It offers SACK and no timestamps.
type scriptedApplication struct {
	ctx   context.Context
	clock *faketime.ManualClock
	link  *deviceLink
	local *localConn
	// firstNumber is the sequence number of the first byte that local writes.
	firstNumber uint32
}

func connectApplication(t *testing.T) *scriptedApplication {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	s := server{buffers: getHostBufferSizes()}
	a := &scriptedApplication{ctx: ctx, clock: faketime.NewManualClock(), link: &deviceLink{Endpoint: channel.New(100, MTU, ""), inspector: newSegmentInspector()}}
	if err := s.createStack(a.link.Endpoint, a.clock); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.stack.Destroy)
	accepted := make(chan *localConn, 1)
	s.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s.stack, 0, 1, func(request *tcp.ForwarderRequest) {
		local, _ := s.acceptConnection(request)
		accepted <- local
	}).HandlePacket)
	a.sendSegment(header.TCPFlagSyn, 0, 0, header.TCPOptionMSS, 4, testSegmentSize>>8, testSegmentSize&0xff, header.TCPOptionSACKPermitted, 2, header.TCPOptionNOP, header.TCPOptionNOP)
	synNumber, _ := a.readSegment(t)
	a.firstNumber = synNumber + 1
	a.sendSegment(header.TCPFlagAck, 1, a.firstNumber)
	a.local = <-accepted
	t.Cleanup(a.local.Abort)
	return a
}

func (a *scriptedApplication) sendSegment(flags header.TCPFlags, sequenceNumber, ackNumber uint32, options ...byte) {
	segment := header.TCP(append(make([]byte, header.TCPMinimumSize), options...))
	segment.Encode(&header.TCPFields{SrcPort: 1000, DstPort: 80, SeqNum: sequenceNumber, AckNum: ackNumber, DataOffset: uint8(len(segment)), Flags: flags, WindowSize: 60_000})
	segment.SetChecksum(^segment.CalculateChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, applicationIP, destinationIP, uint16(len(segment)))))
	a.link.injectPacket(encodeIPv4(header.IPv4Fields{Protocol: uint8(header.TCPProtocolNumber)}, segment))
}

func (a *scriptedApplication) readSegment(t *testing.T) (sequenceNumber, length uint32) {
	t.Helper()
	packet := a.link.ReadContext(a.ctx)
	if packet == nil {
		t.Fatal("the stack stopped sending")
	}
	defer packet.DecRef()
	return header.TCP(packet.TransportHeader().Slice()).SequenceNumber(), uint32(packet.Data().Size())
}

// The clock stops at the first retransmission that arrives.
func TestLostWindowIsResentAfterOneTimeout(t *testing.T) {
	const size = 9000
	a := connectApplication(t)
	_, err := a.local.Write(make([]byte, size))
	require.NoError(t, err)
	a.clock.Advance(2 * time.Second)
	for a.link.Drain(); a.link.NumQueued() == 0 && a.ctx.Err() == nil; {
		a.clock.Advance(100 * time.Millisecond)
	}
	for receivedCount := uint32(0); receivedCount < size; {
		if number, length := a.readSegment(t); number == a.firstNumber+receivedCount {
			receivedCount += length
		}
		a.sendSegment(header.TCPFlagAck, 1, a.firstNumber+receivedCount)
	}
}

func TestRepeatedLossNeitherDelaysNorEndsRetransmissions(t *testing.T) {
	a := connectApplication(t)
	_, err := a.local.Write(make([]byte, testSegmentSize))
	require.NoError(t, err)
	for elapsed := time.Duration(0); elapsed < 15*time.Minute; elapsed += time.Second {
		a.link.Drain()
		if a.clock.Advance(time.Second); a.link.NumQueued() == 0 || !a.local.IsConnected() {
			t.Fatalf("after %v of loss, the stack resent nothing for 1 s", elapsed)
		}
	}
}
