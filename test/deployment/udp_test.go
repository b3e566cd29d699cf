//go:build lab

package deployment_test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/pion/stun/v4"
	"github.com/quic-go/quic-go/http3"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var voiceLossCount = flag.Int("voice-losses", 2, "relay losses during the voice flow")

// callPage is one end of a WebRTC audio call. It posts its statistics to /report/ROLE.
const callPage = `<!doctype html><audio autoplay></audio><script type="module">
const role = location.search.slice(1), sleep = () => new Promise(resolve => setTimeout(resolve, 200));
const post = (name, value) => fetch("/report/" + name, {method: "POST", body: JSON.stringify(value)});
const get = async name => { for (;; await sleep()) { const text = await (await fetch("/report/" + name)).text(); if (text) return JSON.parse(text); } };
const call = new RTCPeerConnection({iceServers: [{urls: "stun:%s:3478"}]});
call.ontrack = event => document.querySelector("audio").srcObject = new MediaStream([event.track]);
call.addTrack((await navigator.mediaDevices.getUserMedia({audio: true})).getTracks()[0]);
if (role === "callee") await call.setRemoteDescription(await get("caller-description"));
await call.setLocalDescription();
while (!/typ srflx/.test(call.localDescription.sdp)) await sleep();
await post(role + "-description", call.localDescription);
if (role === "caller") await call.setRemoteDescription(await get("callee-description"));
for (;; await sleep()) {
	const stats = await call.getStats(), find = type => [...stats.values()].find(entry => entry.type === type);
	const pair = stats.get(find("transport")?.selectedCandidatePairId);
	await post(role, {received: find("inbound-rtp")?.packetsReceived, lost: find("inbound-rtp")?.packetsLost, peer: stats.get(pair?.remoteCandidateId)?.address}).catch(() => {});
}
</script>`

// downloadPage posts the hash and the protocol of /file to /report/download.
const downloadPage = `<!doctype html><script type="module">
addEventListener("error", event => fetch("/report/download", {method: "POST", body: event.message}));
const url = "https://%s/file", hash = new Uint8Array(await crypto.subtle.digest("SHA-256", await (await fetch(url)).arrayBuffer()));
fetch("/report/download", {method: "POST", body: hash.toHex() + " " + performance.getEntriesByName(url)[0].nextHopProtocol});
</script>`

// relayChurn is a service with a TUN user whose relays vanish.
type relayChurn struct {
	*service
	user   *host
	relays []*host
	// addedCount numbers the relays.
	addedCount int
}

func startRelayChurn(t *testing.T, userLink network.Link) *relayChurn {
	c := &relayChurn{service: newService(t, 1, 1)}
	c.startServers(t)
	for range 5 {
		c.addRelay(t)
	}
	c.user = c.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, Link: userLink})
	c.user.startTUN(t, "--metrics-listen 127.0.0.1:9100 "+c.readLink(t))
	return c
}

func (c *relayChurn) addRelay(t *testing.T) {
	c.addedCount++
	relay := c.addHomeHost(t, fmt.Sprint("relay-", c.addedCount))
	c.startRelay(t, relay, "--site "+relay.name)
	c.relays = append(c.relays, relay)
}

// loseBusiestRelay waits for a spare, and then silently drops all packets of the relay
// that carries the most. It returns the time of the loss.
func (c *relayChurn) loseBusiestRelay(t *testing.T) time.Time {
	c.addRelay(t)
	require.WaitUntil(t, waitTimeout, "the client holds a spare", func() bool {
		metrics := c.user.runScript(t, "curl -sS http://127.0.0.1:9100/metrics")
		return strings.Contains(metrics, "pathfrost_client_paths ") && !strings.Contains(metrics, "pathfrost_client_paths 1\n") && !strings.Contains(metrics, "pathfrost_client_paths 0\n")
	})
	growth := map[*host]int64{}
	for _, sign := range []int64{-1, 1} {
		time.Sleep(time.Second + rand.N(time.Second))
		for _, relay := range c.relays {
			sentBytes, _ := relay.GetByteCounts()
			growth[relay] += sign * sentBytes
		}
	}
	slices.SortFunc(c.relays, func(a, b *host) int { return int(growth[b] - growth[a]) })
	c.relays[0].AddFilter(func(*network.Packet) bool { return false })
	c.relays = c.relays[1:]
	return time.Now()
}

