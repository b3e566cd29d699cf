package shadowsocks

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	testPassword = "password"
	testAddress  = "\x03\x06a.test\x01\xbb"
)

// sealChunks returns a client's side of a connection.
func sealChunks(password string, payloads ...string) []byte {
	keys := newKeyring(password)
	value := keys.createSalt()
	sealed, cipher := value[:], keys.deriveCipher(value)
	for _, payload := range payloads {
		sealed = cipher.seal(cipher.seal(sealed, binary.BigEndian.AppendUint16(nil, uint16(len(payload)))), []byte(payload))
	}
	return sealed
}

// socketStream reaches its destination without a session.
type socketStream struct {
	*net.TCPConn
	ctx    context.Context
	cancel context.CancelFunc
}

func (s socketStream) CloseRead()                  {}
func (s socketStream) Drain(context.Context) error { return nil }
func (s socketStream) Context() context.Context    { return s.ctx }

func (s socketStream) Reset(session.Code) {
	_ = s.SetLinger(0)
	_ = s.Close()
	s.cancel()
}

func listenOnLoopback(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startServer returns a function that connects and sends, and the listener that stands for a.test:443.
func startServer(t *testing.T) (func(sent []byte) *net.TCPConn, *net.TCPListener) {
	listener, destination := listenOnLoopback(t), listenOnLoopback(t)
	server := NewServer(testPassword, proxy.Tunnel{Dial: func(_ context.Context, address string) (proxy.Stream, error) {
		if address != "a.test:443" {
			return nil, errors.New("no such host")
		}
		conn, err := net.DialTCP("tcp", nil, destination.Addr().(*net.TCPAddr))
		ctx, cancel := context.WithCancel(context.Background())
		return socketStream{conn, ctx, cancel}, err
	}}, func(netip.Addr) {})
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() {
		proxy.AcceptConnections(t.Context(), listener, slog.New(slog.DiscardHandler), func(socket *net.TCPConn) { server.ServeConnection(t.Context(), socket) })
	})
	return func(sent []byte) *net.TCPConn {
		conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = conn.Write(sent)
		require.NoError(t, err)
		return conn
	}, destination
}

func acceptConnection(t *testing.T, listener *net.TCPListener) *net.TCPConn {
	conn, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func expectReset(t *testing.T, description string, conn net.Conn) (received []byte) {
	t.Helper()
	received, err := io.ReadAll(conn)
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("%s: reading ended with %v, expected a reset", description, err)
	}
	return received
}

func TestResponseFollowsAHalfClose(t *testing.T) {
	connect, listener := startServer(t)
	phone := connect(sealChunks(testPassword, testAddress[:4], testAddress[4:]+"req", "uest"))
	require.NoError(t, phone.CloseWrite())
	destination, expected := acceptConnection(t, listener), bytes.Repeat([]byte("response"), 10_000)
	if request, err := io.ReadAll(destination); err != nil || string(request) != "request" {
		t.Fatalf("the destination read %q, error %v", request, err)
	}
	go func() {
		_, _ = destination.Write(expected)
		_ = destination.Close()
	}()
	sealed, err := io.ReadAll(phone)
	var response bytes.Buffer
	require.NoError(t, errors.Join(err, (&decoder{keys: newKeyring(testPassword)}).decode(sealed, &response)))
	if !bytes.Equal(response.Bytes(), expected) {
		t.Errorf("the response has %d bytes, expected %d", response.Len(), len(expected))
	}
}

func TestDamagedUploadEndsWithAReset(t *testing.T) {
	connect, listener := startServer(t)
	headSize := len(sealChunks(testPassword, testAddress))
	for name, damage := range map[string]func([]byte) []byte{
		"cut in the payload":   func(rest []byte) []byte { return rest[:len(rest)-1] },
		"cut after the length": func(rest []byte) []byte { return rest[:sealedLengthSize] },
		"changed":              func(rest []byte) []byte { return append(rest[:len(rest)-1], ^rest[len(rest)-1]) },
	} {
		sealed := sealChunks(testPassword, testAddress, "upload")
		phone := connect(sealed[:headSize])
		destination := acceptConnection(t, listener)
		_, _ = phone.Write(damage(sealed[headSize:]))
		_ = phone.CloseWrite()
		if received := expectReset(t, name, destination); len(received) > 0 {
			t.Errorf("%s: the destination read %q", name, received)
		}
	}
}

