package bridge

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestDrainFinishesStreamsAndMovesNewSessions(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t, 2, func(settings *Config) { settings.DrainTimeout = config.Duration(time.Hour) })
	client, draining := c.newClient(), c.nodes["bridge-1"]
	held := c.dialCarrier("bridge-1")
	first, err := client.connect(held)
	require.NoError(t, err)
	stream := client.openStream()
	draining.drain()
	if message := awaitMessage[control.Draining](client); message.Remaining < 50*time.Minute || !draining.owner.getLoad().IsDraining {
		t.Errorf("message %+v, load %+v", message, draining.owner.getLoad())
	}
	next := c.newClient()
	if _, err := next.connect(held); err != nil || next.identity.Owner != "bridge-2" {
		t.Fatalf("the new session on the held carrier is %+v, error %v", next.identity, err)
	}
	startEcho(t, stream, 1000)()
	require.NoError(t, next.Close())
	_ = first.Close()
	client.addPath("bridge-2")
	startEcho(t, stream, 500_000)()

	pinned := c.newClient()
	pinned.addPath("bridge-2")
	pinned.openStream()
	c.nodes["bridge-2"].drain()
	require.WaitUntil(t, waitTimeout, "every node refuses new sessions", func() bool {
		_, err := c.newClient().connect(c.dialCarrier("bridge-1"))
		return errors.Is(err, path.ErrDraining)
	})
	// The client keeps its session open, so the node has to end it.
	c.requireCleanEnd(stream)
	select {
	case <-draining.done:
	case <-time.After(waitTimeout):
		t.Fatal("the drained node is still running")
	}
}

func TestDrainTimeoutResetsStreams(t *testing.T) {
	c := startCluster(t, 1, func(settings *Config) { settings.DrainTimeout = config.Duration(100 * time.Millisecond) })
	client := c.newClient()
	client.addPath("bridge-1")
	stream := client.openStream()
	startEcho(t, stream, 1000)()
	c.nodes["bridge-1"].drain()
	c.requireReset(stream)
}

func TestFullNodeRefusesOnlyNewSessions(t *testing.T) {
	c := startCluster(t, 1, func(settings *Config) { settings.MaxSessions = 1 })
	client := c.newClient()
	client.addPath("bridge-1")
	if _, err := c.newClient().connect(c.dialCarrier("bridge-1")); !errors.Is(err, path.ErrOverloaded) {
		t.Errorf("error is %v, expected ErrOverloaded", err)
	}
	client.addPath("bridge-1")
}

func TestDescriptorsAreRefusedInOrderOfValue(t *testing.T) {
	c := newCluster(t, 1)
	c.openFileLimit = 40 // 30 after the reserve
	node, client := c.startNode("bridge-1"), c.newClient()
	client.addPath("bridge-1")
	for range 24 {
		client.openStream()
	}
	if _, err := c.newClient().connect(c.dialCarrier("bridge-1")); !errors.Is(err, path.ErrOverloaded) {
		t.Errorf("error is %v, expected ErrOverloaded", err)
	}
	require.WaitUntil(t, waitTimeout, "the refused carrier is closed", func() bool { return node.capacity.descriptorCount.Load() == 25 })
	client.openStream()
	stream := client.openStream()
	client.requireOpenError(c.destination, session.CodeLimit)
	client.addPath("bridge-1")
	startEcho(t, stream, 1000)()
}

func TestOneSessionCannotTakeAllDescriptors(t *testing.T) {
	c := newCluster(t, 1)
	c.openFileLimit = 133 // 100 after the reserve
	c.startNode("bridge-1")
	heavyClient, other := c.newClient(), c.newClient()
	heavyClient.addPath("bridge-1")
	for range extraStreamThreshold - 1 {
		heavyClient.openStream()
	}
	heavyClient.requireOpenError(c.destination, session.CodeLimit)
	other.addPath("bridge-1")
	other.openStream()
}

func TestSilentConnectionsDoNotKeepRelaysOut(t *testing.T) {
	c := newCluster(t, 1)
	c.openFileLimit = 133
	node, client := c.startNode("bridge-1"), c.newClient()
	established := client.addPath("bridge-1")
	for index := range 150 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(node.url, "ws://"))
		require.NoError(t, err)
		defer conn.Close()
		require.WaitUntil(t, waitTimeout, "the oldest connections are closed", func() bool {
			return node.capacity.descriptorCount.Load() == int64(1+min(index+1, node.ingress.pending.MaxCount()))
		})
	}
	c.newClient().addPath("bridge-1")
	require.NoError(t, established.Err())
}

