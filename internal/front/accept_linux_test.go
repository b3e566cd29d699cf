package front

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// recordClientHello returns the first record of crypto/tls.
func recordClientHello(t testing.TB) []byte {
	clientEnd, serverEnd := net.Pipe()
	defer serverEnd.Close()
	go func() {
		_ = tls.Client(clientEnd, &tls.Config{ServerName: "front.test"}).HandshakeContext(context.Background()) // It fails at the close.
	}()
	buffer := make([]byte, maxPeekSize)
	size, err := serverEnd.Read(buffer)
	require.NoError(t, err)
	return buffer[:size]
}

// recordRefusal returns what crypto/tls sends when admitHandshake refuses hello.
func recordRefusal(t *testing.T, hello []byte) string {
	clientEnd, serverEnd := net.Pipe()
	go func() {
		defer serverEnd.Close()
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, errOverloaded }}
		_ = tls.Server(serverEnd, config).HandshakeContext(context.Background()) // The error is errOverloaded.
	}()
	_, err := clientEnd.Write(hello)
	require.NoError(t, err)
	reply, err := io.ReadAll(clientEnd)
	require.NoError(t, err)
	return string(reply)
}

func TestOnlyAStaleHelloOfANewClientIsRefusedInTheAcceptQueue(t *testing.T) {
	hello, passKey := recordClientHello(t), &signaling.PassKey{1}
	helloWithPass, pass := append([]byte(nil), hello...), passKey.IssuePass()
	copy(helloWithPass[sessionIDOffset:], pass[:])
	for name, test := range map[string]struct {
		input     []byte
		adjust    func(*sheddingListener)
		isRefused bool
	}{
		"new client":    {input: hello, isRefused: true},
		"pass":          {input: helloWithPass},
		"partial hello": {input: hello[:len(hello)-1]},
		"other input":   {input: make([]byte, len(hello))},
		"known relay":   {input: hello, adjust: func(l *sheddingListener) { l.handler.priorities.addKnownAddress(netip.MustParseAddr("127.0.0.1")) }},
		"trusted proxy": {input: hello, adjust: func(l *sheddingListener) {
			l.handler.trustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
		}},
		"allowance": {input: hello, adjust: func(l *sheddingListener) { l.allowance = rate.NewLimiter(0, 1) }},
		"busy host": {input: hello, adjust: func(l *sheddingListener) { l.getTolerance = func() time.Duration { return time.Hour } }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inner, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer inner.Close()
			getZero := func() time.Duration { return 0 }
			listener := &sheddingListener{
				Listener: inner, getTolerance: getZero, allowance: rate.NewLimiter(0, 0),
				handler: &handler{admission: newAdmission(getZero, prometheus.NewRegistry()), priorities: newPriorities()},
			}
			listener.handler.priorities.passKey.Store(passKey)
			if test.adjust != nil {
				test.adjust(listener)
			}
			// The second connection has sent nothing, so Accept returns it if it refuses the first.
			var clients [2]net.Conn
			for index := range clients {
				clients[index], err = net.Dial("tcp", inner.Addr().String())
				require.NoError(t, err)
				defer clients[index].Close()
			}
			_, err = clients[0].Write(test.input)
			require.NoError(t, err)
			time.Sleep(3 * maxHelloAge)

			accepted, err := listener.Accept()
			require.NoError(t, err)
			defer accepted.Close()
			if isRefused := accepted.RemoteAddr().String() != clients[0].LocalAddr().String(); isRefused != test.isRefused {
				t.Fatalf("refused: %v, expected %v", isRefused, test.isRefused)
			}
			if test.isRefused {
				if reply, err := io.ReadAll(clients[0]); err != nil || string(reply) != recordRefusal(t, hello) {
					t.Errorf("the client has read %x and error %v, expected the alert of crypto/tls and a FIN", reply, err)
				}
				return
			}
			input := make([]byte, len(test.input))
			if _, err := io.ReadFull(accepted, input); err != nil || string(input) != string(test.input) {
				t.Errorf("the accepted connection has lost input: error %v", err)
			}
		})
	}
}

func FuzzWholeClientHelloHoldsAPass(f *testing.F) {
	hello := recordClientHello(f)
	f.Add(hello)
	f.Add(hello[:sessionIDOffset])
	f.Fuzz(func(t *testing.T, input []byte) {
		if isWholeClientHello(input) && len(input[sessionIDOffset:]) < signaling.PassSize {
			t.Errorf("%d bytes count as a ClientHello", len(input))
		}
	})
}
