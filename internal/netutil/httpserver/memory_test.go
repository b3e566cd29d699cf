package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
	"pathfrost.org/pathfrost/test/testutil/stalledpeer"
)

// startBudgetServer returns a server and the configuration of its clients.
func startBudgetServer(t *testing.T, isHTTP1Only bool, handler http.HandlerFunc) (*Server, *tls.Config) {
	files := newFileConfig(t)
	roots, err := directory.NewRootPool(writeCertificate(t, files, "site.example"))
	require.NoError(t, err)
	options := Options{Listen: "127.0.0.1:0", TLS: files, MemoryBudget: stalledpeer.Budget, IsHTTP1Only: isHTTP1Only}
	return startServer(t, options, handler, slog.New(slog.DiscardHandler)), &tls.Config{RootCAs: roots, ServerName: "site.example", CurvePreferences: []tls.CurveID{tls.CurveP256}}
}

func TestMemoryStaysWithinBudget(t *testing.T) {
	fulltier.Require(t)
	page := strings.Repeat("x", 100_000)
	for _, workload := range stalledpeer.ListWorkloads("/") {
		t.Run(workload.Name, func(t *testing.T) {
			server, tlsConfig := startBudgetServer(t, false, func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.ReadAll(request.Body)
				http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(page))
			})
			tlsConfig.NextProtos = []string{workload.Protocol}
			workload.CheckMemory(t, func() (net.Conn, error) { return tls.Dial("tcp", server.TLSAddr().String(), tlsConfig) })

			client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true, DisableKeepAlives: true}}
			response, err := client.Get("https://" + server.TLSAddr().String())
			require.NoError(t, err)
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); string(body) != page {
				t.Errorf("a new client got %d bytes with error %v, expected %d", len(body), err, len(page))
			}
		})
	}
}

func TestDispatchedRequestsStayWithinBudget(t *testing.T) {
	fulltier.Require(t)
	workloads := stalledpeer.ListWorkloads("/")
	workload := workloads[slices.IndexFunc(workloads, func(w stalledpeer.Workload) bool { return w.Name == "stalled responses" })]
	server := startServer(t, Options{PlainListen: "127.0.0.1:0", MemoryBudget: stalledpeer.Budget, Dispatch: func(_ *Request, respond func(Response)) (Canceler, bool) {
		respond(Response{Status: http.StatusOK, Body: make([]byte, 40_000)})
		return nil, true
	}}, nil, slog.New(slog.DiscardHandler))
	workload.CheckMemory(t, func() (net.Conn, error) { return net.Dial("tcp", server.PlainAddr().String()) })
}

func echoAndHold(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(writer, request.Body)
	if request.URL.Path == "/hold" {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}
}

func TestFinishedAndCancelledRequestsAreReleased(t *testing.T) {
	server, tlsConfig := startBudgetServer(t, false, echoAndHold)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	for index, path := range slices.Repeat([]string{"/", "/", "/hold"}, 100) {
		ctx, cancel := context.WithCancel(t.Context())
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint("https://", server.TLSAddr(), path), strings.NewReader(strings.Repeat("x", index%2*500)))
		response, err := client.Do(request)
		require.NoError(t, err)
		if path == "/" {
			_, _ = io.ReadAll(response.Body)
		}
		cancel()
		_ = response.Body.Close()
	}
	require.WaitUntil(t, time.Minute, "only the connection is charged", func() bool {
		usage := server.budget.GetUsage()
		return usage.EvictionCount == 0 && usage.UsedBytes >= http2ConnectionCost && usage.UsedBytes < http2ConnectionCost+streamCost
	})
}

// One of 12 fronts holds 5,000 polls and 6,700 clients. This is that load on a host
// with 2 GiB, scaled down to the test's budget.
func TestOrdinaryLoadFitsTheBudget(t *testing.T) {
	const pollCount, clientCount = 40, 53
	server, tlsConfig := startBudgetServer(t, false, echoAndHold)
	for _, path := range append(slices.Repeat([]string{"/hold"}, pollCount), slices.Repeat([]string{"/"}, clientCount)...) {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: true}}
		t.Cleanup(client.CloseIdleConnections)
		response, err := client.Post(fmt.Sprint("https://", server.TLSAddr(), path), "text/plain", bytes.NewReader(make([]byte, 1024)))
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
	}
	if usage := server.budget.GetUsage(); usage.EvictionCount != 0 || usage.UsedBytes < pollCount*streamCost+(pollCount+clientCount)*http2ConnectionCost {
		t.Errorf("usage is %+v, expected no eviction, and a charge for each connection and poll", usage)
	}
}

func TestHijackedConnectionsLeaveTheBudget(t *testing.T) {
	server, tlsConfig := startBudgetServer(t, true, func(writer http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			defer conn.Close()
			_, _ = io.WriteString(conn, "x")
			_, _ = conn.Read(make([]byte, 1))
		}
	})
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	for range 2 * stalledpeer.Budget / connectionCost {
		conn, err := tls.Dial("tcp", server.TLSAddr().String(), tlsConfig)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		_, err = conn.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	if usage := server.budget.GetUsage(); usage.UsedBytes != 0 || usage.EvictionCount != 0 {
		t.Errorf("usage is %+v, expected no bytes and no eviction", usage)
	}
}
