package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"

	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

const dnsMessageType = "application/dns-message"

// dohConn implements resolver.DoHConn.
type dohConn struct {
	conn     *connection
	url      string
	resolver *resolver.Resolver
	// http1Mutex is held during a request over HTTP/1.1.
	http1Mutex sync.Mutex
}

// connectDoH implements resolver.Config.ConnectDoH.
func (t *Transport) connectDoH(ctx context.Context, serverURL string) (resolver.DoHConn, error) {
	parsed, err := url.Parse(serverURL)
	if err != nil || parsed.Scheme != "https" {
		return nil, errors.New("the server's URL is not https")
	}
	conn, attempts := t.dialServer(ctx, dialRequest{url: parsed, isDoH: true})
	if conn == nil {
		return nil, errors.New("cannot be reached (" + formatAttempts(attempts) + ")")
	}
	return &dohConn{conn: conn, url: serverURL, resolver: t.resolver}, nil
}

func (c *dohConn) ExchangeQuery(ctx context.Context, query []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(query))
	if err != nil {
		return nil, err
	}
	// Chromium sends these headers too.
	request.Header = http.Header{"Accept": {dnsMessageType}, "Content-Type": {dnsMessageType}, "Accept-Language": {"*"}, "User-Agent": {"Chrome"}}
	if c.conn.http1 != nil {
		c.http1Mutex.Lock()
		defer c.http1Mutex.Unlock()
	}
	response, frontError := fetchReply(c.conn, request, resolver.MaxDoHResponseSize)
	if frontError != nil {
		return nil, frontError.Err
	}
	c.resolver.Confirm(c.conn.host, c.conn.address)
	return response, nil
}

func (c *dohConn) Close() { c.conn.close() }

// dialNameServer implements resolver.Config.DialFallback.
func (t *Transport) dialNameServer(ctx context.Context, network, address string) (net.Conn, error) {
	if server, err := netip.ParseAddrPort(address); err == nil && netpolicy.IsPublic(server.Addr()) {
		address = netip.AddrPortFrom(t.options.MapAddress(ctx, server.Addr()), server.Port()).String()
	}
	return t.options.DialContext(ctx, network, address)
}
