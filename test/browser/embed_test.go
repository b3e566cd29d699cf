//go:build lab

package browser

import (
	"fmt"
	"testing"
	"testing/fstest"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
)

// Chromium keeps partitioned storage when it blocks third-party cookies, so its profile blocks all.
func TestWidgetRemembersOrSaysThatItCannot(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		_, siteURL := b.startSite()
		for name, profile := range map[string]fstest.MapFS{
			"default": {},
			"third-party storage blocked": {
				"Default/Preferences": {Data: []byte(`{"profile": {"cookie_controls_mode": 1}}`)},
				"prefs.js":            {Data: []byte(`user_pref("network.cookie.cookieBehavior", 1);`)},
			},
		} {
			v := b.startBrowserWithProfile(browserName, b.addHomeHost(network.PortRestricted), profile)
			tab := v.openPage(siteURL)
			frame := tab.getFrame()
			frame.waitForState("off")
			claimsPersistence := evaluate[bool](frame, `document.getElementById("consent").innerText.includes("is remembered")`)
			if !claimsPersistence {
				frame.expectText("consent", "Storage is blocked")
				tab.saveScreenshots("embed-without-storage")
			}
			frame.clickSwitch()
			frame.waitForState(relay.StateWaiting)
			frame = v.openPage(siteURL).getFrame()
			frame.waitUntil("document.body.dataset.state")
			remembers := evaluate[bool](frame, `document.body.dataset.state !== "off"`)
			t.Logf("%s: remembers is %t", name, remembers)
			if remembers != claimsPersistence || (name == "default" && !remembers) {
				t.Errorf("%s: the widget says that it remembers: %t; it does: %t", name, claimsPersistence, remembers)
			}
			v.Close()
		}
	})
}

func TestConsentDoesNotSpreadToAnotherPort(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		b := startTestbed(t, network.Link{}, nil)
		host := b.addHost(network.HostConfig{})
		v := b.startBrowser(browserName, b.addHomeHost(network.PortRestricted))
		for _, port := range []uint16{443, 8443} {
			frame := v.openPage(b.startSiteAt(host, port)).getFrame()
			frame.waitUntil("document.body.dataset.state")
			if state := evaluate[string](frame, "document.body.dataset.state"); state != "off" {
				t.Fatalf("the widget on port %d is in state %s before a click", port, state)
			}
			frame.clickSwitch()
			frame.waitForState(relay.StateWaiting)
		}
	})
}

// drawEveryState returns the states in which the widget overflows its frame.
const drawEveryState = `(async () => {
	const [{View}, {loadLocale}] = await Promise.all([import("./view.js"), import("./locale.js")]);
	const locale = await loadLocale([document.documentElement.lang]), view = new View(locale, () => {});
	const today = Number(new Date().toLocaleDateString("sv").replaceAll("-", "")), root = document.documentElement;
	return Object.keys(locale.strings.states).filter((state) => {
		view.drawStatus({state, natClass: "", clientCount: 4, servedCount: 1, relayedBytes: 0, usage: {day: today, bytes: 123.4e6}}, false);
		return root.scrollHeight > innerHeight || root.scrollWidth > innerWidth;
	});
})()`

const setLimitsOpen = `document.querySelector("details").open = %t`

var countryWarnings = map[string]string{"en": "a country that censors", "fa": "سانسور", "ru": "в стране с цензурой"}

func TestWidgetWarnsAndFitsAPhone(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	_, siteURL := b.startSite()
	v := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted))
	for language, warning := range countryWarnings {
		tab := v.openPage(siteURL + "?lang=" + language)
		tab.callDevTools("Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 320, "height": 568, "deviceScaleFactor": 1, "mobile": false}, nil)
		frame := tab.getFrame()
		frame.expectText("consent", warning)
		frame.waitUntil(fmt.Sprintf(`innerWidth < 320 && document.getElementById("learn-more").href === %q`, b.pageURL+"?lang="+language))
		tab.waitUntil("document.documentElement.scrollWidth <= 320")
		for _, isOpen := range []bool{false, true} {
			evaluate[any](frame, fmt.Sprintf(setLimitsOpen, isOpen))
			frame.expectText("consent", warning)
			tab.saveScreenshot(fmt.Sprintf("embed-phone-%s-off-limits-%t", language, isOpen))
		}
		for _, isOpen := range []bool{false, true} {
			evaluate[any](frame, fmt.Sprintf(setLimitsOpen, isOpen))
			if states := evaluate[[]string](frame, drawEveryState); len(states) > 0 {
				t.Errorf("in %s with open limits %t, these states overflow the frame: %v", language, isOpen, states)
			}
			tab.saveScreenshot(fmt.Sprintf("embed-phone-%s-limits-%t", language, isOpen))
		}
	}
}

func TestWidgetWithoutStorageFitsItsFrame(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	_, siteURL := b.startSite()
	profile := fstest.MapFS{"Default/Preferences": {Data: []byte(`{"profile": {"default_content_setting_values": {"cookies": 2}}}`)}}
	v := b.startBrowserWithProfile(browser.Chromium, b.addHomeHost(network.PortRestricted), profile)
	for language := range countryWarnings {
		tab := v.openPage(siteURL + "?lang=" + language)
		tab.callDevTools("Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 306, "height": 568, "deviceScaleFactor": 1, "mobile": false}, nil)
		frame := tab.getFrame()
		frame.waitUntil("innerWidth === 290")
		frame.waitUntil(`document.body.classList.contains("forgetful")`)
		for _, isOpen := range []bool{false, true} {
			evaluate[any](frame, fmt.Sprintf(setLimitsOpen, isOpen))
			if states := evaluate[[]string](frame, drawEveryState); len(states) > 0 {
				t.Errorf("in %s with open limits %t, these states overflow the frame: %v", language, isOpen, states)
			}
		}
	}
}

// The browser partitions the widget's storage, so the page cannot know the widget's state.
func TestPageBehindTheWidgetsLinkSpeaksOnlyOfItselfAndWarnsBesideTheSwitch(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	_, siteURL := b.startSite()
	v := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted))
	frame := v.openPage(siteURL).getFrame()
	frame.waitForState("off")
	frame.clickSwitch()
	frame.expectText("totals", "Connections now")
	p := v.openPage(evaluate[string](frame, `document.getElementById("learn-more").href`))
	p.expectText("state-title", "Off on this page")
	p.expectText("state-detail", "widget on another site")

	p.callDevTools("Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 320, "height": 568, "deviceScaleFactor": 1, "mobile": false}, nil)
	for language, warning := range countryWarnings {
		p.selectOption("language", language)
		p.expectText("consent", warning)
		p.saveScreenshot("phone-" + language)
		const measureDistance = `document.querySelector("#consent strong").getBoundingClientRect().top - document.getElementById("switch").getBoundingClientRect().bottom`
		distance, width := evaluate[float64](p, measureDistance), evaluate[int](p, "document.documentElement.scrollWidth")
		if distance > 30 || width > 320 {
			t.Errorf("%s: the warning is %.0f px below the switch, and the page is %d px wide", language, distance, width)
		}
	}
}
