package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport/fronttest"
)

const (
	testBrokerHost = "broker.example"
	// sealedReplyPrefix makes an echo look like a broker's sealed reply.
	sealedReplyPrefix = "\x01\x01"
)

// testNetwork has fronts on in-memory connections, so that tests run on
// synctest's clock and can assert exact delays.
type testNetwork struct {
	t           *testing.T
	certificate tls.Certificate
	fronts      map[string]*testFront
	directory   directory.Directory
	// records is the system's DNS. It never answers for a name with the zero address.
	records     map[string]netip.Addr
	lookupCount atomic.Int64
	proxyURL    *url.URL
	// roundTrip applies to the connections that are dialed after it is set.
	roundTrip time.Duration
}

// testFront is a net.Listener. By default it echoes the request's body.
type testFront struct {
	address                 netip.Addr
	accepted                chan net.Conn
	closed                  chan struct{}
	handler                 atomic.Pointer[http.HandlerFunc]
	lastHello               atomic.Pointer[tls.ClientHelloInfo]
	dialCount, requestCount atomic.Int64
	dialDelay               atomic.Int64
	// resumeTime, in Unix nanoseconds, is until when the front's bytes are held back.
	resumeTime atomic.Int64
	// anchoredCertificate, if set, is sent for a hello that lists trust anchors.
	anchoredCertificate atomic.Pointer[tls.Certificate]
	// filterHello, if set, may hold a hello back. The connection is closed if it returns true.
	filterHello atomic.Pointer[func(*tls.ClientHelloInfo) (isDropped bool)]
	// isRefusing fails each handshake with an alert.
	isRefusing atomic.Bool
	// epoch increases when the existing connections start to drop every byte.
	epoch atomic.Int64
}

func (f *testFront) Accept() (net.Conn, error) {
	select {
	case conn := <-f.accepted:
		return conn, nil
	case <-f.closed:
		return nil, net.ErrClosed
	}
}

func (f *testFront) Close() error { close(f.closed); return nil }

func (f *testFront) Addr() net.Addr { return &net.TCPAddr{} }

func (f *testFront) setHandler(handler http.HandlerFunc) { f.handler.Store(&handler) }

func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	_, _ = writer.Write(body)
}

func delayEcho(delay time.Duration) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		select {
		case <-time.After(delay):
			_, _ = writer.Write(body)
		case <-request.Context().Done():
			// Returning would send an empty 200, which a client can read between its close_notify and its close.
			panic(http.ErrAbortHandler)
		}
	}
}

func newTestNetwork(t *testing.T, notBefore time.Time) *testNetwork {
	n := &testNetwork{t: t, certificate: fronttest.NewCertificate(t, notBefore), fronts: map[string]*testFront{}, records: map[string]netip.Addr{}}
	n.directory.WebRoot, n.directory.IsTestNetwork = n.certificate.Certificate[0], true
	return n
}

// addFront lists https://name in the directory; protocol is h2 or http/1.1.
func (n *testNetwork) addFront(name, protocol string) *testFront {
	front := &testFront{accepted: make(chan net.Conn), closed: make(chan struct{})}
	front.setHandler(echoBody)
	front.address = netip.AddrFrom4([4]byte{192, 0, 2, byte(len(n.fronts) + 1)})
	n.fronts[front.address.String()+":443"], n.records[name] = front, front.address
	n.directory.Fronts = append(n.directory.Fronts, directory.Front{URL: "https://" + name, Host: testBrokerHost, RelayURL: "https://" + name})
	server := httpserver.New(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		front.requestCount.Add(1)
		(*front.handler.Load())(writer, request)
	}), slog.New(slog.DiscardHandler))
	tlsConfig := &tls.Config{NextProtos: []string{protocol}, GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		front.lastHello.Store(hello)
		if filter := front.filterHello.Load(); filter != nil && (*filter)(hello) {
			return nil, errors.Join(hello.Conn.Close(), net.ErrClosed)
		}
		if front.isRefusing.Load() {
			return nil, errors.New("overloaded")
		}
		if anchored := front.anchoredCertificate.Load(); anchored != nil && slices.Contains(hello.Extensions, trustAnchorsExtension) {
			return anchored, nil
		}
		return &n.certificate, nil
	}}
	go func() { _ = server.Serve(tls.NewListener(front, tlsConfig)) }()
	n.t.Cleanup(func() {
		_ = server.Close()
		// Lets every timer of the test's goroutines expire.
		time.Sleep(time.Hour)
	})
	return front
}

