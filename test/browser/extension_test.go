//go:build lab

package browser

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/web"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// extensionTestbed has one volunteer, whose requests to the servers pass recording proxies.
type extensionTestbed struct {
	*testbed
	options browser.Options

	// mutex guards requests, which holds each request's headers and body.
	mutex    sync.Mutex
	requests []string
}

func startExtensionTestbed(t *testing.T, browserName string) *extensionTestbed {
	e := &extensionTestbed{}
	e.testbed = startTestbedWithSpec(t, network.Link{}, func(b *testbed, spec *deployment.Spec) {
		home, proxyHost := b.addHomeHost(network.PortRestricted), b.addHost(network.HostConfig{})
		e.options = browser.Options{Name: browserName, ProfileDirectory: b.createProfile(nil), Namespace: home.Namespace}
		// The proxies dial from the volunteer's host, so that the servers see its address.
		transport := &http.Transport{DialContext: home.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
		for index, node := range []*deployment.Node{&spec.Fronts[0].Node, &spec.Bridges[0], &spec.Bridges[1], &spec.Probes[0].Node} {
			target, err := url.Parse(node.URL)
			require.NoError(t, err)
			proxy := &httputil.ReverseProxy{Transport: transport, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(request *httputil.ProxyRequest) {
				request.SetURL(&url.URL{Scheme: "https", Host: target.Host})
			}}
			proxyURL := serveOnHost(t, proxyHost, uint16(8440+index), func(writer http.ResponseWriter, request *http.Request) {
				e.recordRequest(request)
				proxy.ServeHTTP(writer, request)
			})
			node.BrowserURL = strings.Replace(proxyURL, "https", target.Scheme, 1)
		}
	})
	return e
}

func (e *extensionTestbed) recordRequest(request *http.Request) {
	dump, _ := httputil.DumpRequest(request, true)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.requests = append(e.requests, string(dump))
}

func (e *extensionTestbed) listRequests() []string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.requests[:len(e.requests):len(e.requests)]
}

// launchVersion exports the extension with the given version, and starts the browser with it.
func (e *extensionTestbed) launchVersion(version string) *volunteer {
	outputDirectory, link := e.t.TempDir(), e.deployment.GetLink()
	if output, err := exec.Command(binaryPath, "web", link.String(), "--export-extensions", outputDirectory, "--extension-version", version,
		"--extension-page-hosts", e.servers.GetAddress().String()).CombinedOutput(); err != nil {
		e.t.Fatalf("export: %v: %s", err, output)
	}
	archivePath := filepath.Join(outputDirectory, fmt.Sprintf("pathfrost-%s-%s.zip", e.options.Name, version))
	e.options.Extension = &browser.Extension{ArchivePath: archivePath, AddonID: web.GetAddonID(link)}
	return e.launchBrowser(e.options)
}

// openPopup opens the popup's page in a tab. It fails to load until the browser has started the extension.
func (e *extensionTestbed) openPopup(v *volunteer) *page {
	p := v.openPage("about:blank")
	require.WaitUntil(e.t, waitTimeout, "the popup's page", func() bool {
		var isLoaded bool
		if p.Evaluate(newWaitContext(e.t), `location.protocol.endsWith("-extension:")`, &isLoaded) == nil && !isLoaded {
			_ = p.Navigate(newWaitContext(e.t), e.options.GetExtensionOrigin()+"/extension/popup.html")
		}
		return isLoaded
	})
	return p
}

func waitForBadge(p *page, expected string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf(`await (chrome.action ?? browser.browserAction).getBadgeText({}) === %q`, expected))
}

