package bridge

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestNodeWithoutACertificateAsksForNoRelays(t *testing.T) {
	var hasRequest atomic.Bool
	authority := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hasRequest.Store(true)
		http.NotFound(writer, request)
	}))
	t.Cleanup(authority.Close)
	c := startCluster(t, 1, func(settings *Config) {
		settings.Listen, settings.TLS = "127.0.0.1:0", httpserver.TLSConfig{ACMEDomains: []string{"bridge.example"}, ACMEDirectoryURL: authority.URL}
	})
	require.WaitUntil(t, waitTimeout, "the node reports that it takes no sessions", func() bool { return c.nodes["bridge-1"].owner.getLoad().IsDraining })
	// An order outlives its node. It saves an account key before its first request, which must precede the removal of TempDir.
	require.WaitUntil(t, waitTimeout, "the authority has a request", hasRequest.Load)
}
