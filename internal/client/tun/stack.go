// Package tun takes the IP packets of a whole device and carries their TCP, UDP and
// DNS through a client.
//
// gVisor's user-space stack accepts connections to every address. A TCP handshake
// completes only after the exit has connected, unless Options.IsOptimistic.
// Port 53 of every address is answered by
// the exit's resolver, so the configured name server never learns a name. Only a resolver that
// iterates or validates reaches its server, through the tunnel. Other protocols, and multicast, are dropped.
package tun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	wireguardtun "golang.zx2c4.com/wireguard/tun"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"

	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/flowtable"
)

const (
	// MTU is the one that the device must have.
	MTU = 1500
	// headroom precedes each packet, for the header that the device needs on some systems.
	headroom = 16
	nicID    = 1
	// maxTunnelDials is a session's stream limit. maxPendingConnections leaves room for direct routes and DNS
	// while those wait. Further SYNs are dropped, and repeated by the kernel.
	maxTunnelDials, maxPendingConnections = 1024, 1024 + 256
	// minRetransmissionTimeout exceeds the 40 ms for which Linux delays an acknowledgement.
	minRetransmissionTimeout = 50 * time.Millisecond
	// maxRetransmissionTimeout limits the backoff, because loss inside the host is no congestion.
	// It is also the interval of window probes.
	maxRetransmissionTimeout = 500 * time.Millisecond
	// maxRetransmissionCount ends a connection after 30 minutes of unanswered segments or window probes.
	maxRetransmissionCount = int(30 * time.Minute / maxRetransmissionTimeout)
	// stopHandshakeTimeout is how long a stop waits for the last ACK of a handshake.
	stopHandshakeTimeout = time.Second
)

// Tunnel is the part of a *client.Client that Serve uses.
type Tunnel interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	DialWithHello(ctx context.Context, address string, hello []byte) (net.Conn, error)
	ListenPacket(ctx context.Context) (net.PacketConn, error)
	ListenPacketEarly(ctx context.Context, sendEarly func(pending net.PacketConn)) (net.PacketConn, error)
	ExchangeDNS(ctx context.Context, network string, query []byte) ([]byte, error)
	ExchangeDNSAndDial(ctx context.Context, network string, query []byte) (response []byte, finishDial func(context.Context) (net.Conn, error), err error)
}

// Options says how a device's traffic leaves.
type Options struct {
	// Routes is required. Its sockets must bypass the device. A listed name gets a placeholder address,
	// which no other name shares.
	Routes *direct.Router
	// IsOptimistic saves two round trips, and tells applications of a failure only by a later reset. Every
	// name gets a placeholder at once, and a handshake with proxy.HTTPSPort completes before the dial.
	IsOptimistic bool
	// MaxConnections, unless 0, bounds the TCP connections with their pending dials. A further SYN gets a reset, unless it is for DNS.
	// A direct one counts for a quarter more, and may exceed the limit by a sixteenth.
	MaxConnections int

	// listSearchDomains is nil unless the device takes a Linux host.
	listSearchDomains func() ([]string, error)
}

// server is the user-space stack of one device.
type server struct {
	tunnel  Tunnel
	options Options
	stack   *stack.Stack
	buffers bufferSizes
	// ctx ends when Serve stops, and with it every handler.
	ctx context.Context
	// connectionWeight is what Options.MaxConnections bounds.
	connectionWeight atomic.Int64
	// dialSlots bounds the SYNs that wait for the tunnel.
	dialSlots chan struct{}
	// querySlots bounds the DNS queries in progress.
	querySlots chan struct{}
	// connectionQuerySlots bounds the pending DNS queries of all TCP connections.
	connectionQuerySlots chan struct{}
	// lookups is nil unless the device takes a Linux host.
	lookups          *ownLookups
	validatedDomains *lru.Cache[validatedDomain, struct{}]
	answers          *lru.Cache[string, cachedAnswer]
	placeholders     *direct.PlaceholderTable
	preconnects      preconnectTable
	// tunneledNames has the hashes, with nameSeed, of the unlisted names whose addresses were last asked for.
	tunneledNames *lru.Cache[uint64, struct{}]
	nameSeed      maphash.Seed
	// directFlows work while the tunnel does not.
	flows, directFlows *flowtable.Table
	// directPeers has the time of each one's last direct datagram.
	directPeers *lru.Cache[directPeer, time.Time]
	inspector   *segmentInspector

	// mutex guards isStopped, and orders additions to handlers before the wait for them.
	mutex     sync.Mutex
	isStopped bool
	handlers  sync.WaitGroup
}

