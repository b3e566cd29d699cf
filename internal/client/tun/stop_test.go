package tun

import (
	"context"
	"testing"
	"time"

	wireguardtun "golang.zx2c4.com/wireguard/tun"
	"golang.zx2c4.com/wireguard/tun/tuntest"
	"gvisor.dev/gvisor/pkg/tcpip/faketime"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestStopResetsAConnectionWhoseLastACKIsQueued(t *testing.T) {
	s := server{buffers: getHostBufferSizes()}
	a := &scriptedApplication{ctx: t.Context(), link: &deviceLink{Endpoint: channel.New(100, MTU, ""), inspector: newSegmentInspector()}}
	if err := s.createStack(a.link.Endpoint, faketime.NewManualClock()); err != nil {
		t.Fatal(err)
	}
	defer s.stack.Destroy()
	s.handlers.Add(1)
	s.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s.stack, 0, 1, func(request *tcp.ForwarderRequest) {
		defer s.handlers.Done()
		if local, err := s.acceptConnection(request); err == nil {
			_, _ = local.Read(make([]byte, 1))
		}
	}).HandlePacket)
	a.sendSegment(header.TCPFlagSyn, 0, 0)
	synNumber, _ := a.readSegment(t)

	stopped, markStopped := context.WithCancel(t.Context())
	go func() {
		defer markStopped()
		s.abortHandlers(time.Now().Add(time.Hour))
	}()
	select {
	case <-stopped.Done():
		t.Fatal("the stop ended during the handshake, so the application gets no reset")
	case <-time.After(100 * time.Millisecond):
	}
	a.sendSegment(header.TCPFlagAck, 1, synNumber+1)
	<-stopped.Done()
	packet := a.link.Read()
	if packet == nil {
		t.Fatal("the stack sent no reset")
	}
	defer packet.DecRef()
	if segment := header.TCP(packet.TransportHeader().Slice()); !segment.Flags().Contains(header.TCPFlagRst) || segment.SequenceNumber() != synNumber+1 {
		t.Errorf("the stack sent flags %v at %d, expected a reset at %d", segment.Flags(), segment.SequenceNumber(), synNumber+1)
	}
}

// hookedDevice calls beforeClose at the start of Close.
type hookedDevice struct {
	wireguardtun.Device
	beforeClose func()
}

func (d hookedDevice) Close() error {
	d.beforeClose()
	return d.Device.Close()
}

func TestStopEndsWhileIPv6FragmentsArrive(t *testing.T) {
	// The payload is the header of a first fragment of UDP, and 8 bytes.
	const payload = "\x11\x00\x00\x01\x00\x00\x00\x01" + "\x03\xe8\x00\x09\x00\x10\x00\x00"
	fragment := header.IPv6(append(make([]byte, header.IPv6MinimumSize), payload...))
	fragment.Encode(&header.IPv6Fields{PayloadLength: uint16(len(payload)), TransportProtocol: header.IPv6FragmentHeader, SrcAddr: endpointIDv6.RemoteAddress, DstAddr: endpointIDv6.LocalAddress})
	device, done := tuntest.NewChannelTUN(), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	go func() {
		done <- Serve(ctx, hookedDevice{device.TUN(), func() { device.Outbound <- fragment }}, struct{ Tunnel }{}, newTestOptions())
	}()
	require.WaitUntil(t, 20*time.Second, "Serve has returned", func() bool { return len(done) > 0 })
	require.NoError(t, <-done)
}
