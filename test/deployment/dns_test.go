//go:build lab

package deployment_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// addressTable is a name server. Its keys have no final dot.
type addressTable map[string]netip.Addr

func (a addressTable) answerQuery(query *dns.Msg) *dns.Msg {
	response, question := new(dns.Msg).SetReply(query), query.Question[0]
	response.RecursionAvailable = true
	if address, isKnown := a[strings.TrimSuffix(question.Name, ".")]; isKnown && question.Qtype == dns.TypeA {
		response.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: address.AsSlice()}}
	}
	return response
}

func (a addressTable) ServeDNS(writer dns.ResponseWriter, query *dns.Msg) {
	_ = writer.WriteMsg(a.answerQuery(query))
}

// ServeHTTP serves DNS over HTTPS at /dns-query.
func (a addressTable) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var query dns.Msg
	encoded, _ := io.ReadAll(request.Body)
	if query.Unpack(encoded) != nil || request.URL.Path != "/dns-query" {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	response, _ := a.answerQuery(&query).Pack()
	_, _ = writer.Write(response)
}

// listenAsPublicServer gives the host's router the address of a public resolver, and listens there.
func (h *host) listenAsPublicServer(t *testing.T, address netip.AddrPort) net.Listener {
	router := h.GetRouter(0)
	require.NoError(t, router.Command(t.Context(), "ip", "address", "replace", address.Addr().String()+"/32", "dev", "lo").Run())
	listener, err := router.Listen("tcp", address.String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// servePublicDoH stands in for the public resolver at address, for this host only.
func (h *host) servePublicDoH(t *testing.T, address netip.Addr, handler http.Handler) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	h.internet.writeCertificate(t, h.getPath("doh"), &x509.Certificate{IPAddresses: []net.IP{address.AsSlice()}, NotAfter: time.Now().Add(time.Hour), NotBefore: time.Now()}, key)
	server, listener := &http.Server{Handler: handler}, h.listenAsPublicServer(t, netip.AddrPortFrom(address, 443))
	t.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.ServeTLS(listener, h.getPath("doh.crt"), h.getPath("doh.key")) }()
}

func TestClientsConnectWhileTheNamesOfFrontAndSTUNServerArePoisoned(t *testing.T) {
	t.Parallel()
	const stunName = "stun" + serviceDomain
	newCase := func(getSpecKeys func(t *testing.T, s *service) string, expectedSource string) func(*testing.T) {
		return func(t *testing.T) {
			s := newService(t, 1, 1)
			s.addName(stunName, s.probe.GetAddress())
			// Entries are sorted by name, so these top-level keys come first.
			s.entries[""] = fmt.Sprintf("stun_servers = ['%s:3478']\n", stunName) + getSpecKeys(t, s)
			s.startServers(t)
			s.startRelay(t, s.addHomeHost(t, "relay"), "")
			user := s.addHomeHost(t, "user")
			switch trueNames := (addressTable{stunName: s.probe.GetAddress(), s.front.getDNSName(): s.front.GetAddress()}); expectedSource {
			case "last working address":
				client := user.startClient(t, s.readLink(t))
				user.waitForOrigin(t)
				client.Stop(waitTimeout)
			case "public DNS over HTTPS":
				user.servePublicDoH(t, netip.MustParseAddr("9.9.9.9"), trueNames)
			case "public DNS over TCP":
				server := &dns.Server{Listener: user.listenAsPublicServer(t, netip.MustParseAddrPort("8.8.8.8:53")), Handler: trueNames}
				go func() { _ = server.ActivateAndServe() }()
			}
			for _, name := range []string{stunName, s.front.getDNSName()} {
				s.addName(name, netip.MustParseAddr("10.10.34.35"))
			}
			expectText(t, user.runScript(t, "pathfrost doctor "+s.readLink(t)), expectedSource+": a broker answers", "ok STUN")
			user.startClient(t, s.readLink(t))
			user.waitForOrigin(t)
		}
	}
	runSubtests(t, map[string]func(*testing.T){
		"returning user": newCase(func(*testing.T, *service) string { return "" }, "last working address"),
		"new user with a public resolver over HTTPS": newCase(func(*testing.T, *service) string { return "" }, "public DNS over HTTPS"),
		"new user with a public resolver over TCP":   newCase(func(*testing.T, *service) string { return "" }, "public DNS over TCP"),
		"new user with signed addresses": newCase(func(_ *testing.T, s *service) string {
			return fmt.Sprintf("addresses = {'%s' = ['%s'], '%s' = ['%s']}\n", stunName, s.probe.GetAddress(), s.front.getDNSName(), s.front.GetAddress())
		}, "signed address"),
		"new user with DNS over HTTPS": newCase(func(t *testing.T, s *service) string {
			server := s.addHost(t, network.HostConfig{Name: "doh"})
			server.serveHTTP(t, ":443", addressTable{stunName: s.probe.GetAddress(), s.front.getDNSName(): s.front.GetAddress()})
			return fmt.Sprintf("doh_servers = ['https://%s/dns-query']\n", server.getDNSName())
		}, "DNS over HTTPS"),
	})
}

func TestRelayWithDefaultSettingsKeepsANewFrontAcrossARestart(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	oldLink, relay := s.readLink(t), s.addHomeHost(t, "relay")
	started := relay.startScript(t, "exec pathfrost relay "+oldLink)
	relay.waitForLog(t, "poll_sent")
	// Only publishing makes the brokers trust this front.
	newFront := s.addFront(t, "front-2", certificateSetting)
	delete(s.entries, s.front.name)
	expectText(t, s.publish(t), "change trusted_fronts")
	s.startNode(t, newFront)
	require.WaitUntil(t, waitTimeout, "the relay has saved the new front", func() bool {
		output, _ := relay.tryScript(t, "cat .config/pathfrost/relay/directory.bin")
		return strings.Contains(output, newFront.getDNSName())
	})
	started.Stop(waitTimeout)
	relay.blockHosts(s.front)
	relay.startScript(t, "exec pathfrost relay "+oldLink)
	user := s.addHomeHost(t, "user")
	user.startClient(t, s.readLink(t))
	user.waitForOrigin(t)
}
