//go:build lab

package deployment_test

import (
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// These names share one address, and only the first is listed.
const bankName, unlistedName = "bank" + destinationDomain, "unlisted" + destinationDomain

// addBank starts a site that answers with its visitor's address, by HTTP, HTTPS and UDP port 7777.
func (s *service) addBank(t *testing.T) *host {
	bank := s.addHost(t, network.HostConfig{Name: "bank"})
	s.addName(bankName, bank.GetAddress())
	s.addName(unlistedName, bank.GetAddress())
	for _, port := range []string{":80", ":443"} {
		bank.serveHTTP(t, port, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.RemoteAddr) }))
	}
	socket, err := bank.ListenPacket("udp", ":7777")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for {
			_, source, err := socket.ReadFrom(make([]byte, 100))
			if err != nil {
				return
			}
			_, _ = socket.WriteTo([]byte(source.String()), source)
		}
	}()
	return bank
}

// expectRoute runs a script that prints the address which the bank sees.
func (s *service) expectRoute(t *testing.T, user *host, script string, isDirect bool) {
	t.Helper()
	source, _, err := net.SplitHostPort(user.runScript(t, script))
	require.NoError(t, err)
	if (source != s.bridges[0].GetAddress().String()) != isDirect {
		t.Errorf("%s: the bank sees %s, expected a direct route: %v", script, source, isDirect)
	}
}

func formatDatagramScript(name string) string {
	return fmt.Sprintf(`bash -c 'exec 3<>/dev/udp/%s/7777; for index in $(seq 30); do echo >&3; timeout 1 dd bs=100 count=1 status=none <&3 && break; done'`, name)
}

func TestTUNSendsOnlyListedDestinationsDirectly(t *testing.T) {
	t.Parallel()
	s, relay := startServiceWithRelay(t)
	bank, user := s.addBank(t), s.addHomeHost(t, "user")
	printer := user.addPhone(t)
	printer.serveHTTP(t, ":80", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.RemoteAddr) }))
	writeFile(t, user.getPath("list.txt"), "# Banks\r\n*."+strings.ToUpper(bankName)+"\r\nmy printer\r\n")
	expectText(t, user.runScript(t, "! pathfrost client --direct-destinations-file list.txt 2>&1"), "list.txt: line 3")
	user.runScript(t, "sed -i 's/my printer/local/' list.txt")
	listLeaks := user.captureLeaks(t, s.front, s.probe, relay, bank)

	for _, flags := range []string{"", "--optimistic-connect "} {
		client := user.startTUN(t, flags+"--direct-destinations-file list.txt "+s.readLink(t))
		user.waitForOrigin(t)
		for name, isDirect := range map[string]bool{bankName: true, unlistedName: false} {
			s.expectRoute(t, user, "curl -sS https://"+name, isDirect)
			s.expectRoute(t, user, "curl -sS -x socks5h://127.0.0.1:1080 https://"+name, isDirect)
			s.expectRoute(t, user, "curl -sS -x http://127.0.0.1:1080 http://"+name, isDirect)
			s.expectRoute(t, user, formatDatagramScript(name), isDirect)
		}
		s.expectRoute(t, user, fmt.Sprint("curl -sS http://", bank.GetAddress()), false)
		expectText(t, user.runScript(t, "curl -sS http://"+phoneAddress), computerAddress)
		// curl's codes are for an unknown name, and for a failed TLS handshake.
		expectText(t, user.runScript(t, "curl -s https://missing"+destinationDomain+" || echo code $?"), map[bool]string{true: "code 6", false: "code 35"}[flags == ""])
		// glibc appends the search domain, which is listed, after the failure.
		user.runScript(t, "! LOCALDOMAIN="+bankName+" curl -s http://marker"+destinationDomain)
		client.Signal(syscall.SIGKILL)
		_ = client.Wait()
		user.runScript(t, fmt.Sprintf("! curl -sm 2 http://%s && ! curl -sm 2 http://%s", bank.GetAddress(), s.origin.GetAddress()))
	}
	for _, leak := range listLeaks() {
		if !strings.Contains(leak, bankName) || strings.Contains(leak, "marker") {
			t.Errorf("a packet left the tunnel: %s", leak)
		}
	}
}

