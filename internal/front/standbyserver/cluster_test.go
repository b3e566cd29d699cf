package standbyserver_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const testTimeout = 45 * time.Second

// standbyClient is one session that uses only the standby, against real servers.
type standbyClient struct {
	*session.Session
	t        *testing.T
	store    *directory.Store
	fronts   *transport.Transport
	identity *path.Identity
	conn     *standby.Conn
	path     *session.Path
}

func newStandbyClient(t *testing.T, cluster *clienttest.Cluster) *standbyClient {
	c := &standbyClient{Session: session.New(session.Config{IsClient: true}), t: t, store: directory.NewStore(cluster.GetLink(), nil, nil)}
	c.fronts = transport.NewClient(c.store, transport.Options{})
	t.Cleanup(func() {
		_ = c.Close()
		if c.path != nil {
			select {
			case <-c.path.Done():
			case <-time.After(time.Second):
			}
		}
		_ = c.fronts.Close()
	})
	c.connect()
	return c
}

// tryConnect creates the session, or attaches to it, and waits until the path is verified.
func (c *standbyClient) tryConnect() (err error) {
	request := standby.Request{}
	if c.identity != nil {
		request.Owner = c.identity.Owner
	}
	c.conn = c.fronts.OpenStandby(context.Background(), request)
	mux := path.NewMux(c.conn)
	mux.SetPathTraits(session.PathTraits{IsFallback: true, IsReliable: true})
	var channel *path.Channel
	if c.identity == nil {
		c.identity, channel, err = mux.Create(c.t.Context(), c.store.Current, nil)
	} else {
		channel, err = mux.Attach(c.identity)
	}
	if err != nil {
		return err
	}
	if c.path, err = channel.Join(c.Session); err != nil {
		return err
	}
	clienttest.WaitUntil(c.t, "the path is verified or has ended", func() bool {
		return c.path.Err() != nil || slices.ContainsFunc(c.Stats().Paths, func(stats session.PathStats) bool { return stats.Path == c.path && stats.Verified })
	})
	return c.path.Err()
}

// connect repeats tryConnect while the front starts or is short of CPU time. Each attempt
// prepares a TLS handshake in the front's own process, so rapid ones would prolong that shortage.
func (c *standbyClient) connect() {
	c.t.Helper()
	clienttest.WaitUntil(c.t, "a standby path works", func() bool {
		err := c.tryConnect()
		if err != nil {
			c.t.Log(err)
			time.Sleep(time.Second)
		}
		return err == nil
	})
}

func (c *standbyClient) openStream(destination string) *session.Stream {
	c.t.Helper()
	stream, err := c.OpenStream(c.t.Context(), destination)
	require.NoError(c.t, err)
	return stream
}

func (c *standbyClient) waitForConnError(expected error) {
	c.t.Helper()
	clienttest.WaitUntil(c.t, "the carrier ends", func() bool { return c.conn.Err() != nil })
	if !errors.Is(c.conn.Err(), expected) {
		c.t.Fatalf("the carrier has ended with %v, expected %v", c.conn.Err(), expected)
	}
}

func requireEcho(t *testing.T, stream *session.Stream, byteCount int) {
	t.Helper()
	expected, actual := make([]byte, byteCount), make([]byte, byteCount)
	rand.Read(expected)
	require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
	go func() { _, _ = stream.Write(expected) }() // The read reports a failure.
	_, err := io.ReadFull(stream, actual)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatal("the echo differs from what was sent")
	}
}

// The tests in this file are not parallel. Under the race detector the package has one thread, and a
// front that shares it with the simulations refuses new sessions as overloaded.

func TestSessionStartsFromALinkAndOutlivesItsFront(t *testing.T) {
	fulltier.Require(t)
	cluster := clienttest.StartWithStandby(t, 2)
	client := newStandbyClient(t, cluster)
	stream := client.openStream(cluster.EchoAddress)
	requireEcho(t, stream, 100_000)

	cluster.Stop("front-1")
	client.waitForConnError(standby.ErrFrontFailed)
	cluster.StartFront("front-1")
	client.connect()
	requireEcho(t, stream, 10_000)
}

func TestRevocationEndsOnlyThePathsToTheRevokedBridge(t *testing.T) {
	fulltier.Require(t)
	cluster := clienttest.StartWithStandby(t, 2)
	revoked, kept := newStandbyClient(t, cluster), newStandbyClient(t, cluster)
	for kept.identity.Owner == revoked.identity.Owner {
		kept = newStandbyClient(t, cluster)
	}
	stream := kept.openStream(cluster.EchoAddress)
	cluster.Spec.Bridges = slices.DeleteFunc(cluster.Spec.Bridges, func(node deployment.Node) bool { return node.Name == revoked.identity.Owner })
	cluster.PublishSpec()

	// The other bridge ends the link too, since the revoked one could have made its credential.
	clienttest.WaitUntil(t, "the link with the old credential ends", func() bool { return kept.conn.Err() != nil })
	kept.connect()
	requireEcho(t, stream, 10_000)
	clienttest.WaitUntil(t, "the front no longer lists the bridge", func() bool { return errors.Is(revoked.tryConnect(), standby.ErrBridgeUnreachable) })
}

func TestPublishedSwitchTurnsTheStandbyOff(t *testing.T) {
	fulltier.Require(t)
	cluster := clienttest.StartWithStandby(t, 1)
	client := newStandbyClient(t, cluster)
	cluster.Spec.Standby = new(false)
	cluster.PublishSpec()
	client.waitForConnError(standby.ErrUnavailable)
	client.identity = nil
	if err := client.tryConnect(); !errors.Is(err, standby.ErrUnavailable) {
		t.Fatalf("a new session has error %v, expected %v", err, standby.ErrUnavailable)
	}
}
