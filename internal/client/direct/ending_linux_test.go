package direct

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// queuedSize exceeds the readBufferSize of a destination, and the rest fits into the client's send queue.
const queuedSize, readBufferSize = 150_000, 32 << 10

// startQueuedUpload returns once the proxy has acknowledged an upload and its FIN, which the destination has not read.
func startQueuedUpload(ctx context.Context, t *testing.T, router *Router) (destination *net.TCPConn, upload []byte, waitForStop func()) {
	listener, proxyListener := listenLoopback(t), listenLoopback(t)
	rawListener, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawListener.Control(func(descriptor uintptr) {
		require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, readBufferSize))
	}))
	waitForStop = serveProxy(ctx, t, router, proxyListener)
	application, _ := connectThrough(t, proxyListener, listener.Addr().String())
	destination, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = destination.Close() })
	upload = make([]byte, queuedSize)
	_, _ = rand.Read(upload)
	_, err = application.Write(upload)
	require.NoError(t, errors.Join(err, application.CloseWrite(), destination.SetDeadline(time.Now().Add(waitTimeout))))
	waitUntil(t, func() bool { return getState(application) == unix.BPF_TCP_FIN_WAIT2 })
	return destination, upload, waitForStop
}

func getState(socket *net.TCPConn) (state uint8) {
	batch.ControlSocket(socket, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = info.State
		}
	})
	return state
}

func waitUntil(t *testing.T, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the condition is still false after %v", waitTimeout)
		}
	}
}

// getSocket returns the destination's socket of the only connection, or nil.
func getSocket(router *Router) *net.TCPConn {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	for open := range router.connections {
		return open.socket
	}
	return nil
}

func expectUpload(t *testing.T, destination net.Conn, upload []byte) {
	t.Helper()
	if received, err := io.ReadAll(destination); err != nil || !bytes.Equal(received, upload) {
		t.Errorf("the destination read %d of %d bytes and error %v, expected all and EOF", len(received), len(upload), err)
	}
}

func TestCompleteUploadOutlivesTheClient(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	router := newTestRouter(t, "127.0.0.1")
	destination, upload, waitForStop := startQueuedUpload(ctx, t, router)
	waitUntil(t, func() bool { return getState(getSocket(router)) == unix.BPF_TCP_FIN_WAIT1 })
	stop()
	waitForStop()
	expectUpload(t, destination, upload)
}

// The kernel would drop the queue of a closed socket within minutes.
func TestSocketOfAHalfClosedDestinationStaysOpenUntilItsQueueIsSent(t *testing.T) {
	t.Parallel()
	router := newTestRouter(t, "127.0.0.1")
	destination, upload, _ := startQueuedUpload(t.Context(), t, router)
	socket := getSocket(router)
	require.NoError(t, destination.CloseWrite())
	time.Sleep(300 * time.Millisecond)
	if err := socket.SetNoDelay(true); err != nil {
		t.Errorf("the socket has unsent bytes, and fails with %v", err)
	}
	expectUpload(t, destination, upload)
	waitUntil(t, func() bool { return getSocket(router) == nil })
}

func TestUrgentByteStaysInTheStream(t *testing.T) {
	application, destination := connectDirectly(t, newTestRouter(t, "127.0.0.1"))
	batch.ControlSocket(destination, func(descriptor int) { require.NoError(t, unix.Send(descriptor, []byte("before|!"), unix.MSG_OOB)) })
	_, err := io.WriteString(destination, "|after")
	require.NoError(t, errors.Join(err, destination.Close()))
	if received, err := io.ReadAll(application); err != nil || string(received) != "before|!|after" {
		t.Errorf("the application read %q and error %v, expected the urgent byte too", received, err)
	}
}

func TestResetAfterAFINIsPassedOn(t *testing.T) {
	t.Parallel()
	for _, isFromApplication := range []bool{false, true} {
		observer, aborter := connectDirectly(t, newTestRouter(t, "127.0.0.1"))
		if isFromApplication {
			observer, aborter = aborter, observer
		}
		require.NoError(t, aborter.CloseWrite())
		_, err := io.ReadAll(observer)
		require.NoError(t, errors.Join(err, aborter.SetLinger(0), aborter.Close()))
		waitUntil(t, func() bool { return getState(observer) == unix.BPF_TCP_CLOSE })
	}
}
