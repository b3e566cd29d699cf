package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2/hpack"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func newCleartextClient(t *testing.T, isHTTP2 bool, windowSize int) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowSize}}
	transport.Protocols.SetHTTP1(!isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	for index := range content {
		content[index] = byte(index % 251)
	}
	return content
}

// describeResponse leaves out the date.
func describeResponse(client *http.Client, request *http.Request) string {
	response, err := client.Do(request)
	if err != nil {
		return "no response"
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return "no response"
	}
	hasDate := response.Header.Get("Date") != ""
	response.Header.Del("Date")
	return fmt.Sprintf("%s %v date=%v %q", response.Status, response.Header, hasDate, body)
}

func TestHTTP2RespondsAsNetHTTPDoes(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /file", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"a"`)
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(makeContent(100_000)))
	})
	mux.HandleFunc("/echo", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		fmt.Fprintf(writer, "<html>%s %s %s %q %s", request.Method, request.Host, request.URL.Query(), request.Header["X-List"], body)
	})
	mux.HandleFunc("/empty", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("/header", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header()["X-Long"] = []string{strings.Repeat("~", 40_000), "second"}
	})
	mux.HandleFunc("/abort", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(makeContent(100_000))
		panic(http.ErrAbortHandler)
	})
	mux.HandleFunc("/panic", func(http.ResponseWriter, *http.Request) { panic("fault") })
	reference := httptest.NewUnstartedServer(nil)
	reference.Config = New(mux, slog.New(slog.DiscardHandler))
	reference.Start()
	defer reference.Close()
	server, client := startServer(t, Options{PlainListen: "127.0.0.1:0"}, mux.ServeHTTP, slog.New(slog.DiscardHandler)), newCleartextClient(t, true, 3000)
	for _, testCase := range []struct {
		method, path string
		header       http.Header
	}{
		{"GET", "/file", nil}, {"HEAD", "/file", nil}, {"POST", "/file", nil}, {"GET", "/a/../file", nil}, {"GET", "/missing", nil},
		{"GET", "/file", http.Header{"Range": {"bytes=50000-50009"}}}, {"GET", "/file", http.Header{"If-None-Match": {`"a"`}}},
		{"POST", "/echo?a=%20b", http.Header{"X-List": {"1", "2"}}}, {"GET", "/panic", nil}, {"GET", "/abort", nil}, {"GET", "/empty", nil}, {"GET", "/header", nil},
	} {
		describe := func(address net.Addr) string {
			request, err := http.NewRequest(testCase.method, "http://"+address.String()+testCase.path, strings.NewReader(map[string]string{"POST": "body"}[testCase.method]))
			require.NoError(t, err)
			request.Host = "site.example"
			maps.Copy(request.Header, testCase.header)
			return describeResponse(client, request)
		}
		if actual, expected := describe(server.PlainAddr()), describe(reference.Listener.Addr()); actual != expected {
			t.Errorf("%+v: got %.300s, expected %.300s", testCase, actual, expected)
		}
	}
	request := &http.Request{URL: &url.URL{Scheme: "http", Host: server.PlainAddr().String(), Opaque: "/%zz"}}
	if actual := describeResponse(client, request); !strings.HasPrefix(actual, "400") {
		t.Errorf("a malformed path got %s, expected status 400", actual)
	}
}

func TestHTTP2SettingsAreThoseOfNetHTTP(t *testing.T) {
	server := startServer(t, Options{PlainListen: "127.0.0.1:0"}, nil, slog.New(slog.DiscardHandler))
	if actual, expected := fetchSettingsAt(t, server.PlainAddr()), fetchSettings(t, New(nil, slog.New(slog.DiscardHandler))); !maps.Equal(actual, expected) {
		t.Errorf("the settings are %v, expected %v", actual, expected)
	}
}

// The responses fill the socket, and so pass through the event loop's backlog.
func TestConcurrentDownloadsOverTLSArriveWhole(t *testing.T) {
	content := makeContent(6 << 20)
	server, tlsConfig := startBudgetServer(t, false, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(content) })
	transport := &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true, MaxConnsPerHost: 1, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return &slowStartConn{Conn: conn}, err
	}}
	defer transport.CloseIdleConnections()
	var downloads sync.WaitGroup
	for range 4 {
		downloads.Go(func() {
			response, err := (&http.Client{Transport: transport}).Get("https://" + server.TLSAddr().String())
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); !bytes.Equal(body, content) || response.TLS.Version != tls.VersionTLS13 {
				t.Errorf("got %d bytes with error %v, expected %d", len(body), err, len(content))
			}
		})
	}
	downloads.Wait()
}

// slowStartConn pauses once, after the handshake.
type slowStartConn struct {
	net.Conn
	readSize int
}

func (c *slowStartConn) Read(buffer []byte) (int, error) {
	const pauseOffset = 20_000
	size, err := c.Conn.Read(buffer)
	if c.readSize += size; c.readSize >= pauseOffset && c.readSize-size < pauseOffset {
		time.Sleep(100 * time.Millisecond)
	}
	return size, err
}

