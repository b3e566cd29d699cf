package native_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/logging"
	"github.com/pion/transport/v5/vnet"
	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/relay/native"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const waitTimeout = time.Minute

// testbed is a virtual UDP network, a bridge that echoes, and a broker that gives
// each offer to any waiting poll.
type testbed struct {
	t               *testing.T
	link            string
	router          *vnet.Router
	lastAddress     netip.Addr
	brokerKey       hpke.PrivateKey
	probeKey        ed25519.PrivateKey
	signedDirectory []byte
	offers          chan signaling.RelayOffer
	answers         sync.Map // signaling.MatchID to chan nat.Descriptor
	heldPollCount   atomic.Int32
}

func newTestbed(t *testing.T) *testbed {
	bridge := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hop, err := ws.Accept(writer, request)
		if err != nil {
			return
		}
		defer hop.Close()
		for _, err = hop.ReadToken(); err == nil; {
			var datagrams [][]byte
			if datagrams, err = hop.ReadDatagrams(); err == nil {
				err = hop.WriteDatagrams(datagrams)
			}
		}
	}))
	t.Cleanup(bridge.Close)
	nodes := clustertest.New(t, clustertest.Options{Bridges: 1, Probes: 1, EditDirectory: func(edited *directory.Directory) {
		edited.Bridges[0].URL, edited.STUNServers = strings.Replace(bridge.URL, "http", "ws", 1), nil
	}})
	b := &testbed{
		t: t, link: nodes.GetLink().String(), lastAddress: netip.MustParseAddr("198.18.0.0"),
		signedDirectory: nodes.Manifest.Directory.Signed, offers: make(chan signaling.RelayOffer),
		probeKey: nodes.Nodes["probe-1"].Member.PrivateKey(),
	}
	var err error
	b.brokerKey, err = hpke.NewDHKEMPrivateKey(cluster.DeriveBrokerKey(nodes.Secrets.BrokerSecret))
	require.NoError(t, err)
	b.router, err = vnet.NewRouter(&vnet.RouterConfig{CIDR: "198.18.0.0/15", LoggerFactory: logging.NewDefaultLoggerFactory()})
	require.NoError(t, err)
	require.NoError(t, b.router.Start())
	t.Cleanup(func() { _ = b.router.Stop() })
	return b
}

// Post implements signaling.Transport. The credential is the relay's key itself.
func (b *testbed) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	return signaling.PostResult{CopyCount: 1}, b.serveRequest(ctx, request.Body, request.Validate)
}

func (b *testbed) serveRequest(ctx context.Context, body []byte, validate func([]byte) error) error {
	envelope, err := signaling.ParseEnvelope(body)
	if err != nil {
		return err
	}
	if envelope.Type == signaling.TypeRegistration {
		_, key, err := envelope.OpenWithPrivateKey(b.brokerKey)
		if err != nil {
			return err
		}
		return validate(key.AppendReply(nil, (&signaling.RelayReply{Credential: key.Key[:], Directory: b.signedDirectory}).AppendTo(nil)))
	}
	plaintext, key, err := envelope.OpenWithKey(signaling.Key(envelope.Claim))
	if err != nil {
		return err
	}
	poll, err := signaling.ParsePollRequest(plaintext)
	if err != nil {
		return err
	}
	for _, answer := range poll.Answers {
		if waiter, isWaiting := b.answers.LoadAndDelete(answer.Match); isWaiting {
			waiter.(chan nat.Descriptor) <- answer.Descriptor
		}
	}
	reply := signaling.RelayReply{Credential: key.Key[:]}
	if poll.FreeSlots > 0 {
		b.heldPollCount.Add(1)
		defer b.heldPollCount.Add(-1)
		select {
		case offer := <-b.offers:
			reply.Offers = append(reply.Offers, offer)
		case <-time.After(signaling.MaxPollHold):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return validate(key.AppendReply(nil, reply.AppendTo(nil)))
}

func (b *testbed) addHost() *vnet.Net {
	b.lastAddress = b.lastAddress.Next()
	host, err := vnet.NewNet(&vnet.NetConfig{StaticIPs: []string{b.lastAddress.String()}})
	require.NoError(b.t, err)
	require.NoError(b.t, b.router.AddNet(host))
	return host
}

// startRelay returns a function that drains the relay and waits for it.
func (b *testbed) startRelay(settings native.Config) (_ *native.Relay, stop func()) {
	settings.Link, settings.NATClass = b.link, nat.Open
	started, err := native.New(settings, native.Options{Network: b.addHost(), Transport: b})
	require.NoError(b.t, err)
	ctx, cancel := context.WithCancel(b.t.Context())
	var group sync.WaitGroup
	group.Go(func() { started.Run(ctx) })
	b.t.Cleanup(group.Wait)
	return started, func() {
		cancel()
		group.Wait()
	}
}

// connectClient returns a carrier on which one echo has succeeded.
func (b *testbed) connectClient() carrier.ClientConn {
	ctx, cancel := context.WithTimeout(b.t.Context(), waitTimeout)
	defer cancel()
	offer, err := rtc.NewOffer(ctx, rtc.Config{Discovery: discovery.New(discovery.Config{Network: b.addHost()})})
	require.NoError(b.t, err)
	id, answers := signaling.MatchID(signaling.NewOfferID()), make(chan nat.Descriptor, 1)
	b.answers.Store(id, answers)
	select {
	case b.offers <- signaling.RelayOffer{Match: id, Descriptor: offer.Descriptor(), Bridge: "bridge-1", MatchToken: []byte("token")}:
	case <-ctx.Done():
		b.t.Fatalf("no relay polled within %v", waitTimeout)
	}
	conn, err := offer.Connect(ctx, receiveWithTimeout(b.t, answers, "the relay's answer"))
	require.NoError(b.t, err)
	b.t.Cleanup(func() { _ = conn.Close() })
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	require.NoError(b.t, conn.WriteDatagrams([][]byte{id[:]}))
	carriertest.ExpectDatagrams(b.t, conn, id[:])
	return conn
}

// newPacedDescriptor returns an offer whose match never connects, and therefore dials no bridge.
func (b *testbed) newPacedDescriptor() nat.Descriptor {
	proof := nat.AddressProof{Address: b.lastAddress.Next()}
	proof.Sign(b.probeKey, time.Now())
	return nat.Descriptor{
		Ufrag: "abcd", Password: strings.Repeat("a", 24),
		Guesses: nat.Guesses{FirstPort: 2000, Stride: 1, Count: nat.MaxGuessCount, IsPaced: true, AddressProof: proof.Marshal()},
	}
}

func receiveWithTimeout[T any](t *testing.T, channel <-chan T, subject string) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(waitTimeout):
		t.Fatalf("%s did not arrive within %v", subject, waitTimeout)
	}
	return value
}