func TestExtensionRelaysOnlyWithConsentAndSendsNoIdentifier(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		e := startExtensionTestbed(t, browserName)
		v := e.launchVersion("1.0")
		p := e.openPopup(v)
		p.waitForState("off")
		if browserName == browser.Chromium {
			p.callDevTools("Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 320, "height": 600, "deviceScaleFactor": 1, "mobile": false}, nil)
		}
		for _, language := range []string{"fa", "ru", "en"} {
			p.selectOption("language", language)
			p.waitUntil(fmt.Sprintf(`document.documentElement.lang === %q && document.documentElement.scrollWidth <= innerWidth`, language))
			if browserName == browser.Chromium {
				p.saveScreenshot("extension-" + language)
			}
		}
		// The site is sealed in the requests, so it is read in a second frame, which gets no start command.
		evaluate[any](p, `document.body.insertAdjacentHTML("beforeend", '<iframe sandbox="allow-scripts" src="frame.html"></iframe>')`)
		p.getFrame().waitUntil(`location.pathname.endsWith("frame.html") && (await import(new URL("../site/storage.js", location.href))).site === ""`)
		if requests := e.listRequests(); len(requests) > 0 {
			t.Fatalf("a request before consent: %q", requests[0])
		}
		p.clickSwitch()
		p.waitForState(relay.StateWaiting)
		waitForBadge(p, "✓")
		require.NoError(t, p.Close(newWaitContext(t)))
		if browserName == browser.Chromium {
			// All installations have one ID, so a site could ask for a file to detect a volunteer.
			visited := v.openPage(e.serveHandler(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<p id=loaded>") }))
			visited.waitUntil("window.loaded")
			if evaluate[bool](visited, fmt.Sprintf(`fetch("%s/site/icon.svg", {mode: "no-cors"}).then(() => true, () => false)`, e.options.GetExtensionOrigin())) {
				t.Error("a web page loaded a file of the extension")
			}
		}
		download(t, e.startApplication(e.addHomeHost(network.PortRestricted)), 1e6)

		p = e.openPopup(v)
		p.waitForState(relay.StateRelaying)
		p.waitUntil(`await (chrome.action ?? browser.browserAction).getBadgeText({}) > 0`)
		p.waitUntil(`JSON.parse(localStorage["pathfrost " + location.host + " usage"]).bytes >= 1e6`)
		connected := e.connectClient(e.addHomeHost(network.PortRestricted))
		defer connected.Close()
		p.clickSwitch()
		p.waitForState("off")
		waitForBadge(p, "")
		require.WaitUntil(t, waitTimeout, "the client to lose its relay", func() bool { return connected.Status().RelayCount == 0 })

		_, identifier, _ := strings.Cut(e.options.GetExtensionOrigin(), "://")
		for _, request := range e.listRequests() {
			if strings.Contains(request, identifier) || !strings.Contains(request, "\r\nOrigin: null\r\n") {
				t.Fatalf("expected Origin: null and no %s in the request %q", identifier, request)
			}
		}
		if !strings.Contains(strings.Join(e.listRequests(), ""), "Upgrade: websocket") {
			t.Error("no WebSocket request was recorded")
		}
	})
}

func TestPageDoesNotRelayBesideTheExtension(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		e := startExtensionTestbed(t, browserName)
		v := e.launchVersion("1.0")
		popup, first := e.openPopup(v), v.openPage(e.pageURL+"?debug")
		first.optIn(noLimits)
		connected := e.connectClient(e.addHomeHost(network.PortRestricted))
		defer connected.Close()

		popup.waitForState("off")
		popup.clickSwitch()
		popup.waitForState(relay.StateWaiting, relay.StateRelaying)
		if state := evaluate[string](first, "document.body.dataset.state"); state != "extension" {
			t.Errorf("the extension has started while the page is in the state %s", state)
		}
		// The client may have asked for a spare before the page stopped.
		expectedCount := v.countEvents("match_started")
		require.NoError(t, first.Close(newWaitContext(t)))
		second := v.openPage(e.pageURL + "embed.html?debug")
		second.waitForState("extension")
		popup.waitForState(relay.StateRelaying)
		if count := v.countEvents("match_started"); count != expectedCount {
			t.Errorf("the pages took %d matches, expected only the %d before the extension's start", count, expectedCount)
		}

		visited := v.openPage(e.serveHandler(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<p id=loaded>") }))
		visited.waitUntil("window.loaded")
		for _, base := range []string{"/", e.pageURL} {
			if !evaluate[bool](visited, fmt.Sprintf(`fetch("%sicon.svg#pathfrost-extension", {mode: "no-cors"}).then(() => true, () => false)`, base)) {
				t.Errorf("another site detected the extension by a request below %s", base)
			}
		}

		popup.clickSwitch()
		second.waitForState(relay.StateRelaying)
	})
}

// killRelayRenderer kills Firefox's extension process, or each Chromium renderer but the offscreen document's.
func (v *volunteer) killRelayRenderer() (killedCount int) {
	for _, stat := range v.listProcesses() {
		process, err := procfs.NewProc(stat.PID)
		if err != nil {
			continue
		}
		arguments, _ := process.CmdLine()
		commandLine := strings.Join(arguments, " ")
		isWebRenderer := strings.Contains(commandLine, "--type=renderer") && !strings.Contains(commandLine, "--extension-process")
		if (isWebRenderer || stat.Comm == "WebExtensions") && syscall.Kill(stat.PID, syscall.SIGKILL) == nil {
			killedCount++
		}
	}
	return killedCount
}

func TestExtensionReturnsAfterAnUpdateAndACrash(t *testing.T) {
	runInBothBrowsers(t, func(t *testing.T, browserName string) {
		e := startExtensionTestbed(t, browserName)
		v := e.launchVersion("1.0")
		p := e.openPopup(v)
		p.waitForState("off")
		p.clickSwitch()
		p.waitForState(relay.StateWaiting)
		v.Close()

		v = e.launchVersion("1.1")
		application := e.startApplication(e.addHomeHost(network.PortRestricted))
		download(t, application, 100_000)

		if v.killRelayRenderer() == 0 {
			t.Fatal("found no renderer to kill")
		}
		killTime := time.Now()
		download(t, application, 100_000)
		t.Logf("a download completed %v after the kill", time.Since(killTime))
		if version := evaluate[string](e.openPopup(v), "chrome.runtime.getManifest().version"); version != "1.1" {
			t.Errorf("the version is %s, expected 1.1", version)
		}
	})
}

func TestWaitingExtensionSavesANewDirectory(t *testing.T) {
	t.Parallel()
	e := startExtensionTestbed(t, browser.Chromium)
	p := e.openPopup(e.launchVersion("1.0"))
	p.waitForState("off")
	p.clickSwitch()
	p.waitForState(relay.StateWaiting)
	p.waitUntil(isClassified)
	const savedDirectory = `localStorage["pathfrost " + location.host + " directory"]`
	p.waitUntil("window.firstDirectory = " + savedDirectory)
	specPath := filepath.Join(e.deployment.GetOperatorDirectory(), deployment.SpecFileName)
	spec, err := os.ReadFile(specPath)
	require.NoError(t, err)
	spec = fmt.Appendf(spec, "\n[[fronts]]\nname = 'front-2'\nurl = 'https://%s:8453'\nhost = 'broker.invalid'\n", e.servers.GetAddress())
	require.NoError(t, os.WriteFile(specPath, spec, 0o600))
	if output, err := e.servers.Command(newWaitContext(t), binaryPath, "publish", e.deployment.Path, "--yes").CombinedOutput(); err != nil {
		t.Fatalf("publish: %v: %s", err, output)
	}
	p.waitUntil(savedDirectory + " !== firstDirectory")
}
