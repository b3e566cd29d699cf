package bridge

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientmodel "github.com/prometheus/client_model/go"
	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/internal/bridge/bridgetest"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// waitTimeout only bounds a failing test.
const waitTimeout = 30 * time.Second

// unansweredName is a destination whose name server never responds.
const unansweredName = "unanswered.test"

// originName resolves to the loopback origin. No test uses the system's resolver.
const originName = "origin.test"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func readCounter(counter prometheus.Metric) int {
	var metric clientmodel.Metric
	_ = counter.Write(&metric)
	return int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
}

// testCluster is a set of in-process bridges and an echoing origin.
type testCluster struct {
	*clustertest.Cluster
	t          *testing.T
	nodes      map[string]*testNode
	editConfig func(*Config)
	// bufferLimit, unless 0, replaces a node's share of memory_limit_mib for streams.
	bufferLimit int64
	// copyLimit does the same for copy buffers.
	copyLimit     int64
	openFileLimit int64
	// isStarved replaces the nodes' measurement, so that a busy host overloads none.
	isStarved atomic.Bool
	// destination reaches the origin, which reports how each connection ended.
	destination string
	originErrs  chan error
	dialCount   atomic.Int32
}

type testNode struct {
	*node
	url   string
	drain context.CancelFunc
	done  chan struct{}
	log   bytes.Buffer
	// predecessor is the previous process of the same name, or nil.
	predecessor *testNode
}

// newCluster does not start any node. Its cleanup checks that no resource is
// still counted, and that no log or metric names the destination.
func newCluster(t *testing.T, bridgeCount int) *testCluster {
	t.Parallel()
	return newSerialCluster(t, bridgeCount)
}

// newSerialCluster is newCluster for a test that measures the whole process.
func newSerialCluster(t *testing.T, bridgeCount int) *testCluster {
	c := &testCluster{
		Cluster: clustertest.New(t, clustertest.Options{Brokers: 1, Bridges: bridgeCount}), t: t,
		nodes: map[string]*testNode{}, editConfig: func(*Config) {}, openFileLimit: 10_000, originErrs: make(chan error, 2000),
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	c.destination = strings.Replace(listener.Addr().String(), "127.0.0.1", originName, 1)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			c.dialCount.Add(1)
			go func() {
				defer conn.Close()
				_, err := io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
				c.originErrs <- err
			}()
		}
	}()
	return c
}

func startCluster(t *testing.T, bridgeCount int, editConfig func(*Config)) *testCluster {
	c := newCluster(t, bridgeCount)
	if editConfig != nil {
		c.editConfig = editConfig
	}
	for _, endpoint := range c.Manifest.Directory.Bridges {
		c.startNode(endpoint.Name)
	}
	return c
}

func (c *testCluster) startNode(name string) *testNode {
	settings := DefaultConfig()
	settings.PlainListen, settings.DrainTimeout = "127.0.0.1:0", config.Duration(0)
	settings.AllowDestinations = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	settings.StateDirectory, settings.LinkListen = c.Nodes[name].StateDirectory, ":1"
	c.editConfig(&settings)
	exitConfig, err := settings.getExitConfig()
	require.NoError(c.t, err)
	exitConfig.Resolve = func(ctx context.Context, domain string) ([]netip.Addr, error) {
		if domain == unansweredName {
			<-ctx.Done()
		}
		if domain == originName {
			return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
		}
		return nil, &net.DNSError{Name: domain, IsNotFound: true}
	}
	started := &testNode{done: make(chan struct{}), predecessor: c.nodes[name]}
	logWriter := &lockedWriter{output: &started.log}
	logger := slog.New(slog.NewTextHandler(logWriter, &slog.HandlerOptions{Level: slog.LevelDebug}))
	started.node, err = newNode(settings, c.Nodes[name].Member, telemetry.New(logger), exitConfig, c.openFileLimit)
	require.NoError(c.t, err)
	started.isStarved = func(time.Duration) bool { return c.isStarved.Load() }
	if c.bufferLimit > 0 {
		started.owner.bufferBudget = session.NewMemoryBudget(c.bufferLimit)
	}
	if c.copyLimit > 0 {
		started.owner.copyBudget = splice.NewCopyBudget(c.copyLimit)
	}
	server, err := started.listen()
	require.NoError(c.t, err)
	started.url = "ws://" + server.PlainAddr().String()
	var ctx context.Context
	ctx, started.drain = context.WithCancel(context.Background())
	go func() {
		defer close(started.done)
		if err := started.serve(ctx, server, c.Nodes[name].Listener); err != nil {
			c.t.Error(err)
		}
	}()
	c.t.Cleanup(func() {
		// An older generation would keep dialing this one's closed port, which another test may get.
		for stopping := started; stopping != nil; stopping = stopping.predecessor {
			stopping.stop()
		}
		<-started.done
		require.WaitUntil(c.t, waitTimeout, name+" has released everything", func() bool {
			return started.capacity.descriptorCount.Load() == 0 && started.owner.bufferBudget.UsedBytes() == 0 && started.owner.copyBudget.UsedBytes() == 0
		})
		require.NoError(c.t, started.telemetry.WriteMetrics(logWriter))
		logWriter.mutex.Lock()
		defer logWriter.mutex.Unlock()
		if strings.Contains(started.log.String(), originName) {
			c.t.Errorf("the log or the metrics of %s name the destination", name)
		}
	})
	c.nodes[name] = started
	return started
}

type lockedWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (w *lockedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Write(data)
}

func (c *testCluster) issueToken() []byte {
	_, matchToken := bridgetest.IssueToken(token.NewKeys(c.Secrets.BridgeSecret))
	return matchToken
}

func (c *testCluster) dialHop(ingress string, matchToken []byte) carrier.Conn {
	hop, err := bridgetest.DialCarrier(c.t.Context(), c.nodes[ingress].url, nil, matchToken)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = hop.Close() })
	return hop
}

func (c *testCluster) dialCarrier(ingress string) *path.Mux {
	return path.NewMux(c.dialHop(ingress, c.issueToken()))
}

// testClient is the client's end of one session.
type testClient struct {
	*session.Session
	cluster  *testCluster
	identity *path.Identity
	messages chan control.Message
}

func (c *testCluster) newClient() *testClient {
	client := &testClient{cluster: c, messages: make(chan control.Message, 100)}
	client.Session = session.New(session.Config{IsClient: true, HandleControl: func(encoded []byte) {
		message, _ := control.Parse(encoded)
		client.messages <- message
	}})
	c.t.Cleanup(func() { client.Abort(nil) })
	return client
}

// openChannel creates the session or attaches to it.
func (c *testClient) openChannel(mux *path.Mux, avoid ...string) (channel *path.Channel, err error) {
	if c.identity != nil {
		return mux.Attach(c.identity)
	}
	ctx, cancel := context.WithTimeout(c.cluster.t.Context(), waitTimeout)
	defer cancel()
	c.identity, channel, err = mux.Create(ctx, func() *directory.Directory { return c.cluster.Manifest.Directory }, avoid)
	return channel, err
}

// connect adds a path on mux and waits until it is verified. It closes mux on failure.
func (c *testClient) connect(mux *path.Mux, avoid ...string) (added *session.Path, err error) {
	channel, err := c.openChannel(mux, avoid...)
	if err == nil {
		added, err = channel.Join(c.Session)
	}
	for err == nil && !slices.ContainsFunc(c.Stats().Paths, func(stats session.PathStats) bool { return stats.Path == added && stats.Verified }) {
		time.Sleep(time.Millisecond)
		err = added.Err()
	}
	if err != nil {
		_ = mux.Close()
	}
	return added, err
}

func (c *testClient) addPath(ingress string, avoid ...string) *session.Path {
	c.cluster.t.Helper()
	added, err := c.connect(c.cluster.dialCarrier(ingress), avoid...)
	require.NoError(c.cluster.t, err)
	return added
}

func (c *testClient) openStream() *session.Stream {
	c.cluster.t.Helper()
	stream, err := c.OpenStream(c.cluster.t.Context(), c.cluster.destination)
	require.NoError(c.cluster.t, err)
	return stream
}

func (c *testCluster) listenAsOrigin() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// openStreamTo returns both ends of a stream to listener.
func (c *testClient) openStreamTo(listener net.Listener) (*session.Stream, *net.TCPConn) {
	t := c.cluster.t
	stream, err := c.OpenStream(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	origin, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = origin.Close() })
	return stream, origin.(*net.TCPConn)
}

func (c *testClient) requireOpenError(destination string, expected session.Code) {
	c.cluster.t.Helper()
	_, err := c.OpenStream(c.cluster.t.Context(), destination)
	if openError, isOpenError := errors.AsType[*session.OpenError](err); !isOpenError || openError.Code != expected {
		c.cluster.t.Fatalf("%s: error is %v, expected %v", destination, err, expected)
	}
}

// awaitMessage skips messages of other types.
func awaitMessage[M control.Message](client *testClient) M {
	client.cluster.t.Helper()
	for timeout := time.After(waitTimeout); ; {
		select {
		case message := <-client.messages:
			if typed, isType := message.(M); isType {
				return typed
			}
		case <-timeout:
			client.cluster.t.Fatalf("no %T arrived", *new(M))
		}
	}
}

// startEcho sends byteCount random bytes; the returned function checks their echo.
func startEcho(t *testing.T, stream *session.Stream, byteCount int) (requireEcho func()) {
	expected, actual := make([]byte, byteCount), make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Uint32())}).Read(expected)
	_ = stream.SetDeadline(time.Now().Add(waitTimeout))
	var writeErr, readErr error
	var workers sync.WaitGroup
	workers.Go(func() { _, writeErr = stream.Write(expected) })
	workers.Go(func() { _, readErr = io.ReadFull(stream, actual) })
	return func() {
		t.Helper()
		workers.Wait()
		require.NoError(t, errors.Join(writeErr, readErr))
		if !bytes.Equal(actual, expected) {
			t.Fatal("the echo differs from what was sent")
		}
	}
}

// requireCleanEnd checks a half-close in each direction.
func (c *testCluster) requireCleanEnd(stream *session.Stream) {
	c.t.Helper()
	require.NoError(c.t, stream.CloseWrite())
	if rest, err := io.ReadAll(stream); err != nil || len(rest) > 0 {
		c.t.Fatalf("%d extra bytes, error %v", len(rest), err)
	}
	require.NoError(c.t, errors.Join(<-c.originErrs, stream.Close()))
}

func (c *testCluster) requireReset(stream *session.Stream) {
	c.t.Helper()
	if _, err := io.ReadAll(stream); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("the stream ended with %v, expected a reset", err)
	}
	if <-c.originErrs == nil {
		c.t.Fatal("the destination saw a clean EOF")
	}
}
