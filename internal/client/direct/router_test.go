package direct

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func listenLoopback(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// serveProxy serves a proxy whose tunnel is down, until ctx ends.
func serveProxy(ctx context.Context, t *testing.T, router *Router, listener *net.TCPListener) (waitForStop func()) {
	tunnel := proxy.Tunnel{Dial: func(context.Context, string) (proxy.Stream, error) { return nil, errors.New("the tunnel is down") }}
	var server sync.WaitGroup
	server.Go(func() { proxy.Serve(ctx, listener, router.RouteProxy(tunnel), slog.New(slog.DiscardHandler)) })
	server.Go(func() { router.Run(ctx) })
	t.Cleanup(server.Wait)
	return server.Wait
}

// requestConnect returns an application's connection to a new proxy, and the status line.
func requestConnect(t *testing.T, router *Router, destination string) (application *net.TCPConn, statusLine string) {
	listener := listenLoopback(t)
	serveProxy(t.Context(), t, router, listener)
	return connectThrough(t, listener, destination)
}

func connectThrough(t *testing.T, listener net.Listener, destination string) (application *net.TCPConn, statusLine string) {
	application, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = application.Close() })
	require.NoError(t, application.SetDeadline(time.Now().Add(waitTimeout)))
	_, _ = fmt.Fprintf(application, "CONNECT %s HTTP/1.1\r\n\r\n", destination)
	reply := make([]byte, len("HTTP/1.1 200 Connection established\r\n\r\n"))
	_, err = io.ReadFull(application, reply)
	require.NoError(t, err)
	return application, string(reply)
}

func connectDirectly(t *testing.T, router *Router) (application, destination *net.TCPConn) {
	listener := listenLoopback(t)
	application, _ = requestConnect(t, router, listener.Addr().String())
	destination, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = destination.Close() })
	require.NoError(t, destination.SetDeadline(time.Now().Add(waitTimeout)))
	return application, destination
}

func TestDirectConnectionPassesOnEachEnding(t *testing.T) {
	payload := make([]byte, 1<<20)
	_, _ = rand.Read(payload)
	for _, isUpload := range []bool{false, true} {
		for _, expectedErr := range []error{nil, syscall.ECONNRESET} {
			reader, writer := connectDirectly(t, newTestRouter(t, "127.0.0.1"))
			if isUpload {
				reader, writer = writer, reader
			}
			go func() { _, _ = writer.Write(payload) }()
			received := make([]byte, len(payload))
			_, err := io.ReadFull(reader, received)
			require.NoError(t, err)
			if expectedErr != nil {
				require.NoError(t, writer.SetLinger(0))
			}
			require.NoError(t, writer.Close())
			if _, err := io.ReadAll(reader); !errors.Is(err, expectedErr) || !bytes.Equal(received, payload) {
				t.Errorf("isUpload %v: the reader got %v, expected the payload and %v", isUpload, err, expectedErr)
			}
		}
	}
}

func TestRemovedRouteEndsItsConnections(t *testing.T) {
	router := newTestRouter(t, "127.0.0.1")
	application, destination := connectDirectly(t, router)
	router.SetList(&List{})
	for _, end := range []net.Conn{application, destination} {
		if _, err := io.ReadAll(end); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("reading ended with %v, expected a reset", err)
		}
	}
	if _, statusLine := requestConnect(t, router, destination.LocalAddr().String()); !strings.Contains(statusLine, "503") {
		t.Errorf("a new connection got %q, expected the tunnel's status 503", statusLine)
	}
}

func TestRefusedDirectDialNeverFallsBackToTheTunnel(t *testing.T) {
	// The local port of a connection is in use, and has no listener.
	_, destination := connectDirectly(t, newTestRouter(t, "127.0.0.1"))
	if _, statusLine := requestConnect(t, newTestRouter(t, "127.0.0.1"), destination.RemoteAddr().String()); !strings.Contains(statusLine, "502") {
		t.Errorf("the reply is %q, expected status 502", statusLine)
	}
}

func TestListedNameReachesThisHostOnlyIfItsAddressIsListed(t *testing.T) {
	destination := fmt.Sprint("localhost:", listenLoopback(t).Addr().(*net.TCPAddr).Port)
	for list, expectedStatus := range map[string]string{".localhost": "403", ".localhost\n127.0.0.0/8": "200"} {
		router := newTestRouter(t, list)
		application, statusLine := requestConnect(t, router, destination)
		require.NoError(t, errors.Join(application.SetLinger(0), application.Close()))
		flow := router.openFlow()
		resolved, err := flowHost{flow}.Resolve(t.Context(), udp.Address{Name: "localhost", Port: 1})
		require.NoError(t, flow.Close())
		if !strings.Contains(statusLine, expectedStatus) || (err == nil) != (expectedStatus == "200") {
			t.Errorf("list %q: the reply is %q and UDP goes to %v, expected status %s for both", list, statusLine, resolved.Targets, expectedStatus)
		}
	}
	for _, text := range []string{"0.0.0.0", "::ffff:127.0.0.1", "169.254.0.1", "192.168.1.1", "fe80::1%lo", "240.0.0.1"} {
		if newTestRouter(t, ".localhost").rules.Load().isAllowedAddress(netip.MustParseAddr(text)) {
			t.Errorf("a name may resolve to %s, expected a refusal", text)
		}
	}
}

func listenUDP(t *testing.T) net.PacketConn {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	return socket
}

// loopbackFlow sends every datagram to itself, in place of an exit.
type loopbackFlow struct{ net.PacketConn }