func TestStatusPageSetsDirectRoutesExceptForTheProtectedBrowser(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	s.addBank(t)
	user := s.addHomeHost(t, "computer")
	page := openStatusPage(t, user, browser.Chromium, "")
	require.NoError(t, page.CallDevTools(page.ctx, "Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 320, "height": 640, "deviceScaleFactor": 1, "mobile": false}, nil))
	page.pasteLink(s.readLink(t))
	page.waitForText("state", "Connected")
	const curl = "curl -sS https://" + bankName + " -x socks5h://"
	s.expectRoute(t, user, curl+"127.0.0.1:1080", false)

	page.pressKeys("#direct-routes-section summary", browser.KeyEnter)
	saveList := func(text, expectedResult string) {
		page.pressKeys("#direct-routes")
		require.NoError(t, page.ReplaceText(page.ctx, text))
		page.pressKeys("#save-direct-routes", browser.KeyEnter)
		page.waitForText("save-direct-routes-result", expectedResult)
	}
	// The comment exceeds the size of the page's other requests.
	list := bankName + "\n#" + strings.Repeat(" x", 50_000) + "\n"
	saveList(list+"<b>my bank</b>", "Line 3 ")
	if selected := page.run(`const field = document.activeElement; return field.value.slice(field.selectionStart, field.selectionEnd)`); selected != "<b>my bank</b>" {
		t.Errorf("the selection is %.40q, expected the bad line", selected)
	}
	for _, test := range [][2]string{{"fa", "خط ۳"}, {"ru", "Строка 3"}, {"en", "<b>my bank</b>"}} {
		page.selectLanguage(test[0])
		page.waitForText("save-direct-routes-result", test[1])
		if overflows, text := page.run(listOverflows), page.run("return document.body.innerText"); overflows != "" || strings.Contains(text, "undefined") {
			t.Errorf("%s: the overflows are %q, and the text is:\n%s", test[0], overflows, text)
		}
		page.saveScreenshot("direct-routes-" + test[0])
	}
	s.expectRoute(t, user, curl+"127.0.0.1:1080", false)

	saveList(list, "in use: 1")
	s.expectRoute(t, user, curl+"127.0.0.1:1080", true)
	browserProxy := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(user.runScript(t, "cat .config/pathfrost/client/proxy-1080.json"))
	s.expectRoute(t, user, curl+browserProxy, false)
	if saved := readFile(t, user.getPath(".config/pathfrost/client/direct-routes.txt")); saved != list {
		t.Errorf("the file has %.60q, expected the page's text", saved)
	}
	saveList("", "in use: 0")
	s.expectRoute(t, user, curl+"127.0.0.1:1080", false)
}

func TestMobilePackageHasDirectRoutesAndADiagnosis(t *testing.T) {
	t.Parallel()
	s, relay := startServiceWithRelay(t)
	s.addBank(t)
	phone := s.addHomeHost(t, "phone")
	writeFile(t, phone.getPath("direct-routes.txt"), bankName)
	application, _ := s.startMobileApplication(t, phone)
	s.expectRoute(t, phone, "curl -sS https://"+unlistedName, false)
	application.Signal(syscall.SIGUSR1)
	phone.waitForLog(t, `diagnosis ""`)

	// Direct routes need no tunnel.
	relay.AddFilter(func(*network.Packet) bool { return false })
	s.front.runScript(t, "nft 'table inet censor { chain input { type filter hook input priority 0; tcp dport 443 reject with tcp reset; }; }'")
	s.expectRoute(t, phone, "curl -sS https://"+bankName, true)
	s.expectRoute(t, phone, formatDatagramScript(bankName), true)
	application.Signal(syscall.SIGUSR1)
	phone.waitForLog(t, `diagnosis "front_unreachable"`)
	phone.waitForLog(t, "problem front_unreachable")
}