// newServer leaves the stack to createStack.
func newServer(ctx context.Context, tunnel Tunnel, options Options, buffers bufferSizes, lookups *ownLookups) *server {
	s := &server{
		tunnel: tunnel, options: options, placeholders: options.Routes.OpenPlaceholders(), nameSeed: maphash.MakeSeed(), buffers: buffers, lookups: lookups, ctx: ctx, inspector: newSegmentInspector(),
		dialSlots: make(chan struct{}, maxTunnelDials), querySlots: make(chan struct{}, maxPendingQueries), connectionQuerySlots: make(chan struct{}, maxConnectionQueries),
	}
	s.validatedDomains, _ = lru.New[validatedDomain, struct{}](maxValidatedDomains) // Each fails only for a size below 1.
	s.tunneledNames, _ = lru.New[uint64, struct{}](maxTunneledNames)
	s.directPeers, _ = lru.New[directPeer, time.Time](maxDirectPeers)
	s.answers, _ = lru.New[string, cachedAnswer](maxCachedAnswers)
	s.flows, s.directFlows = s.newFlowTable(tunnel.ListenPacketEarly), s.newFlowTable(flowtable.IgnoreEarly(options.Routes.ListenPacket))
	return s
}

// Serve handles the packets of a phone's device until ctx ends or the device fails. It then
// resets every open connection, and closes device.
func Serve(ctx context.Context, device wireguardtun.Device, tunnel Tunnel, options Options) error {
	return serveDevice(ctx, device, tunnel, options, getPhoneBufferSizes(), nil, nil)
}

// serveDevice takes nil for lookups and redirected unless the device takes a Linux host.
func serveDevice(ctx context.Context, device wireguardtun.Device, tunnel Tunnel, options Options, buffers bufferSizes, lookups *ownLookups, redirected *redirectedDNS) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := newServer(ctx, tunnel, options, buffers, lookups)
	link := &deviceLink{Endpoint: channel.New(0, MTU, ""), device: device, inspector: s.inspector}
	link.enableOffload()
	if err := s.createStack(link, tcpip.NewStdClock()); err != nil {
		return errors.Join(fmt.Errorf("create the user-space network stack: %s", err), device.Close())
	}
	go func() {
		for range device.Events() { // The device's monitor blocks unless they are read. Close ends them.
		}
	}()
	var readErr error
	var reader sync.WaitGroup
	reader.Go(func() {
		err := link.readPackets()
		if ctx.Err() == nil {
			readErr = fmt.Errorf("read from the TUN device: %w", err)
			cancel()
		}
	})
	if redirected != nil {
		reader.Go(func() { s.serveRedirectedDNS(redirected) })
	}
	<-ctx.Done()
	s.mutex.Lock()
	s.isStopped = true
	s.mutex.Unlock()
	s.abortHandlers(time.Now().Add(stopHandshakeTimeout))
	// Stack.Close would do this too, but a closed stack deadlocks after an IPv6 fragment, and the reader still runs.
	for _, endpoint := range s.stack.RegisteredEndpoints() {
		endpoint.Abort()
	}
	_ = device.Close()
	reader.Wait()
	s.stack.Destroy()
	return readErr
}

func (s *server) newFlowTable(listenPacket flowtable.ListenFunc) *flowtable.Table {
	return flowtable.New(s.ctx, flowtable.Options{ListenPacket: listenPacket, StartHandler: func(handle func()) { s.startHandler(handle) }, Deliver: s.deliverDatagram})
}

// abortHandlers resets connections until every handler has returned. One whose dial has just
// succeeded still begins a handshake, which a closed stack would never finish. Abort sends no
// reset during a handshake, although the application is connected, so those have until handshakeDeadline.
func (s *server) abortHandlers(handshakeDeadline time.Time) {
	done := make(chan struct{})
	go func() {
		s.handlers.Wait()
		close(done)
	}()
	for {
		for _, endpoint := range s.stack.RegisteredEndpoints() {
			conn, isTCP := endpoint.(*tcp.Endpoint)
			if !isTCP || conn.EndpointState() != tcp.StateSynRecv || time.Now().After(handshakeDeadline) {
				endpoint.Abort()
			}
		}
		select {
		case <-done:
			return
		case <-time.After(drainPollInterval):
		}
	}
}

// startHandler runs handle on a goroutine of its own, and reports false after the stop.
func (s *server) startHandler(handle func()) bool {
	if !s.enterHandler() {
		return false
	}
	go func() {
		defer s.handlers.Done()
		handle()
	}()
	return true
}

