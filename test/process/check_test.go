//go:build unix

package process_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func (c *testCluster) requireCheckFailures(patterns ...string) {
	c.t.Helper()
	// A front that started before its broker responds with status 502 until its next health check.
	require.WaitUntil(c.t, waitTimeout, "the front reaches the broker", func() bool { return len(c.listEvents("front", "broker node is up")) > 0 })
	output, err := c.runCommand("check")
	for _, pattern := range patterns {
		if err == nil || !regexp.MustCompile("FAIL +"+pattern).MatchString(output) {
			c.t.Fatalf("check returned %v, expected a failure that matches %q in\n%s", err, pattern, output)
		}
	}
}

func TestCheckFailsOnCertificateFilesThatCannotBeReloaded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, nil)
	for _, name := range []string{"bridge-1", "probe-1", "front-1"} {
		settings, err := os.ReadFile(c.Deployment.GetConfigPath(name))
		require.NoError(t, err)
		fileName := regexp.MustCompile(`certificate_file = .([^'"]+)`).FindSubmatch(settings)[1]
		require.NoError(t, os.Truncate(filepath.Join(c.Deployment.Path, name, string(fileName)), 10))
	}
	c.requireCheckFailures("bridge-1 .*certificate_file", "probe-1 .*certificate_file", ".*client route .*certificate_file")
}

func TestCheckFailsOnAProxyThatBreaksHEADRequestsToABridge(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, func(spec *deployment.Spec, _ *deployment.PortAllocator) {
		for index, editResponse := range []func(*http.Response){
			func(response *http.Response) { response.StatusCode = http.StatusMethodNotAllowed },
			func(response *http.Response) { response.Header.Del("Access-Control-Allow-Origin") },
		} {
			target, err := url.Parse(spec.Bridges[index].BrowserURL)
			require.NoError(t, err)
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: target.Host})
			proxy.ModifyResponse = func(response *http.Response) error {
				if response.Request.Method == http.MethodHead {
					editResponse(response)
				}
				return nil
			}
			server := httptest.NewServer(proxy)
			t.Cleanup(server.Close)
			spec.Bridges[index].Settings = deployment.MergeSettings(spec.Bridges[index].Settings, deployment.Settings{"plain_listen": target.Host})
			spec.Bridges[index].BrowserURL = "ws://" + server.Listener.Addr().String()
		}
	})
	c.requireCheckFailures("bridge-1 browser_url .*HEAD .*405", "bridge-2 browser_url .*HEAD .*Access-Control-Allow-Origin")
}
