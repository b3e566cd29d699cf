package front

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// visitorAddress is the source of the tests' connections, so that a leak of it
// can be told from the servers' own addresses.
const visitorAddress = "127.0.0.77"

func dialAsVisitor(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(visitorAddress)}}).DialContext(ctx, network, address)
}

// testSite is a generated deployment whose brokers report what they receive.
type testSite struct {
	*deployment.Deployment
	settings    Config
	brokers     []*http.Server
	client      *http.Client
	isHTTP1Only bool
	// standbyAddress, if set, is that of the front behind nginx.
	standbyAddress string
}

func newTestSite(t *testing.T) *testSite { return newSiteWithBrokers(t, 2) }

func newSiteWithBrokers(t *testing.T, brokerCount int) *testSite {
	var ports deployment.PortAllocator
	spec := deployment.NewLoopbackSpec(brokerCount, 1, &ports)
	generated, err := deployment.Generate(spec, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _ = ports.Release() })
	require.NoError(t, ports.Err())
	site := &testSite{Deployment: generated, settings: DefaultConfig()}
	require.NoError(t, config.LoadFile(generated.GetConfigPath(spec.Fronts[0].Name), &site.settings))
	for _, broker := range spec.Brokers {
		listener, err := net.Listen("tcp", strings.TrimPrefix(broker.URL, "http://"))
		require.NoError(t, err)
		server := httpserver.New(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if string(body) == "hold" {
				<-request.Context().Done()
			}
			fmt.Fprintf(writer, "broker %s %s cookie=%s %s", request.URL.Path, request.Header[httpserver.ForwardedForHeader], request.Header.Get("Cookie"), body)
		}), slog.New(slog.DiscardHandler))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
		site.brokers = append(site.brokers, server)
	}
	roots, err := directory.NewRootPool(generated.GetLink().Bootstrap.WebRoot)
	require.NoError(t, err)
	site.client = &http.Client{Transport: &http.Transport{DialContext: dialAsVisitor, TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true, ForceAttemptHTTP2: true}}
	return site
}

// startFront returns a function that stops the front and returns its log and metrics.
func (s *testSite) startFront(t *testing.T, adjustments ...func(*Front)) (stop func() string) {
	var output bytes.Buffer
	// This logger does not scrub, so the test sees what the front passes to it.
	roleTelemetry := telemetry.New(slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelDebug})))
	front, err := Listen(s.settings, roleTelemetry)
	require.NoError(t, err)
	for _, adjustFront := range adjustments {
		adjustFront(front)
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- front.Serve(ctx) }()
	return func() string {
		cancel()
		require.NoError(t, <-result)
		require.NoError(t, roleTelemetry.WriteMetrics(&output))
		return output.String()
	}
}

func (s *testSite) sendRequest(t *testing.T, method, host, path, body string) (status int, header http.Header, reply string) {
	t.Helper()
	request, err := http.NewRequest(method, s.Spec.Fronts[0].URL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Host = host
	request.Header = http.Header{httpserver.ForwardedForHeader: {"198.51.100.9"}, "Cookie": {"secret"}}
	response, err := s.client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.ProtoAtLeast(2, 0) == s.isHTTP1Only {
		t.Errorf("got %s with isHTTP1Only %v", response.Proto, s.isHTTP1Only)
	}
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, string(content)
}

// checkFrontBehaviour is what every front must do, ours and nginx alike. It ends
// with every broker stopped.
func (s *testSite) checkFrontBehaviour(t *testing.T) {
	brokerHost := s.settings.BrokerHost
	for _, testCase := range []struct {
		method, host, path string
		status             int
		isRouted, hasCORS  bool
	}{
		{"GET", "site.example", "/", 200, false, false},
		{"GET", "site.example", "/v1/relay", 404, false, false},
		{"GET", "site.example", "/v1/client", 404, false, false},
		{"POST", "site.example", "/v1/client", 404, false, false},
		{"POST", brokerHost, "/v1/client", 200, true, false},
		{"POST", strings.ToUpper(brokerHost) + ":443", "/v1/client", 200, true, false},
		{"POST", "site.example", "/v1/relay", 200, true, true},
	} {
		status, header, reply := s.sendRequest(t, testCase.method, testCase.host, testCase.path, "sealed")
		isRouted := reply == fmt.Sprintf("broker %s [%s] cookie= sealed", testCase.path, visitorAddress) && strings.Contains(header.Get("Cache-Control"), "no-store")
		if hasCORS := header.Get("Access-Control-Allow-Origin") == "*"; status != testCase.status || isRouted != testCase.isRouted || hasCORS != testCase.hasCORS && testCase.status == 200 {
			t.Errorf("%+v: got status %d, header %v, body %q", testCase, status, header, reply)
		}
	}
	if status, _, _ := s.sendRequest(t, "POST", brokerHost, "/v1/client", strings.Repeat("x", 20<<10)); status != http.StatusRequestEntityTooLarge {
		t.Errorf("oversized request: got status %d", status)
	}
	// A failed handshake is what servers usually log with an address.
	conn, err := dialAsVisitor(t.Context(), "tcp", s.settings.Listen)
	require.NoError(t, err)
	_, _ = conn.Write([]byte("\x16\x03\x01\x00\x04\x01\x00\x00\x00"))
	_, _ = io.ReadAll(conn)
	_ = conn.Close()

	_ = s.brokers[0].Close()
	store, options := directory.NewStore(s.GetLink(), nil, nil), transport.Options{DialContext: dialAsVisitor}
	for path, sender := range map[string]*transport.Transport{signaling.ClientPath: transport.NewClient(store, options), signaling.RelayPath: transport.NewRelay(store, options)} {
		for range 10 {
			_, err := sender.Post(t.Context(), signaling.Request{Path: path, Body: []byte("sealed"), Validate: func(reply []byte) error {
				if !bytes.HasPrefix(reply, []byte("broker "+path)) {
					return fmt.Errorf("unexpected reply %q", reply)
				}
				return nil
			}})
			require.NoError(t, err)
		}
		require.NoError(t, sender.Close())
	}
	_ = s.brokers[1].Close()
	if status, header, _ := s.sendRequest(t, "POST", "site.example", "/v1/relay", "sealed"); status != http.StatusBadGateway || header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("with no broker: got status %d and header %v, expected 502 with CORS", status, header)
	}
}

