package tun

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/tun/tuntest"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/flowtable"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var applicationIP, destinationIP = tcpip.AddrFrom4([4]byte{172, 29, 254, 1}), tcpip.AddrFrom4([4]byte{9, 9, 9, 9})

// recordingTunnel opens flows that record what they are sent, and streams that do nothing.
type recordingTunnel struct {
	Tunnel
	sent  chan []byte
	flows chan *recordingFlow
	// dialStarted is closed by the only dial, which succeeds shortly after its cancellation.
	dialStarted chan struct{}
}

type recordingFlow struct {
	net.PacketConn
	sent, incoming chan []byte
	ctx            context.Context
}

func (t *recordingTunnel) ListenPacketEarly(ctx context.Context, _ func(net.PacketConn)) (net.PacketConn, error) {
	flow := &recordingFlow{sent: t.sent, incoming: make(chan []byte), ctx: ctx}
	t.flows <- flow
	return flow, nil
}

func (f *recordingFlow) WriteTo(payload []byte, _ net.Addr) (int, error) {
	f.sent <- payload
	return len(payload), nil
}

func (f *recordingFlow) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case payload := <-f.incoming:
		return copy(buffer, payload), net.UDPAddrFromAddrPort(netip.MustParseAddrPort("9.9.9.9:9")), nil
	case <-f.ctx.Done():
		return 0, nil, net.ErrClosed
	}
}

func (*recordingFlow) Close() error { return nil }

type unusedStream struct{ *client.Conn }

func (unusedStream) Reset(session.Code) {}

func (t *recordingTunnel) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	close(t.dialStarted)
	<-ctx.Done()
	time.Sleep(100 * time.Millisecond)
	return unusedStream{}, nil
}

func newTestOptions() Options { return Options{Routes: direct.NewRouter(&net.Dialer{})} }

// serveTestDevice discards what the stack sends. sendPacket returns once the stack has read packet.
func serveTestDevice(t *testing.T, tunnel *recordingTunnel) (sendPacket func([]byte), stop func()) {
	tunnel.sent, tunnel.flows = make(chan []byte, 2*flowtable.MaxFlows), make(chan *recordingFlow, 2*flowtable.MaxFlows)
	device, done := tuntest.NewChannelTUN(), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { done <- Serve(ctx, device.TUN(), tunnel, newTestOptions()) }()
	go func() {
		for {
			select {
			case <-device.Inbound:
			case <-t.Context().Done():
				return
			}
		}
	}()
	return func(packet []byte) { device.Outbound <- packet }, func() {
		cancel()
		select {
		case err := <-done:
			require.NoError(t, err)
		case <-time.After(20 * time.Second):
			t.Fatal("Serve had not returned 20 s after its context ended")
		}
	}
}

func encodeIPv4(fields header.IPv4Fields, payload []byte) []byte {
	packet := header.IPv4(append(make([]byte, header.IPv4MinimumSize), payload...))
	fields.TotalLength, fields.TTL, fields.SrcAddr, fields.DstAddr = uint16(len(packet)), 64, applicationIP, destinationIP
	packet.Encode(&fields)
	packet.SetChecksum(^packet.CalculateChecksum())
	return packet
}

// encodeUDP leaves the checksum out, as IPv4 allows.
func encodeUDP(sourcePort uint16, payload []byte) header.UDP {
	datagram := header.UDP(append(make([]byte, header.UDPMinimumSize), payload...))
	datagram.Encode(&header.UDPFields{SrcPort: sourcePort, DstPort: 9, Length: uint16(len(datagram))})
	return datagram
}

func splitIntoFragments(identifier uint16, datagram []byte) (fragments [][]byte) {
	const size = MTU - header.IPv4MinimumSize
	for offset := 0; offset < len(datagram); offset += size {
		fields := header.IPv4Fields{ID: identifier, Protocol: uint8(header.UDPProtocolNumber), FragmentOffset: uint16(offset)}
		if offset+size < len(datagram) {
			fields.Flags = header.IPv4FlagMoreFragments
		}
		fragments = append(fragments, encodeIPv4(fields, datagram[offset:min(offset+size, len(datagram))]))
	}
	return fragments
}

