package transport

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// A process loads the system's roots once, so the test runs in one of its own.
func TestHTTPSProxyToleratesAWrongClockButNoWrongCertificate(t *testing.T) {
	const childVariable = "PATHFROST_TEST_PROXY_CHILD"
	if os.Getenv(childVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		command.Env = append(os.Environ(), childVariable+"=1", "SSL_CERT_FILE="+filepath.Join(t.TempDir(), "roots.crt"))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	synctest.Test(t, func(t *testing.T) {
		network, trusted := newTestNetwork(t, time.Now()), newTestNetwork(t, time.Now().AddDate(2, 0, 0)).certificate
		front := network.addFront(frontName, "h2")
		require.NoError(t, os.WriteFile(os.Getenv("SSL_CERT_FILE"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: trusted.Certificate[0]}), 0o600))
		transport := network.newTransport(NewClient, "")
		for _, test := range []struct {
			name, host  string
			certificate tls.Certificate
			isAccepted  bool
		}{
			{"a future certificate", "proxy.front.example", trusted, true},
			{"another name", "proxy.example", trusted, false},
			{"the directory's root", "proxy.front.example", network.certificate, false},
		} {
			transport.options.DialContext = func(context.Context, string, string) (net.Conn, error) {
				clientEnd, proxyEnd := net.Pipe()
				go func() {
					if server := tls.Server(proxyEnd, &tls.Config{Certificates: []tls.Certificate{test.certificate}}); server.HandshakeContext(t.Context()) == nil {
						serveProxy(server, network, front)
					}
				}()
				return clientEnd, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			conn, err := transport.dialSocket(ctx, frontName+":443", &url.URL{Scheme: "https", Host: test.host, User: url.UserPassword("user", "secret")})
			cancel()
			if (err == nil) != test.isAccepted {
				t.Errorf("with %s the error is %v", test.name, err)
			}
			if err == nil {
				_ = conn.Close()
			}
		}
	})
}
