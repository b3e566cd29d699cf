//go:build lab

package browser

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// stalledFront is an HTTP/2 server that discards its output on the connection of its first request.
type stalledFront struct {
	net.Listener
	url                string
	stalledAddress     atomic.Value
	requestCount       atomic.Int32
	hasOtherConnection atomic.Bool
}

type stalledFrontConn struct {
	net.Conn
	front *stalledFront
}

func (c stalledFrontConn) Write(data []byte) (int, error) {
	if c.front.stalledAddress.Load() == c.RemoteAddr().String() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (f *stalledFront) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	return stalledFrontConn{conn, f}, err
}

func (f *stalledFront) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	f.stalledAddress.CompareAndSwap(nil, request.RemoteAddr)
	if f.stalledAddress.Load() != request.RemoteAddr {
		f.hasOtherConnection.Store(true)
	}
	f.requestCount.Add(1)
}

func (b *testbed) startStalledFront() *stalledFront {
	host := b.addHost(network.HostConfig{})
	listener, err := host.Listen("tcp", fmt.Sprintf("%s:443", host.GetAddress()))
	require.NoError(b.t, err)
	front := &stalledFront{Listener: listener}
	server := &httptest.Server{Listener: front, EnableHTTP2: true, Config: &http.Server{Handler: front, ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: waitTimeout}}
	server.StartTLS()
	b.t.Cleanup(server.Close)
	front.url = server.URL
	return front
}

// redirectRequests sends the page's requests for a path to another server. abortRequests fails those in progress.
const redirectRequests = `((path, serverURL) => {
	const browserFetch = fetch;
	let controller = new AbortController();
	window.abortRequests = () => { controller.abort(); controller = new AbortController(); return true; };
	window.fetch = (url, options) => String(url).endsWith(path)
		? browserFetch(serverURL + path, {...options, signal: AbortSignal.any([options.signal, controller.signal])})
		: browserFetch(url, options);
	return true;
})(%q, %q)`

// The test aborts each request on arrival, instead of waiting for the page's timeout of 28 s.
func TestFirefoxReplacesAStalledFrontConnection(t *testing.T) {
	t.Parallel()
	const requestCount = 3
	b := startTestbed(t, network.Link{}, nil)
	front := b.startStalledFront()
	p := b.startBrowser(browser.Firefox, b.addHomeHost(network.PortRestricted)).openPage(b.pageURL)
	p.waitForState("off")
	evaluate[any](p, fmt.Sprintf(redirectRequests, signaling.RelayPath, front.url))
	p.clickSwitch()
	for index := range int32(requestCount) {
		require.WaitUntil(t, waitTimeout, "the next request at the front", func() bool { return front.requestCount.Load() > index })
		evaluate[any](p, "abortRequests()")
	}
	if !front.hasOtherConnection.Load() {
		t.Errorf("%d consecutive requests used the stalled connection, expected a new connection", requestCount)
	}
}
