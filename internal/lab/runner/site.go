package runner

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/lab/traffic"
)

const (
	// siteHostCount is about the number of hosts from which a typical page loads most of its bytes.
	siteHostCount = 6
	// Direct traffic is compared with what large sites and users' systems run.
	originCongestionControl, userCongestionControl = "bbr", "cubic"
)

// startOrigin serves streams and the site on the origin's host.
func (l *lab) startOrigin() error {
	listener, err := l.listenAtOrigin(originPort)
	if err != nil {
		return err
	}
	l.origin = traffic.NewOrigin(listener)
	if l.site, err = traffic.NewSite(siteHostCount, func() (net.Listener, error) { return l.listenAtOrigin("0") }); err == nil {
		l.update(func() { l.cleanups = append(l.cleanups, l.site.Close) })
	}
	return err
}

func (l *lab) listenAtOrigin(port string) (net.Listener, error) {
	listener, err := l.originHost.Listen("tcp", net.JoinHostPort(l.originHost.GetAddress().String(), port))
	hasDirectTraffic := l.scenario.HasDirectWorkload() || slices.ContainsFunc(l.scenario.Clients, func(c scenario.ClientCohort) bool { return c.Direct })
	if err != nil || !hasDirectTraffic {
		return listener, err
	}
	return listener, setCongestionControl(listener.(syscall.Conn), cmp.Or(l.scenario.Origin.CongestionControl, originCongestionControl))
}

// dialDirectly connects from the node's host without Pathfrost.
func (n *node) dialDirectly(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := n.host.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if err := setCongestionControl(conn.(syscall.Conn), userCongestionControl); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func setCongestionControl(socket syscall.Conn, name string) error {
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
		})
	}
	if err != nil {
		return fmt.Errorf("select the TCP congestion control %s (see net.ipv4.tcp_allowed_congestion_control): %w", name, err)
	}
	return nil
}

// getProxyURL returns nil for direct traffic.
func getProxyURL(application *traffic.Application, workload scenario.Workload) *url.URL {
	if application.ProxyAddress == "" {
		return nil
	}
	return &url.URL{Scheme: workload.Proxy, Host: application.ProxyAddress}
}

// launchBrowser starts the Chromium in which a node loads pages. It ends with the run.
func (l *lab) launchBrowser(n *node) (*browser.Browser, error) {
	profileDirectory, err := os.MkdirTemp(l.options.StateDirectory, "browser-profile")
	if err != nil {
		return nil, err
	}
	instance, err := browser.Launch(l.ctx, browser.Options{Name: browser.Chromium, ProfileDirectory: profileDirectory, Namespace: n.host.Namespace, OnConsole: func(string) {}})
	if err == nil {
		l.update(func() { l.cleanups = append(l.cleanups, instance.Close) })
	}
	return instance, err
}

// loadPage returns the time that the page itself measured.
func (l *lab) loadPage(n *node, proxyURL *url.URL, objectCount int, size int64) (time.Duration, error) {
	instance, err := n.getBrowser()
	if err != nil {
		return 0, err
	}
	proxy, milliseconds := "", 0.0
	if proxyURL != nil {
		proxy = proxyURL.String()
	}
	err = instance.LoadPage(l.ctx, l.site.GetPageURL(objectCount, size), proxy, traffic.PageLoadedExpression, &milliseconds)
	return time.Duration(milliseconds * float64(time.Millisecond)), err
}
