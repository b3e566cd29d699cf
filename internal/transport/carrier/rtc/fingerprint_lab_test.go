//go:build lab

package rtc_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/censor"
	"pathfrost.org/pathfrost/internal/lab/fingerprint"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
)

// capture holds the payloads on a host's access link.
type capture struct {
	mutex    sync.Mutex
	payloads [][]byte
}

// capturePayloads records the packets that isSelected accepts.
func capturePayloads(host *network.Host, isSelected func(*network.Packet) bool) *capture {
	c := new(capture)
	host.AddFilter(func(packet *network.Packet) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isSelected(packet) {
			c.payloads = append(c.payloads, slices.Clone(packet.Payload))
		}
		return true
	})
	return c
}

func isAnyPacket(*network.Packet) bool { return true }
func isOutboundUDP(packet *network.Packet) bool {
	return packet.IsOutbound && packet.Protocol == network.UDP
}

func (c *capture) listPayloads() [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.payloads)
}

func (c *capture) findSignatures() []fingerprint.Signature {
	var signatures []fingerprint.Signature
	for _, payload := range c.listPayloads() {
		signatures = append(signatures, fingerprint.FindSignatures(payload)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(signatures)))
}

// findMessage returns the first handshake message of a type, reassembled, and the
// sizes of its fragments. Of a TLS message it returns the first segment.
func (c *capture) findMessage(t *testing.T, messageType uint8) (message fingerprint.Fragment, fragmentSizes []int) {
	t.Helper()
	for _, payload := range c.listPayloads() {
		for _, fragment := range fingerprint.ParseFragments(payload) {
			if fragment.Type != messageType || fragment.Offset != len(message.Body) {
				continue
			}
			body := append(message.Body, fragment.Body...)
			message, fragmentSizes = fragment, append(fragmentSizes, len(fragment.Body))
			message.Offset, message.Body = 0, body
			if len(body) == message.Length || !fragment.IsDTLS {
				return message, fragmentSizes
			}
		}
	}
	t.Fatalf("the capture has no handshake message of type %d", messageType)
	return message, nil
}

// describeHello lists everything in a DTLS hello that is not random.
func (c *capture) describeHello(t *testing.T, messageType uint8) string {
	t.Helper()
	const extensionKeyShare = 51
	message, fragmentSizes := c.findMessage(t, messageType)
	hello, _ := message.ParseHello()
	if messageType == fingerprint.ClientHello { // Chromium shuffles these.
		slices.SortFunc(hello.Extensions, func(a, b fingerprint.Extension) int { return cmp.Compare(a.Type, b.Type) })
	}
	description := fmt.Sprintf("record %x, fragments %v, session ID %d, suites %x", message.RecordVersion, fragmentSizes, len(hello.SessionID), hello.CipherSuites)
	for _, extension := range hello.Extensions {
		if extension.Type == extensionKeyShare {
			extension.Data = extension.Data[:6] // The list's length and the first share's header.
		}
		description += fmt.Sprintf(", %d=%x", extension.Type, extension.Data)
	}
	return description
}

func (c *capture) describeCertificate(t *testing.T) string {
	t.Helper()
	const listHeaderSize = 6
	message, _ := c.findMessage(t, fingerprint.Certificate)
	// x509 refuses the negative serial numbers that a browser may generate.
	var certificate struct {
		Body struct {
			Version                   int `asn1:"explicit,tag:0"`
			Serial, Algorithm, Issuer asn1.RawValue
			Validity                  struct{ NotBefore, NotAfter time.Time }
			Subject, Key              asn1.RawValue
			Extensions                asn1.RawValue `asn1:"optional,tag:3"`
		}
	}
	if _, err := asn1.Unmarshal(message.Body[listHeaderSize:], &certificate); err != nil {
		t.Fatal(err)
	}
	body := certificate.Body
	return fmt.Sprintf("version %d, algorithm %x, issuer %x, subject %x, key size %d, extensions %x, lifetime %v", body.Version, body.Algorithm.Bytes,
		body.Issuer.Bytes, body.Subject.Bytes, len(body.Key.Bytes), body.Extensions.Bytes, body.Validity.NotAfter.Sub(body.Validity.NotBefore).Round(time.Hour))
}

