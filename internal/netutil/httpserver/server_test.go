package httpserver

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// writeCertificate writes a self-signed key pair for name and returns its DER.
func writeCertificate(t *testing.T, files TLSConfig, name string) []byte {
	t.Helper()
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	key, keyErr := x509.MarshalPKCS8PrivateKey(privateKey)
	if err := errors.Join(certificateErr, keyErr,
		os.WriteFile(files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	return certificate
}

func newFileConfig(t *testing.T) TLSConfig {
	return TLSConfig{CertificateFile: filepath.Join(t.TempDir(), "crt"), KeyFile: filepath.Join(t.TempDir(), "key")}
}

func startServer(t *testing.T, options Options, handler http.HandlerFunc, logger *slog.Logger) *Server {
	t.Helper()
	server, err := Listen(options, handler, logger)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- server.Serve(ctx) }()
	t.Cleanup(func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return server
}

func TestServerSpeaksEveryProtocol(t *testing.T) {
	files := newFileConfig(t)
	roots, err := directory.NewRootPool(writeCertificate(t, files, "site.example"))
	if err != nil {
		t.Fatal(err)
	}
	server := startServer(t, Options{Listen: "127.0.0.1:0", PlainListen: "127.0.0.1:0", TLS: files}, func(http.ResponseWriter, *http.Request) {}, slog.New(slog.DiscardHandler))
	for _, testCase := range []struct {
		url          string
		enable       func(*http.Protocols, bool)
		majorVersion int
	}{
		{"https://" + server.TLSAddr().String(), (*http.Protocols).SetHTTP1, 1},
		{"https://" + server.TLSAddr().String(), (*http.Protocols).SetHTTP2, 2},
		{"http://" + server.PlainAddr().String(), (*http.Protocols).SetHTTP1, 1},
		{"http://" + server.PlainAddr().String(), (*http.Protocols).SetUnencryptedHTTP2, 2},
	} {
		transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "site.example"}}
		testCase.enable(transport.Protocols, true)
		response, err := (&http.Client{Transport: transport}).Get(testCase.url)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		transport.CloseIdleConnections()
		if response.ProtoMajor != testCase.majorVersion {
			t.Errorf("%s: got %s, expected HTTP/%d", testCase.url, response.Proto, testCase.majorVersion)
		}
	}
}

func TestErrorLogHasNoPeerAddress(t *testing.T) {
	var output bytes.Buffer
	errorLog := New(nil, slog.New(slog.NewTextHandler(&output, nil))).ErrorLog
	errorLog.Print("http: TLS handshake error from 203.0.113.7:4711: EOF")
	errorLog.Print("http2: server connection error from 203.0.113.7:4711: PROTOCOL_ERROR")
	errorLog.Print("http: Accept error: accept tcp 203.0.113.7:443: too many open files")
	errorLog.Print("http: panic serving 203.0.113.7:4711: dial 203.0.113.8\ngoroutine 7 [running]:\nmain.handleRequest()")
	if text := output.String(); strings.Contains(text, "203.0.113") || !strings.Contains(text, "main.handleRequest") || !strings.Contains(text, "open files") {
		t.Errorf("expected the stack and the accept warning without addresses, got %s", text)
	}
}

func TestConnectionBeyondLimitIsClosedAndSlotIsReused(t *testing.T) {
	server := startServer(t, Options{PlainListen: "127.0.0.1:0", MaxConnections: 1}, func(http.ResponseWriter, *http.Request) {}, slog.New(slog.DiscardHandler))
	sendRequest := func() (net.Conn, error) {
		conn, err := net.Dial("tcp", server.PlainAddr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		_, err = conn.Read(make([]byte, 1024))
		return conn, err
	}
	first, err := sendRequest()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := sendRequest(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("second connection: got %v, expected it to be closed", err)
	}
	_ = first.Close()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if _, err := sendRequest(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the slot was not released: %v", err)
		}
	}
}

