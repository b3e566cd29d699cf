//go:build lab

package browser

import (
	"fmt"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestPageSaysThatEqualHoursMeanTheWholeDay(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, network.Link{}, nil)
	p := b.startBrowser(browser.Chromium, b.addHomeHost(network.PortRestricted)).openPage(b.pageURL)
	p.waitForState("off")
	p.selectOption("startHour", "22")
	p.selectOption("endHour", "7")
	const readText = `document.getElementById("startHour").closest("section, details, fieldset").innerText`
	previousText := evaluate[string](p, readText)
	p.selectOption("startHour", "7")
	knownbug.ExpectFailure(t, "pages-show-outdated-or-wrong-text", func() error {
		if text := evaluate[string](p, readText); text == previousText {
			return fmt.Errorf("the limits have the same text for the hours 7-7 as for 22-7: %.40q", text)
		}
		return nil
	})
}