// listForwarded returns the datagrams that the tunnel gets before a marker that is sent now.
func (t *recordingTunnel) listForwarded(sendPacket func([]byte)) (payloads [][]byte) {
	const marker = "marker"
	sendPacket(splitIntoFragments(0, encodeUDP(1000, []byte(marker)))[0])
	for payload := <-t.sent; string(payload) != marker; payload = <-t.sent {
		payloads = append(payloads, payload)
	}
	return payloads
}

func TestLostFragmentsNeverAlterADatagram(t *testing.T) {
	var tunnel recordingTunnel
	sendPacket, stop := serveTestDevice(t, &tunnel)
	defer stop()
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 2000 {
		payload := bytes.Repeat([]byte{byte(index)}, 1+random.IntN(6000))
		expected := [][]byte{payload}
		// The identifier wraps after 200 datagrams.
		for _, fragment := range splitIntoFragments(uint16(index%200), encodeUDP(1000, payload)) {
			if random.IntN(10) == 0 {
				expected = nil
			} else {
				sendPacket(fragment)
			}
		}
		if actual := tunnel.listForwarded(sendPacket); !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("after datagram %d the tunnel got %d datagrams, expected %d and no altered byte", index, len(actual), len(expected))
		}
	}
}

func TestDatagramWithAWrongChecksumIsDropped(t *testing.T) {
	var tunnel recordingTunnel
	sendPacket, stop := serveTestDevice(t, &tunnel)
	defer stop()
	datagram := encodeUDP(1000, []byte("payload"))
	datagram.SetChecksum(^checksum.Checksum(datagram, header.PseudoHeaderChecksum(header.UDPProtocolNumber, applicationIP, destinationIP, datagram.Length())))
	sendPacket(splitIntoFragments(1, datagram)[0])
	datagram.Payload()[0]++
	sendPacket(splitIntoFragments(2, datagram)[0])
	if actual := tunnel.listForwarded(sendPacket); len(actual) != 1 || string(actual[0]) != "payload" {
		t.Errorf("the tunnel got %q, expected only the intact datagram", actual)
	}
}

func FuzzReassembledPacketIsValid(f *testing.F) {
	fragments := splitIntoFragments(1, encodeUDP(1000, make([]byte, 2000)))
	f.Add(fragments[0], fragments[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var r reassembler
		for _, input := range [][]byte{first, second} {
			if packet := r.addPacket(slices.Clone(input)); packet != nil && (!packet.IsValid(len(packet)) || packet.More() || packet.FragmentOffset() != 0) {
				t.Errorf("the result %x is invalid or a fragment", []byte(packet))
			}
		}
	})
}

func TestReceivingFlowOutlastsIdleOnes(t *testing.T) {
	var tunnel recordingTunnel
	sendPacket, stop := serveTestDevice(t, &tunnel)
	defer stop()
	sendPacket(splitIntoFragments(1, encodeUDP(1000, nil))[0])
	receiving := <-tunnel.flows
	for index := range uint16(flowtable.MaxFlows + 10) {
		select {
		case receiving.incoming <- []byte("sample"):
		case <-receiving.ctx.Done():
			t.Fatalf("the receiving flow ended after %d other sockets", index)
		}
		sendPacket(splitIntoFragments(1, encodeUDP(2000+index, nil))[0])
	}
}

func TestStopEndsAHandshakeThatBeginsAfterIt(t *testing.T) {
	tunnel := &recordingTunnel{dialStarted: make(chan struct{})}
	sendPacket, stop := serveTestDevice(t, tunnel)
	sendPacket(encodeSYN(1000))
	<-tunnel.dialStarted
	stop()
}

func TestFragmentedPingIsRecognized(t *testing.T) {
	for protocol, expected := range map[tcpip.TransportProtocolNumber]bool{header.ICMPv6ProtocolNumber: true, header.UDPProtocolNumber: false} {
		packet := header.IPv6(make([]byte, header.IPv6MinimumSize+header.IPv6FragmentHeaderSize))
		packet.SetNextHeader(header.IPv6FragmentHeader)
		packet[header.IPv6MinimumSize] = byte(protocol)
		if actual := isICMPv6(packet); actual != expected {
			t.Errorf("isICMPv6 is %t for a fragment of protocol %d", actual, protocol)
		}
	}
}