func TestThousandsOfRelaysShareOneProcess(t *testing.T) {
	const relayCount, clientCount = 2000, 20
	b := newTestbed(t)
	var relays []*native.Relay
	for range relayCount {
		started, _ := b.startRelay(native.DefaultConfig())
		relays = append(relays, started)
	}
	for start := time.Now(); b.heldPollCount.Load() < relayCount; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > waitTimeout {
			t.Fatalf("%d of %d relays polled within %v", b.heldPollCount.Load(), relayCount, waitTimeout)
		}
	}
	for range clientCount {
		require.NoError(t, b.connectClient().Close())
	}
	servedCount := 0
	for _, started := range relays {
		servedCount += started.GetStatus().ServedCount
	}
	if servedCount != clientCount {
		t.Fatalf("the relays served %d clients, expected %d", servedCount, clientCount)
	}
}

func TestDrainAnnouncesExitAndRestartKeepsDailyCount(t *testing.T) {
	b := newTestbed(t)
	settings := native.DefaultConfig()
	settings.StateDirectory = t.TempDir()
	first, stop := b.startRelay(settings)
	conn := b.connectClient()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		stop()
	}()
	receiveWithTimeout(t, conn.Exiting(), "the exit announcement")
	_ = conn.Close()
	receiveWithTimeout(t, stopped, "the end of Run")
	status := first.GetStatus()
	second, _ := b.startRelay(settings)
	// The count restarts if midnight passes during the test.
	if usage := second.GetStatus().Usage; status.State != relay.StateStopped || status.RelayedBytes == 0 || (usage.Day == status.Usage.Day && usage != status.Usage) {
		t.Fatalf("usage after the restart = %+v; the first relay ended with %+v", usage, status)
	}
}

func TestDailyCountIsSavedAtAChangeOfStatus(t *testing.T) {
	b := newTestbed(t)
	settings := native.DefaultConfig()
	settings.StateDirectory = t.TempDir()
	started, _ := b.startRelay(settings)
	require.NoError(t, b.connectClient().Close())
	require.WaitUntil(t, waitTimeout, "the end of the match", func() bool { return started.GetStatus().MatchCount == 0 })
	// The periodic save comes only after 15 s.
	require.WaitUntil(t, 10*time.Second, "usage.json", func() bool {
		_, err := os.Stat(filepath.Join(settings.StateDirectory, "usage.json"))
		return err == nil
	})
}

