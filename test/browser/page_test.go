//go:build lab

package browser

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// maxDownloadBytes is the budget for everything that the page loads.
const maxDownloadBytes = 1_500_000

const listResources = `performance.getEntriesByType("resource").map(({name, encodedBodySize}) => ({name, size: encodedBodySize}))`

// isClassified also means that the prober's peer connection is closed.
const isClassified = `!["", "unknown"].includes(document.body.dataset.natClass)`

// recordClose notes in sessionStorage when a peer connection is closed.
const recordClose = `(sessionStorage.clear(), (close => RTCPeerConnection.prototype.close = function () {
	sessionStorage.closed = true;
	close.call(this);
})(RTCPeerConnection.prototype.close))`

type resource struct {
	Name string
	Size int
}

func TestOptInIsExplicitRememberedAndRevocable(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		v := b.startBrowser(browserName, b.addHomeHost(network.PortRestricted))
		p := v.openPage(b.pageURL + "?debug")
		p.waitForState("off")
		p.saveScreenshots("off")
		for _, loaded := range evaluate[[]resource](p, listResources) {
			if !strings.HasPrefix(loaded.Name, b.pageURL) || strings.Contains(loaded.Name, "/core/") {
				t.Errorf("%s was requested before opt-in", loaded.Name)
			}
		}

		p.clickSwitch()
		p.waitForState(relay.StateWaiting)
		totalBytes := evaluate[int](p, `performance.getEntriesByType("navigation")[0].encodedBodySize`)
		for _, loaded := range evaluate[[]resource](p, listResources) {
			totalBytes += loaded.Size
			if !strings.HasPrefix(loaded.Name, "https://"+b.servers.GetAddress().String()) {
				t.Errorf("%s is a third party's", loaded.Name)
			}
		}
		t.Logf("the page loaded %d bytes", totalBytes)
		if totalBytes > maxDownloadBytes || totalBytes < maxDownloadBytes/2 {
			t.Errorf("the page loaded %d bytes, expected the core and at most %d", totalBytes, maxDownloadBytes)
		}

		require.NoError(t, p.Navigate(newWaitContext(t), b.pageURL+"?debug&lang=fa"))
		p.waitUntil(`document.dir === "rtl" && document.querySelector("[role=switch]").ariaChecked === "true"`)
		connected := b.connectClient(b.addHomeHost(network.PortRestricted))
		defer connected.Close()
		p.waitForState(relay.StateRelaying)
		p.saveScreenshots("right-to-left")

		// No script runs after pagehide, so only a synchronous close leaves this record.
		p.waitUntil(isClassified)
		evaluate[any](p, recordClose)
		require.NoError(t, p.Navigate(newWaitContext(t), b.pageURL+"?debug"))
		p.waitUntil(`document.dir === "ltr" && document.body.dataset.state === "relaying"`)
		if !evaluate[bool](p, `"closed" in sessionStorage`) {
			t.Error("the peer connection was not closed on pagehide")
		}
		p.waitUntil(isClassified)
		evaluate[any](p, recordClose)
		if !evaluate[bool](p, `(document.querySelector("[role=switch]").click(), "closed" in sessionStorage)`) {
			t.Error("the peer connection outlived the click on the switch")
		}
		require.WaitUntil(t, waitTimeout, "the client to lose its relay", func() bool { return connected.Status().RelayCount == 0 })
		require.NoError(t, p.Navigate(newWaitContext(t), b.pageURL))
		p.waitUntil(`location.search === "" && document.body.dataset.state === "off"`)
	})
}

func TestCapacityHoldsInThePage(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		const clientCount = 7
		b := startTestbed(t, network.Link{}, nil)
		v, p := b.startVolunteer(browserName, b.addHomeHost(network.PortRestricted), noLimits)
		var clients []*client.Client
		for range clientCount {
			clients = append(clients, b.startClient(b.addHomeHost(network.PortRestricted)))
			defer clients[len(clients)-1].Close()
		}
		countConnected := func() (count int) {
			for _, started := range clients {
				if started.Status().State == client.StateConnected {
					count++
				}
			}
			return count
		}
		require.WaitUntil(t, waitTimeout, "four clients", func() bool { return countConnected() == relay.MaxCapacity })
		p.waitUntil(`document.getElementById("client-count").textContent === "4"`)
		p.selectOption("capacity", "2")
		require.WaitUntil(t, waitTimeout, "two clients", func() bool { return countConnected() == 2 })
		p.selectOption("capacity", "3")
		require.WaitUntil(t, waitTimeout, "three clients", func() bool { return countConnected() == 3 })

		matchCount, peakCount := 0, 0
		for _, recorded := range v.listEvents() {
			matchCount += map[string]int{"match_started": 1, "match_ended": -1}[recorded.Name]
			peakCount = max(peakCount, matchCount)
		}
		if peakCount != relay.MaxCapacity {
			t.Errorf("the page held %d matches at its peak, expected 4", peakCount)
		}
	})
}

