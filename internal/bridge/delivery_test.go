package bridge

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestSlowDestinationGetsEveryAcknowledgedByte(t *testing.T) {
	fulltier.Require(t)
	for name, closesSession := range map[string]bool{"stream closed": false, "session closed": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, nil)
			client, expected := c.newClient(), make([]byte, 1<<20)
			rand.Read(expected)
			client.addPath("bridge-1")
			stream, origin := client.openStreamTo(c.listenAsOrigin())
			result := make(chan error, 1)
			go func() {
				_, err := stream.Write(expected)
				err = errors.Join(err, stream.CloseWrite(), stream.Drain(t.Context()), stream.Close())
				if closesSession {
					err = errors.Join(err, client.Close())
				}
				result <- err
			}()
			var actual bytes.Buffer
			var err error
			for ; err == nil; time.Sleep(100 * time.Millisecond) { // 100 kB/s
				_, err = io.CopyN(&actual, origin, 10_000)
			}
			if writeErr := <-result; writeErr != nil || !errors.Is(err, io.EOF) || !bytes.Equal(actual.Bytes(), expected) {
				t.Fatalf("the destination read %d of %d bytes and then %v; the client's error is %v", actual.Len(), len(expected), err, writeErr)
			}
		})
	}
}

func TestMemoryPressureResetsNoStreamAndEnds(t *testing.T) {
	fulltier.Require(t)
	c := newCluster(t, 1)
	c.bufferLimit = 4 << 20
	node, listener, unrelatedPeer := c.startNode("bridge-1"), c.listenAsOrigin(), c.newClient()
	unrelatedPeer.addPath("bridge-1")
	established := unrelatedPeer.openStream()
	var clients []*testClient
	isOpen := make(chan struct{})
	var unread []net.Conn
	for range 6 {
		client := c.newClient()
		client.addPath("bridge-1")
		for range 8 {
			stream, origin := client.openStreamTo(listener)
			go func() {
				<-isOpen
				_, _ = io.Copy(stream, rand.Reader)
			}()
			unread = append(unread, origin)
		}
		clients = append(clients, client)
	}
	close(isOpen)
	require.WaitUntil(t, waitTimeout, "the blocked readers hold half of the budget", func() bool { return node.owner.bufferBudget.UsedBytes() >= c.bufferLimit/2 })
	time.Sleep(2 * maintenanceInterval)
	startEcho(t, established, 2_000_000)()
	startEcho(t, unrelatedPeer.openStream(), 100_000)()
	if used := node.owner.bufferBudget.UsedBytes(); used > c.bufferLimit {
		t.Errorf("%d bytes are buffered, with a limit of %d", used, c.bufferLimit)
	}
	for _, origin := range unread {
		_, err := io.CopyN(io.Discard, origin, 5<<20) // More than the sockets hold.
		require.NoError(t, err)
	}
	for _, client := range clients {
		require.NoError(t, client.Close())
	}
	for _, origin := range unread {
		go func() { _, _ = io.Copy(io.Discard, origin) }()
	}
	require.WaitUntil(t, waitTimeout, "the memory is returned", func() bool { return node.owner.bufferBudget.UsedBytes() < c.bufferLimit/16 })
}

func TestSessionStreamsAboveTheDefault(t *testing.T) {
	c := startCluster(t, 1, func(settings *Config) { settings.SessionStreams, settings.SessionDialRate = 1100, 1100 })
	client := c.newClient()
	client.addPath("bridge-1")
	for range 1100 {
		client.openStream()
	}
	client.requireOpenError(c.destination, session.CodeLimit)
}
