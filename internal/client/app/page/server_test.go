package page

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/testutil/require"
)

// idleController has no link, and counts the requests to quit.
type idleController struct {
	Controller
	quitCount int
}

func (*idleController) GetClient() *client.Client { return nil }
func (*idleController) GetProxyAddress() string   { return "" }
func (c *idleController) Quit()                   { c.quitCount++ }

func startServer(t *testing.T, controller Controller) *Server {
	server, err := Listen(controller)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- server.Serve(ctx) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-done)
	})
	return server
}

func TestAPINeedsHostOriginAndSecret(t *testing.T) {
	controller := &idleController{}
	server := startServer(t, controller)
	host := server.listener.Addr().String()
	for _, test := range []struct {
		host, origin, secret string
		expectedStatus       int
	}{
		{host, "", "", http.StatusUnauthorized}, {host, "", server.instanceID, http.StatusUnauthorized},
		{"rebound.test" + host[strings.Index(host, ":"):], "", server.secret, http.StatusForbidden},
		{host, "http://127.0.0.1:1", server.secret, http.StatusForbidden}, {host, "null", server.secret, http.StatusForbidden},
		{host, "http://" + host, server.secret, http.StatusOK},
	} {
		request, response := httptest.NewRequest(http.MethodPost, "http://"+test.host+"/api/quit", nil), httptest.NewRecorder()
		request.Header = http.Header{"Origin": {test.origin}, "Authorization": {"Bearer " + test.secret}}
		if server.newHandler().ServeHTTP(response, request); response.Code != test.expectedStatus {
			t.Errorf("%+v: status %d", test, response.Code)
		}
	}
	if controller.quitCount != 1 {
		t.Errorf("%d requests took effect, expected 1", controller.quitCount)
	}
}

func TestLaunchFileIsPrivateAndIdentifiesItsServer(t *testing.T) {
	fileName := filepath.Join(t.TempDir(), "status.html")
	require.NoError(t, os.WriteFile(fileName, nil, 0o644))
	server := startServer(t, &idleController{})
	require.NoError(t, server.WriteLaunchFile(fileName))
	if info, err := os.Stat(fileName); err != nil || info.Mode().Perm() != 0o600 || !IsRunning(t.Context(), fileName) {
		t.Fatalf("file %v, error %v: expected mode 0600 and a running server", info, err)
	}
	// Whoever takes over the port learns the secret from the request, but not the instance ID.
	require.NoError(t, (&Server{listener: server.listener, secret: server.secret, instanceID: "other"}).WriteLaunchFile(fileName))
	if IsRunning(t.Context(), fileName) {
		t.Error("another program on the port was taken for the page")
	}
}

func TestEveryLanguageHasEveryString(t *testing.T) {
	listKeys := func(language string) []string {
		source, err := site.ReadFile("site/locales/" + language + ".js")
		require.NoError(t, err)
		return regexp.MustCompile(`(?m)^ +\w+:`).FindAllString(string(source), -1)
	}
	for _, language := range []string{"fa", "ru"} {
		if keys := listKeys(language); len(keys) == 0 || !slices.Equal(keys, listKeys("en")) {
			t.Errorf("%s.js has other keys than en.js", language)
		}
	}
}
