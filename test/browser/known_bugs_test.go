//go:build lab

package browser

import (
	"fmt"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// saveSettingsAsOldTab is how a page of 0.3.2 changes the capacity: it writes only the fields that it knows.
const saveSettingsAsOldTab = `(() => {
	const key = "pathfrost " + location.host + " settings";
	const {isEnabled, bitsPerSecond, dailyBytes, pauseOnMetered, language} = JSON.parse(localStorage[key]);
	return localStorage[key] = JSON.stringify({isEnabled, capacity: 3, bitsPerSecond, dailyBytes, pauseOnMetered, language});
})()`

func TestHoursSurviveATabOfAReleaseWithoutThem(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	v := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted))
	oldTab, p := v.openPage(b.pageURL), v.openPage(b.pageURL)
	p.waitForState("off")
	p.selectOption("startHour", "9")
	oldTab.waitUntil(`document.getElementById("startHour")?.value === "9"`)
	evaluate[any](oldTab, saveSettingsAsOldTab)
	p.waitUntil(`document.getElementById("capacity").value === "3"`)
	knownbug.ExpectFailure(t, "old-tab-ignores-hours", func() error {
		if hour := evaluate[string](p, `document.getElementById("startHour").value`); hour != "9" {
			return fmt.Errorf("the start hour is %s, expected 9", hour)
		}
		return nil
	})
}

func TestFirefoxBackupOutlastsALANOutageBehindACollidingRouter(t *testing.T) {
	t.Parallel()
	runRules := func(host *network.Host, rules string) {
		require.NoError(t, host.GetRouter(0).Command(t.Context(), "nft", rules).Run())
	}
	knownbug.ExpectFailure(t, "firefox-backup-checks-wrong-address", func() error {
		return runBackupOutage(t, func(host *network.Host) func() {
			runRules(host, "add table inet outage; add chain inet outage forward { type filter hook forward priority -1; policy drop; }")
			return func() { runRules(host, "delete table inet outage") }
		})
	})
}
