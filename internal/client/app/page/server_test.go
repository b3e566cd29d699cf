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
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/sharing"
	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// idleController has no link, and counts the requests to quit.
type idleController struct {
	Controller
	quitCount int
	links     []state.SavedLink
}

func (*idleController) GetClient() *client.Client         { return nil }
func (*idleController) GetProxyAddress() string           { return "" }
func (*idleController) GetBrowserFailure() string         { return "" }
func (*idleController) GetSharing() *sharing.Service      { return sharing.NewService(sharing.Options{}) }
func (*idleController) GetDirectRoutes() *direct.ListFile { return &direct.ListFile{} }
func (*idleController) GetLanguage() string               { return "" }
func (c *idleController) ListLinks() []state.SavedLink    { return c.links }
func (c *idleController) Quit()                           { c.quitCount++ }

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
		server.newHandler().ServeHTTP(response, request)
		if response.Code != test.expectedStatus {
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
	url, isRunning := FindRunningURL(t.Context(), fileName)
	if info, err := os.Stat(fileName); err != nil || info.Mode().Perm() != 0o600 || !isRunning || url != server.GetURL() {
		t.Fatalf("file %v, error %v: expected mode 0600 and a running server", info, err)
	}
	// Whoever takes over the port learns the secret from the request, but not the instance ID.
	require.NoError(t, (&Server{listener: server.listener, secret: server.secret, instanceID: "other"}).WriteLaunchFile(fileName))
	if _, isRunning := FindRunningURL(t.Context(), fileName); isRunning {
		t.Error("another program on the port was taken for the page")
	}
}

func newLink(operator byte, version uint64, fronts ...directory.Front) string {
	return (&directory.Link{RootKey: slices.Repeat([]byte{operator}, 32), MinVersion: version, Bootstrap: &directory.Directory{Fronts: fronts}}).String()
}

var sharedFront = directory.Front{URL: "https://front.invalid"}

func TestRefusedLinkHasACodeAndNoEnglishText(t *testing.T) {
	server, link := &Server{controller: &idleController{}}, newLink(1, 1, sharedFront)
	for code, text := range map[string]string{
		"missingLink": "https://example.org", "incompleteLink": link[:40], "changedLink": link[:40] + "zz" + link[42:],
		"unsupportedLink": "pathfrost://mmaab2jdrxnqaaaa", "malformedLink": newLink(1, 1), "textTooLong": strings.Repeat("a", maxRequestSize),
	} {
		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"link": "`+text+`"}`))
		request.Body = http.MaxBytesReader(nil, request.Body, maxRequestSize)
		if response := server.setLink(request); response != (errorResponse{Code: code}) {
			t.Errorf("the response is %+v, expected only the code %s", response, code)
		}
	}
}

func TestOtherLinksAreEachOperatorsNewestWithDistinctNames(t *testing.T) {
	newest := newLink(1, 3, sharedFront)
	controller := &idleController{links: []state.SavedLink{{Link: newLink(1, 1, sharedFront)}, {Link: newLink(2, 1, sharedFront)}, {Link: newest}}}
	links := (&Server{controller: controller}).listOtherLinks(nil).([]map[string]string)
	if len(links) != 2 || links[0]["link"] != newest || links[0]["name"] == links[1]["name"] {
		t.Errorf("the links are %v", links)
	}
}

func TestUnknownLanguageIsRefused(t *testing.T) {
	for _, language := range []string{"", "xx", "../main"} {
		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"language": "`+language+`"}`))
		if _, isRefused := new(Server).setLanguage(request).(errorResponse); !isRefused {
			t.Errorf("language %q was accepted", language)
		}
	}
}

func TestEveryProblemAndStageHasAText(t *testing.T) {
	texts, err := site.ReadFile("site/locales/en.js")
	require.NoError(t, err)
	for _, name := range []string{"problem.go", "failure.go"} {
		source, err := os.ReadFile("../../rendezvous/" + name)
		require.NoError(t, err)
		constants := regexp.MustCompile(`(?:Problem|Stage) = "(.+)"`).FindAllStringSubmatch(string(source), -1)
		if len(constants) == 0 {
			t.Errorf("%s declares no code", name)
		}
		for _, constant := range constants {
			if !regexp.MustCompile(`(?m)^ +"?` + constant[1] + `"?: "`).Match(texts) {
				t.Errorf("en.js lacks the code %q", constant[1])
			}
		}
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
