package app

import (
	"context"
	"fmt"
	"net"
	"net/netip"

	"pathfrost.org/pathfrost/internal/client/app/browser"
)

// RunBrowser opens a browser that uses the client at config.Listen, and returns when
// it exits or ctx ends. name and url may be empty.
func RunBrowser(ctx context.Context, config Config, name, url string) error {
	// A connection also turns a wildcard or a host name into the address that works.
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("no client is running at %s: start `pathfrost client` first", config.Listen)
	}
	_ = conn.Close()
	command, err := browser.NewCommand(browser.Options{Name: name, Proxy: getProxyAddress(conn.RemoteAddr()), StateDirectory: config.StateDirectory, URL: url})
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
	if err := command.Wait(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%s: %w", command.Path, err)
	}
	return nil
}

// getProxyAddress returns the address at which this host reaches a TCP listener.
func getProxyAddress(listening net.Addr) netip.AddrPort {
	address := listening.(*net.TCPAddr).AddrPort()
	if address.Addr().IsUnspecified() {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
	}
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
