//go:build lab

package browser

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/process"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/traffic"
)

// The demo has everything on loopback, which Firefox does not use for WebRTC by default.
func TestDemoPageRelaysForTheDemoClient(t *testing.T) {
	t.Parallel()
	b := &testbed{t: t, network: network.New(1)}
	t.Cleanup(b.network.Close)
	host, stateDirectory := b.addHomeHost(network.PortRestricted), t.TempDir()
	demo := exec.Command(binaryPath, "demo", "--relays", "1", "--relay-half-life", "0", "--socks", proxyAddress, "--state-dir", stateDirectory)
	_, err := b.processes.Start(process.Entry{}, demo, host.Enter)
	check(t, err)
	t.Cleanup(func() { b.processes.Stop(10 * time.Second) })
	waitUntil(t, "a web entry in processes.json", func() bool {
		entries, _ := process.ReadTable(stateDirectory)
		for _, entry := range entries {
			switch entry.Role {
			case "web":
				b.pageURL = entry.URL
			case "relay":
				check(t, syscall.Kill(entry.PID, syscall.SIGSTOP)) // The page is then the only relay.
			}
		}
		return b.pageURL != ""
	})
	listener, err := host.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	origin := traffic.NewOrigin(listener)
	t.Cleanup(func() { origin.Close() })

	p := b.startBrowser(browser.Chromium, host).openPage(b.pageURL + "?debug")
	p.waitForState("off")
	p.clickSwitch()
	application := &traffic.Application{Origin: origin, Dial: host.DialContext, ProxyAddress: proxyAddress}
	download(t, application, 2e6)
	p.waitForState(relay.StateRelaying)
	if *screenshotDirectory != "" {
		// Uneven traffic for a minute fills the chart.
		for index := range 15 {
			rate := float64(200e3 + index*index%7*150e3)
			<-startDownload(t, application, int64(4*rate), rate)
		}
		p.saveScreenshots("relaying")
	}
}
