//go:build lab

package deployment_test

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	computerAddress, phoneAddress = "192.168.77.1", "192.168.77.2"
	// shadowsocksCurl goes through the client of startShadowsocks.
	shadowsocksCurl = "curl -sSf --socks5-hostname 127.0.0.1:1081 "
)

// addPhone returns a host that reaches nothing but h, by a second interface of that.
func (h *host) addPhone(t *testing.T) *host {
	phone := h.internet.addHomeHost(t, h.name+"-phone")
	h.runScript(t, fmt.Sprintf("ip link add wlan0 type veth peer wlan0 netns %s; ip address add %s/24 dev wlan0; ip link set wlan0 up", phone.GetPath(), computerAddress))
	phone.runScript(t, "ip link set eth0 down; ip address add "+phoneAddress+"/24 dev wlan0; ip link set wlan0 up")
	h.waitForSuccess(t, "ip link show wlan0 | grep -q 'state UP'")
	return phone
}

// startShadowsocks runs Debian's client with accessKey: SOCKS5 on port 1081, and DNS on port 5353.
func (h *host) startShadowsocks(t *testing.T, accessKey string) {
	key, err := url.Parse(accessKey)
	require.NoError(t, err)
	credentials, err := base64.RawURLEncoding.DecodeString(key.User.Username())
	require.NoError(t, err)
	method, password, _ := strings.Cut(string(credentials), ":")
	server := fmt.Sprintf(" -s %s -p %s -m %s -k %s -b 127.0.0.1", key.Hostname(), key.Port(), method, password)
	h.startScript(t, "exec ss-local -l 1081"+server)
	h.startScript(t, fmt.Sprintf("exec ss-tunnel -u -l 5353 -L %s:53%s", h.internet.nameServer.GetAddress(), server))
	h.waitForListener(t, 1081)
}

func (h *host) expectSilence(t *testing.T, address, message string) {
	for _, protocol := range []string{"tcp", "udp"} {
		conn, err := h.DialContext(t.Context(), protocol, address)
		require.NoError(t, err)
		_, _ = io.WriteString(conn, message)
		_ = conn.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		// Nothing listens on the proxy's UDP port.
		if size, err := conn.Read(make([]byte, 100)); size > 0 || (protocol == "tcp" && !errors.Is(err, os.ErrDeadlineExceeded)) {
			t.Errorf("%s %s answered %.20q with %d bytes and the error %v", protocol, address, message, size, err)
		}
		_ = conn.Close()
	}
}

func TestPhoneKeepsItsConnectionsThroughRelayLossesUnderTUN(t *testing.T) {
	t.Parallel()
	c := &relayChurn{service: newService(t, 1, 1)}
	c.startServers(t)
	c.addRelay(t)
	c.user = c.addHomeHost(t, "user")
	phone := c.user.addPhone(t)
	c.user.startTUN(t, "--share --share-address "+computerAddress+" "+c.readLink(t))
	instructions := readFile(t, c.user.getPath(".config/pathfrost/client/sharing.txt"))
	accessKey, admissionURL := regexp.MustCompile(`ss://\S+`).FindString(instructions), regexp.MustCompile(`http://\S+`).FindString(instructions)
	proxyAddress, proxyPassword, _ := strings.Cut(strings.TrimPrefix(admissionURL, "http://"), "/")
	for _, message := range []string{"\x05\x01\x02", "CONNECT a.test:443 HTTP/1.1\r\n\r\n", strings.Repeat(rand.Text(), 10)} {
		phone.expectSilence(t, proxyAddress, message)
		phone.expectSilence(t, regexp.MustCompile(`@(.*)#`).FindStringSubmatch(accessKey)[1], message)
	}

	expectText(t, phone.runScript(t, "curl -sSf "+admissionURL), "can now use the proxy")
	for _, scheme := range []string{"socks5h", "http"} {
		expectText(t, phone.runScript(t, fmt.Sprintf("curl -sSf --proxy-anyauth -x %s://me:%s@%s https://%s", scheme, proxyPassword, proxyAddress, originName)), originText)
		phone.runScript(t, fmt.Sprintf("! curl -sSf -x %s://me:wrong@%s https://%s && ! curl -sSf -x %[1]s://%[2]s https://%[3]s", scheme, proxyAddress, originName))
	}

	phone.startShadowsocks(t, accessKey)
	var isChurnOver atomic.Bool
	var sentDigest atomic.Value
	c.originRoutes.HandleFunc("/file", func(writer http.ResponseWriter, _ *http.Request) {
		hash := sha256.New()
		for ; !isChurnOver.Load() && t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			_, _ = io.CopyN(io.MultiWriter(hash, writer), rand.Reader, 25_000)
		}
		sentDigest.Store(fmt.Sprintf("%x", hash.Sum(nil)))
	})
	c.originRoutes.HandleFunc("/digest", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		fmt.Fprintf(writer, "%x", sha256.Sum256(body))
	})
	phone.startScript(t, shadowsocksCurl+"-o partial https://"+originName+"/file; exec mv partial file")
	phone.waitForSuccess(t, "test -s partial")
	for range 2 {
		c.relays[len(c.relays)-1].AddFilter(func(*network.Packet) bool { return false })
		c.addRelay(t)
		phone.waitForSuccess(t, fmt.Sprintf("dig +short +time=1 +tries=1 -p 5353 @127.0.0.1 %s | grep -x %s", originName, c.origin.GetAddress()))
		require.WaitUntil(t, waitTimeout, "the new relay carries the download", func() bool {
			sentBytes, _ := c.relays[len(c.relays)-1].GetByteCounts()
			return sentBytes > 300_000
		})
	}
	isChurnOver.Store(true)
	phone.waitForSuccess(t, "test -e file")
	expectText(t, phone.runScript(t, "sha256sum file"), sentDigest.Load().(string))
	expectText(t, phone.runScript(t, shadowsocksCurl+"--data-binary @file https://"+originName+"/digest"), sentDigest.Load().(string))

	c.user.runScript(t, "! curl -sS --max-time 5 http://"+phoneAddress)
	if log := c.user.readLog(t); strings.Contains(log, proxyPassword) || strings.Contains(log, "ss://") || strings.Contains(log, phoneAddress) {
		t.Errorf("the log has a password or the phone's address:\n%s", log)
	}
}

