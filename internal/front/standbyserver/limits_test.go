package standbyserver

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func useSharedPrefix(client *testClient) { client.source = netip.MustParseAddr("198.19.0.1") }

func TestChatsOfACrowdedPrefixGetRepliesBesideDownloads(t *testing.T) {
	const messageCount, interval = 20, 2 * time.Second
	runWithFront(t, func(t *testing.T, f *testFront) {
		var chats []*testClient
		for range 30 {
			chat, _ := f.openEstablished(useSharedPrefix)
			chats = append(chats, chat)
		}
		for range 10 {
			_, owner := f.openEstablished()
			go sendPackets(owner, 1000, 1100, messageCount*interval/1000)
		}
		for _, chat := range chats {
			go sendPackets(chat, messageCount, 150, interval)
		}
		time.Sleep((messageCount + 3) * interval)
		for _, chat := range chats {
			requireDelays(t, chat.getDelays(), messageCount, 2*time.Second)
		}
	}, func(options *Options, _ *testFront) { options.MaxMbit = 0.4 })
}

func TestBacklogOfASlowedCarrierDelaysASmallPacketBySeconds(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		client, owner := f.openEstablished()
		sendPackets(owner, 50, 1100, time.Millisecond)
		sendPackets(owner, 20, 50, time.Second)
		time.Sleep(10 * time.Second)
		if delays := client.getDelays(); len(delays) < 20 || slices.Max(delays) > 10*time.Second {
			t.Errorf("the delays are %v, expected 20 or more of at most 10 s", delays)
		}
	}, func(options *Options, _ *testFront) { options.MaxMbit = 0.01 })
}

func TestCarriersBeyondTheFloorAreRefusedAndTheOthersGoOn(t *testing.T) {
	runWithFront(t, func(t *testing.T, f *testFront) {
		var clients []*testClient
		var owners []*forward.Channel
		for range 30 {
			client, owner := f.openEstablished()
			clients, owners = append(clients, client), append(owners, owner)
			time.Sleep(time.Second)
		}
		for _, owner := range owners {
			go sendPackets(owner, 20, 1100, time.Second)
		}
		time.Sleep(21 * time.Second)
		openCount := 0
		for _, client := range clients {
			if client.Err() != nil {
				client.requireRefusal(0)
			} else if openCount++; client.getReceivedBytes() < 7000 {
				t.Errorf("an open carrier has received %d bytes in 20 s", client.getReceivedBytes())
			}
		}
		if openCount < 10 || openCount > 20 {
			t.Errorf("%d carriers are open at 12,500 B/s, expected 10 to 20", openCount)
		}
		f.openClient(standby.Request{}).requireRefusal(time.Second)
	}, func(options *Options, _ *testFront) { options.MaxMbit = 0.1 })
}

func TestBacklogOfTheEventLoopIsNoSilenceOfABridge(t *testing.T) {
	loop, err := eventloop.New()
	require.NoError(t, err)
	defer loop.Close()
	grant := frontgrant.Grant{IsEnabled: true, Bridges: []cluster.Node{{Name: "a", PublicKey: make(ed25519.PublicKey, ed25519.PublicKeySize)}}}
	server, err := New(Options{
		Config: DefaultConfig().ResolveVolume(false), Loop: loop, Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		FetchGrant: func(context.Context, []byte) ([]byte, error) { return grant.Marshal(), nil },
		DialBridge: func(context.Context, tls.Certificate, cluster.Node, string) (net.Conn, error) {
			return nil, net.ErrClosed
		},
		GetSchedulingDelay: func() time.Duration { return 0 }, GetWorkTime: func() time.Duration { return 0 },
	})
	require.NoError(t, err)
	getQuietDuration := func() (duration time.Duration) {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		if link := server.bridges["a"]; link != nil {
			duration = link.detector.quietDuration
		}
		return duration
	}
	release := make(chan struct{})
	for range 4 * runtime.GOMAXPROCS(0) {
		loop.NewTask(func() { <-release }).Schedule()
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { server.Run(ctx) })
	time.Sleep(2 * minSilence)
	if duration := getQuietDuration(); duration > 0 {
		t.Errorf("the bridge counts as quiet for %v while no heartbeat can be read", duration)
	}
	close(release)
	require.WaitUntil(t, time.Minute, "the ticks count again", func() bool { return getQuietDuration() > 0 })
}

func TestStandbyOutlastsARestartWithoutBrokers(t *testing.T) {
	t.Parallel()
	stateDirectory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		first := newTestFront(t, func(options *Options, _ *testFront) { options.StateDirectory = stateDirectory })
		first.stop()
		restarted := newTestFront(t, func(options *Options, _ *testFront) {
			options.StateDirectory = stateDirectory
			options.FetchGrant = func(context.Context, []byte) ([]byte, error) { return nil, net.ErrClosed }
		})
		client := restarted.openClient(standby.Request{Owner: "a"})
		sendPackets(client, 1, 200, time.Second)
		requireDelays(t, client.getDelays(), 1, time.Second)
		if !first.savedGrant.privateKey.Equal(restarted.savedGrant.privateKey) {
			t.Error("the restarted front has another key than the one in its credential")
		}
	})
}
