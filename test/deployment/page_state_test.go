//go:build lab

package deployment_test

import (
	"fmt"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
)

const (
	// enterClientDisk starts a script that runs in the state directory of openPageOnSmallDisk.
	enterClientDisk = "cd /proc/$(cat client.pid)/root$PWD/.config/pathfrost/client; "
	fillDisk        = enterClientDisk + "! cat /dev/zero > filler"
)

// openPageOnSmallDisk mounts the disk in the client's own namespace, after the browser has read the launch file.
func (s *service) openPageOnSmallDisk(t *testing.T, user *host, setup string) statusPage {
	page := openStatusPage(t, user, browser.Chromium, setup+"echo $$ > client.pid; ")
	user.runScript(t, "nsenter --target $(cat client.pid) --mount mount -t tmpfs -o size=256k,mode=700 none $PWD/.config/pathfrost/client")
	page.pasteLink(s.readLink(t))
	page.waitForText("state", "Connected")
	return page
}

func (p statusPage) waitForValue(id, expected string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.getElementById(%q).checkVisibility() && document.getElementById(%[1]q).value === %q", id, expected))
}

func (p statusPage) typeDirectRoutes(text string) {
	p.t.Helper()
	p.waitUntil(`!document.getElementById("direct-routes").disabled`)
	p.run(`$("direct-routes-section").open = true; $("direct-routes").value = %q; $("direct-routes").dispatchEvent(new Event("input"))`, text)
}

func (p statusPage) saveDirectRoutes(expectedResult string) {
	p.t.Helper()
	p.run(`$("save-direct-routes").click()`)
	p.waitUntil(`!document.getElementById("save-direct-routes").ariaDisabled`)
	p.waitForText("save-direct-routes-result", expectedResult)
}

func TestStatusPageNeverOverwritesAnUnseenList(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	s.addBank(t)
	user := s.addHomeHost(t, "computer")
	first := s.openPageOnSmallDisk(t, user, "")
	const curl = "curl -sS -x socks5h://127.0.0.1:1080 https://" + bankName
	first.typeDirectRoutes(bankName)
	first.saveDirectRoutes("in use: 1")
	secretURL := first.run(`return location.origin + "/#" + sessionStorage.getItem("secret")`)
	openTab := func() statusPage {
		tab := first.openTab(secretURL)
		tab.waitForText("state", "Connected")
		tab.run(`$("direct-routes-section").open = true`)
		return tab
	}
	second := openTab()
	second.waitForValue("direct-routes", bankName)

	const staleText = bankName + "\nsecond.example"
	second.typeDirectRoutes(staleText)
	first.typeDirectRoutes("first.example")
	first.saveDirectRoutes("in use: 1")
	second.waitForValue("direct-routes-latest", "first.example")
	second.saveDirectRoutes("changed elsewhere")
	second.waitForValue("direct-routes", staleText)
	second.saveScreenshot("direct-routes-changed")
	s.expectRoute(t, user, curl, false)
	second.saveDirectRoutes("in use: 2")
	first.waitForValue("direct-routes", staleText)
	s.expectRoute(t, user, curl, true)

	user.runScript(t, enterClientDisk+"printf edited.example > direct-routes.txt")
	second.saveDirectRoutes("changed elsewhere")
	second.waitForValue("direct-routes-latest", "edited.example")
	first.waitForValue("direct-routes", "edited.example")
	s.expectRoute(t, user, curl, false)

	user.runScript(t, fillDisk)
	first.typeDirectRoutes(bankName)
	first.saveDirectRoutes("in use, but is not saved")
	third := openTab()
	third.waitForValue("direct-routes", bankName)
	third.waitForText("save-direct-routes-result", "in use, but is not saved")
	s.expectRoute(t, user, curl, true)
}

func TestStatusPageSharesOnTheConfiguredNetworkAndReportsAnUnsavedPassword(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "computer")
	user.addPhone(t)
	page := s.openPageOnSmallDisk(t, user, "export PATHFROST_SHARE_ADDRESS="+computerAddress+"; ")
	page.pressKeys("#phones", browser.KeySpace)
	page.waitForText("phone-key", computerAddress)
	oldCredentials, _, _ := strings.Cut(page.run(`return $("phone-key").textContent`), "@")

	// The second link keeps the disk full, and the old password for the last step.
	user.runScript(t, enterClientDisk+"ln sharing.json copy.json")
	user.runScript(t, fillDisk)
	page.pressKeys("#phone-password", browser.KeySpace)
	page.waitUntil(`!document.getElementById("phones").checked`)
	page.waitForText("phone-password-result", "new password could not be saved")
	user.runScript(t, enterClientDisk+"test ! -e sharing.json")
	page.pressKeys("#phones", browser.KeySpace)
	page.waitForText("phones-result", "new password could not be saved")

	user.runScript(t, enterClientDisk+"rm filler; mv copy.json sharing.json")
	page.waitUntil(`!document.getElementById("phones").checked`)
	page.pressKeys("#phones", browser.KeySpace)
	page.waitForText("phone-key", computerAddress)
	if key := page.run(`return $("phone-key").textContent`); strings.HasPrefix(key, oldCredentials) {
		t.Error("the old key works again")
	}
}