func TestFailureOfTheDestinationIsAReset(t *testing.T) {
	connect, listener := startServer(t)
	expectReset(t, "after a failed dial", connect(sealChunks(testPassword, "\x03\x06b.test\x01\xbb")))
	phone := connect(sealChunks(testPassword, testAddress+"x"))
	destination := acceptConnection(t, listener)
	_, err := destination.Read(make([]byte, 1))
	require.NoError(t, errors.Join(err, destination.SetLinger(0), destination.Close()))
	expectReset(t, "after the destination's reset", phone)
}

func TestProberGetsNoResponseAndNoDial(t *testing.T) {
	connect, listener := startServer(t)
	recorded := sealChunks(testPassword, testAddress)
	phone := connect(recorded)
	destination := acceptConnection(t, listener)
	_, _ = io.WriteString(destination, testAddress)
	reflected := make([]byte, len(recorded))
	_, err := io.ReadFull(phone, reflected)
	require.NoError(t, err)
	for name, sent := range map[string][]byte{"wrong password": sealChunks("other", testAddress), "replay": recorded, "reflection": reflected, "long": make([]byte, 100_000)} {
		prober := connect(sent)
		_ = prober.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
		_ = listener.SetDeadline(time.Now().Add(60 * time.Millisecond))
		_, readErr := prober.Read(make([]byte, 1))
		if _, acceptErr := listener.Accept(); !errors.Is(readErr, os.ErrDeadlineExceeded) || acceptErr == nil {
			t.Errorf("%s: the read ended with %v, and the wait for a dial with %v", name, readErr, acceptErr)
		}
	}
}

func TestDatagramOpensOnlyOnceAndNotAtItsSender(t *testing.T) {
	phone, server, expected := newKeyring(testPassword), newKeyring(testPassword), udp.Address{Name: "a.test", Port: 53}
	sealed := phone.sealDatagram(expected, []byte("query"))
	if address, payload, err := server.openDatagram(slices.Clone(sealed)); err != nil || address != expected || string(payload) != "query" {
		t.Errorf("got %v, %q, error %v", address, payload, err)
	}
	for name, keys := range map[string]*keyring{"replay": server, "reflection": phone, "wrong password": newKeyring("other")} {
		if _, _, err := keys.openDatagram(slices.Clone(sealed)); err == nil {
			t.Errorf("%s: the datagram was accepted", name)
		}
	}
}

func TestDecoderTakesPiecesOfAnySize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payloads := rapid.SliceOfN(rapid.StringN(0, 300, -1), 1, 5).Draw(t, "payloads")
		var decoded, expected bytes.Buffer
		input := &decoder{keys: newKeyring(testPassword)}
		for piece := range slices.Chunk(sealChunks(testPassword, payloads...), rapid.IntRange(1, 200).Draw(t, "pieceSize")) {
			if err := input.decode(piece, &decoded); err != nil {
				t.Fatal(err)
			}
		}
		for _, payload := range payloads {
			expected.WriteString(payload)
		}
		if decoded.String() != expected.String() {
			t.Fatalf("decoded %q, expected %q", &decoded, &expected)
		}
	})
}

func FuzzReadDestination(f *testing.F) {
	f.Add(testAddress+"payload", []byte{})
	f.Add("\x01\x01\x02\x03\x04\x00\x00", make([]byte, 100))
	f.Fuzz(func(t *testing.T, plaintext string, forged []byte) {
		keys := newKeyring(testPassword)
		destination, _, err := readDestination(bytes.NewReader(sealChunks(testPassword, plaintext)), &decoder{keys: keys})
		if err == nil && proxy.ValidateDestination(destination) != nil {
			t.Errorf("the invalid destination %q was accepted", destination)
		}
		_, _, streamErr := readDestination(bytes.NewReader(forged), &decoder{keys: keys})
		if _, _, datagramErr := keys.openDatagram(slices.Clone(forged)); streamErr == nil || datagramErr == nil {
			t.Errorf("forged input gave the errors %v and %v", streamErr, datagramErr)
		}
	})
}