func (h *host) listenUDP(t testing.TB, address string) net.PacketConn {
	socket, err := h.ListenPacket("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func serveSTUN(socket net.PacketConn) {
	buffer := make([]byte, 1500)
	for size, source, err := socket.ReadFrom(buffer); err == nil; size, source, err = socket.ReadFrom(buffer) {
		if request := (&stun.Message{Raw: buffer[:size]}); request.Decode() == nil {
			mapped := source.(*net.UDPAddr)
			_, _ = socket.WriteTo(stun.MustBuild(stun.NewTransactionIDSetter(request.TransactionID), stun.BindingSuccess, &stun.XORMappedAddress{IP: mapped.IP, Port: mapped.Port}).Raw, source)
		}
	}
}

// associate returns a function that resolves originName by a DNS query through SOCKS5 UDP ASSOCIATE.
func (c *relayChurn) associate(t *testing.T) (resolves func() bool) {
	control, err := c.user.DialContext(t.Context(), "tcp", "127.0.0.1:1080")
	require.NoError(t, err)
	t.Cleanup(func() { _ = control.Close() })
	_, _ = io.WriteString(control, "\x05\x01\x00\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00")
	reply := make([]byte, 12)
	_, err = io.ReadFull(control, reply)
	require.NoError(t, err)
	relay := &net.UDPAddr{IP: reply[6:10], Port: int(binary.BigEndian.Uint16(reply[10:]))}
	socket, header := c.user.listenUDP(t, "127.0.0.1:0"), slices.Concat([]byte{0, 0, 0, 1}, c.nameServer.GetAddress().AsSlice(), []byte{0, 53})
	var queryID uint16
	return func() bool {
		queryID++
		message := dns.Msg{MsgHdr: dns.MsgHdr{Id: queryID}, Question: []dns.Question{{Name: originName + ".", Qtype: dns.TypeA, Qclass: dns.ClassINET}}}
		query, _ := message.Pack()
		_, _ = socket.WriteTo(slices.Concat(header, query), relay)
		_ = socket.SetReadDeadline(time.Now().Add(time.Second))
		for buffer := make([]byte, 512); ; {
			size, _, err := socket.ReadFrom(buffer)
			if err != nil {
				return false
			}
			if message.Unpack(buffer[len(header):size]) == nil && message.Id == queryID {
				return len(message.Answer) == 1 && message.Answer[0].(*dns.A).A.Equal(c.origin.GetAddress().AsSlice())
			}
		}
	}
}

func TestDNSHTTP3AndACallSurviveRelayLosses(t *testing.T) {
	t.Parallel()
	c := startRelayChurn(t, network.Link{Delay: 20 * time.Millisecond})
	var reports sync.Map
	getReport := func(name string) string {
		report, _ := reports.LoadOrStore(name, "")
		return report.(string)
	}
	c.originRoutes.HandleFunc("GET /report/{name}", func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, getReport(request.PathValue("name")))
	})
	c.originRoutes.HandleFunc("POST /report/{name}", func(_ http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			reports.Store(request.PathValue("name"), string(body))
		}
	})
	c.originRoutes.HandleFunc("/call", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, callPage, c.origin.GetAddress())
	})
	go serveSTUN(c.origin.listenUDP(t, ":3478"))

	// The file's host speaks only HTTP/3, and the file lasts until the losses are over.
	quicHost := c.addHost(t, network.HostConfig{Name: "quic"})
	c.originRoutes.HandleFunc("/download", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, downloadPage, quicHost.getDNSName())
	})
	certificate, err := tls.LoadX509KeyPair(c.getPath("server.crt"), c.getPath("server.key"))
	require.NoError(t, err)
	var requestCount atomic.Int64
	var isChurnOver atomic.Bool
	server := &http3.Server{TLSConfig: http3.ConfigureTLSConfig(&tls.Config{Certificates: []tls.Certificate{certificate}}), Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Timing-Allow-Origin", "*")
		hash, random := sha256.New(), rand.NewChaCha8([32]byte{})
		for ; !isChurnOver.Load() && t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = io.CopyN(io.MultiWriter(hash, writer), random, 25_000)
		}
		reports.Store("expected", fmt.Sprintf("%x h3", hash.Sum(nil)))
	})}
	go func(socket net.PacketConn) { _ = server.Serve(socket) }(quicHost.listenUDP(t, ":443"))
	t.Cleanup(func() { _ = server.Close() }) // It waits for the handler, which ends with t.Context().

	const browserCommand = "chromium --no-first-run --use-fake-device-for-media-stream --use-fake-ui-for-media-stream --autoplay-policy=no-user-gesture-required "
	// For QUIC, Chromium takes a private certificate only by its key.
	keyHash := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	c.user.startBrowser(t, fmt.Sprintf("%s--user-data-dir=profile --ignore-certificate-errors-spki-list=%s --origin-to-force-quic-on=%s:443 https://%[4]s/call?caller https://%[4]s/download",
		browserCommand, base64.StdEncoding.EncodeToString(keyHash[:]), quicHost.getDNSName(), originName))
	c.addHomeHost(t, "callee").startBrowser(t, browserCommand+"https://"+originName+"/call?callee")
	resolves := c.associate(t)

	type callReport struct {
		Received, Lost int
		Peer           string
	}
	getCallReport := func(role string) (report callReport) {
		_ = json.Unmarshal([]byte(getReport(role)), &report) // It is empty at first.
		return report
	}
	waitForTraffic := func() {
		callerCount, calleeCount := getCallReport("caller").Received, getCallReport("callee").Received
		require.WaitUntil(t, waitTimeout, "both ends get two more seconds of audio", func() bool {
			return getCallReport("caller").Received > callerCount+100 && getCallReport("callee").Received > calleeCount+100
		})
		require.WaitUntil(t, waitTimeout, "a name resolves through SOCKS5", resolves)
		expectText(t, c.user.runScript(t, "dig +short "+originName), c.origin.GetAddress().String())
	}
	waitForTraffic()
	require.WaitUntil(t, waitTimeout, "the download has started", func() bool { return requestCount.Load() > 0 || getReport("download") != "" })
	if requestCount.Load() == 0 {
		t.Fatalf("the download failed before its request arrived: %s", getReport("download"))
	}
	for range 2 {
		c.loseBusiestRelay(t)
		waitForTraffic()
	}
	isChurnOver.Store(true)
	require.WaitUntil(t, waitTimeout, "the download has ended", func() bool { return getReport("download") != "" })
	if actual, expected := getReport("download"), getReport("expected"); actual != expected || requestCount.Load() != 1 {
		t.Errorf("after %d requests the browser has %q, expected %q", requestCount.Load(), actual, expected)
	}
	caller, callee := getCallReport("caller"), getCallReport("callee")
	t.Logf("audio packets received and lost: caller %d, %d; callee %d, %d", caller.Received, caller.Lost, callee.Received, callee.Lost)
	if callee.Peer != c.bridges[0].GetAddress().String() {
		t.Errorf("the callee talks to %q, expected the exit", callee.Peer)
	}
}