// describeSTUN lists each kind of STUN packet with its attributes in order.
func (c *capture) describeSTUN() string {
	kinds := make(map[string]bool)
	for _, payload := range c.listPayloads() {
		message, isValid := stunsocket.Decode(payload)
		if !isValid {
			continue
		}
		isText := !slices.ContainsFunc(message.TransactionID[:], func(b byte) bool { return b < '+' || b > 'z' })
		kind := fmt.Sprintf("%v, text ID %v", message.Type, isText)
		for _, attribute := range message.Attributes {
			kind += fmt.Sprintf(", %v[%d]", attribute.Type, attribute.Length)
			if attribute.Type == stun.AttrPriority || attribute.Type == 0xc057 {
				kind += fmt.Sprintf("=%x", attribute.Value)
			}
		}
		kinds[kind] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(kinds)), "\n")
}

func checkSame(t *testing.T, subject, actual, expected string) {
	t.Helper()
	if actual != expected || expected == "" {
		t.Errorf("%s differs from Chromium's:\n%s\nexpected:\n%s", subject, actual, expected)
	}
}

// A failure here after a Chromium upgrade means that hello.go needs an update.
func TestHandshakesMatchChromium(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	clientHost, nativeHost, browserHost := b.addPeer(t, clientLink), b.addPeer(t, relayLink, network.PortRestricted), b.addPeer(t, relayLink, network.PortRestricted)
	chromium := b.openPage(t, browser.Chromium, browserHost)
	client, native, chromiumRelay := capturePayloads(clientHost, isOutboundUDP), capturePayloads(nativeHost, isOutboundUDP), capturePayloads(browserHost, isOutboundUDP)
	for _, relay := range []answerFunc{newNativeRelay(b.newConfig(nativeHost)), chromium.answerOffer} {
		if _, err := connectToRelay(t, 15*time.Second, b.newConfig(clientHost), relay); err != nil {
			t.Fatal(err)
		}
	}
	checkSame(t, "the relay's STUN", native.describeSTUN(), chromiumRelay.describeSTUN())
	checkSame(t, "the ClientHello", native.describeHello(t, fingerprint.ClientHello), chromiumRelay.describeHello(t, fingerprint.ClientHello))
	checkSame(t, "the relay's certificate", native.describeCertificate(t), chromiumRelay.describeCertificate(t))
	checkSame(t, "the client's certificate", client.describeCertificate(t), chromiumRelay.describeCertificate(t))

	// Stock pion as the DTLS client makes Chromium a DTLS 1.2 server.
	chromiumServer := capturePayloads(browserHost, isOutboundUDP)
	stock := newStockPeer(t, b.addPeer(t, clientLink))
	stock.offerToPage(t, chromium, "active")
	stock.waitUntilOpen(t)
	checkSame(t, "the ServerHello", client.describeHello(t, fingerprint.ServerHello), chromiumServer.describeHello(t, fingerprint.ServerHello))
	request, _ := client.findMessage(t, fingerprint.CertificateRequest)
	expectedRequest, _ := chromiumServer.findMessage(t, fingerprint.CertificateRequest)
	checkSame(t, "the CertificateRequest", fmt.Sprintf("%x", request.Body), fmt.Sprintf("%x", expectedRequest.Body))
}

func addStockCensor(host *network.Host) *censor.Censor {
	firewall := new(censor.Censor)
	firewall.AddRule(censor.Rule{Inspect: func(packet *network.Packet) bool { return fingerprint.IsStock(packet.Payload) }})
	host.AddFilter(firewall.NewFilter())
	return firewall
}

