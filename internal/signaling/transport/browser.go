package transport

import (
	"context"
	"crypto/x509"
	"net"
	"net/http"
	"time"

	utls "github.com/refraction-networking/utls"

	"pathfrost.org/pathfrost/internal/netutil/httpserver"
)

// The version in these headers matches the ClientHello in handshakeAsBrowser.
const (
	userAgent       = "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/133.0.0.0 Safari/537.36"
	userAgentBrands = `"Not(A:Brand";v="99", "Google Chrome";v="133", "Chromium";v="133"`
)

// browserKeepAliveInterval is Chrome's; Go's default of 15 s would show on an
// idle connection.
const browserKeepAliveInterval = 45 * time.Second

func getBrowserKeepAlive() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: browserKeepAliveInterval, Interval: browserKeepAliveInterval}
}

// newBrowserHeader returns the headers of a same-origin fetch from origin. They
// are the same for every user, so they tell a front nothing about the host.
func newBrowserHeader(origin string) http.Header {
	return http.Header{
		"Accept":             {"*/*"},
		"Accept-Language":    {"en-US,en;q=0.9"},
		"Content-Type":       {"application/octet-stream"},
		"Origin":             {origin},
		"Referer":            {origin + "/"},
		"Sec-Ch-Ua":          {userAgentBrands},
		"Sec-Ch-Ua-Mobile":   {"?0"},
		"Sec-Ch-Ua-Platform": {`"Windows"`},
		"Sec-Fetch-Dest":     {"empty"},
		"Sec-Fetch-Mode":     {"cors"},
		"Sec-Fetch-Site":     {"same-origin"},
		"User-Agent":         {userAgent},
	}
}

// handshakeAsBrowser runs TLS with Chrome's ClientHello, which offers HTTP/2
// and HTTP/1.1. A pass that is not empty replaces the start of the random session ID.
func handshakeAsBrowser(ctx context.Context, conn net.Conn, serverName string, webRoot, pass []byte) (*utls.UConn, error) {
	tlsConn := utls.UClient(conn, &utls.Config{
		ServerName: serverName,
		// verifyChain replaces the built-in verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state utls.ConnectionState) error {
			return verifyChain(state.PeerCertificates, serverName, webRoot)
		},
	}, utls.HelloChrome_133)
	if len(pass) > 0 {
		if err := tlsConn.BuildHandshakeState(); err != nil {
			return nil, err
		}
		copy(tlsConn.HandshakeState.Hello.SessionId, pass)
	}
	return tlsConn, tlsConn.HandshakeContext(ctx)
}

// verifyChain checks the name and the chain of trust. If the host's clock is
// outside the leaf's validity period, the chain is checked at the middle of that
// period, so a wrong clock locks nobody out. An expired certificate gains its
// holder only what any front has: sealed messages.
func verifyChain(chain []*x509.Certificate, serverName string, webRoot []byte) error {
	roots, err := httpserver.NewRootPool(webRoot)
	if err != nil {
		return err
	}
	leaf := chain[0]
	options := x509.VerifyOptions{DNSName: serverName, Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: time.Now()}
	if options.CurrentTime.Before(leaf.NotBefore) || options.CurrentTime.After(leaf.NotAfter) {
		options.CurrentTime = leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) / 2)
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err = leaf.Verify(options)
	return err
}
