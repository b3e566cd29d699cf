//go:build lab

package browser

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/fstest"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for Chromium screenshots of the page's states")

var noLimits = relay.Limits{Capacity: relay.MaxCapacity}

// event is one of the relay's debug events.
type event struct {
	Name      string `json:"msg"`
	PollAgeMs int64  `json:"poll_age_ms"`
}

// volunteer is a browser on a lab host, with the events of all its tabs.
type volunteer struct {
	*browser.Browser
	t    testing.TB
	name string

	// mutex guards the fields below.
	mutex   sync.Mutex
	events  []event
	console []string
}

func (b *testbed) startBrowser(browserName string, host *network.Host) *volunteer {
	return b.startBrowserWithProfile(browserName, host, fstest.MapFS{})
}

func (b *testbed) startBrowserWithProfile(browserName string, host *network.Host, profile fstest.MapFS) *volunteer {
	return b.launchBrowser(browser.Options{Name: browserName, ProfileDirectory: b.createProfile(profile), Namespace: host.Namespace})
}

func (b *testbed) createProfile(profile fstest.MapFS) (profileDirectory string) {
	// A browser's child processes may write to the profile for a moment after it
	// exits, which would fail the cleanup of t.TempDir.
	profileDirectory, err := os.MkdirTemp(filepath.Dir(binaryPath), "profile")
	require.NoError(b.t, err)
	require.NoError(b.t, os.CopyFS(profileDirectory, profile))
	return profileDirectory
}

func (b *testbed) launchBrowser(options browser.Options) *volunteer {
	v := &volunteer{t: b.t, name: options.Name}
	options.OnConsole = v.recordMessage
	var err error
	v.Browser, err = browser.Launch(b.t.Context(), options)
	require.NoError(b.t, err)
	b.t.Cleanup(func() {
		if b.t.Failed() {
			b.t.Log(v.describeProcesses())
		}
		v.Close()
		v.mutex.Lock()
		defer v.mutex.Unlock()
		for _, text := range v.console {
			if strings.Contains(text, "panic") || strings.Contains(text, "protocol_violation") || strings.Contains(text, "released function") {
				b.t.Errorf("console: %s", text)
			}
		}
		if b.t.Failed() {
			fmt.Fprintf(b.t.Output(), "console:\n%s\n", strings.Join(v.console[max(0, len(v.console)-60):], "\n"))
		}
	})
	return v
}

// startVolunteer returns a browser whose page is opted in and waiting.
func (b *testbed) startVolunteer(browserName string, host *network.Host, limits relay.Limits) (*volunteer, *page) {
	v := b.startBrowser(browserName, host)
	opened := v.openPage(b.pageURL + "?debug")
	opened.optIn(limits)
	opened.waitForState(relay.StateWaiting, relay.StateRelaying)
	return v, opened
}

func (v *volunteer) recordMessage(text string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.console = append(v.console, text)
	var parsed event
	if json.Unmarshal([]byte(text), &parsed) == nil {
		v.events = append(v.events, parsed)
	}
}

func (v *volunteer) listEvents() []event {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.events[:len(v.events):len(v.events)]
}

func (v *volunteer) countEvents(name string) (count int) {
	for _, recorded := range v.listEvents() {
		if recorded.Name == name {
			count++
		}
	}
	return count
}

func (v *volunteer) openPage(url string) *page {
	tab, err := v.OpenTab(newWaitContext(v.t), url)
	require.NoError(v.t, err)
	return &page{Tab: tab, t: v.t, isChromium: v.name == browser.Chromium}
}

// page is a Tab whose failures fail the test.
type page struct {
	*browser.Tab
	t          testing.TB
	isChromium bool
}

func (p *page) getFrame() *page { return &page{Tab: p.GetFrame(), t: p.t} }

func (p *page) optIn(limits relay.Limits) {
	p.t.Helper()
	require.NoError(p.t, p.OptIn(newWaitContext(p.t), limits))
}

func (p *page) clickSwitch() {
	p.t.Helper()
	require.NoError(p.t, p.ClickSwitch(newWaitContext(p.t)))
}

func (p *page) waitForState(states ...relay.State) {
	p.t.Helper()
	if err := p.WaitForState(newWaitContext(p.t), states...); err != nil {
		p.t.Fatalf("%v; the state is %q", err, evaluate[string](p, "document.body.dataset.state"))
	}
}

func (p *page) waitUntil(condition string) {
	p.t.Helper()
	require.NoError(p.t, p.WaitUntil(newWaitContext(p.t), condition))
}

func (p *page) callDevTools(method string, parameters browser.Parameters, result any) {
	p.t.Helper()
	require.NoError(p.t, p.CallDevTools(newWaitContext(p.t), method, parameters, result))
}

// expectText waits until the element is visible and its text contains expected.
func (p *page) expectText(id, expected string) {
	p.t.Helper()
	element := fmt.Sprintf("document.getElementById(%q)", id)
	if err := p.WaitUntil(newWaitContext(p.t), fmt.Sprintf("%s.checkVisibility() && %[1]s.innerText.includes(%q)", element, expected)); err != nil {
		p.t.Fatalf("%v; the text is %q", err, evaluate[string](p, element+".innerText"))
	}
}

// load opens url and waits until it is drawn.
func (p *page) load(url string) {
	p.t.Helper()
	evaluate[any](p, "window.isOldDocument = true")
	require.NoError(p.t, p.Navigate(newWaitContext(p.t), url))
	p.waitUntil("!window.isOldDocument && document.body.dataset.state")
}

// selectOption changes a limit as a user would.
func (p *page) selectOption(id, value string) {
	evaluate[any](p, fmt.Sprintf(`Object.assign(document.getElementById(%q), {value: %q}).dispatchEvent(new Event("change"))`, id, value))
}

func evaluate[T any](p *page, expression string) (result T) {
	p.t.Helper()
	require.NoError(p.t, p.Evaluate(newWaitContext(p.t), expression, &result))
	return result
}

// saveScreenshots writes a light desktop and a dark phone view, if -screenshots is set.
func (p *page) saveScreenshots(name string) {
	if *screenshotDirectory == "" || !p.isChromium {
		return
	}
	for scheme, width := range map[string]int{"light": 900, "dark": 360} {
		p.callDevTools("Emulation.setEmulatedMedia", browser.Parameters{"features": []any{
			browser.Parameters{"name": "prefers-color-scheme", "value": scheme},
			browser.Parameters{"name": "prefers-reduced-motion", "value": "reduce"},
		}}, nil)
		p.callDevTools("Emulation.setDeviceMetricsOverride", browser.Parameters{"width": width, "height": 860, "deviceScaleFactor": 1, "mobile": false}, nil)
		p.saveScreenshot(name + "-" + scheme)
	}
}

// saveScreenshot writes the current view, if -screenshots is set.
func (p *page) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		var screenshot struct{ Data []byte }
		p.callDevTools("Page.captureScreenshot", browser.Parameters{"captureBeyondViewport": true}, &screenshot)
		require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), screenshot.Data, 0o644))
	}
}
