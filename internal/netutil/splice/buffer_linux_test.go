package splice

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func getSocketOption(t *testing.T, socket net.Conn, level, option int) (value int) {
	t.Helper()
	var err error
	batch.ControlSocket(socket, func(descriptor int) { value, err = unix.GetsockoptInt(descriptor, level, option) })
	require.NoError(t, err)
	return value
}

func connectApplication(t *testing.T) (application, socket *net.TCPConn) {
	t.Helper()
	listener, err := (&net.ListenConfig{Control: PrepareListener}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	application, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = application.Close() })
	socket, err = listener.(*net.TCPListener).AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return application, socket
}

func TestFlushEnlargesASmallLocalSendBuffer(t *testing.T) {
	t.Parallel()
	_, socket := connectApplication(t)
	require.NoError(t, socket.SetWriteBuffer(30_000))
	kernel := newKernelSocket(socket, tuning.SendOptions{IsLocal: true})
	kernel.sender.StartFlush()
	_ = kernel.SetDeadline(time.Now().Add(10 * time.Second))
	// This fits under the default wmem_max of every kernel.
	_, err := kernel.Write(make([]byte, 350_000))
	require.NoError(t, err)
}

// signalingReader is an endless source that signals each read without blocking.
type signalingReader chan struct{}

func (r signalingReader) Read(buffer []byte) (int, error) {
	select {
	case r <- struct{}{}:
	default:
	}
	return len(buffer), nil
}

func TestStreamIsReadInSmallStepsBehindASlowApplication(t *testing.T) {
	t.Parallel()
	// maxStep is 16 s of audio at 64 kbit/s.
	const readSize, maxStep = 8 << 10, 128 << 10
	application, socket := connectApplication(t)
	require.NoError(t, application.SetReadBuffer(200_000))
	stream, streamReads, result := newFakeStream(), make(signalingReader, 1), make(chan error, 1)
	stream.Reader = streamReads
	go func() { result <- Run(t.Context(), socket, stream, stream.reset) }()
	defer func() {
		_ = application.Close()
		<-result
	}()
	for total, step := 0, 0; total < 1<<20; total, step = total+readSize, step+readSize {
		timeout := time.Millisecond
		if step >= maxStep {
			timeout = tuning.ReadAheadInterval * 3 / 4
		}
		select {
		case <-streamReads:
			step = 0
		case <-time.After(timeout):
			if step >= maxStep {
				t.Fatalf("the application read %d bytes with no read of the stream, expected fewer", step)
			}
		}
		_, err := io.ReadFull(application, make([]byte, readSize))
		require.NoError(t, err)
	}
}

func TestListenerTakesLittleOfABlockedUpload(t *testing.T) {
	t.Parallel()
	// Linux caches the reordering of earlier connections per address pair, and sizes a new send buffer
	// for at least that many segments. An unused address excludes the host's other traffic on 127.0.0.1.
	address := fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), rand.IntN(256))
	listener, err := (&net.ListenConfig{Control: PrepareListener}).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	application, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer application.Close()
	_ = application.SetDeadline(time.Now().Add(300 * time.Millisecond))
	// That is 14 s of an uplink of 300 kbit/s. Loopback's default is over 2 MB.
	const maxSize = 512 << 10
	if size, _ := application.Write(make([]byte, 8<<20)); size > maxSize {
		t.Errorf("the kernel took %d bytes that the proxy has not read, expected at most %d", size, maxSize)
	}
}

// meteredStream records its highest reader level.
type meteredStream struct {
	*fakeStream
	maxLevel atomic.Int64
}

func (s *meteredStream) SetReaderLevel(level int) {
	s.maxLevel.Store(max(s.maxLevel.Load(), int64(level)))
}

func TestReaderLevelRisesOnlyIfTheApplicationReads(t *testing.T) {
	t.Parallel()
	application, socket := connectApplication(t)
	stream, result := &meteredStream{fakeStream: newFakeStream()}, make(chan error, 1)
	stream.Reader = make(signalingReader)
	go func() { result <- Run(t.Context(), socket, stream, stream.reset) }()
	require.WaitUntil(t, time.Minute, "the application's window is closed", func() bool { return getTCPInfo(socket).Snd_wnd < 1400 })
	if level := stream.maxLevel.Load(); level != 0 {
		t.Errorf("the level is %d before the first read, expected 0", level)
	}
	require.WaitUntil(t, time.Minute, "the level rises", func() bool {
		_, err := io.CopyN(io.Discard, application, 1<<20)
		require.NoError(t, err)
		return stream.maxLevel.Load() > 0
	})
	_ = application.Close()
	<-result
}
