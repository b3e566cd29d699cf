//go:build unix

package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// generationListener is one generation's view of a node's link listener.
type generationListener struct {
	net.Listener
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *generationListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *generationListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// upgradableCluster runs all generations of its bridges in this process.
type upgradableCluster struct {
	*testCluster
	// listeners holds the *generationListener of each node's newest generation.
	listeners sync.Map
}

func startUpgradableCluster(t *testing.T, bridgeCount int, editConfig func(*Config)) *upgradableCluster {
	c := &upgradableCluster{testCluster: newCluster(t, bridgeCount)}
	if editConfig != nil {
		c.editConfig = editConfig
	}
	for _, endpoint := range c.Manifest.Directory.Bridges {
		socket := c.Nodes[endpoint.Name].Listener
		c.startGeneration(endpoint.Name)
		go func() {
			for conn, err := socket.Accept(); err == nil; conn, err = socket.Accept() {
				newest, _ := c.listeners.Load(endpoint.Name)
				select {
				case newest.(*generationListener).conns <- conn:
				case <-newest.(*generationListener).closed:
					_ = conn.Close()
				}
			}
		}()
	}
	return c
}

func (c *upgradableCluster) startGeneration(name string) *testNode {
	listed := c.Nodes[name]
	member, err := cluster.OpenOffline(listed.StateDirectory, slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	listed.Member, listed.Listener = member, &generationListener{Listener: listed.Listener, conns: make(chan net.Conn), closed: make(chan struct{})}
	c.listeners.Store(name, listed.Listener)
	started := c.startNode(name)
	c.waitForMetrics(started, "pathfrost_ready 1")
	return started
}

// tryUpgrade returns the generation that was the newest.
func (c *upgradableCluster) tryUpgrade(name string) (*testNode, error) {
	old := c.nodes[name]
	old.startSuccessor = func(context.Context) (int, error) {
		c.startGeneration(name)
		return 0, nil
	}
	_, err := old.upgrade(c.t.Context())
	return old, err
}

func (c *upgradableCluster) upgradeNode(name string) *testNode {
	old, err := c.tryUpgrade(name)
	require.NoError(c.t, err)
	return old
}

func (c *testCluster) waitForMetrics(source *testNode, expectedLines ...string) {
	c.t.Helper()
	for _, line := range expectedLines {
		require.WaitUntil(c.t, waitTimeout, "the metrics have "+line, func() bool {
			var text strings.Builder
			return source.telemetry.WriteMetrics(&text) == nil && strings.Contains(text.String(), line+"\n")
		})
	}
}

// startChat returns a new session through ingress, with one stream.
func (c *testCluster) startChat(ingress string) (*testClient, *session.Stream) {
	client := c.newClient()
	client.addPath(ingress)
	return client, client.openStream()
}

func (c *testCluster) waitForExit(exiting *testNode) {
	c.t.Helper()
	select {
	case <-exiting.done:
	case <-time.After(waitTimeout):
		c.t.Fatalf("generation %d is still running", exiting.generation.Number)
	}
}

// dialIdleCarrier returns a carrier that is exempt from firstChannelTimeout.
func (c *testCluster) dialIdleCarrier(ingress string) *path.Mux {
	previous := c.nodes[ingress].ingress.carriers.listCarriers()
	hop := c.dialHop(ingress, c.issueToken())
	carrier.WriteHopSignal(hop, carrier.SignalPing)
	_, err := hop.ReadDatagrams() // The pong follows the admission, which starts the timer.
	require.NoError(c.t, err)
	for _, open := range c.nodes[ingress].ingress.carriers.listCarriers() {
		if !slices.Contains(previous, open) {
			open.closeTimer.Stop()
		}
	}
	return path.NewMux(hop)
}

func TestEveryGenerationReachesEverySession(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 2, nil)
	first, firstOfPeer := c.dialIdleCarrier("bridge-1"), c.dialIdleCarrier("bridge-2")
	var clients [3]*testClient
	var streams [3]*session.Stream
	// Each client gets a carrier to every generation of both nodes.
	var carriers [3][]*path.Mux
	for round := range 3 {
		for index := range carriers {
			carriers[index] = append(carriers[index], c.dialIdleCarrier("bridge-1"), c.dialIdleCarrier("bridge-2"))
		}
		// The first generation's carrier leads to the newest one.
		client := c.newClient()
		_, err := client.connect(first)
		require.NoError(t, err)
		if count := c.nodes["bridge-1"].owner.sessions.countSessions(); count != 1 {
			t.Fatalf("generation %d has %d sessions, expected 1", round+1, count)
		}
		clients[round], streams[round] = client, client.openStream()
		client.addPath("bridge-2")
		if round < 2 {
			c.startChat("bridge-2") // Otherwise its old generation exits.
			c.upgradeNode("bridge-1")
			c.upgradeNode("bridge-2")
			if notice := awaitMessage[control.Draining](client); !notice.IsUpgrade || notice.Remaining < 23*time.Hour {
				t.Errorf("notice is %+v, expected an upgrade with a day remaining", notice)
			}
		}
	}
	for index, client := range clients {
		for _, mux := range carriers[index] {
			for _, open := range client.Stats().Paths {
				open.Path.Fail(net.ErrClosed)
			}
			_, err := client.connect(mux)
			require.NoError(t, err)
			startEcho(t, streams[index], 100_000)()
		}
	}
	c.waitForMetrics(c.nodes["bridge-1"], "bridge_old_processes 2", "bridge_sessions 3", "bridge_streams 3", "bridge_sessions_created_total 3",
		`bridge_payload_bytes_total{direction="download"} 1.8e+06`)
	avoiding := c.newClient()
	_, err := avoiding.connect(firstOfPeer, "bridge-2")
	require.NoError(t, err)
	if count := c.nodes["bridge-1"].owner.sessions.countSessions(); count != 2 {
		t.Errorf("the newest generation has %d sessions, expected the forwarded one as its second", count)
	}
}

func TestUnknownSessionNeedsDenialOfEveryGeneration(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 1, nil)
	c.startChat("bridge-1")
	ended := c.newClient()
	ended.addPath("bridge-1")
	require.NoError(t, ended.Close())
	old := c.upgradeNode("bridge-1")
	require.WaitUntil(t, waitTimeout, "the session has ended", func() bool { return old.owner.sessions.countSessions() == 1 })
	requireRefusal := func(expected error) {
		t.Helper()
		resumed := c.newClient()
		resumed.identity = ended.identity
		if _, err := resumed.connect(c.dialCarrier("bridge-1")); !errors.Is(err, expected) {
			t.Fatalf("error is %v, expected %v", err, expected)
		}
	}
	requireRefusal(path.ErrUnknownSession)
	paused, err := generation.Register(old.config.StateDirectory)
	require.NoError(t, err)
	requireRefusal(path.ErrOwnerUnreachable)
	paused.Close()
	requireRefusal(path.ErrUnknownSession)
}