func TestFrontRoutesAndRecordsNoAddress(t *testing.T) {
	site := newTestSite(t)
	stop := site.startFront(t)
	site.checkFrontBehaviour(t)
	if output := stop(); strings.Contains(output, visitorAddress) || !strings.Contains(output, `pathfrost_front_responses_total{route="relay",status="502"} 1`) {
		t.Errorf("expected counted responses and no visitor's address in:\n%s", output)
	}
}

func TestForwardedAddressOfTrustedProxyIsPassedOn(t *testing.T) {
	site := newTestSite(t)
	site.settings.TrustedProxies = []string{visitorAddress}
	defer site.startFront(t)()
	if _, _, reply := site.sendRequest(t, "POST", "site.example", "/v1/relay", ""); !strings.Contains(reply, "[198.51.100.9]") {
		t.Errorf("got %q", reply)
	}
}

func TestRequestBeyondLimitIsRefusedWithHint(t *testing.T) {
	site := newTestSite(t)
	site.settings.MaxRequests = 1
	defer site.startFront(t)()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// Whichever request comes second is refused; the other is held until cancel.
	hints := make(chan string, 2)
	for range 2 {
		go func() {
			request, _ := http.NewRequestWithContext(ctx, "POST", site.Spec.Fronts[0].URL+"/v1/relay", strings.NewReader("hold"))
			if response, err := site.client.Do(request); err == nil {
				_ = response.Body.Close()
				hints <- fmt.Sprint(response.StatusCode, " ", response.Header.Get("Retry-After"))
			}
		}()
	}
	if hint := <-hints; hint != "503 "+retryAfterSeconds {
		t.Errorf("got %q, expected status 503 with Retry-After", hint)
	}
}

func TestStalledSiteResponseKeepsItsSlot(t *testing.T) {
	site := newTestSite(t)
	defer site.startFront(t, func(front *Front) { front.handler.siteRequests.maxCount = 1 })()
	stallingTransport := site.client.Transport.(*http.Transport).Clone()
	stallingTransport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	stalled, err := (&http.Client{Transport: stallingTransport}).Get(site.Spec.Fronts[0].URL)
	require.NoError(t, err)
	defer stalled.Body.Close()
	if status, _, _ := site.sendRequest(t, "GET", "site.example", "/", ""); status != http.StatusServiceUnavailable {
		t.Errorf("got status %d, expected 503 while the only slot's response is stalled", status)
	}
}

func TestSiteDirectoryHidesListingsAndDotFiles(t *testing.T) {
	site := newTestSite(t)
	site.settings.SiteDirectory = t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(site.settings.SiteDirectory, "images"), 0o755))
	require.NoError(t, os.MkdirAll(filepath.Join(site.settings.SiteDirectory, "pages/index.html"), 0o755))
	for _, name := range []string{"index.html", "pages/index.html/a.txt", ".secret", "images/a.txt"} {
		require.NoError(t, os.WriteFile(filepath.Join(site.settings.SiteDirectory, name), []byte("content"), 0o644))
	}
	defer site.startFront(t)()
	for path, expected := range map[string]int{"/": 200, "/images/a.txt": 200, "/images/": 404, "/pages/": 404, "/.secret": 404, "/v1/relay": 404} {
		if status, _, _ := site.sendRequest(t, "GET", "site.example", path, ""); status != expected {
			t.Errorf("%s: got status %d, expected %d", path, status, expected)
		}
	}
}

func TestInvalidConfigNamesTheKey(t *testing.T) {
	for key, edit := range map[string]func(*Config){
		"listen":             func(c *Config) { c.PlainListen = "" },
		"broker_host":        func(c *Config) { c.BrokerHost = "https://broker.example" },
		"brokers":            func(c *Config) { c.Brokers = []string{"10.0.0.1:8080"} },
		"trusted_proxies":    func(c *Config) { c.TrustedProxies = []string{"cdn"} },
		"origin_secret_file": func(c *Config) { c.OriginSecretFile = "front_test.go" },
		"site_directory":     func(c *Config) { c.SiteDirectory = t.TempDir() },
		"max_requests":       func(c *Config) { c.MaxRequests = 0 },
		"max_connections":    func(c *Config) { c.MaxConnections = -1 },
	} {
		settings := DefaultConfig()
		settings.PlainListen, settings.BrokerHost, settings.Brokers = "127.0.0.1:0", "broker.example", []string{"http://127.0.0.1:1"}
		edit(&settings)
		if _, err := Listen(settings, telemetry.New(nil)); err == nil || !strings.HasPrefix(err.Error(), key+":") {
			t.Errorf("got %v, expected an error about %s", err, key)
		}
	}
}

// The front beside nginx has no directory from `pathfrost init`.
func TestFrontCreatesItsStateDirectory(t *testing.T) {
	site := newTestSite(t)
	site.settings.StateDirectory = filepath.Join(t.TempDir(), "pathfrost", "front")
	defer site.startFront(t)()
	require.NoError(t, os.WriteFile(filepath.Join(site.settings.StateDirectory, "standby-usage.txt"), nil, 0o600))
}
