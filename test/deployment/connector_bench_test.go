//go:build lab

package deployment_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// serverDelay is that of the bridge and of each reference's server, and relayDelay that of each relay.
const serverDelay, relayDelay = 2 * time.Millisecond, 10 * time.Millisecond

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// connector is one way for an application to reach the origin.
type connector struct {
	name     string
	dial     dialFunc
	proxyURL *url.URL
	// listenPacket and resolver are nil if the connector has no UDP, or no lookups of its own.
	listenPacket func(ctx context.Context) (net.PacketConn, error)
	resolver     *net.Resolver
	// process runs on the user's host. It is nil for the plain proxy and the Go API.
	process *process.Process
}

func (h *host) newResolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return h.DialContext(ctx, network, netip.AddrPortFrom(h.internet.nameServer.GetAddress(), 53).String())
	}}
}

// dialName is DialContext after a lookup on h.
func (h *host) dialName(ctx context.Context, network, address string) (net.Conn, error) {
	name, port, _ := net.SplitHostPort(address)
	addresses, err := h.newResolver().LookupIP(ctx, "ip4", name)
	if err != nil {
		return nil, err
	}
	return h.DialContext(ctx, network, net.JoinHostPort(addresses[0].String(), port))
}

func (h *host) openSocket(context.Context) (net.PacketConn, error) {
	return h.ListenPacket("udp", ":0")
}

// startBenchService has relayCount relays of -relays that limit no rate.
func startBenchService(b *testing.B, relayCount int) *service {
	s := newService(b, 1, 1)
	b.Setenv("SSL_CERT_FILE", s.getPath("roots.crt"))
	s.hasStandby = true
	s.origin.SetLink(network.Link{Delay: *benchOriginRoundTrip/2 - serverDelay})
	s.bridges[0].SetLink(network.Link{Delay: serverDelay})
	s.addBrowserURLs(s.bridges[0])
	if *benchBridgeMemoryMiB > 0 {
		s.entries[s.bridges[0].name] += fmt.Sprintln("settings.memory_limit_mib =", *benchBridgeMemoryMiB)
	}
	s.startServers(b)
	s.front.startScript(b, fmt.Sprintf("exec pathfrost front --plain-listen 127.0.0.1:8081 --trusted-proxies 127.0.0.1/32 --broker-host %s --state-directory state --brokers http://%s:8080",
		brokerHostHeader, s.brokers[0].GetAddress()))
	startRelay := func(volunteer *host) { s.startRelay(b, volunteer, "--capacity 2 --max-mbit 0 --site "+volunteer.name) }
	if *benchRelays == "browser" {
		site := s.startSite(b)
		startRelay = func(volunteer *host) { volunteer.startBrowserRelay(b, site, relay.Limits{Capacity: 2}) }
	}
	var starting sync.WaitGroup
	for index := range relayCount {
		volunteer := s.addHomeHost(b, fmt.Sprint("relay-", index))
		volunteer.SetLink(network.Link{Delay: relayDelay})
		starting.Go(func() { startRelay(volunteer) })
	}
	starting.Wait()
	return s
}

// startConnector gives the connector of that name a user of its own, behind link.
func (s *service) startConnector(b *testing.B, name, hostName string, link network.Link) connector {
	user := s.addHomeHost(b, hostName)
	if isReference(name) {
		link.Delay += 2 * relayDelay
	}
	user.SetLink(link)
	c := connector{name: name, dial: user.DialContext}
	socksURL := &url.URL{Scheme: "socks5h", Host: "127.0.0.1:1080"}
	switch name {
	case "plain":
		c.proxyURL, c.listenPacket, c.resolver = s.startPlainProxy(b, user), user.openSocket, user.newResolver()
	case "ssh":
		c.process, c.proxyURL = s.startSSHProxy(b, user), socksURL
	case "wireguard":
		c.process = s.startWireGuard(b, user)
		c.dial, c.listenPacket, c.resolver = user.dialName, user.openSocket, user.newResolver()
	case "socks":
		c.process, c.proxyURL, c.listenPacket = user.startClient(b, s.readLink(b)), socksURL, user.associateUDP
	case "http":
		c.process, c.proxyURL = user.startClient(b, s.readLink(b)), &url.URL{Scheme: "http", Host: socksURL.Host}
	case "tun", "optimistic":
		c.process = user.startTUN(b, map[string]string{"optimistic": "--optimistic-connect "}[name]+s.readLink(b))
		c.dial, c.listenPacket, c.resolver = user.dialName, user.openSocket, user.newResolver()
	case "api":
		running, err := client.New(client.Config{Link: s.readLink(b), Network: hostNetwork{user}, DialFront: user.dialName, Resolver: user.newResolver()})
		require.NoError(b, err)
		b.Cleanup(func() { _ = running.Close() })
		c.dial, c.listenPacket = running.DialContext, running.ListenPacket
		c.resolver = newAPIResolver(running)
	default:
		b.Fatalf("-connectors has the unknown name %q", name)
	}
	return c
}

// newAPIResolver passes each query to ExchangeDNS, over a pipe with the framing of DNS over TCP.
func newAPIResolver(running *client.Client) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		resolverEnd, serverEnd := net.Pipe()
		go func() {
			defer serverEnd.Close()
			conn := dns.Conn{Conn: serverEnd}
			// After a failed read or exchange, the resolver reports the empty response.
			query, _ := conn.ReadMsgHeader(nil)
			response, _ := running.ExchangeDNS(context.WithoutCancel(ctx), "tcp", query)
			_, _ = conn.Write(response)
		}()
		return resolverEnd, nil
	}}
}

// hostNetwork implements client.Network.
type hostNetwork struct{ *host }

func (n hostNetwork) Dial(network, address string) (net.Conn, error) {
	return n.dialName(context.Background(), network, address)
}

func (n hostNetwork) ResolveUDPAddr(network, address string) (*net.UDPAddr, error) {
	conn, err := n.Dial(network, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.RemoteAddr().(*net.UDPAddr), nil
}

// socksAssociation is an application's end of a SOCKS5 UDP association.
type socksAssociation struct {
	net.PacketConn
	control net.Conn
	relay   net.Addr
}

const socksDatagramPrefix = "\x00\x00\x00"

func (h *host) associateUDP(ctx context.Context) (net.PacketConn, error) {
	control, err := h.DialContext(ctx, "tcp", "127.0.0.1:1080")
	if err != nil {
		return nil, err
	}
	_, _ = io.WriteString(control, "\x05\x01\x00\x05\x03\x00\x01"+strings.Repeat("\x00", 6))
	reply, err := bufio.NewReader(control).Peek(12)
	if err != nil {
		return nil, err
	}
	relay, _, _ := udp.ParseDatagram(reply[5:])
	socket, err := h.openSocket(ctx)
	return socksAssociation{socket, control, net.UDPAddrFromAddrPort(netip.AddrPortFrom(relay.IP, relay.Port))}, err
}

func (a socksAssociation) WriteTo(payload []byte, destination net.Addr) (int, error) {
	address, _ := udp.FromNetAddr(destination)
	return a.PacketConn.WriteTo(udp.AppendDatagram([]byte(socksDatagramPrefix), address, payload), a.relay)
}

func (a socksAssociation) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, _, err := a.PacketConn.ReadFrom(buffer)
	if err != nil {
		return 0, nil, err
	}
	source, payload, err := udp.ParseDatagram(buffer[len(socksDatagramPrefix):size])
	return copy(buffer, payload), source, err
}

func (a socksAssociation) Close() error {
	_ = a.control.Close()
	return a.PacketConn.Close()
}
