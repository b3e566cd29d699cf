//go:build lab

package deployment_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// serverDelay is that of the bridge and the plain proxy, and relayDelay that of each relay.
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

// startBenchService has an origin at originDelay, and relays that limit nothing.
func startBenchService(b *testing.B, originDelay time.Duration) *service {
	s := newService(b, 1, 1)
	b.Setenv("SSL_CERT_FILE", s.getPath("roots.crt"))
	s.origin.SetLink(network.Link{Delay: originDelay})
	s.bridges[0].SetLink(network.Link{Delay: serverDelay})
	s.startServers(b)
	for index := range 6 {
		relay := s.addHomeHost(b, fmt.Sprint("relay-", index))
		relay.SetLink(network.Link{Delay: relayDelay})
		s.startRelay(b, relay, "--max-mbit 0 --site "+relay.name)
	}
	return s
}

// startConnector gives the connector of that name a user of its own, behind link.
func (s *service) startConnector(b *testing.B, name, hostName string, link network.Link) connector {
	user := s.addHomeHost(b, hostName)
	user.SetLink(link)
	c := connector{name: name, dial: user.DialContext}
	switch name {
	case "plain":
		link.Delay += 2 * relayDelay
		user.SetLink(link)
		c.proxyURL, c.listenPacket, c.resolver = s.startPlainProxy(b, hostName), user.openSocket, user.newResolver()
	case "socks":
		user.startClient(b, s.readLink(b))
		c.proxyURL, c.listenPacket = &url.URL{Scheme: "socks5h", Host: "127.0.0.1:1080"}, user.associateUDP
	case "http":
		user.startClient(b, s.readLink(b))
		c.proxyURL = &url.URL{Scheme: "http", Host: "127.0.0.1:1080"}
	case "tun", "optimistic":
		user.startTUN(b, fmt.Sprintf("--optimistic-connect=%t %s", name == "optimistic", s.readLink(b)))
		c.dial, c.listenPacket, c.resolver = user.dialName, user.openSocket, user.newResolver()
	case "api":
		running, err := client.New(client.Config{Link: s.readLink(b), Network: hostNetwork{user}, DialFront: user.dialName, Resolver: user.newResolver()})
		require.NoError(b, err)
		b.Cleanup(func() { _ = running.Close() })
		c.dial, c.listenPacket = running.DialContext, running.ListenPacket
	}
	return c
}

// startPlainProxy serves HTTP CONNECT beside the bridge, with the kernel's default buffers.
func (s *service) startPlainProxy(b *testing.B, userName string) *url.URL {
	proxy := s.addHost(b, network.HostConfig{Name: userName + "-proxy", Link: network.Link{Delay: serverDelay}})
	proxy.serveHTTP(b, ":8080", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		origin, err := proxy.dialName(request.Context(), "tcp", request.Host)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer origin.Close()
		application, _, _ := http.NewResponseController(writer).Hijack()
		defer application.Close()
		_, _ = io.WriteString(application, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(origin, application)
			_ = origin.Close()
		}()
		_, _ = io.Copy(application, origin)
	}))
	return &url.URL{Scheme: "http", Host: netip.AddrPortFrom(proxy.GetAddress(), 8080).String()}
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