func TestNATClassOfEveryRouter(t *testing.T) {
	expectedClasses := map[network.RouterType]string{
		network.FullCone: "open", network.AddressRestricted: "open",
		network.PortRestricted: "port-restricted", network.PortRandom: "port-restricted", network.PortCollision: "port-restricted",
		network.SymmetricRandom: "symmetric", network.SymmetricSequential: "symmetric", network.SymmetricBlock: "symmetric",
	}
	runInBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		openClient := b.addHost(network.HostConfig{})
		for _, router := range network.ListRouterTypes() {
			v := b.startBrowser(browserName, b.addHomeHost(router))
			p := v.openPage(b.pageURL + "?debug")
			p.optIn(noLimits)
			if router == network.UDPBlocked {
				p.waitForState(relay.StateUDPBlocked)
				p.saveScreenshots("udp-blocked")
				continue
			}
			p.waitUntil(isClassified)
			if class := evaluate[string](p, "document.body.dataset.natClass"); class != expectedClasses[router] {
				t.Errorf("router %s has class %s, expected %s", router, class, expectedClasses[router])
			}
			require.NoError(t, b.connectClient(openClient).Close())
			p.clickSwitch()
			v.Close()
		}
	})
}

func TestExcludedVisitorIsToldWhy(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, map[string]deployment.Settings{"broker": {"excluded_prefixes": []string{network.PublicPrefix}}})
		v := b.startBrowser(browserName, b.addHomeHost(network.FullCone))
		p := v.openPage(b.pageURL + "?debug")
		p.optIn(noLimits)
		p.waitForState(relay.StateExcluded)
		p.saveScreenshots("excluded")
		if count := v.countEvents("poll_sent") + v.countEvents("nat_classified"); count != 0 {
			t.Errorf("an excluded page polled or contacted the prober %d times", count)
		}
	})
}

func TestDailyLimitSurvivesReloadAndMeteredPauses(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		_, p := b.startVolunteer(browserName, b.addHomeHost(network.PortRestricted), relay.Limits{Capacity: 1, DailyBytes: 3e6})
		application := b.startApplication(b.addHomeHost(network.PortRestricted))
		result := startDownload(t, application, 5e6, 0)
		p.waitForState(relay.StateDailyLimit)
		p.saveScreenshots("daily-limit")
		require.NoError(t, p.Navigate(newWaitContext(t), b.pageURL+"?debug&reloaded"))
		p.waitUntil(`location.search.includes("reloaded") && document.body.dataset.state === "daily_limit"`)
		p.selectOption("startHour", fmt.Sprint((time.Now().Hour()+2)%24))
		p.selectOption("endHour", fmt.Sprint((time.Now().Hour()+2)%24+1))
		p.selectOption("dailyBytes", "0")
		p.waitForState(relay.StateOutsideHours)
		p.selectOption("endHour", "24")
		p.selectOption("startHour", "0")
		if !<-result {
			t.Fatal("the download did not complete after the limit was raised")
		}

		evaluate[any](p, `Object.defineProperty(navigator, "connection", {value: {type: "cellular"}}) && dispatchEvent(new Event("pageshow"))`)
		p.waitForState("metered")
		p.saveScreenshots("metered")
		evaluate[any](p, `document.getElementById("pause-on-metered").click()`)
		p.waitForState(relay.StateRelaying)
	})
}

// startSite serves a volunteer's site that embeds the page under a strict policy.
func (b *testbed) startSite() (hostName, url string) {
	host := b.addHost(network.HostConfig{})
	return host.GetAddress().String(), b.startSiteAt(host, 443)
}

func (b *testbed) startSiteAt(host *network.Host, port uint16) (url string) {
	return serveOnHost(b.t, host, port, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'none'; frame-src "+b.pageURL)
		fmt.Fprintf(writer, `<!doctype html><meta name="viewport" content="width=device-width"><iframe src="%sembed.html?debug%s" title="Pathfrost" width="100%%" height="290" frameborder="0" style="max-width: 340px"></iframe>`,
			b.pageURL, strings.ReplaceAll(request.URL.RawQuery, "lang=", "&lang="))
	})
}

func TestEmbedHasConsentPerSiteAndOneRelayPerSite(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		firstName, firstURL := b.startSite()
		secondName, secondURL := b.startSite()
		v := b.startBrowser(browserName, b.addHomeHost(network.PortRestricted))
		openEmbed := func(url, expectedSite string, expectedState relay.State) (tab, frame *page) {
			tab = v.openPage(url)
			frame = tab.getFrame()
			frame.waitForState(expectedState)
			// runner.js passes this value to the core as the failure domain.
			if site := evaluate[string](frame, `import("./storage.js").then(storage => storage.site)`); site != expectedSite {
				t.Errorf("the embed's site is %q, expected %q", site, expectedSite)
			}
			return tab, frame
		}
		firstTab, firstFrame := openEmbed(firstURL, firstName, "off")
		firstTab.saveScreenshots("embed-off")
		firstFrame.clickSwitch()
		application := b.startApplication(b.addHomeHost(network.PortRestricted), "--max-matches", "1")
		download(t, application, 1e6)
		firstTab.saveScreenshots("embed-relaying")

		_, otherSiteFrame := openEmbed(secondURL, secondName, "off")
		_, secondFrame := openEmbed(firstURL, firstName, relay.StateRelaying)
		if count := v.countEvents("relay_started"); count != 1 {
			t.Fatalf("%d relays run in two tabs of one site, expected 1", count)
		}
		require.NoError(t, firstTab.Close(newWaitContext(t)))
		require.WaitUntil(t, waitTimeout, "the second tab to take over", func() bool { return v.countEvents("relay_started") == 2 })
		download(t, application, 1e6)

		secondFrame.clickSwitch()
		otherSiteFrame.clickSwitch()
		download(t, application, 1e6)
		otherSiteFrame.waitForState(relay.StateRelaying)
		secondFrame.waitForState("off")
	})
}
