package ws_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startBridge(t *testing.T) (server *httptest.Server, accepted <-chan *ws.Conn) {
	conns := make(chan *ws.Conn, 1)
	server = httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if conn, err := ws.Accept(writer, request); err == nil {
			t.Cleanup(func() { _ = conn.Close() })
			conns <- conn
		}
	}))
	t.Cleanup(server.Close)
	return server, conns
}

func connectPair(t *testing.T) (relay, bridge *ws.Conn) {
	server, accepted := startBridge(t)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel() // The connection must outlive ctx.
	relay, err := ws.Dial(ctx, strings.Replace(server.URL, "https", "wss", 1), roots)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = relay.Close() })
	return relay, <-accepted
}

func TestMessagesArriveThenEOF(t *testing.T) {
	relay, bridge := connectPair(t)
	for _, size := range []int{1, 4096, carrier.MaxMessageSize} {
		for _, pair := range [][2]*ws.Conn{{relay, bridge}, {bridge, relay}} {
			expected := make([]byte, size)
			_, _ = rand.Read(expected)
			if err := pair[0].WriteMessage(expected); err != nil {
				t.Fatal(err)
			}
			if actual, err := pair[1].ReadMessage(); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("read %d bytes with error %v, expected the %d bytes written", len(actual), err, size)
			}
		}
	}
	_ = relay.Close()
	if _, err := bridge.ReadMessage(); !errors.Is(err, io.EOF) {
		t.Errorf("error is %v, expected io.EOF", err)
	}
}

func TestCloseUnblocksWriter(t *testing.T) {
	relay, _ := connectPair(t)
	started, failed := make(chan struct{}), make(chan error)
	go func() {
		message := make([]byte, carrier.MaxMessageSize)
		err := relay.WriteMessage(message)
		for close(started); err == nil; {
			err = relay.WriteMessage(message)
		}
		failed <- err
	}()
	<-started
	_ = relay.Close()
	if err := <-failed; !errors.Is(err, net.ErrClosed) || strings.Contains(err.Error(), "127.0.0.1") {
		t.Errorf("error is %q, expected net.ErrClosed without an address", err)
	}
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	for name, message := range map[string]struct {
		messageType websocket.MessageType
		size        int
	}{"text": {websocket.MessageText, 1}, "oversized": {websocket.MessageBinary, carrier.MaxMessageSize + 1}} {
		server, accepted := startBridge(t)
		page, _, err := websocket.Dial(t.Context(), server.URL, &websocket.DialOptions{ //nolint:bodyclose // Dial closes it.
			HTTPClient: server.Client(), HTTPHeader: http.Header{"Origin": {"https://volunteer.example"}},
		})
		if err != nil {
			t.Fatal(err)
		}
		if err := page.Write(t.Context(), message.messageType, make([]byte, message.size)); err != nil {
			t.Fatal(err)
		}
		if _, err := (<-accepted).ReadMessage(); !errors.Is(err, carrier.ErrProtocol) {
			t.Errorf("%s: error is %v, expected ErrProtocol", name, err)
		}
		_ = page.CloseNow()
	}
}

func TestDialDoesNotFollowRedirects(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != ws.Path {
			t.Errorf("the relay requested %s", request.URL.Path)
		}
		http.Redirect(writer, request, "/elsewhere", http.StatusFound)
	}))
	defer server.Close()
	if _, err := ws.Dial(t.Context(), server.URL, nil); err == nil {
		t.Error("Dial succeeded, expected an error")
	}
}
