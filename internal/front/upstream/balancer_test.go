package upstream

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const testTimeout = 30 * time.Second

// fakeNode echoes each request. It holds those with the path /hold or the body "hold" until release is closed.
type fakeNode struct {
	address                 string
	server                  *http.Server
	requestCount, heldCount atomic.Int64
	status                  atomic.Int64
	isPaused                atomic.Bool
	// ignoresConnections leaves new connections without a reply, and keeps the established ones.
	ignoresConnections atomic.Bool
	release            chan struct{}
	// tableReply, if set, is the response to a request for the broker table.
	tableReply        atomic.Pointer[[]byte]
	tableRequestCount atomic.Int64
}

type pausableListener struct {
	net.Listener
	node *fakeNode
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	for err == nil && l.node.ignoresConnections.Load() {
		time.Sleep(time.Millisecond)
	}
	return pausableConn{conn, l.node}, err
}

// pausableConn sends nothing while its node is paused, as after SIGSTOP.
type pausableConn struct {
	net.Conn
	node *fakeNode
}

func (c pausableConn) Write(data []byte) (int, error) {
	for c.node.isPaused.Load() {
		time.Sleep(time.Millisecond)
	}
	return c.Conn.Write(data)
}

func (n *fakeNode) start(t *testing.T) {
	listener, err := net.Listen("tcp", n.address)
	if err != nil {
		t.Fatal(err)
	}
	server := httpserver.New(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if _, isTableRequest := frontgrant.ParseTableRequest(body); isTableRequest {
			n.tableRequestCount.Add(1)
			_, _ = writer.Write(*cmp.Or(n.tableReply.Load(), new([]byte)))
			return
		}
		n.requestCount.Add(1)
		if request.URL.Path == "/hold" || string(body) == "hold" {
			n.heldCount.Add(1)
			defer n.heldCount.Add(-1)
			select {
			case <-n.release:
			case <-request.Context().Done():
			}
		}
		writer.WriteHeader(int(n.status.Load()))
		_, _ = writer.Write(body)
	}), slog.New(slog.DiscardHandler))
	n.address, n.server = listener.Addr().String(), server
	n.status.Store(http.StatusOK)
	go func() { _ = server.Serve(pausableListener{listener, n}) }()
	t.Cleanup(func() {
		n.isPaused.Store(false)
		n.ignoresConnections.Store(false)
		_ = server.Close()
	})
}

func startCluster(t *testing.T, nodeCount int) (*Balancer, []*fakeNode) {
	t.Parallel()
	var nodes []*fakeNode
	var addresses []string
	// No other test can get the port of a stopped node.
	var ports deployment.PortAllocator
	t.Cleanup(func() { _ = ports.Release() })
	for range nodeCount {
		added := &fakeNode{address: ports.AllocateAddress(), release: make(chan struct{})}
		require.NoError(t, ports.Err())
		added.start(t)
		nodes, addresses = append(nodes, added), append(addresses, added.address)
	}
	balancer := New(addresses, slog.New(slog.DiscardHandler))
	t.Cleanup(balancer.Close)
	require.WaitUntil(t, testTimeout, "all nodes are responsive", func() bool { return balancer.CountResponsiveNodes() == nodeCount })
	return balancer, nodes
}

func expectEcho(t *testing.T, balancer *Balancer, path string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	response, err := balancer.Send(ctx, Request{Path: path, ClientAddress: netip.IPv6Loopback(), Body: []byte("sealed")})
	if err != nil || response.StatusCode != http.StatusOK || string(response.Body) != "sealed" {
		t.Errorf("got %+v, %v; expected an echo", response, err)
	}
}

func TestRequestsAreSpreadOverNodes(t *testing.T) {
	balancer, nodes := startCluster(t, 3)
	for range 300 {
		expectEcho(t, balancer, "/")
	}
	for index, node := range nodes {
		if count := node.requestCount.Load(); count < 50 {
			t.Errorf("node %d got %d of 300 requests", index, count)
		}
	}
}

