//go:build unix

package process_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/coder/websocket"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/testutil/require"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// interceptor terminates the relays' WebSockets in front of the only bridge, which
// gives it the view and the powers of a relay.
type interceptor struct {
	bridgeURL string

	mutex sync.Mutex
	// fault rewrites the next large data message in faultDirection, once.
	fault          func(message []byte) [][]byte
	faultDirection string
	// faultyCarrier is the relay's side of the carrier that the last fault hit.
	faultyCarrier *websocket.Conn
	carriers      map[*websocket.Conn]bool
}

func startInterceptedCluster(t *testing.T) (*testCluster, *interceptor) {
	i := &interceptor{carriers: map[*websocket.Conn]bool{}}
	var address string
	c := startCluster(t, 1, 1, func(spec *deployment.Spec, ports *deployment.PortAllocator) {
		bridge := &spec.Bridges[0]
		address, i.bridgeURL = strings.TrimPrefix(bridge.URL, "wss://"), bridge.BrowserURL
		bridge.Settings["listen"] = ports.AllocateAddress()
	})
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	server := &http.Server{Handler: i}
	t.Cleanup(func() { _ = server.Close() })
	bridgeDirectory := filepath.Join(c.Deployment.Path, "bridge-1")
	go func() {
		_ = server.ServeTLS(listener, filepath.Join(bridgeDirectory, "tls.crt"), filepath.Join(bridgeDirectory, "tls.key"))
	}()
	return c, i
}

func (i *interceptor) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	relay, err := websocket.Accept(writer, request, nil)
	if err != nil {
		return
	}
	defer func() { _ = relay.CloseNow() }()
	bridge, _, err := websocket.Dial(request.Context(), i.bridgeURL+request.URL.Path, nil) //nolint:bodyclose // The library owns the body.
	if err != nil {
		return
	}
	defer func() { _ = bridge.CloseNow() }()
	i.update(func() { i.carriers[relay] = true })
	defer i.update(func() { delete(i.carriers, relay) })
	select {
	case <-runAsync(func() error { return i.copyMessages(relay, bridge, relay, "upstream") }):
	case <-runAsync(func() error { return i.copyMessages(relay, relay, bridge, "downstream") }):
	}
}

func (i *interceptor) update(change func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change()
}

func (i *interceptor) copyMessages(relay, output, input *websocket.Conn, direction string) error {
	input.SetReadLimit(carrier.MaxMessageSize)
	for {
		_, message, err := input.Read(context.Background())
		if err != nil {
			return err
		}
		messages := [][]byte{message}
		i.update(func() {
			if i.fault != nil && i.faultDirection == direction && len(message) > 1000 && message[0] == byte(carrier.TypeData) {
				messages, i.fault, i.faultyCarrier = i.fault(message), nil, relay
			}
		})
		for _, message := range messages {
			if err := output.Write(context.Background(), websocket.MessageBinary, message); err != nil {
				return err
			}
		}
	}
}

func TestTamperingCostsOnlyAPath(t *testing.T) {
	t.Parallel()
	faults := map[string]func([]byte) [][]byte{
		"flip":   func(message []byte) [][]byte { message[len(message)/2] ^= 1; return [][]byte{message} },
		"replay": func(message []byte) [][]byte { return [][]byte{message, message} },
		"inject": func(message []byte) [][]byte {
			return [][]byte{slices.Concat(message[:500], []byte("injected"), message[500:])}
		},
		"drop": func([]byte) [][]byte { return nil },
	}
	c, i := startInterceptedCluster(t)
	c.startRelays(10)
	client := c.startClient("client")
	parts := newGate(2*len(faults) + 1)
	result := startDuplexTransfer(t, client, parts, 18_000_000)
	partIndex := 0
	for name, fault := range faults {
		for _, direction := range []string{"upstream", "downstream"} {
			i.update(func() { i.fault, i.faultDirection = fault, direction })
			parts.release(partIndex)
			partIndex++
			require.WaitUntil(t, waitTimeout, fmt.Sprintf("%s %s closes its carrier", direction, name), func() (isClosed bool) {
				i.update(func() { isClosed = i.fault == nil && !i.carriers[i.faultyCarrier] })
				return isClosed
			})
		}
	}
	parts.release(partIndex)
	require.NoError(t, receive(t, "the transfer", result))
	if sessionCount := len(c.listEvents("client", "session_created")); sessionCount != 1 {
		t.Errorf("the client created %d sessions, expected 1", sessionCount)
	}
}