func TestCensorBlocksStockPionOnly(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	// Without a censor, stock pion interoperates and shows every signature.
	stockHost := b.addPeer(t, relayLink)
	stockTraffic := capturePayloads(stockHost, isAnyPacket)
	if _, err := connectToRelay(t, 15*time.Second, b.newConfig(b.addPeer(t, clientLink)), newStockPeer(t, stockHost).answerOffer); err != nil {
		t.Fatal(err)
	}
	stockServer := newStockPeer(t, stockHost)
	stockServer.offerToPage(t, b.openPage(t, browser.Chromium, b.addPeer(t, relayLink)), "actpass")
	stockServer.waitUntilOpen(t)
	expected := slices.Sorted(slices.Values([]fingerprint.Signature{
		fingerprint.PionCheck, fingerprint.PionClientHello, fingerprint.PionClientTime,
		fingerprint.PionHelloVerify, fingerprint.PionServerHello, fingerprint.PionRecordVersion,
	}))
	if actual := stockTraffic.findSignatures(); !slices.Equal(actual, expected) {
		t.Errorf("stock pion shows %q, expected %q", actual, expected)
	}

	clientHost := b.addPeer(t, clientLink, network.PortRestricted)
	clientTraffic := capturePayloads(clientHost, isAnyPacket)
	firewall := addStockCensor(clientHost)
	for _, kind := range listRelayKinds() {
		if _, err := connectToRelay(t, 15*time.Second, b.newConfig(clientHost), b.startRelay(t, kind, b.addPeer(t, relayLink, network.PortRestricted))); err != nil {
			t.Errorf("%s relay behind the censor: %v", kind, err)
		}
	}
	if signatures := clientTraffic.findSignatures(); len(signatures) > 0 || firewall.GetDroppedPacketCount() > 0 {
		t.Errorf("the client's link shows %q, expected no signature", signatures)
	}
	if _, err := connectToRelay(t, 3*time.Second, b.newConfig(clientHost), newStockPeer(t, stockHost).answerOffer); err == nil || firewall.GetDroppedPacketCount() == 0 {
		t.Error("a stock pion relay passed the censor")
	}
}

func TestCensorBlocksStockTLSOnly(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	listener, err := b.server.Listen("tcp", netip.AddrPortFrom(b.server.GetAddress(), 443).String())
	if err != nil {
		t.Fatal(err)
	}
	front := &httptest.Server{Listener: listener, EnableHTTP2: true, Config: &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}}
	front.StartTLS()
	defer front.Close()
	clientHost := b.addPeer(t, clientLink, network.PortRestricted)
	clientTraffic := capturePayloads(clientHost, isAnyPacket)
	firewall := addStockCensor(clientHost)
	// The test server's certificate is for example.com, which is never resolved.
	dialFront := func(ctx context.Context, protocol, _ string) (net.Conn, error) {
		return clientHost.DialContext(ctx, protocol, listener.Addr().String())
	}

	bootstrap := &directory.Directory{Fronts: []directory.Front{{URL: "https://example.com", Host: "broker.invalid"}}, WebRoot: front.Certificate().Raw}
	fronts := transport.NewClient(directory.NewStore(&directory.Link{Bootstrap: bootstrap}, nil, nil), transport.Options{DialContext: dialFront})
	defer fronts.Close()
	if _, err := fronts.Post(t.Context(), signaling.Request{Path: signaling.ClientPath, Body: []byte("request"), Validate: func([]byte) error { return nil }}); err != nil {
		t.Errorf("signaling behind the censor: %v", err)
	}
	message, _ := clientTraffic.findMessage(t, fingerprint.ClientHello)
	const greaseMask = 0x0f0f
	if hello, _ := message.ParseHello(); hello.CipherSuites[0]&greaseMask != 0x0a0a || firewall.GetDroppedPacketCount() > 0 {
		t.Errorf("the ClientHello has suites %x and signatures %q, expected Chrome's GREASE and none", hello.CipherSuites, clientTraffic.findSignatures())
	}

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	conn, err := dialFront(ctx, "tcp", "")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	roots := x509.NewCertPool()
	roots.AddCert(front.Certificate())
	if err := tls.Client(conn, &tls.Config{ServerName: "example.com", RootCAs: roots}).HandshakeContext(ctx); err == nil || firewall.GetDroppedPacketCount() == 0 {
		t.Errorf("crypto/tls passed the censor; its handshake returned %v", err)
	}
}
