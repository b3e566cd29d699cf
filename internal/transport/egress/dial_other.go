//go:build !linux

package egress

import (
	"context"
	"net"
	"net/netip"
)

// DialTarget connects a socket that control has prepared. source may be zero.
func DialTarget(ctx context.Context, source netip.Addr, target netip.AddrPort, control ControlFunc) (*net.TCPConn, error) {
	return DialAddress(ctx, source, target.String(), control)
}