func (n *testNetwork) dial(ctx context.Context, _, address string) (net.Conn, error) {
	front := n.fronts[address]
	if front == nil {
		return nil, &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.IPv4(203, 0, 113, 7)}, Err: syscall.ECONNREFUSED}
	}
	front.dialCount.Add(1)
	if delay := n.roundTrip + time.Duration(front.dialDelay.Load()); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Source: &net.TCPAddr{IP: net.IPv4(203, 0, 113, 7)}, Err: ctx.Err()}
		}
	}
	clientEnd, clientWire := net.Pipe()
	serverEnd, serverWire := net.Pipe()
	epoch := front.epoch.Load()
	isAlive := func() bool { return front.epoch.Load() == epoch }
	go fronttest.ForwardBytes(serverWire, clientWire, n.roundTrip/2, isAlive)
	go fronttest.ForwardBytes(clientWire, serverWire, n.roundTrip/2, func() bool {
		time.Sleep(time.Until(time.Unix(0, front.resumeTime.Load())))
		return isAlive()
	})
	select {
	case front.accepted <- serverEnd:
		return clientEnd, nil
	case <-front.closed:
		return nil, errors.Join(net.ErrClosed, clientEnd.Close(), serverEnd.Close())
	}
}

func (n *testNetwork) getOptions(stateDirectory string) Options {
	records := maps.Clone(n.records)
	return Options{
		keepsFrontOrder: true, StateDirectory: stateDirectory, DialContext: n.dial, FindProxy: func(*url.URL) (*url.URL, error) { return n.proxyURL, nil },
		lookupHost: func(ctx context.Context, _, host string) ([]netip.Addr, error) {
			n.lookupCount.Add(1)
			address, isKnown := records[host]
			if isKnown && !address.IsValid() {
				<-ctx.Done()
			}
			if !address.IsValid() {
				return nil, &net.DNSError{Name: host, Server: "203.0.113.7:53", IsNotFound: !isKnown}
			}
			return []netip.Addr{address}, nil
		},
	}
}

func (n *testNetwork) newTransport(constructor func(*directory.Store, Options) *Transport, stateDirectory string) *Transport {
	store := directory.NewStore(&directory.Link{Bootstrap: &n.directory}, nil, nil)
	transport := constructor(store, n.getOptions(stateDirectory))
	n.t.Cleanup(func() { _ = transport.Close() })
	return transport
}

// postNonce accepts only an echo of a new random body.
func postNonce(ctx context.Context, transport *Transport) error {
	return postNonceWith(ctx, transport, signaling.Request{})
}

// postNonceWith is postNonce with the options of request.
func postNonceWith(ctx context.Context, transport *Transport, request signaling.Request) error {
	nonce := sealedReplyPrefix + rand.Text()
	request.Path, request.Body = signaling.ClientPath, []byte(nonce)
	request.Validate = func(reply []byte) error {
		if string(reply) != nonce {
			return errors.New("not the reply to this request")
		}
		return nil
	}
	_, err := transport.Post(ctx, request)
	return err
}

func expectSuccessAfter(t *testing.T, transport *Transport, expected time.Duration) {
	t.Helper()
	startTime := time.Now()
	if err := postNonce(t.Context(), transport); err != nil {
		t.Fatal(err)
	}
	if elapsed := time.Since(startTime); elapsed != expected {
		t.Errorf("Post took %v, expected %v", elapsed, expected)
	}
}

func expectCount(t *testing.T, name string, counter *atomic.Int64, expected int64) {
	t.Helper()
	if actual := counter.Load(); actual != expected {
		t.Errorf("%s: got %d, expected %d", name, actual, expected)
	}
}