func TestStatusPageSharesWithAPhoneUntilTheNetworkChanges(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "computer")
	phone := user.addPhone(t)
	page := openStatusPage(t, user, browser.Chromium, "")
	require.NoError(t, page.CallDevTools(page.ctx, "Emulation.setDeviceMetricsOverride", browser.Parameters{"width": 320, "height": 640, "deviceScaleFactor": 1, "mobile": false}, nil))
	page.pasteLink(s.readLink(t))
	page.waitForText("state", "Connected")
	user.runScript(t, "! ss -ltnu | grep -v 127.0.0.1 | grep LISTEN")

	page.pressKeys("#phones", browser.KeySpace)
	page.waitForText("phone-devices-title", "No device")
	page.pressKeys("#phone-network", browser.KeyArrowDown)
	page.waitForText("phone-key", computerAddress)
	page.pressKeys("#copy-phone-key", browser.KeyEnter)
	page.waitUntil(`document.getElementById("copy-phone-key-result").checkVisibility()`)
	page.pressKeys("#phone-details summary", browser.KeyEnter)
	page.waitForText("phone-proxy-address", computerAddress)
	accessKey := page.run(`return $("phone-key").textContent`)
	require.WaitUntil(t, waitTimeout, "the QR code holds the key", func() bool {
		writeFile(t, user.getPath("code.txt"), page.run(`return $("phone-key-code").src.split(",")[1] ?? ""`))
		scanned, _ := user.tryScript(t, "base64 -d code.txt > code.png; zbarimg -q --raw --nodbus code.png")
		return strings.TrimSpace(scanned) == accessKey
	})
	phone.startShadowsocks(t, accessKey)
	expectText(t, phone.runScript(t, shadowsocksCurl+"https://"+originName), originText)
	page.waitForText("phone-devices", phoneAddress)
	for _, test := range [][2]string{{"fa", "استفاده"}, {"ru", "Устройства"}, {"en", "Devices"}} {
		page.selectLanguage(test[0])
		page.waitForText("phone-devices-title", test[1])
		if overflows, text := page.run(listOverflows), page.run("return document.body.innerText"); overflows != "" || strings.Contains(text, "undefined") {
			t.Errorf("%s: the overflows are %q, and the text is:\n%s", test[0], overflows, text)
		}
		page.saveScreenshot("phones-" + test[0])
	}

	page.pressKeys("#phone-password", browser.KeySpace)
	page.waitForText("phone-password-result", "is changed")
	page.waitForText("phone-devices-title", "No device")
	phone.runScript(t, "! "+shadowsocksCurl+"--max-time 2 https://"+originName)
	accessKey = page.run(`return $("phone-key").textContent`)

	user.runScript(t, "ip link set wlan0 down")
	page.waitForText("phones-result", "network changed")
	user.runScript(t, "ip link set wlan0 up; ! ss -ltnu | grep "+computerAddress)
	user.waitForSuccess(t, "ip link show wlan0 | grep -q 'state UP'")
	page.waitUntil(`!document.getElementById("phones").checked`)
	page.pressKeys("#phones", browser.KeySpace)
	page.waitForText("phone-key", accessKey[:strings.Index(accessKey, "@")])
}
