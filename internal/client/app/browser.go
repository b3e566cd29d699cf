package app

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"

	"pathfrost.org/pathfrost/internal/client/app/browser"
)

// startBrowser opens a browser that uses the running client. name and url may be empty.
func startBrowser(ctx context.Context, config Config, name, url string) (*browser.Process, error) {
	proxy, err := findRunningProxy(ctx, config)
	if err != nil {
		return nil, err
	}
	return browser.Start(browser.Options{Name: name, Proxy: proxy, StateDirectory: config.StateDirectory, URL: url})
}

// RunBrowser opens a browser that uses the running client, and returns when
// it exits or ctx ends. name and url may be empty.
func RunBrowser(ctx context.Context, config Config, name, url string, console io.Writer) error {
	if browser.RevealsTimeZone(name) {
		fmt.Fprintln(console, "On Windows, a website that tries can learn your time zone in Chrome and Edge. Firefox always hides it, and is the default once it is installed.")
	}
	command, err := startBrowser(ctx, config, name, url)
	if err != nil {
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