func TestHeldRequestsSurviveTheLossOfTheirNode(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeNode){
		"kill":  func(node *fakeNode) { _ = node.server.Close() },
		"pause": func(node *fakeNode) { node.isPaused.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			balancer, nodes := startCluster(t, 2)
			// More than fit on minConnections at 250 streams each.
			const requestCount = 1200
			var requests sync.WaitGroup
			for range requestCount {
				requests.Go(func() { expectEcho(t, balancer, "/hold") })
			}
			require.WaitUntil(t, testTimeout, "all requests are held", func() bool { return nodes[0].heldCount.Load()+nodes[1].heldCount.Load() >= requestCount })
			time.Sleep(maxMovedRequestAge)
			injectFault(nodes[0])
			require.WaitUntil(t, testTimeout, "the survivor holds all requests", func() bool { return nodes[1].heldCount.Load() == requestCount })
			close(nodes[1].release)
			requests.Wait()
		})
	}
}

func TestClientRequestIsNotRepeatedAfterTheLossOfItsNode(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeNode){
		"kill":  func(node *fakeNode) { _ = node.server.Close() },
		"pause": func(node *fakeNode) { node.isPaused.Store(true) },
		"502": func(node *fakeNode) {
			node.status.Store(http.StatusBadGateway)
			close(node.release)
		},
	} {
		t.Run(name, func(t *testing.T) {
			balancer, nodes := startCluster(t, 2)
			var request sync.WaitGroup
			defer request.Wait()
			request.Go(func() {
				response, err := balancer.Send(t.Context(), Request{Path: signaling.ClientPath, Body: []byte("hold")})
				hasFailed := errors.Is(err, ErrNodeFailed) || (err == nil && response.StatusCode == http.StatusBadGateway)
				if count := nodes[0].requestCount.Load() + nodes[1].requestCount.Load(); !hasFailed || count != 1 {
					t.Errorf("got %+v, %v after %d copies; expected the failure of one copy", response, err, count)
				}
			})
			require.WaitUntil(t, testTimeout, "the request is held", func() bool { return nodes[0].heldCount.Load()+nodes[1].heldCount.Load() == 1 })
			holderIndex := nodes[1].heldCount.Load()
			close(nodes[1-holderIndex].release)
			injectFault(nodes[holderIndex])
		})
	}
}

func TestNewRequestLeavesStalledNodeBeforeItIsDown(t *testing.T) {
	balancer, nodes := startCluster(t, 2)
	for range 4 * minConnections {
		expectEcho(t, balancer, "/")
	}
	nodes[0].isPaused.Store(true)
	for range 4 {
		expectEcho(t, balancer, "/")
	}
	if !balancer.listMembers()[0].isUsable() {
		t.Error("the requests waited until the paused node was declared down")
	}
	countBefore := nodes[0].requestCount.Load()
	nodes[0].isPaused.Store(false)
	require.WaitUntil(t, testTimeout, "the resumed node gets requests", func() bool {
		expectEcho(t, balancer, "/")
		return nodes[0].requestCount.Load() > countBefore+1
	})
}

func TestDrainingNodeIsPassedOverAndLastStatusReturned(t *testing.T) {
	balancer, nodes := startCluster(t, 2)
	nodes[0].status.Store(http.StatusServiceUnavailable)
	for range 10 {
		expectEcho(t, balancer, "/")
		expectEcho(t, balancer, signaling.ClientPath)
	}
	nodes[1].status.Store(http.StatusServiceUnavailable)
	if response, err := balancer.Send(t.Context(), Request{Path: "/"}); err != nil || response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %+v, %v; expected status 503", response, err)
	}
}

