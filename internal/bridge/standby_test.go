package bridge

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// newFrontLinks returns a front's links, which present what issueCredential returns for its key.
// They are local, so that a dial does not time out while parallel tests occupy the process.
func (c *testCluster) newFrontLinks(issueCredential func(frontKey ed25519.PublicKey) cluster.FrontCredential) *forward.Forwarder {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(c.t, err)
	certificate, err := cluster.NewCertificate(privateKey)
	require.NoError(c.t, err)
	manifest, credential := c.Manifest, issueCredential(publicKey)
	links := forward.New(forward.Options{IsLocal: true, LinkCount: 1, TakesSessions: func() bool { return false }, CountDrop: func() {}, Dial: func(ctx context.Context, name string) (net.Conn, error) {
		node, _ := manifest.FindNode(name)
		conn, err := cluster.DialNode(ctx, certificate, node, cluster.FrontProtocol)
		if err == nil {
			_, _ = conn.Write(credential[:]) // The link's first read reports a failure.
		}
		return conn, err
	}})
	c.t.Cleanup(links.Close)
	return links
}

func (c *testCluster) issueCredential(frontKey ed25519.PublicKey) cluster.FrontCredential {
	return cluster.IssueFrontCredential(c.Secrets.BridgeSecret, frontKey, time.Now())
}

// frontCarrier is a standby carrier as its front sees it.
type frontCarrier struct {
	*carrier.ReceiveQueue
	*forward.Channel
	isEstablished atomic.Bool
}

func (c *testCluster) openFrontCarrier(links *forward.Forwarder, isNewSession bool) *frontCarrier {
	c.t.Helper()
	return c.openFrontCarrierFrom(links, isNewSession, standby.SourceHash{})
}

func (c *testCluster) openFrontCarrierFrom(links *forward.Forwarder, isNewSession bool, source standby.SourceHash) *frontCarrier {
	c.t.Helper()
	opened := &frontCarrier{ReceiveQueue: carrier.NewReceiveQueue()}
	var err error
	opened.Channel, err = links.Open("bridge-1", standby.MarshalChannelHeader(isNewSession, source), false, opened)
	require.NoError(c.t, err)
	return opened
}

func (c *frontCarrier) ReceiveDatagrams(datagrams [][]byte) {
	datagrams, signals := carrier.ExtractHopSignals(datagrams)
	if signals&carrier.SignalEstablished != 0 {
		c.isEstablished.Store(true)
	}
	c.Push(datagrams...)
}

func (c *frontCarrier) HandleClose([]byte) { c.End(io.EOF) }

func (c *frontCarrier) Close() error {
	c.Channel.Close(nil)
	c.End(io.EOF)
	return nil
}

func (c *testClient) addStandbyPath(links *forward.Forwarder) *frontCarrier {
	c.cluster.t.Helper()
	opened := c.cluster.openFrontCarrier(links, c.identity == nil)
	_, err := c.connect(path.NewMux(opened))
	require.NoError(c.cluster.t, err)
	return opened
}

func countFallbackPaths(owner *testNode) (count int) {
	for _, owned := range owner.owner.sessions.listSessions() {
		count += len(slices.DeleteFunc(owned.session.Stats().Paths, func(stats session.PathStats) bool { return !stats.IsFallback }))
	}
	return count
}

func TestOnlyAFrontWithACurrentCredentialGetsALink(t *testing.T) {
	c := startCluster(t, 1, nil)
	for name, issueCredential := range map[string]func(ed25519.PublicKey) cluster.FrontCredential{
		"another secret": func(key ed25519.PublicKey) cluster.FrontCredential {
			return cluster.IssueFrontCredential(cluster.NewKey(), key, time.Now())
		},
		"another key": func(ed25519.PublicKey) cluster.FrontCredential {
			return c.issueCredential(make([]byte, ed25519.PublicKeySize))
		},
		"an old time": func(key ed25519.PublicKey) cluster.FrontCredential {
			return cluster.IssueFrontCredential(c.Secrets.BridgeSecret, key, time.Now().Add(-25*time.Hour))
		},
	} {
		if c.newFrontLinks(issueCredential).Connect("bridge-1") {
			t.Errorf("a credential with %s was accepted", name)
		}
	}
	if !c.newFrontLinks(c.issueCredential).Connect("bridge-1") {
		t.Error("a valid credential was refused")
	}
}

func TestFrontLearnsWhenASessionHasHadARelay(t *testing.T) {
	c := startCluster(t, 1, nil)
	links, client := c.newFrontLinks(c.issueCredential), c.newClient()
	first := client.addStandbyPath(links)
	startEcho(t, client.openStream(), 10_000)()
	if first.isEstablished.Load() || countFallbackPaths(c.nodes["bridge-1"]) != 1 {
		t.Fatal("a session without a relay counts as established, or its path as a relay's")
	}
	client.addPath("bridge-1")
	second := client.addStandbyPath(links)
	require.WaitUntil(t, waitTimeout, "both carriers are established", func() bool { return first.isEstablished.Load() && second.isEstablished.Load() })

	client.addStandbyPath(links)
	require.WaitUntil(t, waitTimeout, "the oldest of three standby paths ends", func() bool { return first.Err() != nil })
	require.NoError(t, second.Err())
}

