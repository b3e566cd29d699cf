//go:build lab

package deployment_test

import (
	"errors"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestStatusPageOffersAWayOutIfTheSharingPortIsTaken(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "computer")
	user.addPhone(t)
	page := openStatusPage(t, user, browser.Chromium, "export PATHFROST_SHARE_ADDRESS="+computerAddress+"; ")
	page.pasteLink(s.readLink(t))
	page.waitForText("state", "Connected")
	page.pressKeys("#phones", browser.KeySpace)
	page.waitForText("phone-key", computerAddress)
	proxyAddress := page.run(`return $("phone-proxy-address").textContent`)
	page.pressKeys("#phones", browser.KeySpace)
	page.waitUntil(`document.getElementById("phone-details").hidden`)
	listener, err := user.Listen("tcp", proxyAddress)
	require.NoError(t, err)
	defer listener.Close()
	page.pressKeys("#phones", browser.KeySpace)
	page.waitUntil(`!document.getElementById("phone-details").hidden || document.getElementById("phones-result").innerText`)
	knownbug.ExpectFailure(t, "pages-show-outdated-or-wrong-text", func() error {
		if page.run(`return String($("phone-password").checkVisibility())`) != "true" {
			return errors.New("the button for a new password is hidden, and the page says: " + page.run(`return $("phones-result").innerText`))
		}
		return nil
	})
}