func TestDrainWaitsForHandshakeInProgress(t *testing.T) {
	c := startCluster(t, 1, func(settings *Config) { settings.DrainTimeout = config.Duration(time.Hour) })
	client, node := c.newClient(), c.nodes["bridge-1"]
	channel, err := client.openChannel(c.dialCarrier("bridge-1"))
	require.NoError(t, err)
	node.drain()
	time.Sleep(10 * drainPollInterval)
	_, err = channel.Join(client.Session)
	require.NoError(t, err)
	awaitMessage[control.Draining](client)
	startEcho(t, client.openStream(), 1000)()
}

func TestOnlyNodeServesIdleSessionsUntilItsDrainEnds(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t, 1, func(settings *Config) { settings.DrainTimeout = config.Duration(time.Hour) })
	busy, idle := c.newClient(), c.newClient()
	busy.addPath("bridge-1")
	idle.addPath("bridge-1")
	busy.openStream()
	c.nodes["bridge-1"].drain()
	time.Sleep(drainIdleTimeout + 2*maintenanceInterval)
	startEcho(t, idle.openStream(), 1000)()
}

func TestMemoryUseStopsNewSessions(t *testing.T) {
	c := startCluster(t, 1, func(settings *Config) { settings.MemoryLimitMiB = 64 })
	defer runtime.KeepAlive(make([]byte, 64<<20))
	runtime.GC()
	require.WaitUntil(t, waitTimeout, "the node refuses sessions", func() bool { return c.nodes["bridge-1"].owner.getAdmissionStatus() == path.StatusOverloaded })
}

func TestDialRateLimit(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t, 1, func(settings *Config) { settings.SessionDialRate = 1 })
	client, other := c.newClient(), c.newClient()
	client.addPath("bridge-1")
	other.addPath("bridge-1")
	var streams []*session.Stream
	for range 20 {
		stream, err := client.StartStream(c.destination)
		require.NoError(t, err)
		streams = append(streams, stream)
	}
	other.openStream()
	acceptedCount := 0
	for _, stream := range streams {
		if stream.WaitAccepted(t.Context()) == nil {
			acceptedCount++
		}
	}
	// The burst is 5, and 5 more may wait. A slow host earns a few tokens on the way.
	if limitCount := readCounter(c.nodes["bridge-1"].metrics.dials.WithLabelValues("limit")); acceptedCount < 9 || acceptedCount > 15 || limitCount != 20-acceptedCount {
		t.Errorf("%d streams were accepted and %d refused", acceptedCount, limitCount)
	}
}

func TestStreamLimit(t *testing.T) {
	c := startCluster(t, 1, func(settings *Config) { settings.SessionStreams = 1 })
	client := c.newClient()
	client.addPath("bridge-1")
	client.openStream()
	client.requireOpenError(c.destination, session.CodeLimit)
}

func TestExitVerdictsAndDenyListReload(t *testing.T) {
	fileName := filepath.Join(t.TempDir(), "deny.txt")
	require.NoError(t, os.WriteFile(fileName, []byte("other.test\n"), 0o600))
	c := startCluster(t, 1, func(settings *Config) { settings.DenyListFile = fileName })
	client, metrics := c.newClient(), c.nodes["bridge-1"].metrics
	client.addPath("bridge-1")
	client.requireOpenError("other.test:80", session.CodeDenied)
	client.requireOpenError("missing.test:80", session.CodeNameNotFound)
	client.requireOpenError(c.Nodes["broker-1"].LinkAddress, session.CodeDenied)
	stream := client.openStream()

	require.NoError(t, os.WriteFile(fileName, []byte(originName+"\n"), 0o600))
	c.requireReset(stream)
	require.NoError(t, os.WriteFile(fileName, []byte(originName+":80\n"), 0o600))
	require.WaitUntil(t, waitTimeout, "the invalid file is reported", func() bool { return readCounter(metrics.denyListInvalid) == 1 })
	client.requireOpenError(c.destination, session.CodeDenied)
	if c.dialCount.Load() != 1 {
		t.Errorf("the origin was dialed %d times", c.dialCount.Load())
	}
}

func TestPublishedSettingsApplyWithoutARestart(t *testing.T) {
	c := startCluster(t, 1, nil)
	client, node := c.newClient(), c.nodes["bridge-1"]
	client.addPath("bridge-1")
	_, port, _ := net.SplitHostPort(c.destination)
	publish := func(settings string) {
		previous := node.settings.Load()
		c.SetSettings(cluster.RoleBridge, settings)
		c.Publish(t)
		require.WaitUntil(t, waitTimeout, "the settings are applied", func() bool { return node.settings.Load() != previous })
	}
	for _, settings := range []string{"deny_ports = [" + port + "]", `deny_list = ["` + originName + `"]`, "allow_destinations = []"} {
		stream := client.openStream()
		publish(settings)
		c.requireReset(stream)
		client.requireOpenError(c.destination, session.CodeDenied)
		publish("")
	}
	startEcho(t, client.openStream(), 1000)()
}

