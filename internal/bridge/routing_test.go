package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/bridgetest"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestStreamSurvivesPathsOnRandomNodes(t *testing.T) {
	c := startCluster(t, 4, nil)
	client, random := c.newClient(), rand.New(rand.NewPCG(1, 2))
	current := c.dialCarrier("bridge-1")
	_, err := client.connect(current)
	require.NoError(t, err)
	stream := client.openStream()
	for range 40 {
		requireEcho := startEcho(t, stream, 300_000)
		time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
		_ = current.Close()
		current = c.dialCarrier(fmt.Sprintf("bridge-%d", 1+random.IntN(4)))
		_, err = client.connect(current)
		require.NoError(t, err)
		requireEcho()
	}
	c.requireCleanEnd(stream)
	if receivedCount := readCounter(c.nodes["bridge-1"].metrics.routes.WithLabelValues("received")); receivedCount < 20 || c.dialCount.Load() != 1 {
		t.Errorf("%d forwarded carriers, %d dials", receivedCount, c.dialCount.Load())
	}
	for name, node := range c.nodes {
		require.WaitUntil(t, waitTimeout, name+" has closed the old carriers", func() bool { return readCounter(node.metrics.carriers) <= 1 })
	}
}

// tamperingRelay flips a bit in, repeats, drops or precedes with noise some packets of each direction.
type tamperingRelay struct {
	carrier.Conn
	mutex  sync.Mutex
	random *rand.Rand
}

func (r *tamperingRelay) editDatagrams(datagrams [][]byte) (edited [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, datagram := range datagrams {
		datagram = bytes.Clone(datagram)
		switch choice := r.random.IntN(100); {
		case !path.IsPacket(datagram) || choice > 3:
			edited = append(edited, datagram)
		case choice == 0:
			datagram[1+r.random.IntN(len(datagram)-1)] ^= 1 << r.random.IntN(8)
			edited = append(edited, datagram)
		case choice == 1:
			edited = append(edited, datagram, bytes.Clone(datagram))
		case choice == 2:
			edited = append(edited, append([]byte{datagram[0]}, make([]byte, r.random.IntN(100))...), datagram)
		}
	}
	return edited
}

func (r *tamperingRelay) WriteDatagrams(datagrams [][]byte) error {
	return r.Conn.WriteDatagrams(r.editDatagrams(datagrams))
}

func (r *tamperingRelay) ReadDatagrams() (datagrams [][]byte, err error) {
	for len(datagrams) == 0 && err == nil {
		datagrams, err = r.Conn.ReadDatagrams()
		datagrams = r.editDatagrams(datagrams)
	}
	return datagrams, err
}

func TestTamperingIsOnlyLoss(t *testing.T) {
	c := startCluster(t, 2, nil)
	for _, ingress := range []string{"bridge-1", "bridge-2"} {
		client := c.newClient()
		tampered, err := client.connect(path.NewMux(&tamperingRelay{Conn: c.dialHop(ingress, c.issueToken()), random: rand.New(rand.NewPCG(3, 4))}), "bridge-2")
		require.NoError(t, err)
		stream := client.openStream()
		startEcho(t, stream, 1_000_000)()
		c.requireCleanEnd(stream)
		require.NoError(t, tampered.Err())
	}
}

func TestChannelsOfOneCarrierReachTheirOwnOwners(t *testing.T) {
	c := startCluster(t, 3, nil)
	shared := c.dialCarrier("bridge-1")
	var requireEchoes []func()
	for owner, avoid := range map[string][]string{"bridge-1": nil, "bridge-2": {"bridge-1", "bridge-3"}, "bridge-3": {"bridge-1", "bridge-2"}} {
		client := c.newClient()
		if _, err := client.connect(shared, avoid...); err != nil || client.identity.Owner != owner {
			t.Fatalf("the session is %+v with error %v, expected one on %s", client.identity, err, owner)
		}
		requireEchoes = append(requireEchoes, startEcho(t, client.openStream(), 500_000))
	}
	for _, requireEcho := range requireEchoes {
		requireEcho()
	}
}

func TestRetiredPathFreesItsCarrier(t *testing.T) {
	c := startCluster(t, 2, nil)
	client := c.newClient()
	client.addPath("bridge-1")
	for _, ingress := range []string{"bridge-1", "bridge-2"} {
		spare := c.dialCarrier(ingress)
		_, err := client.connect(spare)
		require.NoError(t, err)
		c.nodes["bridge-1"].owner.sessions.listSessions()[0].session.Stats().Paths[1].Path.Retire()
		select {
		case <-spare.Done():
		case <-time.After(nextChannelTimeout - time.Second):
			t.Fatalf("%s has kept the carrier", ingress)
		}
	}
}

func TestCarrierOutlastsAnOutageUnlessItsClientClosedOrReleasedIt(t *testing.T) {
	if firstChannelTimeout <= session.ResumeWindow {
		t.Errorf("a redialed carrier waits %v for its first channel, expected more than %v", firstChannelTimeout, session.ResumeWindow)
	}
	for _, test := range []struct {
		status    path.Status
		isByOwner bool
		expected  time.Duration
	}{
		{path.StatusClosed, true, carrier.SilenceTimeout}, {path.StatusClosed, false, nextChannelTimeout},
		{path.StatusOwnerUnreachable, true, carrier.SilenceTimeout}, {path.StatusOverloaded, true, carrier.SilenceTimeout}, {path.StatusRetired, true, retiredCloseTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ingress := &ingressCarrier{match: &matchEntry{}, openCount: 1, closeTimer: time.NewTimer(time.Hour)}
			(&ingressChannel{carrier: ingress}).markClosed(path.MarshalClose(0, test.status), test.isByOwner)
			startTime := time.Now()
			if delay := (<-ingress.closeTimer.C).Sub(startTime); delay != test.expected {
				t.Errorf("%+v: the carrier closes after %v", test, delay)
			}
		})
	}
}

