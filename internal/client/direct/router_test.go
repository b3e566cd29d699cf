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
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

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

// requestConnect returns an application's connection to a proxy whose tunnel is down, and the status line.
func requestConnect(t *testing.T, router *Router, destination string) (application *net.TCPConn, statusLine string) {
	listener := listenLoopback(t)
	tunnel := proxy.Tunnel{Dial: func(context.Context, string) (proxy.Stream, error) { return nil, errors.New("the tunnel is down") }}
	var server sync.WaitGroup
	server.Go(func() { proxy.Serve(t.Context(), listener, router.RouteProxy(tunnel), slog.New(slog.DiscardHandler)) })
	t.Cleanup(server.Wait)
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
		flow, err := router.ListenPacket(t.Context())
		require.NoError(t, err)
		address := flow.(*packetConn).resolveName(t.Context(), "localhost")
		require.NoError(t, flow.Close())
		if !strings.Contains(statusLine, expectedStatus) || address.IsValid() != (expectedStatus == "200") {
			t.Errorf("list %q: the reply is %q and UDP goes to %v, expected status %s for both", list, statusLine, address, expectedStatus)
		}
	}
	for _, text := range []string{"0.0.0.0", "::ffff:127.0.0.1", "169.254.0.1", "192.168.1.1", "fe80::1%lo", "240.0.0.1"} {
		if newTestRouter(t, ".localhost").isAllowedAddress(netip.MustParseAddr(text)) {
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