// helloInsertingHop is a faulty relay that sends a fragment of a hello before each attach signal.
type helloInsertingHop struct{ carrier.Conn }

func (h helloInsertingHop) WriteDatagrams(datagrams [][]byte) error {
	if header, _ := path.ParseHeader(datagrams[0]); header.Kind == path.KindAttach {
		const avoidCount, fragmentIndex, fragmentCount = 0, 0, 2
		channel, version := datagrams[0][0], datagrams[0][2]
		datagrams = append([][]byte{{channel, byte(path.KindHello), version, avoidCount, fragmentIndex, fragmentCount, 0}}, datagrams...)
	}
	return h.Conn.WriteDatagrams(datagrams)
}

func TestAttachAfterAHelloGetsNoDenialFromOneGeneration(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	client, stream := c.startChat("bridge-1")
	oldHop := c.dialHop("bridge-1", c.issueToken())
	c.upgradeNode("bridge-1")
	for name, hop := range map[string]carrier.Conn{"old": oldHop, "newest": c.dialHop("bridge-1", c.issueToken())} {
		if _, err := client.connect(path.NewMux(helloInsertingHop{hop})); !errors.Is(err, path.ErrChannelClosed) {
			t.Errorf("through the %s generation the error is %v, expected %v", name, err, path.ErrChannelClosed)
		}
	}
	startEcho(t, stream, 1000)()
}