func TestEndedStandbyPathDoesNotDisplaceAnOpenOne(t *testing.T) {
	c := startCluster(t, 1, nil)
	links, client := c.newFrontLinks(c.issueCredential), c.newClient()
	first := client.addStandbyPath(links)
	for range 2 * maxStandbyPaths {
		require.NoError(t, client.addStandbyPath(links).Close())
		require.WaitUntil(t, waitTimeout, "one standby path is left", func() bool { return countFallbackPaths(c.nodes["bridge-1"]) <= 1 })
	}
	require.NoError(t, first.Err())
}

func TestCarrierForAnExistingSessionCreatesNone(t *testing.T) {
	c := startCluster(t, 1, nil)
	mux := path.NewMux(c.openFrontCarrier(c.newFrontLinks(c.issueCredential), false))
	defer mux.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, _, err := mux.Create(ctx, func() *directory.Directory { return c.Manifest.Directory }, nil); err == nil {
		t.Error("the bridge has answered a hello")
	}
}

// tamperingCarrier reverses each batch, and replays a random earlier datagram with it, in both directions.
type tamperingCarrier struct {
	carrier.Conn
	mutex          sync.Mutex
	sent, received [][]byte
}

func (c *tamperingCarrier) tamper(history *[][]byte, datagrams [][]byte) (result [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, datagram := range slices.Backward(datagrams) {
		*history, result = append(*history, bytes.Clone(datagram)), append(result, bytes.Clone(datagram))
	}
	return append(result, bytes.Clone((*history)[rand.N(len(*history))]))
}

func (c *tamperingCarrier) WriteDatagrams(datagrams [][]byte) error {
	return c.Conn.WriteDatagrams(c.tamper(&c.sent, datagrams))
}

func (c *tamperingCarrier) ReadDatagrams() ([][]byte, error) {
	datagrams, err := c.Conn.ReadDatagrams()
	if err != nil {
		return nil, err
	}
	return c.tamper(&c.received, datagrams), nil
}

func TestFrontThatReordersAndReplaysChangesNoByte(t *testing.T) {
	c := startCluster(t, 1, nil)
	links, client := c.newFrontLinks(c.issueCredential), c.newClient()
	tampering := &tamperingCarrier{Conn: c.openFrontCarrier(links, true)}
	_, err := client.connect(path.NewMux(tampering))
	require.NoError(t, err)
	stream := client.openStream()
	startEcho(t, stream, 100_000)()

	// The whole recording on a new carrier proves no session, and dials nothing.
	replay := c.openFrontCarrier(links, false)
	tampering.mutex.Lock()
	require.NoError(t, replay.WriteDatagrams(tampering.sent))
	tampering.mutex.Unlock()
	if datagrams, err := replay.ReadDatagrams(); !errors.Is(err, io.EOF) {
		t.Errorf("a replay got %d datagrams and error %v, expected only the end of its carrier", len(datagrams), err)
	}
	c.requireCleanEnd(stream)
	if count := c.dialCount.Load(); count != 1 {
		t.Errorf("the origin was dialed %d times", count)
	}
}

func TestDrainServesASessionOnTheStandbyAndEndsOnceItIsIdle(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t, 1, func(settings *Config) { settings.DrainTimeout = config.Duration(time.Hour) })
	links, client := c.newFrontLinks(c.issueCredential), c.newClient()
	first := client.addStandbyPath(links)
	stream := client.openStream()
	c.nodes["bridge-1"].drain()
	awaitMessage[control.Draining](client)
	require.NoError(t, first.Close())
	client.addStandbyPath(links)
	startEcho(t, stream, 10_000)()
	c.requireCleanEnd(stream)
	c.waitForExit(c.nodes["bridge-1"])
}

func TestStandbyPathsSurviveAnUpgrade(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 1, nil)
	links, client := c.newFrontLinks(c.issueCredential), c.newClient()
	before := client.addStandbyPath(links)
	stream := client.openStream()
	old := c.upgradeNode("bridge-1")
	awaitMessage[control.Draining](client)
	startEcho(t, stream, 10_000)()

	// The new process takes the front's next link, and passes the old session's path on.
	require.NoError(t, before.Close())
	client.addStandbyPath(links)
	startEcho(t, stream, 10_000)()
	require.WaitUntil(t, waitTimeout, "the old process has only the new standby path", func() bool { return countFallbackPaths(old) == 1 })

	successor := c.newClient()
	after := successor.addStandbyPath(links)
	require.NoError(t, client.Close())
	c.waitForExit(old)
	startEcho(t, successor.openStream(), 10_000)()
	require.NoError(t, after.Err())
}

func TestOnePrefixCannotFillANodeOverTheStandby(t *testing.T) {
	const maxSessions = 4
	c := startCluster(t, 1, func(settings *Config) { settings.MaxSessions = maxSessions })
	links := c.newFrontLinks(c.issueCredential)
	for index, source := range []standby.SourceHash{{1}, {1}, {1}, {2}} {
		_, err := c.newClient().connect(path.NewMux(c.openFrontCarrierFrom(links, true, source)))
		if isRefused := index == maxSessions/2; (err != nil) != isRefused {
			t.Fatalf("session %d ended with %v, expected its refusal to be %v", index, err, isRefused)
		}
	}
	if count := readCounter(c.nodes["bridge-1"].metrics.refusals.WithLabelValues(string(refusalOverloaded))); count != 1 {
		t.Errorf("%d channels were refused as overloaded, expected 1", count)
	}
}
