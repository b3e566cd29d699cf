//go:build lab

package deployment_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for screenshots of the status page")

const isDiagnosisHidden = `["diagnose-result", "advice", "report"].every(id => !document.getElementById(id).checkVisibility())`

// statusPage is the page in a real browser. Each method ends the test if it fails.
type statusPage struct {
	*browser.Tab
	t         *testing.T
	ctx       context.Context
	instance  *browser.Browser
	program   *process.Process
	launchURL string
}

func (p statusPage) openTab(url string) statusPage {
	// A redirect may interrupt the navigation. The next wait shows whether the page loaded.
	p.Tab, _ = p.instance.OpenTab(p.ctx, url)
	return p
}

func (p statusPage) waitUntil(condition string) {
	p.t.Helper()
	if err := p.WaitUntil(p.ctx, condition); err != nil {
		p.ctx = p.t.Context()
		p.t.Error(err)
		p.t.Fatalf("the page says:\n%s", p.run("return document.body.innerText"))
	}
}

// selectLanguage returns the direction of the text.
func (p statusPage) selectLanguage(language string) string {
	return p.run(`$("language").value = %q; $("language").dispatchEvent(new Event("change")); return document.dir`, language)
}

func (p statusPage) run(format string, arguments ...any) (result string) {
	p.t.Helper()
	require.NoError(p.t, p.Evaluate(p.ctx, fmt.Sprintf("(() => { const $ = id => document.getElementById(id); "+format+" })()", arguments...), &result))
	return result
}

func (p statusPage) waitForText(id, expected string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.getElementById(%q).checkVisibility() && document.getElementById(%[1]q).innerText.includes(%q)", id, expected))
}

func (p statusPage) pressKeys(selector string, keys ...browser.Key) {
	p.t.Helper()
	require.NoError(p.t, p.OperateByKeyboard(p.ctx, selector, keys...))
}

