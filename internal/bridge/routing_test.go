package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/bridgetest"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/testutil/require"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

func TestStreamSurvivesPathsOnRandomNodes(t *testing.T) {
	c := startCluster(t, 4, nil)
	client, random := c.newClient(), rand.New(rand.NewPCG(1, 2))
	current := client.addPath("bridge-1")
	stream := client.openStream()
	for range 40 {
		requireEcho := startEcho(t, stream, 300_000)
		time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
		_ = current.Close()
		current = client.addPath(fmt.Sprintf("bridge-%d", 1+random.IntN(4)))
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

// tamperingHop is a relay that edits one data message in one direction, once armed.
type tamperingHop struct {
	carrier.MessageConn
	isUpstream bool
	tamper     func(message []byte) [][]byte
	isArmed    atomic.Bool
	unread     [][]byte
	// isSilent is true from a dropped data message until the next one in its direction.
	isSilent atomic.Bool
}

func (h *tamperingHop) editMessage(message []byte, isUpstream bool) [][]byte {
	edited := [][]byte{message}
	if isUpstream == h.isUpstream && message[0] == byte(carrier.TypeData) {
		if h.isArmed.CompareAndSwap(true, false) {
			edited = h.tamper(bytes.Clone(message))
		}
		h.isSilent.Store(len(edited) == 0)
	}
	return edited
}

func (h *tamperingHop) WriteMessage(message []byte) (err error) {
	for _, edited := range h.editMessage(message, true) {
		err = errors.Join(err, h.MessageConn.WriteMessage(edited))
	}
	return err
}

func (h *tamperingHop) ReadMessage() ([]byte, error) {
	for len(h.unread) == 0 {
		message, err := h.MessageConn.ReadMessage()
		if err != nil {
			return nil, err
		}
		h.unread = h.editMessage(message, false)
	}
	message := h.unread[0]
	h.unread = h.unread[1:]
	return message, nil
}

func TestTamperingCostsOnePath(t *testing.T) {
	tampers := map[string]func(message []byte) [][]byte{
		"flip":   func(message []byte) [][]byte { message[len(message)-1] ^= 1; return [][]byte{message} },
		"replay": func(message []byte) [][]byte { return [][]byte{message, message} },
		"drop":   func([]byte) [][]byte { return nil },
		"inject": func(message []byte) [][]byte {
			return [][]byte{append([]byte{byte(carrier.TypeData), 23, 3, 3, 0, 40}, make([]byte, 40)...), message}
		},
		"inject an alert": func(message []byte) [][]byte {
			return [][]byte{{byte(carrier.TypeData), 21, 3, 3, 0, 2, 1, 0}, message}
		},
		"invalid credit": func(message []byte) [][]byte { return [][]byte{{byte(carrier.TypeCredit), 0, 0x20, 0, 0}, message} },
	}
	for name, tamper := range tampers {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2, nil)
			victim, bystander := c.newClient(), c.newClient()
			bystanderPath := bystander.addPath("bridge-2", "bridge-2")
			bystanderStream := bystander.openStream()
			current := victim.addPath("bridge-1")
			stream := victim.openStream()
			for _, ingress := range []string{"bridge-1", "bridge-2"} {
				for _, isUpstream := range []bool{true, false} {
					_ = current.Close()
					hop := &tamperingHop{MessageConn: c.dialHop(ingress, c.issueToken()), isUpstream: isUpstream, tamper: tamper}
					tampered, err := victim.connect(carrier.NewConn(hop, carrier.Options{IsClient: true}))
					require.NoError(t, err)
					startEcho(t, stream, 1000)()
					hop.isArmed.Store(true)
					requireEcho := startEcho(t, stream, 200_000)
					require.WaitUntil(t, waitTimeout, "the tampered path closes", func() bool { return tampered.Err() != nil })
					// TLS detects a drop at the next record. Without one, the path is only silent,
					// and either endpoint may time out first.
					if err := tampered.Err(); !errors.Is(err, session.ErrPathLost) && (!hop.isSilent.Load() || !errors.Is(err, session.ErrPathTimeout)) {
						t.Errorf("the path ended with %v", err)
					}
					current = victim.addPath(ingress)
					requireEcho()
				}
			}
			c.requireCleanEnd(stream)
			startEcho(t, bystanderStream, 1000)()
			require.NoError(t, bystanderPath.Err())
		})
	}
}