// voiceEnd sends 50 datagrams a second, each with its time, and records those that arrive.
type voiceEnd struct {
	socket net.PacketConn
	peer   atomic.Pointer[netip.AddrPort]
	// mutex guards the fields below.
	mutex    sync.Mutex
	sent     []int64
	delays   map[int64]time.Duration
	hasMoved bool
}

const voiceInterval = 20 * time.Millisecond

func (e *voiceEnd) start(t *testing.T) {
	e.delays = map[int64]time.Duration{}
	go func() {
		buffer := make([]byte, 1500)
		for _, source, err := e.socket.ReadFrom(buffer); err == nil; _, source, err = e.socket.ReadFrom(buffer) {
			current, sendTime := source.(*net.UDPAddr).AddrPort(), int64(binary.BigEndian.Uint64(buffer))
			previous := e.peer.Swap(&current)
			e.mutex.Lock()
			e.delays[sendTime], e.hasMoved = time.Since(time.Unix(0, sendTime)), e.hasMoved || (previous != nil && previous.Port() != current.Port())
			e.mutex.Unlock()
		}
	}()
	go func() {
		for ticks := time.Tick(voiceInterval); t.Context().Err() == nil; <-ticks {
			if peer, now := e.peer.Load(), time.Now().UnixNano(); peer != nil {
				e.mutex.Lock()
				e.sent = append(e.sent, now)
				e.mutex.Unlock()
				_, _ = e.socket.WriteTo(append(binary.BigEndian.AppendUint64(nil, uint64(now)), make([]byte, 112)...), net.UDPAddrFromAddrPort(*peer))
			}
		}
	}()
}

// measureLoss returns the duration of what sender sent in a period and e did not get in time for playing.
func (e *voiceEnd) measureLoss(sender *voiceEnd, startTime, endTime time.Time) (lost time.Duration) {
	const maxDelay = 300 * time.Millisecond
	sender.mutex.Lock()
	sent := slices.Clone(sender.sent)
	sender.mutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, sendTime := range sent {
		if delay, hasArrived := e.delays[sendTime]; sendTime >= startTime.UnixNano() && sendTime < endTime.UnixNano() && (!hasArrived || delay > maxDelay) {
			lost += voiceInterval
		}
	}
	return lost
}

// The figures are only logged, because they depend on the load of the host.
func TestVoiceFlowKeepsItsPortAcrossSilentRelayLosses(t *testing.T) {
	t.Parallel()
	// The round trip to the exit is 170 ms.
	c := startRelayChurn(t, network.Link{Delay: 81 * time.Millisecond})
	near, far := &voiceEnd{socket: c.user.listenUDP(t, "0.0.0.0:0")}, &voiceEnd{socket: c.origin.listenUDP(t, ":5004")}
	near.peer.Store(new(netip.AddrPortFrom(c.origin.GetAddress(), 5004)))
	near.start(t)
	far.start(t)
	countReceived := func(e *voiceEnd) int {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return len(e.delays)
	}
	var downloadLosses, uploadLosses []time.Duration
	for range *voiceLossCount {
		lossTime := c.loseBusiestRelay(t)
		nearCount, farCount := countReceived(near), countReceived(far)
		require.WaitUntil(t, waitTimeout, "both ends get three more seconds", func() bool { return countReceived(near) > nearCount+150 && countReceived(far) > farCount+150 })
		startTime, endTime := lossTime.Add(-500*time.Millisecond), time.Now().Add(-500*time.Millisecond)
		downloadLosses, uploadLosses = append(downloadLosses, near.measureLoss(far, startTime, endTime)), append(uploadLosses, far.measureLoss(near, startTime, endTime))
	}
	t.Logf("lost or late at each relay loss: to the user %v, from the user %v", slices.Sorted(slices.Values(downloadLosses)), slices.Sorted(slices.Values(uploadLosses)))
	far.mutex.Lock()
	defer far.mutex.Unlock()
	if far.hasMoved {
		t.Error("the exit's source port changed")
	}
}
