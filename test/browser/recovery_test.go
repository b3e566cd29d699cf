//go:build lab

package browser

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// serveHandler returns the URL of an HTTPS server on a new host.
func (b *testbed) serveHandler(handler http.HandlerFunc) string {
	return serveOnHost(b.t, b.addHost(network.HostConfig{}), 443, handler)
}

func serveOnHost(t testing.TB, host *network.Host, port uint16, handler http.HandlerFunc) (url string) {
	listener, err := host.Listen("tcp", fmt.Sprintf("%s:%d", host.GetAddress(), port))
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: waitTimeout}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

// The test puts back an earlier localStorage, which is what Chromium has after a crash.
func TestSwitchingOffAndTotalsSurviveALostCommit(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		_, p := b.startVolunteer(browserName, b.addHomeHost(network.PortRestricted), noLimits)
		evaluate[any](p, `!(window.committed = {...localStorage})`)
		download(t, b.startApplication(b.addHomeHost(network.PortRestricted)), 1e6)
		p.clickSwitch()
		p.waitForState("off")
		const readTotal = `document.getElementById("bytes-today").textContent`
		expected := evaluate[string](p, readTotal)
		// A read waits for the earlier writes.
		evaluate[any](p, `import("./database.js").then((module) => module.readCopy("")).then(() => !Object.assign(localStorage, committed))`)
		p.load(b.pageURL)
		if state, total := evaluate[string](p, "document.body.dataset.state"), evaluate[string](p, readTotal); state != "off" || total != expected {
			t.Errorf("the page is in state %s with %s, expected off with %s", state, total, expected)
		}
	})
}

// The timeout of Runtime.evaluate terminates a script as Firefox's address bar does.
func TestTerminatedCoreIsReplacedWithoutAReload(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	v, p := b.startVolunteer(browser.Chromium, b.addHomeHost(network.PortRestricted), noLimits)
	application := b.startApplication(b.addHomeHost(network.PortRestricted))
	download(t, application, 100_000)
	p.waitUntil(isClassified)
	evaluate[any](p, recordClose)
	const hangInCore = `performance.now = () => {
		if (!new Error().stack.includes("wasm_exec.js")) return Performance.prototype.now.call(performance);
		delete performance.now;
		for (window.hasHung = true; ; );
	};
	for (;;) dispatchEvent(new Event("online"))`
	if p.CallDevTools(newWaitContext(t), "Runtime.evaluate", browser.Parameters{"expression": hangInCore, "timeout": 3000}, nil) == nil {
		t.Fatal("the script was not terminated")
	}
	require.WaitUntil(t, waitTimeout, "a second core", func() bool { return v.countEvents("relay_started") == 2 })
	download(t, application, 100_000)
	if !evaluate[bool](p, `window.hasHung === true && "closed" in sessionStorage`) {
		t.Error("the page was reloaded, or left the first core's peer connection open")
	}
}

func TestFailedImportsAreRepeated(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		var requestedPaths sync.Map
		url := b.servePage(func(writer http.ResponseWriter, request *http.Request) bool {
			path := request.URL.Path
			if _, isRetry := requestedPaths.LoadOrStore(path, true); !isRetry && (strings.HasSuffix(path, "wasm_exec.js") || strings.HasSuffix(path, "fa.js")) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return true
			}
			return false
		})
		p := b.startBrowser(browserName, b.addHomeHost(network.PortRestricted)).openPage(url + "/?lang=fa")
		p.optIn(noLimits)
		p.waitForState(relay.StateWaiting)
		p.selectOption("language", "fa")
		p.waitUntil(`document.dir === "rtl"`)
	})
}

// Only Firefox conceals the site from the widget.
func TestWidgetWithPrivateSettingsRunsItsOwnRelay(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	url := b.serveHandler(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<!doctype html><iframe referrerpolicy="no-referrer" src="%sembed.html?debug" width="340" height="290"></iframe>`, b.pageURL)
	})
	v := b.startBrowser(browser.Firefox, b.addHomeHost(network.PortRestricted))
	for index := range 2 {
		frame := v.openPage(url).getFrame()
		frame.waitForState("off")
		frame.clickSwitch()
		require.WaitUntil(t, waitTimeout, "a relay for each widget", func() bool { return v.countEvents("relay_started") == index+1 })
	}
}

// The two zones are 26 hours apart.
func TestDailyLimitFollowsTheTimeZone(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	p := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted)).openPage(b.pageURL)
	p.waitForState("off")
	p.callDevTools("Emulation.setTimezoneOverride", browser.Parameters{"timezoneId": "Etc/GMT+12"}, nil)
	// The count of a later day stays, so midnight cannot pass between these steps.
	evaluate[any](p, "!localStorage.setItem(`pathfrost ${location.host} usage`, JSON.stringify({day: 99991231, bytes: 100e6}))")
	p.optIn(relay.Limits{Capacity: 1, DailyBytes: 100e6})
	p.waitForState(relay.StateDailyLimit)
	p.callDevTools("Emulation.setTimezoneOverride", browser.Parameters{"timezoneId": "Etc/GMT-14"}, nil)
	// The event spares the minute until a paused relay's next check.
	p.waitUntil(`dispatchEvent(new Event("online")) && document.body.dataset.state !== "daily_limit"`)
	p.waitForState(relay.StateWaiting)
}

// refuseBridges sends the page's requests for bridges to a closed port while isRefusing is set.
const refuseBridges = `(() => {
	Object.assign(window, {isRefusing: true, socketCount: 0});
	const redirect = (url) => isRefusing ? url.replace(/:800[12]/, ":8009") : url, browserFetch = fetch;
	window.WebSocket = class extends WebSocket { constructor(url) { super(redirect(url)); socketCount++; } };
	window.fetch = async (url, options) => {
		if (options.method !== "HEAD") return browserFetch(url, options);
		const response = await browserFetch(redirect(url), options);
		window.hasPassedCheck = response.ok;
		return response;
	};
})()`

// Each failed WebSocket would lengthen Firefox's delay before the next.
func TestRefusingBridgeGetsNoMoreWebSockets(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		_, p := b.startVolunteer(browserName, b.addHomeHost(network.PortRestricted), relay.Limits{Capacity: 1})
		evaluate[any](p, refuseBridges)
		application := b.startApplication(b.addHomeHost(network.PortRestricted))
		result := startDownload(t, application, 100_000, 0)
		p.waitForState(relay.StateBridgeUnreachable)
		if count := evaluate[int](p, "(isRefusing = false, socketCount)"); count > 2 {
			t.Errorf("%d WebSockets failed, expected one for each of the 2 bridges", count)
		}
		p.waitUntil("window.hasPassedCheck")
		if !<-result {
			t.Error("the download did not complete after the outage")
		}
	})
}