func TestEndedSessionIsNeverCreatedAgain(t *testing.T) {
	c := startCluster(t, 2, nil)
	client, sessions := c.newClient(), c.nodes["bridge-1"].owner.sessions
	// The client gets no packet from the owner, so it goes on sending its Finished.
	_, err := client.openChannel(c.dialCarrier("bridge-1"))
	require.NoError(t, err)
	sessions.listSessions()[0].session.Abort(nil)
	require.WaitUntil(t, waitTimeout, "the session has ended", func() bool {
		return readCounter(c.nodes["bridge-1"].metrics.sessionsEnded.WithLabelValues("drained")) == 1
	})
	if _, err := client.connect(c.dialCarrier("bridge-2")); !errors.Is(err, path.ErrUnknownSession) {
		t.Fatalf("error is %v, expected ErrUnknownSession", err)
	}
}

func TestLostOwnerResetsDestinationsAndIsReported(t *testing.T) {
	c := startCluster(t, 2, nil)
	client := c.newClient()
	client.addPath("bridge-2", "bridge-2")
	stream := client.openStream()
	startEcho(t, stream, 1000)()
	lost := client.identity
	c.nodes["bridge-1"].stop()
	<-c.nodes["bridge-1"].done
	if <-c.originErrs == nil {
		t.Fatal("the destination saw a clean EOF")
	}
	client = c.newClient()
	client.identity = lost
	if _, err := client.connect(c.dialCarrier("bridge-2")); !errors.Is(err, path.ErrOwnerUnreachable) {
		t.Fatalf("error is %v, expected ErrOwnerUnreachable", err)
	}
	var err error
	c.Nodes["bridge-1"].Listener, err = net.Listen("tcp", c.Nodes["bridge-1"].LinkAddress)
	require.NoError(t, err)
	c.startNode("bridge-1")
	require.WaitUntil(t, waitTimeout, "the restarted owner answers", func() bool {
		_, err := client.connect(c.dialCarrier("bridge-2"))
		return errors.Is(err, path.ErrUnknownSession)
	})
}

