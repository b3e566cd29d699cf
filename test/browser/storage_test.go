//go:build lab

package browser

import (
	"encoding/base64"
	"encoding/binary"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// Blocking site data also denies Web Locks, and BroadcastChannel in Firefox.
func TestPageRelaysWithSiteDataBlocked(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		v := b.startBrowserWithProfile(browserName, b.addHomeHost(network.PortRestricted), fstest.MapFS{
			"Default/Preferences": {Data: []byte(`{"profile": {"default_content_setting_values": {"cookies": 2}}}`)},
			"prefs.js":            {Data: []byte(`user_pref("network.cookie.cookieBehavior", 2);`)},
		})
		p := v.openPage(b.pageURL + "?debug")
		p.waitForState("off")
		if name := evaluate[string](p, `navigator.locks.request("test", () => "no error").catch((error) => error.name)`); name != "SecurityError" {
			t.Fatalf("a lock request ended with %s, expected SecurityError", name)
		}
		p.clickSwitch()
		p.waitForState(relay.StateWaiting)
		download(t, b.startApplication(b.addHomeHost(network.PortRestricted)), 100_000)
		p.clickSwitch()
		p.waitForState("off")
		p.expectText("memory", "Storage is blocked")
		p.selectOption("language", "fa")
		p.waitUntil(`document.dir === "rtl"`)
	})
}

// A full disk aborts a transaction at its commit, after its request has succeeded.
func TestFailedSaveOfTheChoiceIsShownAndRetried(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		_, p := b.startVolunteer(browserName, b.addHomeHost(network.PortRestricted), relay.Limits{Capacity: 1})
		evaluate[any](p, `(window.isDiskFull = true, IDBTransaction.prototype.commit = function () {
			if (isDiskFull) this.objectStore("values").count().onsuccess = () => this.abort();
		}, null)`)
		p.clickSwitch()
		p.waitUntil(`document.getElementById("memory").innerText.includes("could not save")`)
		evaluate[any](p, `isDiskFull = false`)
		p.waitUntil(`document.getElementById("memory").innerText.includes("is remembered")`)
	})
}

func TestTotalsSurviveReloadAndShowWhileOffAndResetAtMidnight(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		_, p := b.startVolunteer(browserName, b.addHomeHost(network.PortRestricted), relay.Limits{Capacity: 1})
		download(t, b.startApplication(b.addHomeHost(network.PortRestricted), "--max-matches", "1"), 3e6)
		b.signalRoles(syscall.SIGKILL, "client")
		p.clickSwitch()
		const readTotals = `["served-count", "bytes-today"].map((id) => parseFloat(document.getElementById(id).textContent))`
		expected := evaluate[[2]float64](p, readTotals)
		if expected[0] < 1 || expected[1] < 3 {
			t.Fatalf("the totals are %v, expected a connection and 3 MB", expected)
		}
		p.load(b.pageURL)
		p.expectText("totals", "MB")
		p.saveScreenshots("off-with-totals")
		for _, state := range []relay.State{"off", relay.StateWaiting} {
			p.waitForState(state)
			if evaluate[[2]float64](p, readTotals) != expected {
				t.Errorf("in state %s the totals are %v, expected %v", state, evaluate[[2]float64](p, readTotals), expected)
			}
			p.clickSwitch()
		}
		p.clickSwitch()
		p.waitForState(relay.StateWaiting)
		evaluate[any](p, `!(window.Date = class extends Date { constructor() { super(Date.now() + 24 * 3600e3); } })`)
		p.waitUntil(`document.getElementById("bytes-today").textContent === "0 MB"`)
	})
}

// A core saves its own usage when it starts, so one that ignored the stored guesses would erase them.
func TestGuessUsagePassesToTheNextTab(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		usage := relay.GuessUsage{Minute: time.Now().Unix() / 60}
		usage.Counts[1] = 4321
		encoded, err := binary.Append(nil, binary.BigEndian, usage)
		require.NoError(t, err)
		expected := base64.StdEncoding.EncodeToString(encoded)
		const key = "`pathfrost ${location.host} usage`"
		v := b.startBrowser(browserName, b.addHomeHost(network.PortRestricted))
		first := v.openPage(b.pageURL)
		evaluate[any](first, `!localStorage.setItem(`+key+`, '{"guesses": "`+expected+`"}')`)
		first.optIn(noLimits)
		first.waitForState(relay.StateWaiting)
		second := v.openPage(b.pageURL)
		second.expectText("other-tab", "Another tab")
		first.load(b.pageURL)
		second.waitUntil(`document.getElementById("other-tab").hidden`)
		second.waitForState(relay.StateWaiting)
		if actual := evaluate[string](second, `JSON.parse(localStorage.getItem(`+key+`)).guesses`); actual != expected {
			t.Errorf("the stored guesses are %q, expected %q", actual, expected)
		}
	})
}

func TestOutOfRangeSettingsGetTheirDefaults(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		p := b.startBrowser(browserName, b.addHomeHost(network.PortRestricted)).openPage(b.pageURL)
		p.optIn(relay.Limits{Capacity: 9, BitsPerSecond: 5, DailyBytes: -1})
		p.waitForState(relay.StateWaiting)
		if actual := evaluate[[3]string](p, `[...document.querySelectorAll(".limits select")].map((select) => select.value)`); actual != [3]string{"4", "10000000", "2000000000"} {
			t.Errorf("the limits are %v, expected the defaults", actual)
		}
	})
}