// recordingConn keeps what the client writes, and discards it after maxWriteCount writes.
type recordingConn struct {
	net.Conn
	maxWriteCount int
	writes        [][]byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	if c.writes = append(c.writes, bytes.Clone(data)); len(c.writes) > c.maxWriteCount {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestReplayedCarrierCreatesNothing(t *testing.T) {
	c := startCluster(t, 1, nil)
	recorder := &recordingConn{Conn: c.dialCarrier("bridge-1"), maxWriteCount: 2}
	conn, _, err := path.Create(t.Context(), recorder, c.Manifest.Directory, nil)
	require.NoError(t, err)
	require.NoError(t, conn.AwaitVerdict())
	_, _ = c.dialCarrier("bridge-1").Write(slices.Concat(recorder.writes...))
	metrics := c.nodes["bridge-1"].metrics
	require.WaitUntil(t, waitTimeout, "the replay is refused", func() bool { return readCounter(metrics.refusals.WithLabelValues(string(refusalHandshake))) == 1 })
	if count := readCounter(metrics.sessionsCreated); count != 1 {
		t.Errorf("%d sessions were created", count)
	}
}

func TestLostCreateRequestIsRepeated(t *testing.T) {
	c := startCluster(t, 2, nil)
	client := c.newClient()
	conn, identity, err := path.Create(t.Context(), &recordingConn{Conn: c.dialCarrier("bridge-1"), maxWriteCount: 1}, c.Manifest.Directory, nil)
	require.NoError(t, err)
	_, client.identity = conn.Close(), identity
	client.addPath("bridge-2")
	startEcho(t, client.openStream(), 1000)()
}

func TestEndedSessionIsNeverCreatedAgain(t *testing.T) {
	c := startCluster(t, 2, nil)
	client, sessions := c.newClient(), c.nodes["bridge-1"].sessions
	// The client never reads the verdict, so it goes on sending create requests.
	_, identity, err := path.Create(t.Context(), c.dialCarrier("bridge-1"), c.Manifest.Directory, nil)
	require.NoError(t, err)
	require.WaitUntil(t, waitTimeout, "the session exists", func() bool { return sessions.countSessions() == 1 })
	sessions.listSessions()[0].session.Abort(nil)
	require.WaitUntil(t, waitTimeout, "the session has ended", func() bool { return sessions.countSessions() == 0 })
	client.identity = identity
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
	c.nodes["bridge-1"].stop()
	<-c.nodes["bridge-1"].done
	if <-c.originErrs == nil {
		t.Fatal("the destination saw a clean EOF")
	}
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
	client, oldToken, oldDirectory := c.newClient(), c.issueToken(), c.Manifest.Directory
	forwarded := client.addPath("bridge-2", "bridge-2")
	c.Publish(t, "bridge-1")
	require.WaitUntil(t, waitTimeout, "the forwarded path closes", func() bool { return forwarded.Err() != nil })
	if _, err := path.Attach(t.Context(), c.dialCarrier("bridge-2"), oldDirectory, client.identity); !errors.Is(err, path.ErrOwnerUnreachable) {
		t.Errorf("error is %v, expected ErrOwnerUnreachable", err)
	}
	if _, err := c.dialHop("bridge-2", oldToken).ReadMessage(); err == nil || readCounter(c.nodes["bridge-2"].metrics.refusals.WithLabelValues(string(refusalInvalidToken))) != 1 {
		t.Error("a token under the revoked node's secret was not refused")
	}
}

func TestInvalidCarriersAreRefusedByReason(t *testing.T) {
	c := startCluster(t, 1, nil)
	_, foreignToken := bridgetest.IssueToken(token.NewKeys([32]byte{1}))
	unknownOwner, _ := path.Preamble{Owner: "bridge-9"}.Marshal()
	for reason, test := range map[refusal]struct{ matchToken, data []byte }{
		refusalInvalidToken:     {foreignToken, unknownOwner},
		refusalVersion:          {c.issueToken(), []byte("GET / HTTP/1.1")},
		refusalMalformed:        {c.issueToken(), []byte{1, 0xff, 0xff}},
		refusalOwnerUnreachable: {c.issueToken(), unknownOwner},
	} {
		hop := c.dialHop("bridge-1", test.matchToken)
		_ = hop.WriteMessage(append([]byte{byte(carrier.TypeData)}, test.data...))
		_, _ = hop.ReadMessage()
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
		_, err := client.connect(carrier.NewConn(c.dialHop("bridge-1", matchToken), carrier.Options{IsClient: true}))
		if (err == nil) != (index < maxCarriersPerToken) {
			t.Fatalf("carrier %d: error is %v", index, err)
		}
	}

	table, now := newMatchTable(), time.Now()
	for range tokenCarrierBurst {
		table.releaseCarrier(table.acquireCarrier([16]byte{1}, now))
	}
	if table.expireEntries(now); table.acquireCarrier([16]byte{1}, now) != nil {
		t.Error("a token opened more than tokenCarrierBurst carriers at once")
	}
	if table.expireEntries(now.Add(time.Minute)); len(table.entries) != 0 {
		t.Error("an unused entry was kept")
	}
}

func TestTokenLimitsOpenSessions(t *testing.T) {
	c := startCluster(t, 1, nil)
	matchToken := c.issueToken()
	connect := func(client *testClient) error {
		_, err := client.connect(carrier.NewConn(c.dialHop("bridge-1", matchToken), carrier.Options{IsClient: true}))
		return err
	}
	first, third := c.newClient(), c.newClient()
	require.NoError(t, errors.Join(connect(first), connect(c.newClient())))
	if connect(third) == nil {
		t.Fatal("one token created 3 open sessions")
	}
	require.NoError(t, connect(first))
	third.addPath("bridge-1")
	require.NoError(t, first.Close())
	require.WaitUntil(t, waitTimeout, "the first session is removed", func() bool { return c.nodes["bridge-1"].sessions.countSessions() == 2 })
	require.NoError(t, connect(c.newClient()))
}

// FuzzPreviewReader checks that routing leaves every message for the owner, in order.
func FuzzPreviewReader(f *testing.F) {
	seed, _ := path.Preamble{Owner: "bridge-1"}.Marshal()
	f.Add(append(seed, "hello"...), uint8(40))
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		relayEnd, bridgeEnd := carriertest.NewPipe()
		messages := slices.Collect(slices.Chunk(data, 1+int(size)))
		messages = messages[:min(len(messages), 50)]
		for _, message := range messages {
			_ = relayEnd.WriteMessage(append([]byte{byte(carrier.TypeData)}, message...))
		}
		_ = relayEnd.Close()
		preview := &previewReader{hop: bridgeEnd}
		_, _ = path.ReadPreamble(preview)
		hop := &ingressHop{MessageConn: bridgeEnd, replayed: preview.messages}
		for index, expected := range messages {
			if actual, err := hop.ReadMessage(); err != nil || !bytes.Equal(actual[1:], expected) {
				t.Fatalf("message %d is %x, %v; expected %x", index, actual, err, expected)
			}
		}
	})
}
