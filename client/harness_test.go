package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// eventLog records a client's log messages with their attributes.
type eventLog struct {
	mutex  sync.Mutex
	events []map[string]string
}

func (l *eventLog) Enabled(context.Context, slog.Level) bool { return true }
func (l *eventLog) WithAttrs([]slog.Attr) slog.Handler       { return l }
func (l *eventLog) WithGroup(string) slog.Handler            { return l }

func (l *eventLog) Handle(_ context.Context, record slog.Record) error {
	event := map[string]string{"msg": record.Message, "time": record.Time.Format("05.000")}
	record.Attrs(func(attribute slog.Attr) bool {
		event[attribute.Key] = attribute.Value.String()
		return true
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
	return nil
}

func (l *eventLog) findEvents(message string) (found []map[string]string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.events {
		if event["msg"] == message {
			found = append(found, event)
		}
	}
	return found
}

// packetFilter reports whether a packet to or from peer is dropped.
type packetFilter func(peer net.Addr, size int) bool

// filteredNetwork is the host's network behind a replaceable filter.
type filteredNetwork struct {
	stunsocket.HostNetwork
	filter atomic.Pointer[packetFilter]
}

func (n *filteredNetwork) setFilter(filter packetFilter) { n.filter.Store(&filter) }

func (n *filteredNetwork) isDropped(peer net.Addr, size int) bool {
	filter := n.filter.Load()
	return filter != nil && *filter != nil && (*filter)(peer, size)
}

func (n *filteredNetwork) ListenPacket(network, address string) (net.PacketConn, error) {
	conn, err := n.HostNetwork.ListenPacket(network, address)
	return filteredConn{conn, n}, err
}

type filteredConn struct {
	net.PacketConn
	network *filteredNetwork
}

func (c filteredConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		if size, peer, err := c.PacketConn.ReadFrom(buffer); err != nil || !c.network.isDropped(peer, size) {
			return size, peer, err
		}
	}
}

func (c filteredConn) WriteTo(packet []byte, peer net.Addr) (int, error) {
	if c.network.isDropped(peer, len(packet)) {
		return len(packet), nil
	}
	return c.PacketConn.WriteTo(packet, peer)
}

type testClient struct {
	*client.Client
	*eventLog
	t       testing.TB
	cluster *clienttest.Cluster
}

func startClient(t testing.TB, cluster *clienttest.Cluster, config client.Config) *testClient {
	t.Helper()
	log := &eventLog{}
	if config.Link == "" && config.StateDirectory == "" {
		config.Link = cluster.GetLink().String()
	}
	config.AllowPrivateCandidates, config.Logger = true, slog.New(log)
	started, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		status := started.Status()
		_ = started.Close()
		if t.Failed() {
			t.Logf("status: %+v", status)
			for _, event := range log.events {
				fmt.Fprintln(t.Output(), event)
			}
		}
	})
	return &testClient{started, log, t, cluster}
}

// findEvents includes the records that the client has queued for its logger.
func (c *testClient) findEvents(message string) []map[string]string {
	c.FlushLog()
	return c.eventLog.findEvents(message)
}

func (c *testClient) waitForStatus(description string, condition func(client.Status) bool) {
	c.t.Helper()
	clienttest.WaitUntil(c.t, description, func() bool { return condition(c.Status()) })
}

// waitForSuccessor returns once a path has attached after the second session's creation. A stream waits
// only 2 s for that, which a pause of this process can exceed. The policy's simulation checks that wait.
func (c *testClient) waitForSuccessor() {
	c.t.Helper()
	clienttest.WaitUntil(c.t, "a second session has a path", func() bool {
		c.FlushLog()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		createdCount := 0
		return slices.ContainsFunc(c.events, func(event map[string]string) bool {
			if event["msg"] == "session_created" {
				createdCount++
			}
			return createdCount >= 2 && event["msg"] == "path_attached"
		})
	})
}

func (c *testClient) dialEcho() net.Conn {
	c.t.Helper()
	conn, err := c.DialContext(c.t.Context(), "tcp", c.cluster.EchoAddress)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(45 * time.Second))
	checkEcho(c.t, conn, 100)
	return conn
}

func (c *testClient) getOwner() string {
	created := c.findEvents("session_created")
	return created[len(created)-1]["owner"]
}

func checkEcho(t testing.TB, conn net.Conn, size int) {
	t.Helper()
	sent, received := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(sent)
	go func() { _, _ = conn.Write(sent) }()
	if _, err := io.ReadFull(conn, received); err != nil || !bytes.Equal(sent, received) {
		t.Fatalf("echo of %d bytes differs, error %v", size, err)
	}
}