func TestSessionRateLimitHoldsInEachDirection(t *testing.T) {
	fulltier.Require(t)
	const streamCount, byteCount, bytesPerSecond = 4, 125_000, 250_000
	c := startCluster(t, 1, func(settings *Config) { settings.SessionMaxMbit = bytesPerSecond * 8 / 1e6 })
	for direction, copyBytes := range map[string]func(origin, stream net.Conn) (net.Conn, net.Conn){
		"download": func(origin, stream net.Conn) (net.Conn, net.Conn) { return origin, stream },
		"upload":   func(origin, stream net.Conn) (net.Conn, net.Conn) { return stream, origin },
	} {
		listener, client := c.listenAsOrigin(), c.newClient()
		client.addPath("bridge-1")
		start := time.Now()
		var receivers []net.Conn
		for range streamCount {
			stream, origin := client.openStreamTo(listener)
			sender, receiver := copyBytes(origin, stream)
			go func() { _, _ = sender.Write(make([]byte, byteCount)) }()
			receivers = append(receivers, receiver)
		}
		for _, receiver := range receivers {
			_, err := io.CopyN(io.Discard, receiver, byteCount)
			require.NoError(t, err)
		}
		if rate := streamCount * byteCount / time.Since(start).Seconds(); rate > 1.2*bytesPerSecond {
			t.Errorf("%s ran at %.0f B/s, with a limit of %d", direction, rate, bytesPerSecond)
		}
	}
}

func TestOverloadIsToldToClientsAndBrokers(t *testing.T) {
	fulltier.Require(t)
	c := newCluster(t, 1)
	c.isStarved.Store(true)
	node, client := c.startNode("bridge-1"), c.newClient()
	client.addPath("bridge-1")
	if !awaitMessage[control.Overload](client).IsOverloaded || !node.owner.getLoad().IsOverloaded || node.owner.prefersSessions() {
		t.Errorf("the load is %+v", node.owner.getLoad())
	}
	startEcho(t, client.openStream(), 1000)()
	c.isStarved.Store(false)
	if awaitMessage[control.Overload](client).IsOverloaded {
		t.Error("the end of the overload was not announced")
	}
}

func TestFailedExitMovesOlderSessionsOnly(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t, 2, nil)
	older, newer := c.newClient(), c.newClient()
	older.addPath("bridge-1")
	c.nodes["bridge-1"].owner.handleExitHealth(false)
	newer.addPath("bridge-1")
	awaitMessage[control.Draining](older)
	time.Sleep(2 * maintenanceInterval)
	for range len(newer.messages) {
		if message, isDraining := (<-newer.messages).(control.Draining); isDraining {
			t.Errorf("a session that found no other node got %+v", message)
		}
	}
}

func TestTicketsAndDirectoryFollowPublications(t *testing.T) {
	c := startCluster(t, 2, nil)
	client := c.newClient()
	client.addPath("bridge-1")
	requireTickets := func() {
		tickets := awaitMessage[control.Tickets](client).Tickets
		if _, err := token.NewKeys(c.Secrets.BridgeSecret).VerifyTicket(tickets[0], time.Now()); err != nil || len(tickets) != ticketCount {
			t.Fatalf("%d tickets, error %v", len(tickets), err)
		}
	}
	requireDirectory := func() {
		if string(awaitMessage[control.Directory](client).Signed) != string(c.Manifest.Directory.Signed) {
			t.Fatal("the directory is not the newest")
		}
	}
	requireTickets()
	require.NoError(t, client.SendControl([]byte{0xee}))
	require.NoError(t, client.SendControl(control.Marshal(control.Hello{})))
	requireDirectory()
	c.Publish(t)
	requireDirectory()
	c.Publish(t, "bridge-2")
	requireTickets()
}

func TestValidateNamesTheKey(t *testing.T) {
	for key, edit := range map[string]func(*Config){
		"state_directory":  func(c *Config) { c.StateDirectory = "" },
		"listen":           func(c *Config) { c.PlainListen = "" },
		"link_listen":      func(c *Config) { c.LinkListen = "7000" },
		"max_sessions":     func(c *Config) { c.MaxSessions = 0 },
		"drain_timeout":    func(c *Config) { c.DrainTimeout = -1 },
		"session_max_mbit": func(c *Config) { c.SessionMaxMbit = math.NaN() },
		"deny_list":        func(c *Config) { c.DenyList = []string{"port http"} },
		"exit_canaries":    func(c *Config) { c.ExitCanaries = []string{"canary.test"} },
		"upstream_proxy":   func(c *Config) { c.UpstreamProxy = "http://user:secret@proxy.test:1" },
	} {
		settings := DefaultConfig()
		settings.StateDirectory, settings.PlainListen, settings.LinkListen = "state", ":1", ":2"
		require.NoError(t, settings.Validate())
		edit(&settings)
		if err := settings.Validate(); err == nil || !strings.HasPrefix(err.Error(), key+":") || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: error is %v", key, err)
		}
	}
}
