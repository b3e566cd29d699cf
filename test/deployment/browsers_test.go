//go:build lab

package deployment_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// leakPage tries every way known to make a browser send around its proxy, and then
// requests /finished. It keeps trying, so that a stopped proxy is covered too.
const leakPage = `<!doctype html><link rel="dns-prefetch" href="//prefetch%[1]s"><link rel="preconnect" href="https://preconnect%[1]s">
<body><a href="https://anchor%[1]s">link</a><script type="module">
const hosts = ["www%[1]s", "%[2]s", "[%[3]s]", "169.254.7.7", "printer.local"];
const attempt = async action => { try { await action(); } catch {} };
const tryAll = () => hosts.forEach(host => {
	attempt(() => fetch("https://" + host + "/", {mode: "no-cors"}));
	attempt(() => new WebSocket("wss://" + host + "/"));
	attempt(() => new WebTransport("https://" + host + ":4433/").ready);
	attempt(() => navigator.sendBeacon("https://" + host + "/"));
	attempt(() => new PresentationRequest("https://" + host + "/").getAvailability());
	attempt(async () => {
		const urls = ["stun:" + host + ":3478", "turn:" + host + ":3478", "turn:" + host + ":3478?transport=tcp", "turns:" + host + ":443"];
		const caller = new RTCPeerConnection({iceServers: [{urls, username: "a", credential: "b"}]}), callee = new RTCPeerConnection();
		caller.onicecandidate = event => event.candidate?.candidate && fetch("/candidate?" + event.candidate.address);
		caller.createDataChannel("a");
		await caller.setLocalDescription();
		await callee.setRemoteDescription(caller.localDescription);
		await callee.setLocalDescription();
		await caller.setRemoteDescription(callee.localDescription);
		for (const transport of ["udp 1 # 9 typ host", "tcp 1 # 443 typ host tcptype passive"])
			attempt(() => caller.addIceCandidate({sdpMLineIndex: 0, candidate: "candidate:1 1 " + transport.replace("#", host.replace(/[\[\]]/g, ""))}));
	});
});
tryAll();
fetch("/zone" + location.search + "=" + new Date().getTimezoneOffset() + "," + Intl.DateTimeFormat().resolvedOptions().timeZone.includes("Tehran"));
setInterval(tryAll, 2000);
setTimeout(() => fetch("/finished" + location.search), 5000);
</script>`

// browserEnvironment gives a host's script a display, and browsers that trust the lab's
// certificates. The host is in Tehran's time zone, and Firefox ignores TZ, as it may on Windows.
const browserEnvironment = `mkdir -p bin policies/policies; export PATH="$PWD/bin:$PATH" DISPLAY=:1
	printf '#!/bin/sh\nexec /usr/bin/chromium --ignore-certificate-errors --disable-dev-shm-usage --no-sandbox --enable-logging=stderr "$@"\n' > bin/chromium; chmod +x bin/chromium
	printf '#!/bin/sh\nunset TZ; exec /usr/bin/firefox-esr "$@"\n' > bin/firefox; chmod +x bin/firefox
	echo '{"policies": {"Certificates": {"Install": ["'$SHARED'/roots.crt"]}}}' > policies/policies/policies.json
	mount -t tmpfs none /run; mkdir /run/upper /run/work; cp -r policies /run/upper/firefox; cp -r policies /run/upper/firefox-esr; cp /etc/resolv.conf /run/upper
	ln -s /usr/share/zoneinfo/Asia/Tehran /run/upper/localtime
	mount -t overlay -o lowerdir=/etc,upperdir=/run/upper,workdir=/run/work none /etc
	`

// startBrowser runs a command that opens a browser window, until the test ends.
func (h *host) startBrowser(t *testing.T, command string) {
	// An X server writes, reads and deletes /var/lib/xkb/server-1.xkm, and exits if another has deleted it first.
	h.startScript(t, "mount -t tmpfs none /var/lib/xkb; exec Xvfb :1 -nolock -nolisten unix -noreset -displayfd 3 3> display")
	require.WaitUntil(t, waitTimeout, "the display is ready", func() bool {
		displayNumber, _ := os.ReadFile(h.getPath("display"))
		return len(displayNumber) > 0
	})
	h.waitForDevices(t)
	t.Cleanup(func() { printLogOnFailure(t, h.name+"'s browser", h.getPath("browser.log")) })
	// A browser can outlive its parent and its display. The PID namespace ends it, also if the test binary is killed.
	h.startScript(t, fmt.Sprintf("export HOME='%s'; cd; %s exec unshare --pid --kill-child --mount-proc %s 2> browser.log", createHomeDirectory(t), browserEnvironment, command))
}

