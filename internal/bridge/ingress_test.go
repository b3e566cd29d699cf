package bridge

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/bridgetest"
	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// readHopSignal returns 0 if hop closes first.
func readHopSignal(hop carrier.Conn) carrier.HopSignal {
	datagrams, _ := hop.ReadDatagrams()
	_, signals := carrier.ExtractHopSignals(datagrams)
	return signals
}

func TestHopSignalsTellWhetherToRedial(t *testing.T) {
	c := startCluster(t, 1, nil)
	matchToken := c.issueToken()
	for index := range maxCarriersPerToken + 1 {
		hop, expected := c.dialHop("bridge-1", matchToken), carrier.SignalPong
		if index == maxCarriersPerToken {
			expected = 0 // Another node may take the token.
		}
		carrier.WriteHopSignal(hop, carrier.SignalPing)
		if signal := readHopSignal(hop); signal != expected {
			t.Fatalf("carrier %d got signal %d, expected %d", index, signal, expected)
		}
	}
	if signal := readHopSignal(c.dialHop("bridge-1", []byte("invalid"))); signal != carrier.SignalEnd {
		t.Fatalf("an invalid token got signal %d, expected %d", signal, carrier.SignalEnd)
	}
}

func TestRedialedMatchIsNotItsOwnSpare(t *testing.T) {
	c := startCluster(t, 2, nil)
	client, matchToken, owner := c.newClient(), c.issueToken(), c.nodes["bridge-1"]
	for _, ingress := range []string{"bridge-1", "bridge-2"} {
		_, err := client.connect(path.NewMux(c.dialHop(ingress, matchToken)))
		require.NoError(t, err)
	}
	require.WaitUntil(t, waitTimeout, "the owner has two healthy paths", func() bool {
		paths := owner.owner.sessions.listSessions()[0].session.Stats().Paths
		return len(paths) == 2 && paths[0].IsHealthy() && paths[1].IsHealthy()
	})
	if index := owner.owner.indexSlots(time.Now()); index.CountCandidates() != (feedback.Reclaimable{}) {
		t.Fatalf("the releasable slots are %v, expected none", index.CountCandidates())
	}
}

func TestRelayThatWasCutOffMayRedial(t *testing.T) {
	c := startCluster(t, 1, nil)
	carriers := &c.nodes["bridge-1"].ingress.carriers
	for _, test := range []struct {
		silence    time.Duration
		isReleased bool
		expected   carrier.HopSignal
	}{{tokenTimeout, false, carrier.SignalEnd}, {time.Minute, false, 0}, {time.Minute, true, carrier.SignalEnd}} {
		require.WaitUntil(t, waitTimeout, "no carrier is left", func() bool { return len(carriers.listCarriers()) == 0 })
		hop := c.dialHop("bridge-1", c.issueToken())
		carrier.WriteHopSignal(hop, carrier.SignalPing)
		readHopSignal(hop)
		accepted := carriers.listCarriers()[0]
		accepted.isReleased.Store(test.isReleased)
		accepted.closeUnused(test.silence)
		if signal := readHopSignal(hop); signal != test.expected {
			t.Errorf("%+v: the relay got signal %d", test, signal)
		}
	}
}

// signalRecorder notes the hop signals that arrive on a carrier, and can cut its client off.
type signalRecorder struct {
	carrier.Conn
	signals atomic.Uint32
	isCut   atomic.Bool
}

func (r *signalRecorder) WriteDatagrams(datagrams [][]byte) error {
	if r.isCut.Load() {
		return nil
	}
	return r.Conn.WriteDatagrams(datagrams)
}

func (r *signalRecorder) ReadDatagrams() ([][]byte, error) {
	datagrams, err := r.Conn.ReadDatagrams()
	datagrams, signals := carrier.ExtractHopSignals(datagrams)
	r.signals.Or(uint32(signals))
	return datagrams, err
}

