package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// readProxySettings follows HTTPS_PROXY, HTTP_PROXY, ALL_PROXY and NO_PROXY, in
// either letter case. systemURL applies if none of them names a proxy.
func readProxySettings(systemURL string) func(*url.URL) (*url.URL, error) {
	settings, allProxy := httpproxy.FromEnvironment(), cmp.Or(os.Getenv("ALL_PROXY"), os.Getenv("all_proxy"))
	settings.HTTPSProxy = cmp.Or(settings.HTTPSProxy, allProxy, settings.HTTPProxy, systemURL)
	settings.HTTPProxy = cmp.Or(settings.HTTPProxy, allProxy)
	return settings.ProxyFunc()
}

// contextDialer adapts Options.DialContext to proxy.Dialer.
type contextDialer func(ctx context.Context, network, address string) (net.Conn, error)

func (d contextDialer) Dial(network, address string) (net.Conn, error) {
	return d(context.Background(), network, address)
}

func (d contextDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return d(ctx, network, address)
}

// dialSocket opens a byte stream to address, through proxyURL unless that is nil.
func (t *Transport) dialSocket(ctx context.Context, address string, proxyURL *url.URL) (net.Conn, error) {
	if proxyURL == nil {
		return t.dialWithBackup(ctx, address)
	}
	switch proxyURL.Scheme {
	case "socks5", "socks5h":
		dialer, err := proxy.FromURL(proxyURL, contextDialer(t.options.DialContext))
		if err != nil {
			return nil, err
		}
		return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	case "http", "https":
		conn, err := t.options.DialContext(ctx, "tcp", net.JoinHostPort(proxyURL.Hostname(), getPort(proxyURL)))
		if err != nil {
			return nil, err
		}
		socket := conn
		if proxyURL.Scheme == "https" {
			conn = tls.Client(socket, t.newProxyTLSConfig(proxyURL.Hostname()))
		}
		stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
		if err = requestTunnel(conn, address, proxyURL.User); !stopClosing() || err != nil {
			_ = socket.Close()
			return nil, cmp.Or(ctx.Err(), err)
		}
		return conn, nil
	}
	return nil, safeError("the proxy's scheme is not http, https or socks5")
}

// newProxyTLSConfig tolerates a wrong clock as a front's connection does. It trusts only the system's roots.
func (t *Transport) newProxyTLSConfig(serverName string) *tls.Config {
	return &tls.Config{
		ServerName: serverName, MinVersion: tls.VersionTLS12,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection verifies.
		VerifyConnection: func(state tls.ConnectionState) error {
			return verifyChain(state.PeerCertificates, serverName, &directory.Directory{IssueDate: t.store.Current().IssueDate})
		},
	}
}

// requestTunnel sends CONNECT. The client speaks first in a tunnel, so the buffered
// reader takes no byte of it.
func requestTunnel(conn net.Conn, address string, user *url.Userinfo) error {
	request := &http.Request{
		Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address,
		Header: http.Header{"User-Agent": {userAgent}, "Proxy-Connection": {"keep-alive"}},
	}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxResponseHeaderBytes)), request) //nolint:bodyclose // The body is the tunnel.
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusProxyAuthRequired:
		return fmt.Errorf("%w: %w", StatusError(response.StatusCode), safeError("put the user name and password in the proxy's URL"))
	case response.StatusCode/100 != 2:
		return StatusError(response.StatusCode)
	}
	return nil
}
