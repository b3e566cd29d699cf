//go:build lab

package browser

import (
	"testing"
	"testing/fstest"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
)

// Blocking site data also denies Web Locks, and BroadcastChannel in Firefox.
func TestPageRelaysWithSiteDataBlocked(t *testing.T) {
	runInBrowsers(t, func(t *testing.T, browserName string) {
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
		evaluate[any](p, `setTimeout(() => Object.assign(document.getElementById("language"), {value: "fa"}).dispatchEvent(new Event("change")))`)
		p.waitUntil(`document.dir === "rtl"`)
	})
}