func TestRelayLearnsThatTheOwnerClosedItsLastPath(t *testing.T) {
	c := startCluster(t, 2, nil)
	client := c.newClient()
	client.addPath("bridge-1")
	owned := c.nodes["bridge-1"].owner.sessions.listSessions()[0].session
	for _, ingress := range []string{"bridge-1", "bridge-2"} {
		hop := &signalRecorder{Conn: c.dialHop(ingress, c.issueToken())}
		_, err := client.connect(path.NewMux(hop))
		require.NoError(t, err)
		require.WaitUntil(t, waitTimeout, "the owner has two paths", func() bool { return len(owned.Stats().Paths) == 2 })
		if signals := hop.signals.Load(); signals != 0 {
			t.Fatalf("%s: a carrier in use got the signals %d", ingress, signals)
		}
		hop.isCut.Store(true)
		owned.Stats().Paths[1].Path.Fail(path.ErrChannelClosed)
		require.WaitUntil(t, waitTimeout, "SignalUnused at the relay", func() bool { return hop.signals.Load() == uint32(carrier.SignalUnused) })
	}
}

func TestSessionResumesOnNodeAtItsMemoryLimit(t *testing.T) {
	c := startCluster(t, 2, nil)
	client, owner := c.newClient(), c.nodes["bridge-1"]
	current := client.addPath("bridge-1")
	stream := client.openStream()
	owner.capacity.otherMemoryBytes.Store(2 * owner.capacity.memoryLimit)
	for _, ingress := range []string{"bridge-1", "bridge-2"} {
		_ = current.Close()
		current = client.addPath(ingress)
		startEcho(t, stream, 1000)()
	}
	owner.otherUsage.Store(&generation.Usage{CarrierCount: maxCarriersPerSession})
	if owner.ingress.canAdmitCarrier() {
		t.Errorf("a node at its memory limit admits more than %d carriers for one session", maxCarriersPerSession)
	}
}

func TestHTTPRequestDoesNotExtendTokenTimeout(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t, 1, nil)
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.nodes["bridge-1"].url, "ws://"))
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: bridge.test\r\n\r\n")
	require.NoError(t, errors.Join(err, conn.SetDeadline(time.Now().Add(waitTimeout))))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the connection is open after %v, expected a close after %v", waitTimeout, tokenTimeout)
	}
}

func TestSecondProcessOfRunningNodeDoesNotStart(t *testing.T) {
	c := startCluster(t, 1, nil)
	client := c.newClient()
	client.addPath("bridge-1")
	stream := client.openStream()
	copied := DefaultConfig()
	copied.StateDirectory, copied.PlainListen, copied.LinkListen = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0"
	require.NoError(t, os.CopyFS(copied.StateDirectory, os.DirFS(c.Nodes["bridge-1"].StateDirectory)))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	if err := Run(ctx, copied, telemetry.New(slog.New(slog.DiscardHandler))); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Fatalf("error is %v, expected a refusal to start", err)
	}
	startEcho(t, stream, 1000)()
}

func TestCollectedTokensCannotFillANode(t *testing.T) {
	const maxSessions = 4
	c := startCluster(t, 1, func(settings *Config) { settings.MaxSessions = maxSessions })
	keys := token.NewKeys(c.Secrets.BridgeSecret)
	createSession := func(source token.SourceTag, tokenAge time.Duration) (*testClient, error) {
		match, _ := bridgetest.IssueToken(keys)
		match.Source = source
		client := c.newClient()
		_, err := client.connect(path.NewMux(c.dialHop("bridge-1", keys.IssueMatchToken(token.SignedMatch{Match: match}, time.Now().Add(-tokenAge)))))
		return client, err
	}
	var admitted []*testClient
	for range maxSessions {
		if client, err := createSession(token.SourceTag{1}, 23*time.Hour); err == nil {
			admitted = append(admitted, client)
		} else if !errors.Is(err, path.ErrOverloaded) {
			t.Fatal(err)
		}
	}
	if len(admitted) != maxSessions/2 {
		t.Fatalf("one source has %d sessions, expected %d", len(admitted), maxSessions/2)
	}
	for _, source := range []token.SourceTag{{2}, {3}} {
		_, err := createSession(source, 0)
		require.NoError(t, err)
	}
	for _, client := range admitted {
		require.NoError(t, client.Close())
	}
	require.WaitUntil(t, waitTimeout, "the first source has no session", func() bool { return c.nodes["bridge-1"].owner.sessions.countSessions() == 2 })
	_, err := createSession(token.SourceTag{1}, 0)
	require.NoError(t, err)
}
