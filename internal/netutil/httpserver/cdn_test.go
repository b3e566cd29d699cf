package httpserver

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// Cloudflare and Akamai send the visitor's name, and accept a certificate for the origin's.
func TestOriginAnswersTheVisitorsServerNameAndNoOther(t *testing.T) {
	authority := httptest.NewServer(http.NotFoundHandler())
	defer authority.Close()
	stateDirectory, keyPair, roots := t.TempDir(), encodeKeyPair(t, "origin.example", 80*24*time.Hour), x509.NewCertPool()
	require.NoError(t, os.Mkdir(filepath.Join(stateDirectory, "acme"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "acme", "origin.example"), keyPair, 0o600))
	roots.AppendCertsFromPEM(keyPair)
	server := startServer(t, Options{
		Listen: "127.0.0.1:0", StateDirectory: stateDirectory, ServerNameAlias: "videos.example",
		TLS: TLSConfig{ACMEDomains: []string{"origin.example"}, ACMEDirectoryURL: authority.URL},
	}, nil, slog.New(slog.DiscardHandler))
	for serverName, isServed := range map[string]bool{"origin.example": true, "videos.example": true, "other.example": false, "": false} {
		conn, err := tls.Dial("tcp", server.TLSAddr().String(), &tls.Config{ServerName: serverName, InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
			_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{DNSName: "origin.example", Roots: roots})
			return err
		}})
		if (err == nil) != isServed {
			t.Errorf("the handshake for %q returned %v, expected success to be %v", serverName, err, isServed)
		}
		if err == nil {
			_ = conn.Close()
		}
	}
}

func TestOriginKeepsAnIdleConnectionForAsLongAsCloudflareReusesIt(t *testing.T) {
	const reuseDuration = 900 * time.Second
	for _, isHTTP2 := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			_, conn := startPipeServer(t, Options{IsBehindCDN: true}, func(http.ResponseWriter, *http.Request) {})
			transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
			transport.Protocols.SetHTTP1(!isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
			defer transport.CloseIdleConnections()
			for range 2 {
				response, err := (&http.Client{Transport: transport}).Post("http://origin.example/", "", nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				time.Sleep(reuseDuration)
			}
		})
	}
}