func TestRevokedNodeGetsNoCarriers(t *testing.T) {
	c := startCluster(t, 2, nil)
	client, oldToken := c.newClient(), c.issueToken()
	forwarded := client.addPath("bridge-2", "bridge-2")
	c.Publish(t, "bridge-1")
	require.WaitUntil(t, waitTimeout, "the forwarded path closes", func() bool { return forwarded.Err() != nil })
	if _, err := client.connect(c.dialCarrier("bridge-2")); !errors.Is(err, path.ErrOwnerUnreachable) {
		t.Errorf("error is %v, expected ErrOwnerUnreachable", err)
	}
	refused := c.dialHop("bridge-2", oldToken)
	signal := readHopSignal(refused)
	if _, err := refused.ReadDatagrams(); err == nil || signal != carrier.SignalEnd || readCounter(c.nodes["bridge-2"].metrics.refusals.WithLabelValues(string(refusalInvalidToken))) != 1 {
		t.Error("a token under the revoked node's secret was not refused")
	}
}

func TestInvalidCarriersAreRefusedByReason(t *testing.T) {
	c := startCluster(t, 1, nil)
	_, foreignToken := bridgetest.IssueToken(token.NewKeys([32]byte{1}))
	unknownOwner := append([]byte{0x80, byte(path.KindAttach), 2}, make([]byte, 50)...)
	for reason, test := range map[refusal]struct{ matchToken, data []byte }{
		refusalInvalidToken:     {foreignToken, unknownOwner},
		refusalVersion:          {c.issueToken(), []byte{0x80, byte(path.KindHello), 3}},
		refusalMalformed:        {c.issueToken(), []byte{0x80, byte(path.KindHello), 2, 0xff}},
		refusalOwnerUnreachable: {c.issueToken(), unknownOwner},
	} {
		hop := c.dialHop("bridge-1", test.matchToken)
		_ = hop.WriteDatagrams([][]byte{test.data})
		_, _ = hop.ReadDatagrams()
		_ = hop.Close()
		require.WaitUntil(t, waitTimeout, string(reason)+" is counted", func() bool {
			return readCounter(c.nodes["bridge-1"].metrics.refusals.WithLabelValues(string(reason))) == 1
		})
	}
}

func TestTokenLimitsCarriers(t *testing.T) {
	c := startCluster(t, 1, nil)
	client, matchToken := c.newClient(), c.issueToken()
	for index := range maxCarriersPerToken + 1 {
		_, err := client.connect(path.NewMux(c.dialHop("bridge-1", matchToken)))
		if (err == nil) != (index < maxCarriersPerToken) {
			t.Fatalf("carrier %d: error is %v", index, err)
		}
	}

	table, now := newMatchTable(), time.Now()
	for range tokenOpenBurst {
		table.releaseCarrier(table.acquireCarrier(token.Match{}, now))
	}
	table.expireEntries(now)
	if table.acquireCarrier(token.Match{}, now) != nil {
		t.Error("a token opened more than tokenOpenBurst carriers at once")
	}
	table.expireEntries(now.Add(time.Minute))
	if len(table.entries) != 0 {
		t.Error("an unused entry was kept")
	}
}

func TestTokenLimitsOpenSessions(t *testing.T) {
	c := startCluster(t, 1, nil)
	shared := c.dialCarrier("bridge-1")
	connect := func(client *testClient) error {
		channel, err := client.openChannel(shared)
		if err == nil {
			_, err = channel.Join(client.Session)
		}
		return err
	}
	first, third := c.newClient(), c.newClient()
	require.NoError(t, errors.Join(connect(first), connect(c.newClient())))
	if !errors.Is(connect(third), path.ErrOverloaded) {
		t.Fatal("one token created 3 open sessions")
	}
	require.NoError(t, connect(first))
	third.addPath("bridge-1")
	require.NoError(t, first.Close())
	require.WaitUntil(t, waitTimeout, "the first session is removed", func() bool { return c.nodes["bridge-1"].owner.sessions.countSessions() == 2 })
	require.NoError(t, connect(c.newClient()))
}

func TestTokenLimitsTheRateOfChannels(t *testing.T) {
	c := startCluster(t, 1, nil)
	client, shared := c.newClient(), c.dialCarrier("bridge-1")
	for count := range path.ChannelCount {
		added, err := client.connect(shared)
		if errors.Is(err, path.ErrOverloaded) && count >= tokenOpenBurst-1 {
			return
		}
		require.NoError(t, err)
		_ = added.Close()
	}
	t.Fatal("every channel was accepted")
}