func TestOldSessionsSurviveRestartOfNewestGeneration(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 1, nil)
	client, stream := c.startChat("bridge-1")
	first := client.Stats().Paths[0].Path
	c.upgradeNode("bridge-1")
	c.nodes["bridge-1"].stop()
	c.waitForExit(c.nodes["bridge-1"])
	c.waitForMetrics(c.startGeneration("bridge-1"), "bridge_streams 1")
	client.addPath("bridge-1")
	require.NoError(t, first.Close())
	startEcho(t, stream, 100_000)()
}

func TestOldGenerationExitsAfterItsStreamsAndCountersContinue(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 1, func(settings *Config) { settings.MaxOldProcesses = 1 })
	client, stream := c.startChat("bridge-1")
	old := c.upgradeNode("bridge-1")
	if newest, err := c.tryUpgrade("bridge-1"); err == nil || !strings.Contains(err.Error(), "max_old_processes") || newest.isReplaced() {
		t.Fatalf("error is %v, expected a refusal that names max_old_processes", err)
	}
	startEcho(t, stream, 1000)()
	c.requireCleanEnd(stream)
	require.NoError(t, client.Close())
	c.waitForExit(old)
	c.upgradeNode("bridge-1")
	c.waitForMetrics(c.nodes["bridge-1"], "bridge_old_processes 0", "bridge_carriers 0", `bridge_sessions_ended_total{reason="closed"} 1`)
}

func TestOldProcessTimeoutResetsStreams(t *testing.T) {
	c := startUpgradableCluster(t, 1, func(settings *Config) { settings.OldProcessTimeout = config.Duration(100 * time.Millisecond) })
	_, stream := c.startChat("bridge-1")
	c.upgradeNode("bridge-1")
	c.requireReset(stream)
}

func TestDrainCoversOldGenerations(t *testing.T) {
	c := startUpgradableCluster(t, 1, func(settings *Config) { settings.DrainTimeout = config.Duration(time.Hour) })
	client, stream := c.startChat("bridge-1")
	old := c.upgradeNode("bridge-1")
	newest := c.nodes["bridge-1"]
	awaitMessage[control.Draining](client)
	newest.drain()
	if notice := awaitMessage[control.Draining](client); notice.IsUpgrade || notice.Remaining > time.Hour {
		t.Errorf("notice is %+v, expected a drain of an hour", notice)
	}
	client.addPath("bridge-1")
	startEcho(t, stream, 1000)()
	newest.stop() // As after a second signal.
	c.requireReset(stream)
	c.waitForExit(old)
}

func TestDrainOfAnEmptyNodeStopsAnOldGeneration(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 2, nil)
	client, _ := c.startChat("bridge-2")
	client.addPath("bridge-1")
	// The node that does not own the session only forwards for it.
	name := "bridge-1"
	if c.nodes[name].owner.sessions.countSessions() > 0 {
		name = "bridge-2"
	}
	old := c.upgradeNode(name)
	newest := c.nodes[name]
	require.WaitUntil(t, waitTimeout, "the old generation has reported", func() bool { return newest.otherUsage.Load().ProcessCount == 1 })
	newest.drain()
	c.waitForExit(newest)
	c.waitForExit(old)
}

func TestRulesOfNewestGenerationCoverOldOnes(t *testing.T) {
	for source, denyOrigin := range map[string]func(*upgradableCluster){
		"manifest": func(c *upgradableCluster) {
			c.upgradeNode("bridge-1")
			c.SetSettings(cluster.RoleBridge, fmt.Sprintf("deny_list = [%q]", originName))
			c.Publish(c.t)
		},
		"config": func(c *upgradableCluster) {
			c.editConfig = func(settings *Config) { settings.DenyList = []string{originName} }
			c.upgradeNode("bridge-1")
		},
	} {
		t.Run(source, func(t *testing.T) {
			c := startUpgradableCluster(t, 1, nil)
			client, stream := c.startChat("bridge-1")
			startEcho(t, stream, 1)()
			denyOrigin(c)
			c.requireReset(stream)
			client.requireOpenError(c.destination, session.CodeDenied)
		})
	}
}

