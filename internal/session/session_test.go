package session

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/net/nettest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// sessionPair is two endpoints. The server's streams arrive on accepted.
type sessionPair struct {
	client, server *Session
	accepted       chan *Stream
}

func newSessionPair(clientConfig, serverConfig Config) *sessionPair {
	pair := &sessionPair{accepted: make(chan *Stream, defaultMaxStreams)}
	clientConfig.IsClient = true
	if serverConfig.HandleStream == nil {
		serverConfig.HandleStream = func(stream *Stream) {
			_ = stream.Accept() // Later calls on the stream report the same error.
			pair.accepted <- stream
		}
	}
	pair.client, pair.server = New(clientConfig), New(serverConfig)
	return pair
}

func (p *sessionPair) close() {
	_ = p.client.Close()
	_ = p.server.Close()
}

func (p *sessionPair) addPath(t testing.TB) *Path {
	t.Helper()
	clientConn, serverConn := net.Pipe()
	if _, err := p.server.AddPath(serverConn, PathOptions{}); err != nil {
		t.Fatal(err)
	}
	path, err := p.client.AddPath(clientConn, PathOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func (p *sessionPair) openStream(t testing.TB) (client, server *Stream) {
	t.Helper()
	client, err := p.client.OpenStream(context.Background(), "example.test:80")
	if err != nil {
		t.Fatal(err)
	}
	return client, <-p.accepted
}

// runWithPair runs test on a connected pair, with a fake clock.
func runWithPair(t *testing.T, clientConfig, serverConfig Config, test func(*testing.T, *sessionPair, *Path)) {
	synctest.Test(t, func(t *testing.T) {
		pair := newSessionPair(clientConfig, serverConfig)
		defer pair.close()
		test(t, pair, pair.addPath(t))
	})
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestStreamImplementsConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		pair := newSessionPair(Config{}, Config{})
		pair.addPath(t)
		client, server := pair.openStream(t)
		return client, server, pair.close, nil
	})
}

func TestEchoSurvivesPathChanges(t *testing.T) {
	budget := NewMemoryBudget(1 << 30)
	runWithPair(t, Config{Budget: budget}, Config{Budget: budget}, func(t *testing.T, pair *sessionPair, path *Path) {
		client, server := pair.openStream(t)
		expected := generateBytes(8 << 20)
		go func() {
			_, _ = io.Copy(server, server)
			_ = server.Close()
		}()
		go func() {
			_, _ = client.Write(expected)
			_ = client.CloseWrite()
		}()
		var received bytes.Buffer
		for {
			if _, err := io.CopyN(&received, client, 200_000); err == io.EOF {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			_ = path.Close()
			time.Sleep(59 * time.Second)
			path = pair.addPath(t)
			time.Sleep(time.Millisecond)
		}
		if !bytes.Equal(received.Bytes(), expected) {
			t.Fatalf("received %d bytes that differ from the %d sent", received.Len(), len(expected))
		}
		time.Sleep(time.Second)
		if used, count := budget.UsedBytes(), pair.client.Stats().StreamCount+pair.server.Stats().StreamCount; used != 0 || count != 0 {
			t.Fatalf("%d buffer bytes and %d streams remain, expected none", used, count)
		}
	})
}
