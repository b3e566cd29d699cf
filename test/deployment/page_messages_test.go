//go:build lab

package deployment_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/censor"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// formatUnreachableLink returns a link of the operator with that number, whose front is at address.
func formatUnreachableLink(operator byte, address string) string {
	bootstrap := &directory.Directory{Fronts: []directory.Front{{URL: "https://" + address}}}
	return (&directory.Link{RootKey: bytes.Repeat([]byte{operator}, 32), MinVersion: 1, Bootstrap: bootstrap}).String()
}

// clickWithMouse sends the press and the release that are number clickCount of a multiple click.
func (p statusPage) clickWithMouse(id string, clickCount int) {
	var center struct{ X, Y float64 }
	require.NoError(p.t, p.Evaluate(p.ctx, `(element => { element.scrollIntoView({block: "nearest"}); const box = element.getBoundingClientRect();
		return {x: box.x + box.width / 2, y: box.y + box.height / 2} })(document.getElementById("`+id+`"))`, &center))
	for _, eventType := range []string{"mousePressed", "mouseReleased"} {
		require.NoError(p.t, p.CallDevTools(p.ctx, "Input.dispatchMouseEvent", browser.Parameters{
			"type": eventType, "x": center.X, "y": center.Y, "button": "left", "clickCount": clickCount,
		}, nil))
	}
}

// expectInEachLanguage leaves the page in English.
func (p statusPage) expectInEachLanguage(id, persian, russian, english string) {
	p.t.Helper()
	for _, expected := range [][2]string{{"fa", persian}, {"ru", russian}, {"en", english}} {
		p.selectLanguage(expected[0])
		p.waitForText(id, expected[1])
	}
}

func TestStatusPageSaysWhatHappenedToAPastedLink(t *testing.T) {
	t.Parallel()
	user := newInternet(t).addHomeHost(t, "user")
	page := openStatusPage(t, user, browser.Chromium, "")
	first, second := formatUnreachableLink(1, "127.0.0.1:81"), formatUnreachableLink(2, "127.0.0.1:82")
	page.pasteLink(first[:70] + "\n10:18")
	page.waitForText("use-link-result", "cut off")
	page.pasteLink(first[:70] + first[71:])
	page.waitForText("use-link-result", "wrong or missing")

	// No file can replace this directory, as on a full disk.
	linkPath := user.getPath(".config/pathfrost/client/link.txt")
	require.NoError(t, os.Mkdir(linkPath, 0o700))
	page.pasteLink(first)
	page.waitForText("link-name", ":81")
	page.expectInEachLanguage("use-link-result", "هنوز ذخیره نشده", "ещё не сохранена", "in use, but is not saved yet")
	require.NoError(t, os.Remove(linkPath))
	page.waitUntil(`!document.getElementById("use-link-result").innerText.includes("not saved")`)
	expectText(t, readFile(t, linkPath), first)

	page.pasteLink("The old link " + first + " is blocked. Use this one: " + second)
	page.waitForText("question", "different service")
	page.run(`$("replace").click()`)
	page.waitForText("link-name", ":82")
	page.pasteLink(second)
	page.waitForText("use-link-result", "already has this link")
	page.pasteLink("The link " + second + " is blocked. Use this one: " + first[:len(first)-20])
	page.waitForText("use-link-result", "cut off")
	page.pasteLink("This pathfrost:// link works: " + second)
	page.waitForText("use-link-result", "already has this link")
}

func TestStatusPageDatesItsResultsAndKeepsThemTrue(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	page := openStatusPage(t, user, browser.Chromium, "")
	require.NoError(t, page.CallDevTools(page.ctx, "Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 360, "height": 568, "deviceScaleFactor": 1, "mobile": false}, nil))
	// The second click of this double click comes after the link is saved.
	page.run(`$("link").value = %q`, s.readLink(t))
	page.clickWithMouse("use-link", 1)
	page.waitForText("use-link-result", "The link is saved")
	page.waitForText("state", "Connected")
	page.clickWithMouse("use-link", 2)
	page.waitUntil(`!document.getElementById("use-link").ariaDisabled`)
	if text := page.run(`return $("use-link-result").innerText`); strings.Contains(text, "no link") {
		t.Errorf("after a double click the page says %q", text)
	}

	// This front never answers, so its check is still running when the link changes.
	user.blockHosts(s.origin)
	page.pasteLink(formatUnreachableLink(1, s.origin.GetAddress().String()))
	page.waitForText("question", "different service")
	page.run(`$("replace").click()`)
	page.waitForText("link-name", "(0101")
	page.run(`$("diagnose").click()`)
	page.waitForText("diagnose-result", "Checking")
	page.pasteLink(s.readLink(t))
	page.waitUntil(`document.getElementById("confirmation").open`)
	// The next status is held back until the new link's check has ended.
	page.run(`const original = fetch, released = new Promise(resolve => window.releaseStatus = resolve);
		window.fetch = async (url, options) => {
			if (String(url).endsWith("status")) {
				window.isStatusHeld = true;
				await released;
				return original(url, {...options, signal: undefined});
			}
			return original(url, options);
		}`)
	page.waitUntil("window.isStatusHeld")
	page.run(`$("replace").click()`)
	page.waitForText("diagnose-result", "works on this network")
	page.run(`releaseStatus()`)
	page.waitUntil(`!document.getElementById("link-name").innerText.includes("(0101")`)
	page.waitForText("diagnose-result", "works on this network")
	year := page.run(`return String(new Date().getFullYear())`)
	page.expectInEachLanguage("diagnose-result", "زمان بررسی", "Время проверки", year)

	page.clickWithMouse("share", 1)
	page.waitUntil(`(box => box.height > 100 && box.top > -1 && box.bottom < innerHeight + 1)(document.getElementById("code").getBoundingClientRect())`)
	page.waitUntil(`document.getElementById("use-link-result").innerText === ""`)
}

func TestStatusPageNamesOneCauseWhileOnlyTheBridgesAreDown(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	page := openStatusPage(t, user, browser.Chromium, "")
	page.pasteLink(s.readLink(t))
	page.waitForText("state", "Connected")
	s.processByName["bridge-1"].Stop(0)
	page.run(`$("diagnose").click()`)
	page.waitForText("explanation", "Volunteers cannot reach")
	page.waitForText("advice", "Volunteers cannot reach")

	// These are the statuses between two refusals by a broker, with one for each second.
	page.run(`const problems = ["", "", "relay_failed", "bridge_unreachable", "no_relay", "bridge_unreachable", "", ""], original = fetch;
		window.texts = new Set();
		window.fetch = async (...parameters) => {
			texts.add($("state").innerText + ": " + $("explanation").innerText);
			window.isFinished = problems.length === 0;
			return Response.json({...await (await original(...parameters)).json(), state: "connecting", problem: problems.shift()});
		}`)
	page.waitUntil("window.isFinished")
	if texts := page.run(`return [...texts].join("\n")`); strings.Contains(texts, "\n") {
		t.Errorf("the page showed several causes:\n%s", texts)
	}
}

func TestStatusPageSaysThatTheRelayIsOverTCP(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	s.startRelay(t, s.addHost(t, network.HostConfig{Name: "open-relay"}), "")
	user := s.addHomeHost(t, "user")
	user.addCensorRule(censor.Rule{Protocol: network.UDP, Match: isNotDNS})
	page := openStatusPage(t, user, browser.Chromium, "")
	page.pasteLink(s.readLink(t))
	page.waitForText("state", "Connected")
	page.expectInEachLanguage("explanation", "از راه TCP", "по TCP", "over TCP")
}