func TestDispatcherBehavesAlikeOnBothProtocols(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		held, cancelled := make(chan struct{}), make(chan struct{})
		dispatch := func(request *Request, respond func(Response)) (Canceler, bool) {
			switch request.Path {
			case "/hold":
				close(held)
				return CancelFunc(func() {
					respond(Response{Status: http.StatusOK})
					close(cancelled)
				}), true
			case "/take":
				body := fmt.Appendf(nil, "%s %v %q %d ", request.Host, request.Peer, request.ListValues("x-LIST"), len(request.Body))
				go respond(Response{Status: http.StatusAccepted, Fields: []hpack.HeaderField{{Name: "x-name", Value: "value"}}, Body: append(body, makeContent(40_000)...)})
				return nil, true
			}
			return nil, false
		}
		server := startServer(t, Options{PlainListen: "127.0.0.1:0", Dispatch: dispatch}, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			_, _ = io.WriteString(writer, "handler "+strconv.Itoa(len(body)))
		}, slog.New(slog.DiscardHandler))
		client := newCleartextClient(t, isHTTP2, 3000)
		newRequest := func(ctx context.Context, method, path string, bodySize int) *http.Request {
			request, err := http.NewRequestWithContext(ctx, method, "http://"+server.PlainAddr().String()+path, bytes.NewReader(make([]byte, bodySize)))
			require.NoError(t, err)
			request.Host, request.Header["X-List"] = "site.example", []string{"1", "2"}
			return request
		}
		for request, expected := range map[*http.Request]string{
			newRequest(t.Context(), "POST", "/take?a", 10):          `X-Name:[value]] date=true "site.example 127.0.0.1 [\"1\" \"2\"] 10 ` + fmt.Sprintf("%q", makeContent(40_000))[1:],
			newRequest(t.Context(), "POST", "/take", 2*maxBodySize): fmt.Sprintf("] %d ", maxBodySize+1),
			newRequest(t.Context(), "GET", "/take", 0):              "handler 0",
			newRequest(t.Context(), "POST", "/other", 10):           "handler 10",
		} {
			if actual := describeResponse(client, request); !strings.Contains(actual, expected) {
				t.Errorf("HTTP/2 %v, %s %s: got %.200s, expected %.200s", isHTTP2, request.Method, request.URL.Path, actual, expected)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			<-held
			cancel()
		}()
		if _, err := client.Do(newRequest(ctx, "POST", "/hold", 1)); !errors.Is(err, context.Canceled) { //nolint:bodyclose // There is no response.
			t.Errorf("the held request returned %v, expected its cancellation", err)
		}
		<-cancelled
		require.WaitUntil(t, time.Minute, "nothing is charged after the connections' end", func() bool {
			client.CloseIdleConnections()
			return server.budget.GetUsage().UsedBytes == 0
		})
	}
}

func TestLastResponseClosesOnlyAnHTTP2ConnectionWithoutOtherRequests(t *testing.T) {
	held := make(chan func(Response), 1)
	server := startServer(t, Options{PlainListen: "127.0.0.1:0", MaxConnections: 10, Dispatch: func(request *Request, respond func(Response)) (Canceler, bool) {
		if request.Path == "/hold" {
			held <- respond
		} else {
			respond(Response{Status: http.StatusOK, IsLast: true})
		}
		return nil, true
	}}, nil, slog.New(slog.DiscardHandler))
	client, results := newCleartextClient(t, true, 0), make(chan string)
	// The transport may add a connection to its pool after the first request, and would then dial a second one.
	client.Transport.(*http.Transport).MaxConnsPerHost = 1
	post := func(path string) string {
		request, _ := http.NewRequest(http.MethodPost, "http://"+server.PlainAddr().String()+path, nil)
		return describeResponse(client, request)
	}
	go func() { results <- post("/hold") }()
	respond := <-held
	lastResult := post("/last")
	// A further request would wait for a second connection after a GOAWAY.
	furtherResult := make(chan string, 1)
	go func() { furtherResult <- post("/last") }()
	select {
	case <-furtherResult:
	case <-time.After(20 * time.Second):
		t.Error("the connection takes no further request while one is held")
	}
	if openCount, _ := server.CountConnections(); openCount != 1 {
		t.Errorf("the client has %d connections, expected 1", openCount)
	}
	respond(Response{Status: http.StatusOK})
	if heldResult := <-results; !strings.HasPrefix(heldResult, "200") || !strings.HasPrefix(lastResult, "200") {
		t.Errorf("got %s and %s, expected status 200 twice", heldResult, lastResult)
	}
	post("/last")
	require.WaitUntil(t, time.Minute, "the connection is closed", func() bool {
		openCount, _ := server.CountConnections()
		return openCount == 0
	})
}
