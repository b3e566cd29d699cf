package probe_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/probe"
	"pathfrost.org/pathfrost/internal/probe/probetest"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openSocket(t *testing.T) *stunsocket.Socket {
	socket, err := stunsocket.Listen(stunsocket.HostNetwork{}, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(socket.Close)
	return socket
}

func newRequester(server *probetest.Probe, editAnswer func(*nat.Descriptor)) nat.Requester {
	config := rtc.Config{Discovery: discovery.New(discovery.Config{GetServers: server.ListSTUNServers}), AllowPrivate: true}
	requester := server.NewRequester()
	requester.Answer = func(ctx context.Context, offer nat.Descriptor) (nat.Descriptor, io.Closer, error) {
		answer, err := rtc.NewAnswer(ctx, config, offer)
		if err != nil {
			return nat.Descriptor{}, nil, err
		}
		descriptor := answer.Descriptor()
		editAnswer(&descriptor)
		return descriptor, answer, nil
	}
	return requester
}

func TestRelayGetsSignedClass(t *testing.T) {
	server := probetest.StartOnLoopback(t)
	for expected, editAnswer := range map[nat.Class]func(*nat.Descriptor){
		nat.Open:      func(*nat.Descriptor) {},
		nat.Symmetric: func(d *nat.Descriptor) { d.Candidates[0].Address = netip.MustParseAddrPort("127.0.0.1:1") },
	} {
		proof, err := newRequester(server, editAnswer).RequestProof(t.Context())
		if err != nil || proof.Class != expected || proof.Verify(server.Endpoint.PublicKey, time.Now()) != nil {
			t.Errorf("proof is %+v with error %v, expected a valid one of class %v", proof, err, expected)
		}
	}
	server.Endpoint.PublicKey, _, _ = ed25519.GenerateKey(nil)
	if _, err := newRequester(server, func(*nat.Descriptor) {}).RequestProof(t.Context()); !errors.Is(err, nat.ErrProofSignature) {
		t.Errorf("with another key in the directory the error is %v, expected ErrProofSignature", err)
	}
}

// A source that sends checks and never answers stands for a forged one.
func TestProberIsNoReflector(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	server, listedSocket, silentSocket := probetest.StartOnLoopback(t), openSocket(t), openSocket(t)
	var listedBytes, reflectedBytes, reflectedCount, sentBytes atomic.Int64
	listedSocket.SetHandler(func(packet []byte, _ netip.AddrPort) { listedBytes.Add(int64(len(packet))) })
	silentSocket.SetHandler(func(packet []byte, _ netip.AddrPort) {
		reflectedCount.Add(1)
		if total := reflectedBytes.Add(int64(len(packet))); total > sentBytes.Load() {
			t.Errorf("the prober sent %d bytes for %d", total, sentBytes.Load())
		}
	})
	requester := server.NewRequester()
	requester.Answer = func(ctx context.Context, offer nat.Descriptor) (nat.Descriptor, io.Closer, error) {
		smallCheck := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(offer.Ufrag+":"))
		go func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				sentBytes.Add(int64(len(smallCheck.Raw)))
				silentSocket.Send(smallCheck.Raw, offer.Candidates[0].Address)
			}
		}()
		return carriertest.NewDescriptor(listedSocket.GetAddress(), silentSocket.GetAddress()), io.NopCloser(nil), nil
	}
	if proof, err := requester.RequestProof(t.Context()); err == nil {
		t.Errorf("proof is %+v, expected an error", proof)
	}
	if count := reflectedCount.Load(); listedBytes.Load() > 0 || count == 0 || count > 10 {
		t.Errorf("a listed candidate got %d bytes and the source %d packets, expected none and 1 to 10", listedBytes.Load(), count)
	}
}

func TestProberIgnoresPrivateSourcesByDefault(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	server := probetest.Start(t, probe.Config{STUNListen: []string{"127.0.0.1:0"}}, stunsocket.HostNetwork{})
	if proof, err := newRequester(server, func(*nat.Descriptor) {}).RequestProof(t.Context()); err == nil {
		t.Errorf("proof is %+v, expected an error", proof)
	}
}

