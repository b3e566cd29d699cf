//go:build lab

package browser

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestLanguageChangesInPlaceAndTheURLWins(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	v, p := b.startVolunteer(browser.Chromium, b.addHomeHost(network.PortRestricted), noLimits)
	evaluate[any](p, `document.getElementById("language").focus()`)
	for _, step := range []struct {
		key       browser.Key
		direction string
	}{{browser.KeyArrowDown, "rtl"}, {browser.KeyArrowUp, "ltr"}} {
		require.NoError(t, p.PressKey(newWaitContext(t), step.key))
		p.waitUntil(fmt.Sprintf(`document.dir === %q && document.activeElement.id === "language"`, step.direction))
	}
	p.expectText("state-title", "Ready to help")
	if v.countEvents("relay_started") != 1 {
		t.Errorf("the relay started %d times, expected once", v.countEvents("relay_started"))
	}

	p.load(b.pageURL + "?lang=fa")
	p.waitUntil(`document.documentElement.lang === "fa"`)
	p.callDevTools("Browser.grantPermissions", browser.Parameters{"permissions": []string{"clipboardReadWrite", "clipboardSanitizedWrite"}}, nil)
	evaluate[any](p, `document.getElementById("copy").click()`)
	p.expectText("copy-result", "کپی شد")
	if copied := evaluate[string](p, "navigator.clipboard.readText()"); !strings.HasPrefix(copied, `<iframe src="`+b.pageURL+`embed.html?lang=fa"`) {
		t.Errorf("the clipboard has %q, expected the Persian widget", copied)
	}

	p.callDevTools("Network.enable", nil, nil)
	p.callDevTools("Network.setBlockedURLs", browser.Parameters{"urls": []string{"*/locales/fa.js"}}, nil)
	p.load(b.pageURL + "?lang=fa")
	p.expectText("state-title", "Ready to help")
	p.waitUntil(`document.dir === "ltr"`)
}

func TestHoursWorkByKeyboardAt320PixelsInEachLanguage(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	p := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted)).openPage(b.pageURL)
	p.callDevTools("Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 320, "height": 640, "deviceScaleFactor": 1, "mobile": false}, nil)
	// The local time is then between 12:00 and 14:00 until the test ends.
	p.callDevTools("Emulation.setTimezoneOverride", browser.Parameters{"timezoneId": fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12)}, nil)
	pressKeys := func(selector string, key browser.Key, count int) {
		require.NoError(t, p.OperateByKeyboard(newWaitContext(t), selector, slices.Repeat([]browser.Key{key}, count)...))
	}
	p.waitForState("off")
	pressKeys("#switch", browser.KeySpace, 1)
	p.waitForState(relay.StateWaiting)
	pressKeys("#startHour", browser.KeyArrowDown, 20)
	pressKeys("#endHour", browser.KeyArrowUp, 17)
	p.waitForState(relay.StateOutsideHours)
	for _, language := range []string{"en", "fa", "ru"} {
		p.waitUntil(fmt.Sprintf("document.documentElement.lang === %q", language))
		if !evaluate[bool](p, `document.documentElement.scrollWidth <= 320 && !document.body.innerText.includes("undefined") && startHour.value === "20" && endHour.value === "7"`) {
			t.Errorf("%s: the page overflows, lacks a string or does not show 20 to 7:\n%s", language, evaluate[string](p, "document.body.innerText"))
		}
		p.saveScreenshot("hours-" + language)
		pressKeys("#language", browser.KeyArrowDown, 1)
	}
	pressKeys("#startHour", browser.KeyArrowUp, 10)
	p.waitForState(relay.StateWaiting)
}

func TestPhoneIsToldToKeepThePageInFront(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	_, p := b.startVolunteer(browser.Chromium, b.addHomeHost(network.PortRestricted), noLimits)
	p.expectText("state-detail", "in the background")
	p.callDevTools("Emulation.setTouchEmulationEnabled", browser.Parameters{"enabled": true}, nil)
	p.load(b.pageURL)
	p.waitForState(relay.StateWaiting)
	p.expectText("state-detail", "in front")
}
