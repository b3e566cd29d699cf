package exit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"

	"golang.org/x/net/proxy"

	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/egress"
)

var (
	errNoSourceAddress     = errors.New("no exit address has the destination's IP version")
	errUpstreamUnreachable = fmt.Errorf("%w: the upstream proxy does not answer", ErrUnreachable)
)

// connect opens one socket, directly or through the upstream proxy. source may be zero.
func (e *Exit) connect(ctx context.Context, source netip.Addr, target netip.AddrPort) (*net.TCPConn, error) {
	switch {
	case e.config.Connect != nil:
		return e.config.Connect(ctx, target)
	case e.config.Upstream != nil:
		return connectThroughUpstream(ctx, e.config.Upstream, target)
	}
	return egress.DialTarget(ctx, source, target, splice.PrepareDialer)
}

// connectThroughUpstream gives the proxy the checked address, never the name.
func connectThroughUpstream(ctx context.Context, upstream *url.URL, target netip.AddrPort) (*net.TCPConn, error) {
	socket, err := egress.DialAddress(ctx, netip.Addr{}, upstream.Host, splice.PrepareDialer)
	if err != nil {
		return nil, errors.Join(errUpstreamUnreachable, err)
	}
	dialer, err := proxy.FromURL(upstream, openSocket{socket})
	if err == nil {
		_, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", target.String())
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}

// openSocket makes the SOCKS5 library negotiate on a socket that the caller keeps.
type openSocket struct{ socket *net.TCPConn }

func (o openSocket) Dial(string, string) (net.Conn, error) { return o.socket, nil }