func TestRevocationClosesLinksOfOldGeneration(t *testing.T) {
	c := startUpgradableCluster(t, 2, nil)
	client, _ := c.startChat("bridge-1")
	forwarded := client.addPath("bridge-2")
	c.upgradeNode("bridge-1")
	c.Publish(t, "bridge-2")
	require.WaitUntil(t, waitTimeout, "the forwarded path has ended", func() bool { return forwarded.Err() != nil })
}

func TestGenerationsShareBufferBudget(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	c.startChat("bridge-1")
	old := c.upgradeNode("bridge-1")
	newest := c.nodes["bridge-1"]
	limitBytes := old.capacity.memoryLimit / bufferBudgetDivisor
	for holder, other := range map[*testNode]*testNode{old: newest, newest: old} {
		holder.owner.bufferBudget.AddExternalBytes(limitBytes)
		require.WaitUntil(t, waitTimeout, "the other generation refuses sessions", func() bool { return other.owner.getAdmissionStatus() == path.StatusOverloaded })
		holder.owner.bufferBudget.AddExternalBytes(-limitBytes)
		require.WaitUntil(t, waitTimeout, "the budget is free", func() bool { return !old.owner.bufferBudget.IsShort() && !newest.owner.bufferBudget.IsShort() })
		require.WaitUntil(t, waitTimeout, "the other generation's heap is counted", func() bool { return other.capacity.otherMemoryBytes.Load() > 0 })
	}
}

func TestBrokerTakesSpareBackFromOldGeneration(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	client, _ := c.startChat("bridge-1")
	client.addPath("bridge-1")
	c.upgradeNode("bridge-1")
	broker := c.Nodes["broker-1"]
	go broker.Member.ServeLinks(t.Context(), broker.Listener, map[string]cluster.Handler{feedback.Protocol: func(_ context.Context, conn *cluster.Conn) { //nolint:errcheck // It ends with the test.
		directives := make(chan feedback.Directive, feedback.MaxQueuedReclaims)
		_ = feedback.Serve(conn, func(report feedback.Report) {
			var directive feedback.Directive
			if report.Reclaimable[0][feedback.ReclaimSpare] == 1 && report.SessionCount == 1 && !report.IsDraining {
				directive.Reclaim.Kind = feedback.ReclaimSpare
			}
			directives <- directive
		}, directives)
	}})
	c.waitForMetrics(c.nodes["bridge-1"], "bridge_spares_closed_total 1")
}

func TestOldProcessKeepsCarrierThatCannotRedial(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 1, nil)
	previous, stream := c.startChat("bridge-1")
	held := c.dialCarrier("bridge-1")
	old := c.upgradeNode("bridge-1")
	client := c.newClient()
	onlyPath, err := client.connect(held)
	require.NoError(t, err)
	c.requireCleanEnd(stream)
	require.NoError(t, previous.Close())
	stream = client.openStream()
	time.Sleep(2 * (maxCarrierMoveInterval + redialTimeout))
	require.NoError(t, onlyPath.Err())
	startEcho(t, stream, 1000)()
	require.NoError(t, held.Close())
	c.waitForExit(old)
}

func TestOldProcessCarriesResetsOfNewerOnesAtTheDrainTimeout(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	c.startChat("bridge-1")
	held := c.dialCarrier("bridge-1")
	old := c.upgradeNode("bridge-1")
	client := c.newClient()
	_, err := client.connect(held)
	require.NoError(t, err)
	stream := client.openStream()
	require.WaitUntil(t, waitTimeout, "the old process knows of the session", func() bool { return old.otherUsage.Load().SessionCount == 1 })
	old.startDrain(time.Now()) // It notices the deadline first.
	time.Sleep(5 * drainPollInterval)
	c.nodes["bridge-1"].drain()
	require.NoError(t, stream.SetDeadline(time.Now().Add(waitTimeout)))
	c.requireReset(stream)
	c.waitForExit(old)
}
