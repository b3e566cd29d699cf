package icetcp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var matchCredentials = ice.Credentials{Ufrag: "abcd", Password: "0123456789abcdefghijklmn"}

// pipeListener accepts connections in memory, so that tests can use a virtual clock.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{Port: 4500} }

type addressedConn struct {
	net.Conn
	source netip.AddrPort
}

func (c addressedConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.source) }

// dialPipe connects from source and sends payload. It returns when the listener has read all that it will.
func (l pipeListener) dialPipe(t *testing.T, source string, payload []byte) net.Conn {
	client, server := net.Pipe()
	t.Cleanup(func() { _ = client.Close() })
	l <- addressedConn{server, netip.AddrPortFrom(netip.MustParseAddr(source), 5000)}
	if len(payload) > 0 {
		go func() { _, _ = client.Write(payload) }()
	}
	synctest.Wait()
	return client
}

func startListener(t *testing.T) (pipeListener, *Conn) {
	pipes := make(pipeListener)
	listener := NewListener(pipes)
	t.Cleanup(listener.Close)
	match := listener.ExpectConn(matchCredentials)
	t.Cleanup(func() { _ = match.Close() })
	return pipes, match
}

func buildCheckFrame(remote ice.Credentials) []byte {
	return carrier.AppendToBatch(nil, ice.Check{LocalUfrag: "peer", Remote: remote, IsControlling: true, IsTCP: true}.Build().Raw)
}

// expectSilence requires that conn gets no byte, and is closed after pendingTimeout.
func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	start := time.Now()
	if received, err := io.ReadAll(conn); len(received) > 0 || err != nil || time.Since(start) != pendingTimeout {
		t.Errorf("got %x and error %v within %s, expected only the end of the stream after %s", received, err, time.Since(start), pendingTimeout)
	}
}

// Whatever a connection without the password sends, the listener's reaction is the same.
func FuzzListenerRevealsNothing(f *testing.F) {
	for _, payload := range [][]byte{
		nil, {0}, {0, 0}, {0xff, 0xff, 1}, []byte("GET / HTTP/1.1\r\n\r\n"), make([]byte, 2*maxDiscardedSize),
		buildCheckFrame(ice.Credentials{Ufrag: matchCredentials.Ufrag, Password: "wrong"}),
		buildCheckFrame(ice.Credentials{Ufrag: "other", Password: matchCredentials.Password}),
	} {
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		synctest.Test(t, func(t *testing.T) {
			pipes, match := startListener(t)
			expectSilence(t, pipes.dialPipe(t, "198.18.0.1", payload))
			if match.getStream() != nil {
				t.Error("the connection was attached")
			}
		})
	})
}

func TestCheckAttachesOneConnectionAndItsReplayNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes, match := startListener(t)
		check := buildCheckFrame(matchCredentials)
		client := pipes.dialPipe(t, "198.18.0.1", carrier.AppendToBatch(bytes.Clone(check), []byte("next")))
		expectSilence(t, pipes.dialPipe(t, "198.18.1.1", check))
		buffer := make([]byte, stunsocket.MaxPacketSize)
		for _, expected := range [][]byte{check[lengthSize:], []byte("next")} {
			if size, source, err := match.ReadFrom(buffer); err != nil || !bytes.Equal(buffer[:size], expected) || source.String() != "198.18.0.1:5000" {
				t.Fatalf("read %x from %v with error %v, expected %x from the first client", buffer[:size], source, err, expected)
			}
		}
		_, err := match.WriteTo([]byte("reply"), nil)
		require.NoError(t, errors.Join(err, match.Close()))
		if received, _ := io.ReadAll(client); string(received) != "\x00\x05reply" {
			t.Errorf("the client got %q, expected one frame", received)
		}
	})
}

func TestCheckOfAnEndedMatchIsNotAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes, match := startListener(t)
		require.NoError(t, match.Close())
		expectSilence(t, pipes.dialPipe(t, "198.18.0.1", buildCheckFrame(matchCredentials)))
	})
}

func TestIdleConnectionsOfOnePrefixLockNoClientOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes, match := startListener(t)
		client, oldest := pipes.dialPipe(t, "198.18.0.1", nil), pipes.dialPipe(t, "198.18.1.1", nil)
		for range 2 * maxPendingCount {
			pipes.dialPipe(t, "198.18.1.2", nil)
		}
		if _, err := oldest.Write([]byte{0}); err == nil {
			t.Error("the oldest connection of the busiest prefix is still open")
		}
		_, err := client.Write(buildCheckFrame(matchCredentials))
		require.NoError(t, err)
		if synctest.Wait(); match.getStream() == nil {
			t.Error("the client's connection was not attached")
		}
	})
}

func TestWritesToAPeerThatDoesNotReadNeverBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes, match := startListener(t)
		client := pipes.dialPipe(t, "198.18.0.1", buildCheckFrame(matchCredentials))
		packet := make([]byte, carrier.MaxDatagramSize)
		for range 4 * carrier.MaxQueueSize / len(packet) {
			_, err := match.WriteTo(packet, nil)
			require.NoError(t, err)
		}
		require.NoError(t, match.Close())
		received, _ := io.ReadAll(client)
		if _, err := carrier.ParseBatch(nil, received); err != nil || len(received) > carrier.MaxQueueSize+carrier.MaxBatchSize {
			t.Errorf("got %d bytes with error %v, expected whole frames within the queue's limit", len(received), err)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(append(buildCheckFrame(matchCredentials), 0, 1, 7, 0xff, 0xff))
	f.Fuzz(func(t *testing.T, stream []byte) {
		input, buffer, encoded := bytes.NewReader(stream), make([]byte, stunsocket.MaxPacketSize), []byte{}
		for size, err := readFrame(input, buffer); err == nil; size, err = readFrame(input, buffer) {
			if encoded = carrier.AppendToBatch(encoded, buffer[:size]); size == 0 || !bytes.HasPrefix(stream, encoded) {
				t.Fatalf("the frames of %x are encoded again as %x", stream, encoded)
			}
		}
	})
}
