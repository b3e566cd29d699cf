package front

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"sync/atomic"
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

func TestFrontRefusesAStaleHelloAndServesASplitOne(t *testing.T) {
	site, hello := newTestSite(t), recordClientHello(t)
	var staleConn, splitConn net.Conn
	// admitHandshake sees no delay and refuses nothing. The connections wait in the accept queue until Serve.
	site.startDelayedFront(t, func(front *Front) {
		front.handler.admission.acceptAllowance.SetBurst(0)
		staleConn, splitConn = dialAndWrite(t, site.settings.Listen, hello), dialAndWrite(t, site.settings.Listen, hello[:len(hello)/2])
		time.Sleep(maxTolerance + 3*maxHelloAge)
	})
	// Connections are accepted in order, so the front has judged splitConn once it has served a later one.
	laterConn := dialAndWrite(t, site.settings.Listen, []byte("GET / HTTP/1.0\r\n\r\n"))
	_, _ = io.ReadAll(laterConn) // The front may reset a connection without TLS.
	_, err := splitConn.Write(hello[len(hello)/2:])
	require.NoError(t, err)
	for name, test := range map[string]struct {
		conn     net.Conn
		expected string
	}{"stale": {staleConn, refusalAlert}, "split": {splitConn, string(rune(recordTypeHandshake))}} {
		reply := make([]byte, len(refusalAlert))
		if _, err := io.ReadFull(test.conn, reply); err != nil || !strings.HasPrefix(string(reply), test.expected) {
			t.Errorf("the %s hello got %x and error %v, expected the prefix %x", name, reply, err, test.expected)
		}
	}
}

func TestOtherWorkRunsBetweenBatchesOfAcceptedConnections(t *testing.T) {
	// The scheduler occasionally resumes a goroutine that has yielded before any other, so one batch would not do.
	const connectionCount = 4 * acceptBatchSize
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer inner.Close()
	listener := &sheddingListener{
		Listener: inner, getTolerance: func() time.Duration { return time.Hour },
		handler: &handler{admission: newAdmission(func() time.Duration { return 0 }, prometheus.NewRegistry())},
	}
	for range connectionCount {
		dialAndWrite(t, inner.Addr().String(), nil)
	}
	var hasRun atomic.Bool
	go hasRun.Store(true)
	for range connectionCount {
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
	}
	if !hasRun.Load() {
		t.Errorf("%d connections were accepted before a runnable goroutine ran, expected %d", connectionCount, acceptBatchSize)
	}
}

// dialAndWrite returns a connection that is closed at the end of the test.
func dialAndWrite(t *testing.T, address string, input []byte) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = conn.Write(input)
	require.NoError(t, err)
	return conn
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
