//go:build lab

package browser

import (
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/web"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// recordStates adds each state that the page shows to the set window.states.
const recordStates = `(window.states = new Set(), !new MutationObserver(() => states.add(document.body.dataset.state)).observe(document.body, {attributes: true}))`

func TestPausedBridgesCauseAWarningAndNoMoreClients(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		v, p := b.startVolunteer(browserName, b.addHomeHost(network.PortRestricted), noLimits)
		b.signalRoles(syscall.SIGSTOP, "bridge")
		application := b.startApplication(b.addHomeHost(network.PortRestricted))
		startDownload(t, application, 1e6, 0)
		evaluate[any](p, recordStates)
		p.waitForState(relay.StateBridgeUnreachable)
		p.saveScreenshots("bridge-unreachable")
		startedCount := v.countEvents("match_started")
		time.Sleep(5 * time.Second)
		if evaluate[bool](p, `states.has("relaying") || document.getElementById("served-count").textContent !== "0"`) || v.countEvents("match_started") != startedCount {
			t.Error("the page claimed to help or took another client while no bridge answered")
		}
		b.signalRoles(syscall.SIGCONT, "bridge")
		p.waitForState(relay.StateWaiting, relay.StateRelaying)
	})
}

func TestIdlePageReportsPausedBridges(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	_, p := b.startVolunteer(browser.Chromium, b.addHomeHost(network.PortRestricted), noLimits)
	b.signalRoles(syscall.SIGSTOP, "bridge")
	start := time.Now()
	p.waitForState(relay.StateBridgeUnreachable)
	t.Logf("the outage showed after %v", time.Since(start))
	b.signalRoles(syscall.SIGCONT, "bridge")
	p.waitForState(relay.StateWaiting)
}

func TestFullPageReportsPausedBridges(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	_, p := b.startVolunteer(browser.Chromium, b.addHomeHost(network.PortRestricted), relay.Limits{Capacity: 1})
	startDownload(t, b.startApplication(b.addHomeHost(network.PortRestricted)), 1e9, 100e3)
	p.waitForState(relay.StateRelaying)
	evaluate[any](p, recordStates)
	b.signalRoles(syscall.SIGSTOP, "bridge")
	start := time.Now()
	p.waitForState(relay.StateBridgeUnreachable)
	t.Logf("the outage showed after %v", time.Since(start))
	if evaluate[bool](p, `states.has("waiting")`) {
		t.Error("the page said that nobody needs it while the bridges were paused")
	}
	b.signalRoles(syscall.SIGCONT, "bridge")
	p.waitForState(relay.StateRelaying)
}

func TestPausedAndStoppedServiceAreReported(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		roles := []string{"bridge", "probe", "broker", "front", "web"}
		b := startTestbed(t, network.Link{}, nil)
		v, p := b.startVolunteer(browserName, b.addHomeHost(network.PortRestricted), noLimits)
		startDownload(t, b.startApplication(b.addHomeHost(network.PortRestricted)), 1e9, 100e3)
		p.waitForState(relay.StateRelaying)
		b.signalRoles(syscall.SIGSTOP, roles...)
		start := time.Now()
		p.waitForState(relay.StateBrokerUnreachable)
		// The timeout is 29 s, and the rest allows for a loaded host.
		t.Logf("the outage showed after %v", time.Since(start))
		if time.Since(start) > 45*time.Second {
			t.Errorf("the page showed the outage after %v, expected about 30 s", time.Since(start))
		}
		b.signalRoles(syscall.SIGCONT, roles...)
		p.waitForState(relay.StateWaiting, relay.StateRelaying)

		// A page that has not downloaded the core yet.
		p.clickSwitch()
		fresh := v.openPage(b.pageURL)
		fresh.waitForState("off")
		b.signalRoles(syscall.SIGKILL, roles...)
		fresh.clickSwitch()
		for _, opened := range []*page{fresh, p} {
			opened.expectText("state-detail", "The service may be down")
		}
	})
}

func TestOfflinePageSaysSoAndResumes(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	_, p := b.startVolunteer(browser.Chromium, b.addHomeHost(network.PortRestricted), noLimits)
	p.callDevTools("Network.enable", nil, nil)
	for _, step := range []struct {
		isOffline bool
		title     string
	}{{true, "You are offline"}, {false, "Ready to help"}} {
		p.callDevTools("Network.emulateNetworkConditions", browser.Parameters{"offline": step.isOffline, "latency": 0, "downloadThroughput": -1, "uploadThroughput": -1}, nil)
		p.expectText("state-title", step.title)
	}
	require.NoError(t, b.connectClient(b.addHomeHost(network.PortRestricted)).Close())
}