func (f loopbackFlow) WriteTo(payload []byte, _ net.Addr) (int, error) {
	return f.PacketConn.WriteTo(payload, f.LocalAddr())
}

func TestAssociationSendsOnlyListedDatagramsDirectly(t *testing.T) {
	exit, destination, stranger := listenUDP(t), listenUDP(t), listenUDP(t)
	tunnel := proxy.Tunnel{ListenPacket: func(context.Context) (net.PacketConn, error) { return loopbackFlow{exit}, nil }}
	flow, err := newTestRouter(t, ".localhost\n127.0.0.1").RouteProxy(tunnel).ListenPacket(t.Context())
	require.NoError(t, err)
	defer flow.Close()
	buffer := make([]byte, 100)
	expectDatagram := func(socket net.PacketConn, expected string) net.Addr {
		size, source, err := socket.ReadFrom(buffer)
		if err != nil || string(buffer[:size]) != expected {
			t.Fatalf("received %q and %v, expected %q", buffer[:size], err, expected)
		}
		return source
	}
	listed := udp.Address{Name: "LocalHost", Port: uint16(destination.LocalAddr().(*net.UDPAddr).Port)}
	_, _ = flow.WriteTo([]byte("unlisted"), &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: int(listed.Port)})
	expectDatagram(flow, "unlisted")
	_, _ = flow.WriteTo([]byte("listed"), listed)
	source := expectDatagram(destination, "listed")
	_, _ = stranger.WriteTo([]byte("unsolicited"), source)
	_, _ = destination.WriteTo([]byte("reply"), source)
	if source := expectDatagram(flow, "reply"); source != listed {
		t.Errorf("the reply is from %v, expected %v", source, listed)
	}
}

func TestUnknownOwnAddressesRefuseAName(t *testing.T) {
	router := newTestRouter(t, "bank.example")
	for listErr, isExpected := range map[error]bool{nil: true, syscall.EACCES: true, syscall.EMFILE: false} {
		router.listOwnAddresses = func() ([]net.Addr, error) { return nil, os.NewSyscallError("netlinkrib", listErr) }
		if router.rules.Load().isAllowedAddress(netip.MustParseAddr("192.0.2.1")) != isExpected {
			t.Errorf("after error %v a name may resolve to a public address: %v, expected %v", listErr, !isExpected, isExpected)
		}
	}
}

func setList(t *testing.T, router *Router, text string) {
	list, err := ParseList(text)
	require.NoError(t, err)
	router.SetList(list)
}

func TestRemovedAddressEndsTheConnectionsOfAName(t *testing.T) {
	router, listener := newTestRouter(t, ".localhost\n127.0.0.1"), listenLoopback(t)
	application, _ := requestConnect(t, router, fmt.Sprint("localhost:", listener.Addr().(*net.TCPAddr).Port))
	setList(t, router, ".localhost")
	if _, err := io.ReadAll(application); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("reading ended with %v, expected a reset", err)
	}
}

// recordingFlow counts what is sent into the tunnel.
type recordingFlow struct {
	net.PacketConn
	writeCount int
}

func (f *recordingFlow) WriteTo(payload []byte, _ net.Addr) (int, error) {
	f.writeCount++
	return len(payload), nil
}

func TestRemovedRouteEndsItsAssociation(t *testing.T) {
	for _, nextList := range []string{".localhost", "127.0.0.1"} {
		router, destination, tunnelFlow := newTestRouter(t, ".localhost\n127.0.0.1"), listenUDP(t), &recordingFlow{PacketConn: listenUDP(t)}
		flow := newRoutedFlow(router.openFlow(), tunnelFlow)
		listed, buffer := udp.Address{Name: "localhost", Port: uint16(destination.LocalAddr().(*net.UDPAddr).Port)}, make([]byte, 100)
		_, _ = flow.WriteTo([]byte("request"), listed)
		_, source, err := destination.ReadFrom(buffer)
		require.NoError(t, err)
		for _, step := range []struct {
			list   string
			isOpen bool
		}{{".localhost\n127.0.0.0/8", true}, {nextList, false}} {
			setList(t, router, step.list)
			_, _ = destination.WriteTo([]byte("reply"), source)
			if _, _, err := flow.ReadFrom(buffer); (err == nil) != step.isOpen {
				t.Errorf("list %q: a read returned %v, expected an open flow: %v", step.list, err, step.isOpen)
			}
		}
		if _, _ = flow.WriteTo([]byte("request"), listed); tunnelFlow.writeCount != 0 {
			t.Errorf("list %q: the flow went on through the tunnel", nextList)
		}
		require.NoError(t, flow.Close())
	}
}

func TestDirectLookupAsksOnlyForTheRootedName(t *testing.T) {
	names := make(chan string, 100)
	router := NewRouter(&net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			if query, err := (&dns.Conn{Conn: server}).ReadMsg(); err == nil {
				names <- query.Question[0].Name
				_ = (&dns.Conn{Conn: server}).WriteMsg(new(dns.Msg).SetRcode(query, dns.RcodeNameError))
			}
		}()
		return client, nil
	}}})
	setList(t, router, "bank.example")
	if _, err := router.Dial(t.Context(), udp.Address{Name: "Missing-.bank.example", Port: 80}); err == nil || len(names) != 2 {
		t.Fatalf("error %v after %d queries, expected a failure after one for each IP version", err, len(names))
	}
	if first, second := <-names, <-names; first != "missing-.bank.example." || second != first {
		t.Errorf("the queries are for %q and %q, expected the rooted name", first, second)
	}
}