func (p statusPage) pasteLink(link string) {
	p.t.Helper()
	p.waitUntil(`!document.getElementById("use-link").ariaDisabled`)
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

// startDesktop replaces the desktop's default browser and the protected one by scripts that
// record their arguments. The second then fails.
const startDesktop = `mkdir -p bin; for name in xdg-open firefox; do printf '#!/bin/sh\necho "$@" >> $0.txt\n' > bin/$name; chmod +x bin/$name; done
	echo 'exit 3' >> bin/firefox; PATH=$PWD/bin:$PATH exec pathfrost`

// readArguments waits until a script of startDesktop has run lineCount times.
func (h *host) readArguments(t *testing.T, name string, lineCount int) (text string) {
	require.WaitUntil(t, waitTimeout, name+" is started", func() bool {
		content, _ := os.ReadFile(h.getPath("bin/" + name + ".txt"))
		text = string(content)
		return strings.Count(text, "\n") == lineCount
	})
	return text
}

// openStatusPage starts the program without a link, after the shell commands in setup.
func openStatusPage(t *testing.T, user *host, browserName, setup string) statusPage {
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	page := statusPage{t: t, ctx: ctx, program: user.startScript(t, setup+startDesktop)}
	page.launchURL = "file://" + strings.TrimSpace(user.readArguments(t, "xdg-open", 1))
	var err error
	page.instance, err = browser.Launch(ctx, browser.Options{Name: browserName, ProfileDirectory: createHomeDirectory(t), Namespace: user.Namespace, OnConsole: func(string) {}})
	require.NoError(t, err)
	t.Cleanup(page.instance.Close)
	page = page.openTab(page.launchURL)
	page.waitForText("state", "Paste your link")
	return page
}

func checkStatusPage(t *testing.T, s *service, browserName string) {
	user := s.addHomeHost(t, "user-"+browserName)
	page := openStatusPage(t, user, browserName, "")
	page.saveScreenshot("no-link")
	if secret := page.run(`return sessionStorage.getItem("secret")`); strings.Contains(page.launchURL+user.readLog(t)+page.run("return location.href"), secret) {
		t.Errorf("the secret %q is in the arguments, the log or the address bar", secret)
	}

	link := s.readLink(t)
	page.pasteLink(link[:60])
	page.waitForText("use-link-result", "cut off")
	page.pasteLink("Paste from pathfrost:// on: <b>\r\n" + link[:60] + "\r\n" + link[60:])
	page.waitForText("state", "Connected")
	user.runScript(t, curlCommand+"-o /dev/null https://"+originName+"/megabytes")
	page.waitForText("received", "MB")
	page.run(`$("open-browser").click(); $("share").click(); $("diagnose").focus(); $("diagnose").click()`)
	expectText(t, user.readArguments(t, "firefox", 1), "--profile")
	page.waitForText("open-browser-result", "closed with an error")
	page.waitForText("diagnose-result", "works on this network")
	page.waitForText("report", "full-size packets")
	page.waitUntil(`document.activeElement.id === "diagnose"`)
	page.waitForText("link-name", s.front.getDNSName())
	writeFile(t, user.getPath("code.txt"), page.run(`return $("code").src.split(",")[1]`))
	if scanned := user.runScript(t, "base64 -d code.txt > code.png; zbarimg -q --raw --nodbus code.png"); !strings.EqualFold(strings.TrimSpace(scanned), link) {
		t.Errorf("the QR code holds %q, expected %q", scanned, link)
	}
	for _, test := range [][3]string{{"fa", "متصل", "rtl"}, {"ru", "Подключено", "ltr"}, {"en", "Connected", "ltr"}} {
		direction := page.selectLanguage(test[0])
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
	page.waitForText("link-name", ":81 (0000000000000000)")
	page.waitUntil(isDiagnosisHidden)
	page.saveScreenshot("failing")
	expectText(t, user.runScript(t, "pathfrost links"), s.front.getDNSName()+`" false true`)
	page.run(`$("saved-links").firstChild.click()`)
	page.waitForText("question", "different service")
	page.run(`$("replace").click()`)
	page.waitForText("state", "Connected")

	expectText(t, user.runScript(t, startDesktop), "running already", strings.TrimPrefix(page.launchURL, "file://"))
	user.readArguments(t, "xdg-open", 2)
	locked := page.openTab(page.run("return location.href"))
	locked.waitForText("state", "locked")
	require.NoError(t, locked.Close(page.ctx))
	page.run(`$("quit").click()`)
	page.waitForText("state", "not running")
}

// listOverflows returns the elements that reach beyond their section or a window of 320 px.
const listOverflows = `return [...document.querySelectorAll("body *:not(svg *)")].filter(element => {
	const box = element.getBoundingClientRect(), limit = element.closest("section")?.getBoundingClientRect() ?? {left: 0, right: 320};
	return box.width > 0 && (box.left < limit.left || box.right > limit.right);
}).map(element => element.outerHTML).join()`

func TestStatusPageKeepsAnOutageAndDropsItsDiagnosisAfterwards(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	relay := s.startRelay(t, s.addHomeHost(t, "relay-1"), "")
	user := s.addHomeHost(t, "user")
	page := openStatusPage(t, user, browser.Chromium, "export PATHFROST_IDLE_TIMEOUT=5s; ")
	require.NoError(t, page.CallDevTools(page.ctx, "Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 320, "height": 568, "deviceScaleFactor": 1, "mobile": false}, nil))
	require.NoError(t, page.CallDevTools(page.ctx, "Browser.grantPermissions", browser.Parameters{"permissions": []string{"clipboardReadWrite", "clipboardSanitizedWrite"}}, nil))
	s.waitForStatus(t)
	s.processByName["bridge-1"].Signal(syscall.SIGSTOP)
	page.pasteLink(s.readLink(t))
	page.waitForText("state", "Not connected")
	relay.Stop(0)
	require.WaitUntil(t, waitTimeout, "the broker names the bridges", func() bool {
		report, _ := user.tryScript(t, "pathfrost doctor")
		return strings.Contains(report, "Problem: the broker knows no working bridge")
	})
	page.run(`$("diagnose").click(); $("share").click()`)
	for language, expected := range map[string]string{"fa": "داوطلبان به سرورهای", "ru": "Волонтёры не могут", "en": "Volunteers cannot reach"} {
		page.selectLanguage(language)
		page.waitForText("explanation", expected)
		page.waitForText("advice", expected)
		if stage := page.run(`return $("failed-stage").innerText`); stage == "" || strings.Contains(stage, "e") != (language == "en") {
			t.Errorf("%s: the failed stage is %q", language, stage)
		}
		if elements := page.run(listOverflows); elements != "" {
			t.Errorf("%s: these elements overflow: %s", language, elements)
		}
		page.saveScreenshot("outage-" + language)
	}
	for id, expected := range map[string]string{"copy-report": "no working bridge", "copy-link": s.readLink(t)} {
		page.run(`$(%q).click()`, id)
		page.waitUntil(fmt.Sprintf(`document.getElementById("%s-result").innerText`, id))
		expectText(t, page.run("return navigator.clipboard.readText()"), expected)
	}

	s.processByName["bridge-1"].Signal(syscall.SIGCONT)
	s.startRelay(t, s.addHomeHost(t, "relay-2"), "")
	page.waitUntil(`document.body.dataset.state === "idle" && ` + isDiagnosisHidden)
}

func TestStatusPageFollowsAFrozenAndRestartedProgram(t *testing.T) {
	t.Parallel()
	user := newInternet(t).addHomeHost(t, "user")
	page := openStatusPage(t, user, browser.Chromium, "")
	page.run(`window.states = new Set(); window.requestCount = 0;
		new MutationObserver(() => states.add(document.body.dataset.state)).observe(document.body, {attributes: true});
		const original = fetch;
		window.fetch = (...parameters) => ++requestCount === 1 ? Promise.reject(new TypeError()) : original(...parameters)`)
	page.waitUntil("requestCount > 2")
	if states := page.run("return [...states].join()"); strings.Contains(states, "stopped") {
		t.Errorf("after one failed request the states were %s", states)
	}
	page.program.Signal(syscall.SIGSTOP)
	page.waitForText("state", "not responding")
	page.program.Signal(syscall.SIGCONT)
	page.waitForText("state", "Paste your link")

	page.selectLanguage("ru")
	page.waitUntil(`document.getElementById("language-result").dataset.isGood === "true"`)
	page.program.Stop(0)
	page.waitForText("state", "не запущен")
	user.startScript(t, startDesktop)
	user.readArguments(t, "xdg-open", 2)
	page.openTab(page.launchURL).waitForText("state", "Вставьте ссылку")

	// This stands in for another program that has taken the old port.
	page.run(`window.fetch = async () => ({json: async () => (setTimeout(() => window.isAnswered = true), {instanceID: "other", state: "connected"})})`)
	page.waitUntil("window.isAnswered")
	expectText(t, page.run(`return $("state").innerText`), "не запущен")
}

func TestBothPagesAskForAnUpdateIfTheBrokersAreNewer(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.entries[s.front.name] += fmt.Sprintf("browser_url = 'https://%s'\n", s.front.GetAddress())
	s.runInit(t)
	s.front.serveHTTP(t, ":443", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		reply := signaling.MakeVersionReply(body)
		reply[0] = signaling.ProtocolVersion + 1
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		_, _ = writer.Write(reply)
	}))
	user := s.addHomeHost(t, "user")
	user.startScript(t, fmt.Sprintf("exec pathfrost web '%s' --listen 127.0.0.1:8000", s.readLink(t)))
	page := openStatusPage(t, user, browser.Chromium, "")
	page.selectLanguage("ru")
	page.pasteLink(s.readLink(t))
	user.waitForListener(t, 8000)
	volunteer := page.openTab("http://127.0.0.1:8000/?lang=ru")
	require.NoError(t, volunteer.WaitForState(page.ctx, "off"))
	require.NoError(t, volunteer.ClickSwitch(page.ctx))
	page.waitForText("explanation", "Программа устарела")
	volunteer.waitForText("state-title", "Страница устарела")
}