func TestGuessesAreSavedWhenAnAttemptStarts(t *testing.T) {
	b := newTestbed(t)
	settings := native.DefaultConfig()
	settings.Link, settings.StateDirectory = b.link, t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		host, err := vnet.NewNet(&vnet.NetConfig{})
		require.NoError(t, err)
		b.offers, settings.NATClass = make(chan signaling.RelayOffer), nat.PortRestricted
		first, err := native.New(settings, native.Options{Network: host, Transport: b})
		require.NoError(t, err)
		var group sync.WaitGroup
		group.Go(func() { first.Run(t.Context()) })
		t.Cleanup(group.Wait)
		b.offers <- signaling.RelayOffer{Bridge: "bridge-1", MatchToken: []byte("token"), Descriptor: b.newPacedDescriptor()}
		time.Sleep(nat.GuessDelay + nat.GuessInterval)
		second, err := native.New(settings, native.Options{Network: host, Transport: b})
		require.NoError(t, err)
		if saved := second.GetStatus().Usage.Guesses; saved.Counts[0] != nat.MaxPacedGuessCount {
			t.Errorf("the saved guesses are %+v, expected %d in the newest minute", saved, nat.MaxPacedGuessCount)
		}
	})
}

func TestRunLeavesTimeToExitWithinFiveSeconds(t *testing.T) {
	const maxDuration = 4750 * time.Millisecond
	b := newTestbed(t)
	settings := native.DefaultConfig()
	settings.Link, settings.NATClass = b.link, nat.PortRestricted
	synctest.Test(t, func(t *testing.T) {
		host, err := vnet.NewNet(&vnet.NetConfig{})
		require.NoError(t, err)
		b.offers = make(chan signaling.RelayOffer)
		started, err := native.New(settings, native.Options{Network: host, Transport: b})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() { started.Run(ctx) })
		b.offers <- signaling.RelayOffer{Bridge: "bridge-1", MatchToken: []byte("token"), Descriptor: b.newPacedDescriptor()}
		synctest.Wait()
		startTime := time.Now()
		cancel()
		time.Sleep(4500 * time.Millisecond)
		matchCount := started.GetStatus().MatchCount
		group.Wait()
		if elapsed := time.Since(startTime); elapsed > maxDuration || matchCount != 1 {
			t.Errorf("Run returned after %v and had %d matches after 4.5 s, expected at most %v and 1", elapsed, matchCount, maxDuration)
		}
	})
}

func TestRelayThatStartsOverItsDailyLimitSaysSoAtOnce(t *testing.T) {
	settings := native.DefaultConfig()
	settings.Link, settings.StateDirectory, settings.MaxDailyMB = clustertest.New(t, clustertest.Options{}).GetLink().String(), t.TempDir(), 1
	synctest.Test(t, func(t *testing.T) {
		usage := fmt.Sprintf(`{"Day": %s, "Bytes": 2000000}`, time.Now().Format("20060102"))
		require.NoError(t, os.WriteFile(filepath.Join(settings.StateDirectory, "usage.json"), []byte(usage), 0o600))
		host, err := vnet.NewNet(&vnet.NetConfig{})
		require.NoError(t, err)
		var state relay.State
		ctx, cancel := context.WithCancel(t.Context())
		started, err := native.New(settings, native.Options{Network: host, Transport: new(testbed), OnStatus: func(status relay.Status) {
			state = cmp.Or(state, status.State)
			cancel()
		}})
		require.NoError(t, err)
		start := time.Now()
		started.Run(ctx)
		if state != relay.StateDailyLimit || time.Since(start) != 0 {
			t.Fatalf("the first state is %s after %v, expected %s at once", state, time.Since(start), relay.StateDailyLimit)
		}
	})
}

func TestValidationNamesTheKey(t *testing.T) {
	link := clustertest.New(t, clustertest.Options{}).GetLink().String()
	for _, test := range []struct {
		key      string
		settings native.Config
	}{
		{"link", native.Config{Capacity: 1}},
		{"link", native.Config{Capacity: 1, Link: link[:40]}},
		{"capacity", native.Config{Link: link, Capacity: 5}},
		{"max_mbit", native.Config{Link: link, Capacity: 1, MaxMbit: 1e-9}},
		{"hours", native.Config{Link: link, Capacity: 1, Hours: "22:30-7"}},
		{"hours", native.Config{Link: link, Capacity: 1, Hours: "22:00 – 25:00"}},
		{"max_daily_mb", native.Config{Link: link, Capacity: 1, MaxDailyMB: 1 << 60}},
		{"tcp_port", native.Config{Link: link, Capacity: 1, TCPPort: 22}},
		{"tcp_port", native.Config{Link: link, Capacity: 1, TCPPort: 65536 + 443}},
	} {
		if err := test.settings.Validate(); err == nil || !strings.HasPrefix(err.Error(), test.key+":") {
			t.Errorf("error = %v, expected one about %s", err, test.key)
		}
	}
}