func (h *host) waitForDevices(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, h.Do(func() error { return network.WaitForDevices(ctx) }))
}

// captureLeaks records what leaves the host's interface, before any router. The returned
// function lists the packets that are neither for the service's hosts nor queries for their names.
func (h *host) captureLeaks(t *testing.T, serviceHosts ...*host) (listLeaks func() []string) {
	// Neighbour discovery and multicast listener reports come from the kernel.
	filter := "not arp and not (icmp6 and ip6[40] >= 133) and not dst host ff02::16"
	// So does the error for a DNS response whose lookup has ended. Its query is checked like any other.
	filter += fmt.Sprintf(" and not (icmp and icmp[0] = 3 and icmp[17] = 17 and icmp[28:2] = 53 and dst host %s)", h.internet.nameServer.GetAddress())
	for _, serviceHost := range serviceHosts {
		for _, address := range serviceHost.ListAddresses() {
			filter += " and not host " + address.String()
		}
	}
	h.startScript(t, fmt.Sprintf("exec tcpdump -Z root -n -l --immediate-mode -Q out -i eth0 '%s' > capture.txt", filter))
	h.waitForLog(t, "listening on eth0")
	return func() []string {
		content, err := os.ReadFile(h.getPath("capture.txt"))
		require.NoError(t, err)
		return slices.DeleteFunc(slices.Collect(strings.Lines(string(content))), func(line string) bool { return strings.Contains(line, serviceDomain) })
	}
}

func TestDocumentedBrowserSetupsLeakNothing(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	relay := s.addHomeHost(t, "relay")
	s.startRelay(t, relay, "")
	target := s.addHost(t, network.HostConfig{Name: "target", IPv6: true})
	var requests sync.Map
	s.originRoutes.HandleFunc("/leaks", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Alt-Svc", `h3=":443"`)
		fmt.Fprintf(writer, leakPage, destinationDomain, target.GetAddress(), target.ListAddresses()[1])
	})
	for _, route := range []string{"/finished", "/candidate", "/zone"} {
		s.originRoutes.HandleFunc(route, func(_ http.ResponseWriter, request *http.Request) { requests.Store(request.RequestURI, true) })
	}
	// visitPage returns the packets that leaked, with the proxy running and after it has stopped.
	visitPage := func(t *testing.T, name, command string) (*host, []string) {
		user := s.addHost(t, network.HostConfig{Name: name, Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
		listLeaks := user.captureLeaks(t, s.front, s.probe, relay)
		client := user.startClient(t, "--max-matches 1 "+s.readLink(t))
		user.waitForLog(t, "Connected.")
		// The browser has a home directory of its own, which needs the running client's record.
		command = fmt.Sprintf(`sh -ec '(cd "$0"; cp --parents .config/pathfrost/client/proxy-*.json ~); exec "$@"' '%s' %s`, user.directory, command)
		user.startBrowser(t, fmt.Sprintf("%s https://%s/leaks?%s", command, originName, name))
		require.WaitUntil(t, waitTimeout, "the page has run", func() bool {
			_, isFinished := requests.Load("/finished?" + name)
			return isFinished
		})
		expectedZone := "0,false"
		if name == "control" {
			expectedZone = "-210,true"
		}
		if _, isReported := requests.Load("/zone?" + name + "=" + expectedZone); !isReported {
			t.Errorf("the page did not report %q as its time zone's offset and whether that is Tehran's", expectedZone)
		}
		client.Stop(waitTimeout)
		time.Sleep(5 * time.Second)
		return user, listLeaks()
	}

	subtests := map[string]func(*testing.T){
		"a proxy flag alone leaks": func(t *testing.T) {
			_, leaks := visitPage(t, "control", "chromium --no-first-run --proxy-server=socks5://127.0.0.1:1080")
			expectText(t, strings.Join(leaks, ""), originName, target.GetAddress().String()+".3478")
		},
	}
	for _, match := range regexp.MustCompile("`(pathfrost browser --browser (\\w+))`").FindAllStringSubmatch(readFile(t, "../../docs/users.md"), -1) {
		subtests[match[2]] = func(t *testing.T) {
			user, leaks := visitPage(t, match[2], match[1])
			if len(leaks) > 0 {
				t.Errorf("%d packets leaked, starting with:\n%s", len(leaks), strings.Join(leaks[:min(len(leaks), 20)], ""))
			}
			for _, address := range user.ListAddresses() {
				if _, isKnown := requests.Load("/candidate?" + address.String()); isKnown {
					t.Errorf("the page read the address %s", address)
				}
			}
		}
	}
	if len(subtests) != 3 {
		t.Fatalf("docs/users.md shows %d browser commands, expected 2", len(subtests)-1)
	}
	runSubtests(t, subtests)
}