// enterHandler reports false after the stop. Otherwise the caller must call handlers.Done.
func (s *server) enterHandler() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.handlers.Add(1)
	}
	return !s.isStopped
}

func (s *server) createStack(link stack.LinkEndpoint, clock tcpip.Clock) tcpip.Error {
	s.stack = stack.New(stack.Options{
		Clock:              clock,
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, ipv6.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})
	s.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s.stack, s.buffers.receiveBytes, maxPendingConnections, s.serveTCP).HandlePacket)
	s.stack.SetTransportProtocolHandler(udp.ProtocolNumber, s.handleUDP)
	s.stack.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nicID}, {Destination: header.IPv6EmptySubnet, NIC: nicID}})
	hasSACK := tcpip.TCPSACKEnabled(true)
	return cmp.Or(
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &hasSACK),
		// RACK is off: gVisor's counts lost segments as in flight, and then resends only two for each timeout.
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPRecovery(0))),
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMinRTOOption(minRetransmissionTimeout))),
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRTOOption(maxRetransmissionTimeout))),
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRetriesOption(maxRetransmissionCount))),
		// The application may reuse its port at once, and without a listener gVisor drops a SYN in TIME-WAIT.
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPTimeWaitTimeoutOption(0))),
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPSendBufferSizeRangeOption{Min: s.buffers.minSendBytes, Default: maxSendBytes, Max: maxSendBytes}),
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: s.buffers.receiveBytes, Max: s.buffers.receiveBytes}),
		s.stack.CreateNIC(nicID, link),
		// The stack takes packets for every address, and replies from it.
		s.stack.SetPromiscuousMode(nicID, true), s.stack.SetSpoofing(nicID, true),
	)
}

func toAddrPort(address tcpip.Address, port uint16) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(address.AsSlice())
	return netip.AddrPortFrom(ip, port)
}

// deviceLink connects the stack to a TUN device. It writes without a queue, so a
// busy device slows the stack down and loses nothing.
type deviceLink struct {
	*channel.Endpoint
	device    wireguardtun.Device
	fragments reassembler
	inspector *segmentInspector
}

// WritePackets implements stack.LinkEndpoint.
func (l *deviceLink) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	for _, packet := range packets.AsSlice() {
		view := buffer.NewViewSize(headroom + packet.Size())
		encoded := view.AsSlice()[:headroom]
		for _, part := range packet.AsSlices() {
			encoded = append(encoded, part...)
		}
		// A failure is a lost packet.
		if packet.GSOOptions.NeedsCsum {
			_ = l.writeOffloaded(packet, encoded)
		} else {
			_, _ = l.device.Write([][]byte{encoded}, headroom)
		}
		view.Release()
	}
	return packets.Len(), nil
}

func (l *deviceLink) readPackets() error {
	if l.SupportedGSOKind == stack.HostGSOSupported {
		return l.readOffloaded()
	}
	buffers, sizes := make([][]byte, l.device.BatchSize()), make([]int, l.device.BatchSize())
	for index := range buffers {
		buffers[index] = make([]byte, headroom+MTU)
	}
	for {
		count, err := l.device.Read(buffers, sizes, headroom)
		if err != nil && !errors.Is(err, wireguardtun.ErrTooManySegments) {
			return err
		}
		for index := range count {
			l.injectPacket(buffers[index][headroom:][:sizes[index]])
		}
	}
}

// injectPacket drops ICMP, or the stack would answer a ping to any address itself.
func (l *deviceLink) injectPacket(data []byte) {
	var protocol tcpip.NetworkProtocolNumber
	switch version := header.IPVersion(data); {
	case version == header.IPv4Version && len(data) >= header.IPv4MinimumSize && header.IPv4(data).TransportProtocol() != header.ICMPv4ProtocolNumber:
		protocol, data = ipv4.ProtocolNumber, l.fragments.addPacket(data)
	case version == header.IPv6Version && len(data) >= header.IPv6MinimumSize && !isICMPv6(data):
		protocol = ipv6.ProtocolNumber
	}
	if protocol == 0 || data == nil {
		return
	}
	l.inspector.inspectPacket(data)
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(data)})
	defer packet.DecRef()
	l.InjectInbound(protocol, packet)
}

func isICMPv6(packet header.IPv6) bool {
	protocol, fragment := packet.TransportProtocol(), header.IPv6Fragment(packet[header.IPv6MinimumSize:])
	if protocol == header.IPv6FragmentHeader && fragment.IsValid() {
		protocol = fragment.TransportProtocol()
	}
	return protocol == header.ICMPv6ProtocolNumber
}
