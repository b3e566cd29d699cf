package splice

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// runLateReset has a peer send size bytes and a FIN, and calls endPeer once the splice counts
// closedSocketTimeout since that FIN. It reports whether the stream was reset.
func runLateReset(t *testing.T, isLocal bool, size int, endPeer func(peer, socket *net.TCPConn) error) bool {
	t.Helper()
	peer, socket := connectSockets(t)
	require.NoError(t, socket.SetKeepAlive(false))
	stream, kernel, result := newFakeStream(), newKernelSocket(socket, tuning.SendOptions{IsLocal: isLocal}), make(chan error, 1)
	s := newSplicer(kernel, stream, stream.reset, stallTimeout)
	s.kernel = kernel
	go func() { result <- runSplicer(s) }()
	go func() {
		_, _ = peer.Write(make([]byte, size))
		_ = peer.CloseWrite()
	}()
	_, err := io.ReadAll(stream.farReader)
	require.NoError(t, err)
	s.updateState(func(state *endingState) { state.finTime = time.Now().Add(-closedSocketTimeout) })
	require.NoError(t, endPeer(peer, socket))
	<-result
	return stream.ctx.Err() != nil
}

func abortPeer(peer, _ *net.TCPConn) error { return errors.Join(ResetOnClose(peer), peer.Close()) }

// expirePeer closes peer, whose kernel then forgets it after 1 s and resets a keepalive of socket.
func expirePeer(peer, socket *net.TCPConn) (err error) {
	batch.ControlSocket(peer, func(descriptor int) { err = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_LINGER2, 1) })
	for countQueuedBytes(peer) > 0 {
		time.Sleep(time.Millisecond)
	}
	return errors.Join(err, peer.Close(), socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}))
}

func TestLateAbortAfterAHalfCloseIsForwarded(t *testing.T) {
	t.Parallel()
	for isLocal, size := range map[bool]int{true: 2 * tuning.InitialReaderWindow, false: 100} {
		if !runLateReset(t, isLocal, size, abortPeer) {
			t.Errorf("isLocal %v: an abort after %d bytes closed the stream, expected a reset", isLocal, size)
		}
	}
}

func TestResetThatAnswersAKeepaliveIsForwardedAsAClose(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	if runLateReset(t, true, 100, expirePeer) {
		t.Error("the expiry of a closed socket reset the stream, expected a close")
	}
}

// The expiry of a closed socket can be the same packet, and forwarding it would cut a reader that is behind.
func TestLateResetAfterALargeResponseIsForwardedAsAClose(t *testing.T) {
	t.Parallel()
	if runLateReset(t, false, 2*tuning.InitialReaderWindow, abortPeer) {
		t.Error("the destination's late reset aborted the stream, expected a close")
	}
}
