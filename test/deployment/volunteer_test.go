//go:build lab

package deployment_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// addBrowserURLs gives browsers addresses, because they do not use the lab's name server.
func (s *service) addBrowserURLs(bridge *host) {
	for node, scheme := range map[*host]string{s.front: "https", s.probe: "https", bridge: "wss"} {
		s.entries[node.name] += fmt.Sprintf("browser_url = '%s://%s'\n", scheme, node.GetAddress())
	}
}

// startSite serves the exported volunteer page with nginx.
func (s *service) startSite(t testing.TB) *host {
	site := s.addHost(t, network.HostConfig{Name: "site"})
	s.operator.runScript(t, "umask 022; pathfrost web --config pamir/web/config.toml --export site")
	require.NoError(t, os.Rename(s.operator.getPath("site"), site.getPath("html")))
	s.startNginx(t, site)
	return site
}

// startBrowserRelay opens the page of site in Chromium, and waits until it polls.
func (h *host) startBrowserRelay(t testing.TB, site *host, limits relay.Limits) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	chromium, err := browser.Launch(ctx, browser.Options{Name: browser.Chromium, ProfileDirectory: createHomeDirectory(t), Namespace: h.Namespace})
	require.NoError(t, err)
	t.Cleanup(func() { chromium.Close() })
	tab, err := chromium.OpenTab(ctx, "https://"+site.GetAddress().String())
	require.NoError(t, err)
	require.NoError(t, tab.OptIn(ctx, limits))
	require.NoError(t, tab.WaitForState(ctx, relay.StateWaiting))
}

func TestExportedSiteRelaysWithFrontAndBridgeBehindNginx(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	bridge := s.bridges[0]
	s.entries[bridge.name] = strings.Replace(s.entries[bridge.name], certificateSetting, "settings = { listen = '', plain_listen = '127.0.0.1:8081' }\n", 1)
	s.addBrowserURLs(bridge)
	s.startServers(t)
	bridge.startNginxFile(t, "bridge.conf", "bridge.example.net", bridge.getDNSName(), "/etc/ssl/bridge.", s.getPath("server."))
	site := s.startSite(t)

	volunteer, user := s.addHomeHost(t, "volunteer"), s.addHomeHost(t, "user")
	volunteer.startBrowserRelay(t, site, relay.Limits{Capacity: 4})
	user.startClient(t, s.readLink(t))
	user.waitForOrigin(t)

	for _, searched := range []*host{bridge, s.front, site} {
		if leaks := findLeaks(t, searched.directory, []string{destinationLabel, user.GetAddress().String(), volunteer.GetAddress().String()}); len(leaks) > 0 {
			t.Errorf("%s records a user, a volunteer or a destination: %q", searched.name, leaks)
		}
	}
}
