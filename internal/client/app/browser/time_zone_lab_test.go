//go:build lab && linux

package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// chromiumInTehran ignores TZ as on Windows, and sends every request to one server.
const chromiumInTehran = `#!/bin/sh
export PATH=/usr/bin:/bin HOME=%[1]s TZ=Asia/Tehran
for argument; do shift; case $argument in --host-resolver-rules=*) ;; *) set -- "$@" "$argument";; esac; done
exec chromium "$@" --headless --disable-dev-shm-usage --disable-popup-blocking --no-proxy-server --host-resolver-rules="MAP * %[2]s"
`

// timeZonePages report the offset in each kind of target. The tab that opens /remaining shares its renderer, and then leaves it.
var timeZonePages = map[string]string{
	"/": `<script src="/report.js?first"></script><iframe src="//b.localhost/report?frame"></iframe><iframe sandbox="allow-scripts" src="/report?sandbox"></iframe><script>
		fetch("/result?webdriver=" + +navigator.webdriver);
		new Worker("/report.js?worker"), new SharedWorker("/report.js?shared-worker"), navigator.serviceWorker.register("/report.js?service-worker");
		open("//c.localhost/report?tab", "_blank", "noopener"), open("//d.localhost/opener");</script>`,
	"/report":    `<script>fetch("/result" + location.search + "=" + new Date().getTimezoneOffset())</script>`,
	"/report.js": `fetch("/result" + (location.search || "?first") + "=" + new Date().getTimezoneOffset())`,
	"/opener":    `<script>open("/remaining"); onmessage = () => location = "//e.localhost/report?navigated"</script>`,
	"/remaining": `<script>opener.postMessage(0); const timer = setInterval(async () => {
		if ((await fetch("/has-navigated")).ok && ++count > 10 && new Date().getTimezoneOffset() == 0) clearInterval(timer), fetch("/result?remaining=0");
	}, 100); let count = 0;</script>`,
	// Each tab polls while its opener leaves, and then becomes the next opener, so a missed gap is followed by another.
	"/poller": `<script>onmessage = () => location = "//e.localhost/report?left"; opener?.postMessage(0);
		setTimeout(() => open("/poller"), 1500);
		const timer = setInterval(() => {
			const offset = new Date().getTimezoneOffset();
			if (offset != 0) clearInterval(timer), fetch("/result?gap=" + offset);
		}, 10);</script>`,
}

const reportTimeout = 90 * time.Second

// startTimeZonePage opens url in a Chromium in Tehran. It returns the offsets that pages report, by name.
func startTimeZonePage(t *testing.T, ignoresTZ bool, url string) (offsets *sync.Map) {
	offsets = &sync.Map{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if name, offset, _ := strings.Cut(request.URL.RawQuery, "="); request.URL.Path == "/result" {
			offsets.Store(name, offset)
		} else if _, hasNavigated := offsets.Load("navigated"); request.URL.Path == "/has-navigated" && !hasNavigated {
			writer.WriteHeader(http.StatusConflict)
		} else if strings.HasSuffix(request.URL.Path, ".js") {
			writer.Header().Set("Content-Type", "text/javascript")
		}
		fmt.Fprint(writer, timeZonePages[request.URL.Path])
	}))
	t.Cleanup(server.Close)
	// Chromium's child processes can still write when it has exited, which would fail the removal of a t.TempDir.
	directory, err := os.MkdirTemp("", "chromium")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	createFile(t, filepath.Join(directory, Chromium), fmt.Sprintf(chromiumInTehran, directory, server.Listener.Addr()), 0o700)
	t.Setenv("PATH", directory)
	options := Options{Name: Chromium, StateDirectory: filepath.Join(directory, "state"), Proxy: Proxy{netip.MustParseAddrPort("127.0.0.1:0"), 1080}, URL: url}
	process, err := startProcess(options, ignoresTZ)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = process.Process.Signal(syscall.SIGTERM), process.Wait() })
	return offsets
}

func expectOffsets(t *testing.T, offsets *sync.Map, expected string, names ...string) {
	t.Helper()
	for _, name := range names {
		require.WaitUntil(t, reportTimeout, name+" has reported", func() bool {
			_, isReported := offsets.Load(name)
			return isReported
		})
		if offset, _ := offsets.Load(name); offset != expected {
			t.Errorf("%s reports %s, expected %s", name, offset, expected)
		}
	}
}

func TestChromiumThatIgnoresTZShowsUTCInEveryTarget(t *testing.T) {
	t.Run("control", func(t *testing.T) {
		expectOffsets(t, startTimeZonePage(t, false, "http://a.localhost/report?control"), "-210", "control")
	})
	expectOffsets(t, startTimeZonePage(t, true, "http://a.localhost/"), "0",
		"first", "webdriver", "frame", "sandbox", "worker", "shared-worker", "service-worker", "tab", "navigated", "remaining")
}

func TestChromiumThatIgnoresTZShowsUTCWhileATabLeaves(t *testing.T) {
	offsets := startTimeZonePage(t, true, "http://a.localhost/poller")
	expectOffsets(t, offsets, "0", "left")
	knownbug.ExpectFailure(t, "browser-time-zone-on-windows", func() error {
		for deadline := time.Now().Add(reportTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			if offset, isReported := offsets.Load("gap"); isReported {
				return fmt.Errorf("a tab read the offset %s after its opener had left, expected 0", offset)
			}
		}
		return nil
	})
}