func TestBadRequestsGetClearStatus(t *testing.T) {
	server := probetest.StartOnLoopback(t)
	send := func(method, path string, body []byte) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		server.ServeHTTP(recorder, httptest.NewRequest(method, path, bytes.NewReader(body)))
		return recorder
	}
	for _, each := range []struct {
		method, path string
		body         []byte
		expected     int
	}{
		{http.MethodGet, nat.OfferPath, nil, http.StatusMethodNotAllowed},
		{http.MethodPost, "/", nil, http.StatusNotFound},
		{http.MethodPost, nat.AnswerPath, []byte{200, 1}, http.StatusBadRequest},
		{http.MethodPost, nat.AnswerPath, make([]byte, 1<<20), http.StatusBadRequest},
		{http.MethodPost, nat.AnswerPath, nat.MarshalAnswerRequest("a:b:c", carriertest.NewDescriptor()), http.StatusBadRequest},
	} {
		if response := send(each.method, each.path, each.body); response.Code != each.expected || response.Header().Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s %s: status %d with header %v, expected %d with CORS", each.method, each.path, response.Code, response.Header(), each.expected)
		}
	}
	for count := 0; send(http.MethodPost, nat.AnswerPath, nil).Code != http.StatusTooManyRequests; count++ {
		if count == 1000 {
			t.Fatal("1,000 measurements from one address were not limited")
		}
	}
}

func TestSTUNServerSurvivesMalformedPacketsAndChangesPort(t *testing.T) {
	server, socket := netip.MustParseAddrPort(probetest.StartOnLoopback(t).ListSTUNServers()[0]), openSocket(t)
	check := ice.Check{}.Build().Raw
	for _, packet := range [][]byte{{}, {0}, check[:25], make([]byte, 4000)} {
		socket.Send(packet, server)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stunsocket.NewChangeRequest(stunsocket.ChangePort))
	response, err := socket.RoundTrip(ctx, request, server)
	if err != nil {
		t.Fatal(err)
	}
	var mapped stun.XORMappedAddress
	if err := mapped.GetFrom(response.Message); err != nil || mapped.String() != socket.GetAddress().String() || response.Source == server {
		t.Errorf("%v reports %v with error %v, expected %v from another port", response.Source, mapped, err, socket.GetAddress())
	}
}

func TestValidateNamesTheKey(t *testing.T) {
	newConfig := func() probe.Config {
		config := probe.Config{STUNListen: []string{"198.18.0.1:3478"}, PlainListen: "127.0.0.1:80", LinkListen: "127.0.0.1:81"}
		config.StateDirectory = "state"
		return config
	}
	if err := newConfig().Validate(); err != nil {
		t.Fatal(err)
	}
	for key, edit := range map[string]func(*probe.Config){
		"stun_listen":      func(c *probe.Config) { c.STUNListen = []string{"stun.example:3478"} },
		"probe_addresses":  func(c *probe.Config) { c.STUNListen = []string{"0.0.0.0:3478"} },
		"public_addresses": func(c *probe.Config) { c.PublicAddresses = []string{"198.18.0.2", "198.18.0.3"} },
		"check_port":       func(c *probe.Config) { c.CheckPort = 65536 },
		"alternate_port":   func(c *probe.Config) { c.AlternatePort = -1 },
		"link_listen":      func(c *probe.Config) { c.LinkListen = "" },
		"trusted_proxies":  func(c *probe.Config) { c.TrustedProxies = []string{"proxy"} },
		"state_directory":  func(c *probe.Config) { c.StateDirectory = "" },
	} {
		config := newConfig()
		edit(&config)
		if err := config.Validate(); err == nil || !strings.HasPrefix(err.Error(), key) {
			t.Errorf("error is %v, expected one that starts with %s", err, key)
		}
	}
}
