//go:build lab

package deployment_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/testutil/require"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for screenshots of the status page")

// statusPage is the page in a real browser. Each method ends the test if it fails.
type statusPage struct {
	*browser.Tab
	t   *testing.T
	ctx context.Context
}

func (p statusPage) run(format string, arguments ...any) (result string) {
	p.t.Helper()
	require.NoError(p.t, p.Evaluate(p.ctx, fmt.Sprintf("(() => { const $ = id => document.getElementById(id); "+format+" })()", arguments...), &result))
	return result
}

func (p statusPage) waitForText(id, expected string) {
	p.t.Helper()
	require.NoError(p.t, p.WaitUntil(p.ctx, fmt.Sprintf("document.getElementById(%q).checkVisibility() && document.getElementById(%[1]q).innerText.includes(%q)", id, expected)))
}

func (p statusPage) pasteLink(link string) {
	p.t.Helper()
	require.NoError(p.t, p.WaitUntil(p.ctx, `!document.getElementById("use-link").disabled`))
	p.run(`$("link").value = %q; $("use-link").click()`, link)
}

func (p statusPage) saveScreenshot(name string) {
	var image struct{ Data []byte }
	if *screenshotDirectory != "" && p.CallDevTools(p.ctx, "Page.captureScreenshot", browser.Parameters{"captureBeyondViewport": true}, &image) == nil {
		require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image.Data, 0o644))
	}
}

func TestStatusPageTakesAUserFromALinkToABrowser(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	s.startRelay(t, s.addHomeHost(t, "relay-1"), "")
	s.startRelay(t, s.addHomeHost(t, "relay-2"), "")
	s.originRoutes.HandleFunc("/megabytes", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 2_000_000)) })
	for _, name := range []string{browser.Chromium, browser.Firefox} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkStatusPage(t, s, name)
		})
	}
}

func checkStatusPage(t *testing.T, s *service, browserName string) {
	user := s.addHomeHost(t, "user-"+browserName)
	// These two stand in for the desktop's default browser and for the protected one, and record their arguments.
	const start = `mkdir -p bin; for name in xdg-open firefox; do printf '#!/bin/sh\necho "$@" >> $0.txt\n' > bin/$name; chmod +x bin/$name; done; PATH=$PWD/bin:$PATH exec pathfrost`
	readArguments := func(name string, lineCount int) (text string) {
		require.WaitUntil(t, waitTimeout, name+" is started", func() bool {
			content, _ := os.ReadFile(user.getPath("bin/" + name + ".txt"))
			text = string(content)
			return strings.Count(text, "\n") == lineCount
		})
		return text
	}
	user.startScript(t, start)
	launchURL := "file://" + strings.TrimSpace(readArguments("xdg-open", 1))

	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	instance, err := browser.Launch(ctx, browser.Options{Name: browserName, ProfileDirectory: createHomeDirectory(t), Namespace: user.Namespace, OnConsole: func(string) {}})
	require.NoError(t, err)
	defer instance.Close()
	// The redirect may interrupt the navigation. The next wait shows whether the page loaded.
	tab, _ := instance.OpenTab(ctx, launchURL)
	page := statusPage{tab, t, ctx}
	page.waitForText("state", "Paste your link")
	page.saveScreenshot("no-link")
	if secret := page.run(`return sessionStorage.getItem("secret")`); strings.Contains(launchURL+user.readLog(t)+page.run("return location.href"), secret) {
		t.Errorf("the secret %q is in the arguments, the log or the address bar", secret)
	}

	link := s.readLink(t)
	page.pasteLink(link[:60])
	page.waitForText("use-link-result", "cut off")
	page.pasteLink("Here: <b>\r\n" + link[:60] + "\r\n" + link[60:])
	page.waitForText("state", "Connected")
	user.runScript(t, curlCommand+"-o /dev/null https://"+originName+"/megabytes")
	page.waitForText("received", "MB")
	page.run(`$("open-browser").click(); $("share").click(); $("diagnose").click()`)
	expectText(t, readArguments("firefox", 1), "--profile")
	page.waitForText("diagnose-result", "works on this network")
	page.waitForText("report", "full-size packets")
	writeFile(t, user.getPath("code.txt"), page.run(`return $("code").src.split(",")[1]`))
	if scanned := user.runScript(t, "base64 -d code.txt > code.png; zbarimg -q --raw --nodbus code.png"); !strings.EqualFold(strings.TrimSpace(scanned), link) {
		t.Errorf("the QR code holds %q, expected %q", scanned, link)
	}
	for _, test := range [][3]string{{"fa", "متصل", "rtl"}, {"ru", "Подключено", "ltr"}, {"en", "Connected", "ltr"}} {
		direction := page.run(`$("language").value = %q; $("language").dispatchEvent(new Event("change")); return document.dir`, test[0])
		page.waitForText("state", test[1])
		if text := page.run("return document.body.innerText"); direction != test[2] || strings.Contains(text, "undefined") {
			t.Errorf("%s: direction %s, text:\n%s", test[0], direction, text)
		}
		page.saveScreenshot(test[0])
	}

	deadLink := (&directory.Link{RootKey: make([]byte, 32), MinVersion: 1, Bootstrap: &directory.Directory{Fronts: []directory.Front{{URL: "https://" + s.origin.GetAddress().String() + ":81"}}}}).String()
	page.pasteLink(deadLink)
	page.waitForText("question", "different service")
	page.saveScreenshot("confirmation")
	page.run(`$("keep").click()`)
	page.waitForText("use-link-result", "Nothing was changed")
	user.waitForOrigin(t)
	page.pasteLink(deadLink)
	page.waitForText("question", "different service")
	page.run(`$("replace").click()`)
	page.waitForText("state", "Not connected")
	page.waitForText("saved-links", s.front.getDNSName())
	page.saveScreenshot("failing")
	expectText(t, user.runScript(t, "pathfrost links"), s.front.getDNSName()+`" false true`)
	page.run(`$("saved-links").firstChild.click()`)
	page.waitForText("question", "different service")
	page.run(`$("replace").click()`)
	page.waitForText("state", "Connected")

	expectText(t, user.runScript(t, start), "running already")
	readArguments("xdg-open", 2)
	lockedTab, err := instance.OpenTab(ctx, page.run("return location.href"))
	require.NoError(t, err)
	statusPage{lockedTab, t, ctx}.waitForText("state", "locked")
	require.NoError(t, lockedTab.Close(ctx))
	page.run(`$("quit").click()`)
	page.waitForText("state", "not running")
}