func TestSecondTabTakesOverFromAFrozenOne(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	v, first := b.startVolunteer(browser.Chromium, b.addHomeHost(network.PortRestricted), noLimits)
	second := v.openPage(b.pageURL + "?debug")
	second.expectText("other-tab", "Another tab")
	require.NoError(t, first.SetFrozen(newWaitContext(t), true))
	second.waitUntil(`document.getElementById("other-tab").hidden`)
	download(t, b.startApplication(b.addHomeHost(network.PortRestricted)), 100_000)
	require.NoError(t, first.SetFrozen(newWaitContext(t), false))
	first.expectText("other-tab", "Another tab")
	if v.countEvents("relay_started") != 2 {
		t.Errorf("the relay started %d times, expected once in each tab", v.countEvents("relay_started"))
	}
}

func TestOtherTabsShowOnlyWhatTheRunningCoreDoes(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	var coreRequestCount atomic.Int32
	released := make(chan struct{})
	b.pageURL = b.servePage(func(_ http.ResponseWriter, request *http.Request) bool {
		// Only the first tab can load the core.
		if request.URL.Path == "/"+web.CorePath && coreRequestCount.Add(1) > 1 {
			select {
			case <-released:
			case <-request.Context().Done():
			}
		}
		return false
	})
	v, first := b.startVolunteer(browser.Chromium, b.addHomeHost(network.PortRestricted), noLimits)
	download(t, b.startApplication(b.addHomeHost(network.PortRestricted)), 2e6)
	first.waitUntil(`parseFloat(document.getElementById("bytes-today").textContent) >= 2 && document.getElementById("rate").textContent === "0 Mb/s"`)
	var others []*page
	for range 2 {
		other := v.openPage(b.pageURL)
		other.waitForState(relay.StateRelaying)
		// The chart keeps a wrong rate for a minute, as a peak of its full height of 16.
		if height := evaluate[float64](other, `document.getElementById("chart-line").getBBox().height`); height > 8 {
			t.Errorf("a new tab's chart has a peak of height %.1f without traffic", height)
		}
		others = append(others, other)
	}
	evaluate[any](others[0], recordStates)
	require.NoError(t, first.Close(newWaitContext(t)))
	for _, other := range others {
		other.waitForState(relay.StateStarting)
	}
	if evaluate[bool](others[0], `states.has("broker_unreachable")`) {
		t.Error("the closed tab's status stayed until the download of the core timed out")
	}
	close(released)
	for _, other := range others {
		other.waitForState(relay.StateRelaying)
	}
}

func TestCoreHasTimersWithoutItsWorker(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	v := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted))
	p := v.openPage(b.pageURL + "?debug")
	p.waitForState("off")
	evaluate[any](p, `!(window.Worker = class extends Worker { constructor() { super("missing.js"); } })`)
	b.signalRoles(syscall.SIGKILL, "front")
	p.clickSwitch()
	// Only a timer starts the next attempt.
	require.WaitUntil(t, waitTimeout, "three failed requests", func() bool { return v.countEvents("poll_failed") >= 3 })
}

// The other relays share the page's public address.
func TestCrowdedNetworkIsReported(t *testing.T) {
	t.Parallel()
	const otherRelayCount = 140 // Above the broker's limit for one prefix.
	b := startTestbed(t, network.Link{}, map[string]deployment.Settings{"broker": {"prefix_request_rate": 1000}})
	host := b.addHomeHost(network.PortRestricted)
	store := directory.NewStore(b.deployment.GetLink(), nil, nil)
	fronts := transport.NewRelay(store, transport.Options{DialContext: host.DialContext})
	var group sync.WaitGroup
	t.Cleanup(func() {
		group.Wait()
		_ = fronts.Close()
	})
	for range otherRelayCount {
		group.Go(func() {
			for other := signaling.NewRelay(fronts, store, ""); backoff.Sleep(t.Context(), 200*time.Millisecond) == nil; {
				_, _ = other.Poll(t.Context(), signaling.Poll{FreeSlots: 1, Capacity: 1}) // Refusals are expected.
			}
		})
	}
	p := b.startBrowser(browser.Chromium, host).openPage(b.pageURL)
	p.optIn(noLimits)
	p.expectText("state-title", "Enough volunteers on your network")
}