func TestRenewedCertificateIsServedAndBrokenOneIgnored(t *testing.T) {
	files := &certificateFiles{config: newFileConfig(t), logger: slog.New(slog.DiscardHandler)}
	expectName := func(expected string) {
		t.Helper()
		files.loadTime = time.Time{}
		if certificate, _ := files.getCertificate(nil); certificate.Leaf.DNSNames[0] != expected {
			t.Errorf("got %v, expected %s", certificate.Leaf.DNSNames, expected)
		}
	}
	writeCertificate(t, files.config, "old.example")
	expectName("old.example")
	writeCertificate(t, files.config, "new.example")
	expectName("new.example")
	if err := os.Truncate(files.config.KeyFile, 10); err != nil {
		t.Fatal(err)
	}
	expectName("new.example")
}

func TestInvalidOptionsNameTheKey(t *testing.T) {
	for key, options := range map[string]Options{
		"listen:":              {},
		"plain_listen:":        {PlainListen: "8080"},
		"tls.certificate_file": {Listen: "127.0.0.1:0"},
		"tls.key_file: req":    {Listen: "127.0.0.1:0", TLS: TLSConfig{CertificateFile: "a"}},
		"tls.key_file: open":   {Listen: "127.0.0.1:0", TLS: newFileConfig(t)},
		"tls.acme_domains":     {Listen: "127.0.0.1:0", TLS: TLSConfig{KeyFile: "a", ACMEDomains: []string{"a.example"}}},
		"state_directory":      {Listen: "127.0.0.1:0", TLS: TLSConfig{ACMEDomains: []string{"a.example"}}},
	} {
		if _, err := Listen(options, nil, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("got %v, expected an error with %q", err, key)
		}
	}
}

func TestFailedACMEOrderIsLoggedOnce(t *testing.T) {
	authority := httptest.NewServer(http.NotFoundHandler())
	defer authority.Close()
	var output bytes.Buffer
	tlsConfig := newACMECertificates(TLSConfig{ACMEDomains: []string{"site.example"}, ACMEDirectoryURL: authority.URL}, t.TempDir(), slog.New(slog.NewTextHandler(&output, nil))).newTLSConfig()
	for _, name := range []string{"visitor-chosen.example", "site.example", "site.example"} {
		if _, err := tlsConfig.GetCertificate(&tls.ClientHelloInfo{ServerName: name}); err == nil {
			t.Errorf("%s got a certificate", name)
		}
	}
	if text := output.String(); strings.Count(text, "ACME gave no certificate") != 1 || !strings.Contains(text, "404") {
		t.Errorf("expected one report with the authority's status, got %s", text)
	}
}

func TestServerOrdersCertificatesBeforeAnyVisitor(t *testing.T) {
	var requestCount atomic.Int64
	authority := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		http.NotFound(writer, request)
	}))
	defer authority.Close()
	server := startServer(t, Options{
		Listen: "127.0.0.1:0", StateDirectory: t.TempDir(), TLS: TLSConfig{ACMEDomains: []string{"site.example"}, ACMEDirectoryURL: authority.URL},
	}, nil, slog.New(slog.DiscardHandler))
	require.WaitUntil(t, time.Minute, "the authority gets a request", func() bool { return requestCount.Load() > 0 })
	if server.CheckCertificates() == nil {
		t.Error("CheckCertificates passes although the authority issued nothing")
	}
}

func TestIdleConnectionGivesWayButOneWithARequestDoesNot(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	isHeld, release := make(chan struct{}), make(chan struct{})
	server := startServer(t, Options{PlainListen: "127.0.0.1:0", MaxConnections: 2}, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/hold" {
			close(isHeld)
			<-release
		}
	}, slog.New(slog.DiscardHandler))
	// Each request has an HTTP/2 connection of its own, which stays open.
	sendRequest := func(path string) error {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		t.Cleanup(transport.CloseIdleConnections)
		response, err := (&http.Client{Transport: transport}).Get("http://" + server.PlainAddr().String() + path)
		if err == nil {
			err = response.Body.Close()
		}
		return err
	}
	heldResult := make(chan error, 1)
	go func() { heldResult <- sendRequest("/hold") }()
	<-isHeld
	if err := sendRequest("/"); err != nil {
		t.Error(err)
	}
	time.Sleep(minEvictedIdleTime + time.Second)
	if err := sendRequest("/"); err != nil {
		t.Errorf("a connection beside an idle one failed: %v", err)
	}
	close(release)
	if err := <-heldResult; err != nil {
		t.Errorf("the held request failed: %v", err)
	}
}
