//go:build lab

package browser

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/web"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// servePage returns the URL of a volunteer page whose host calls intercept first, and serves the file if that returns false.
func (b *testbed) servePage(intercept func(http.ResponseWriter, *http.Request) bool) string {
	site, err := web.NewSite(b.deployment.GetLink().String(), false)
	require.NoError(b.t, err)
	handler := site.NewHandler()
	return b.serveHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			handler.ServeHTTP(writer, request)
		}
	})
}

func TestFailureStaysOnScreenUntilARetrySucceeds(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	var isRefusing, hasHangingRequest atomic.Bool
	isRefusing.Store(true)
	recovered := make(chan struct{})
	url := b.servePage(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/deployment.json" {
			return false
		}
		if isRefusing.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		hasHangingRequest.Store(true)
		select {
		case <-recovered:
		case <-request.Context().Done():
		}
		return false
	})
	p := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted)).openPage(url)
	p.optIn(noLimits)
	p.waitForState(relay.StateBrokerUnreachable)
	isRefusing.Store(false)
	require.WaitUntil(t, waitTimeout, "a retry that hangs", hasHangingRequest.Load)
	if state := evaluate[relay.State](p, "document.body.dataset.state"); state != relay.StateBrokerUnreachable {
		t.Errorf("the state during the retry is %s, expected %s", state, relay.StateBrokerUnreachable)
	}
	close(recovered)
	p.waitForState(relay.StateWaiting)
}

func TestSecondTabTakesOverWhileThePageHostHangs(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	var isHanging atomic.Bool
	var workerCount atomic.Int32
	url := b.servePage(func(_ http.ResponseWriter, request *http.Request) bool {
		if isHanging.Load() {
			<-request.Context().Done()
			return true
		}
		if strings.HasSuffix(request.URL.Path, "timer-worker.js") {
			workerCount.Add(1)
		}
		return false
	})
	v := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted))
	first := v.openPage(url + "?debug")
	first.optIn(noLimits)
	first.waitForState(relay.StateWaiting)
	v.openPage(url+"?debug").expectText("other-tab", "Another tab")
	require.WaitUntil(t, waitTimeout, "the second tab's last file", func() bool { return workerCount.Load() == 2 })
	isHanging.Store(true)
	require.NoError(t, first.Close(newWaitContext(t)))
	require.WaitUntil(t, waitTimeout, "a relay in the second tab", func() bool { return v.countEvents("relay_started") == 2 })
	download(t, b.startApplication(b.addHomeHost(network.PortRestricted)), 100_000)
}

func TestSandboxedWidgetOpensItsExplanation(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		url := b.serveHandler(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `<!doctype html><iframe sandbox="allow-scripts allow-same-origin" src="%sembed.html" width="340" height="290"></iframe>`, b.pageURL)
		})
		frame := b.startBrowser(browserName, b.addHomeHost(network.PortRestricted)).openPage(url).getFrame()
		frame.waitForState("off")
		evaluate[any](frame, `setTimeout(() => document.getElementById("learn-more").click(), 100)`)
		frame.waitUntil(`document.body.innerText.includes("What does it reveal about me?")`)
	})
}

// After an operator replaces the site, a browser can run the cached scripts of 0.3.2 with the new core.
func TestCoreRunsUnderTheScriptsOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	p := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted)).openPage(b.pageURL)
	p.waitForState("off")
	evaluate[any](p, `(() => {
		let startRelay;
		const startWithOldOptions = ({ resetConnections, limits: { startHour, endHour, ...limits }, ...options }) => {
			window.startCount = (window.startCount ?? 0) + 1;
			return startRelay({ ...options, limits });
		};
		Object.defineProperty(window, "startPathfrostRelay", { get: () => startWithOldOptions, set: (value) => (startRelay = value) });
		// A request without a response makes the core call resetConnections.
		const originalFetch = fetch;
		window.fetch = (url, options) => {
			if (options?.method !== "POST" || window.hasFailedRequest) return originalFetch(url, options);
			window.hasFailedRequest = true;
			return Promise.reject(new TypeError("no response"));
		};
	})()`)
	p.optIn(noLimits)
	p.waitForState(relay.StateWaiting)
	if !evaluate[bool](p, "window.hasFailedRequest && window.startCount === 1") {
		t.Error("expected one failed request, and one start of the core")
	}
}