func TestOutageIsRefusedAndRestartNoticed(t *testing.T) {
	balancer, nodes := startCluster(t, 1)
	expectEcho(t, balancer, "/")
	_ = nodes[0].server.Close()
	if _, err := balancer.Send(t.Context(), Request{Path: "/"}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v, expected ErrUnavailable", err)
	}
	require.WaitUntil(t, testTimeout, "the node is down", func() bool { return !balancer.listMembers()[0].isUsable() })
	nodes[0].start(t)
	require.WaitUntil(t, testTimeout, "the node is back", func() bool { return balancer.CountResponsiveNodes() == 1 })
	expectEcho(t, balancer, "/")
}

func TestRequestsOutlastAStallOfEveryNode(t *testing.T) {
	fulltier.Require(t)
	balancer, nodes := startCluster(t, 2)
	for _, node := range nodes {
		node.isPaused.Store(true)
		time.AfterFunc(downTimeout+time.Second, func() { node.isPaused.Store(false) })
	}
	expectEcho(t, balancer, "/")
}

func TestRequestReturnsToNodeThatItLeftInAStall(t *testing.T) {
	balancer, nodes := startCluster(t, 2)
	for range 4 * minConnections {
		expectEcho(t, balancer, "/")
	}
	nodes[0].isPaused.Store(true)
	// The rotation sends half of these to the paused node first.
	const requestCount = 4
	var requests sync.WaitGroup
	defer requests.Wait()
	for range requestCount {
		requests.Go(func() { expectEcho(t, balancer, "/hold") })
	}
	require.WaitUntil(t, testTimeout, "the other node holds all requests", func() bool { return nodes[1].heldCount.Load() == requestCount })
	nodes[0].isPaused.Store(false)
	require.WaitUntil(t, testTimeout, "the paused node is back", balancer.listMembers()[0].isResponsive)
	close(nodes[0].release)
	_ = nodes[1].server.Close()
}

func TestRequestsDoNotWaitForANodeThatAcceptsNoConnection(t *testing.T) {
	balancer, nodes := startCluster(t, 3)
	nodes[0].ignoresConnections.Store(true)
	startTime := time.Now()
	var requests sync.WaitGroup
	for range 30 {
		requests.Go(func() { expectEcho(t, balancer, signaling.ClientPath) })
	}
	requests.Wait()
	if elapsed := time.Since(startTime); elapsed >= silenceTimeout {
		t.Errorf("the requests took %s, expected less than the dial's timeout of %s", elapsed, silenceTimeout)
	}
}

func TestClientRequestStaysOnANodeThatAwaitsItsFirstHealthCheck(t *testing.T) {
	balancer, nodes := startCluster(t, 1)
	target := newNode(nodes[0].address, slog.New(slog.DiscardHandler), nil)
	defer target.closeConnections()
	require.NoError(t, target.addConnection(t.Context()))
	time.AfterFunc(2*stallTimeout, func() { close(nodes[0].release) })
	response, _, err := balancer.sendToNode(t.Context(), target, Request{Path: signaling.ClientPath, Body: []byte("hold")}, &attempt{startTime: time.Now()}, true)
	if err != nil || string(response.Body) != "hold" {
		t.Errorf("got %+v, %v; expected an echo", response, err)
	}
}

func TestClientRequestStaysOnAStalledNodeThatAnswersItsDial(t *testing.T) {
	balancer, nodes := startCluster(t, 1)
	target := newNode(nodes[0].address, slog.New(slog.DiscardHandler), nil)
	defer target.closeConnections()
	target.hasPassedCheck.Store(true)
	require.NoError(t, target.addConnection(t.Context()))
	startTime := time.Now()
	_, isWritten, err := balancer.sendToNode(t.Context(), target, Request{Path: signaling.ClientPath, Body: []byte("hold")}, &attempt{startTime: time.Now()}, true)
	if elapsed := time.Since(startTime); !isWritten || err == nil || elapsed < stallTimeout {
		t.Errorf("got isWritten %v, %v after %s; expected a cancellation after at least %s", isWritten, err, elapsed, stallTimeout)
	}
}
