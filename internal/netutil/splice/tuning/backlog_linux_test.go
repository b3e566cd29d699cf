package tuning

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// blockedExit is a ReceiveLimiter and a Spool on a real socket, with a virtual clock and a stream that is always full.
type blockedExit struct {
	limiter *ReceiveLimiter
	spool   *Spool
	now     time.Time
}

func newBlockedExit(t *testing.T, socket *net.TCPConn, budgetBytes int64) *blockedExit {
	budget, _ := newTestBudget(budgetBytes)
	account := budget.NewShare().NewAccount()
	limiter := NewReceiveLimiter(socket, func() (int, float64) { return 0, 0 }, account)
	rawSocket, err := limiter.SyscallConn()
	require.NoError(t, err)
	readSocket := func(buffer []byte) (size int, err error) {
		require.NoError(t, rawSocket.Read(func(descriptor uintptr) bool {
			size, err = unix.Read(int(descriptor), buffer)
			return true
		}))
		if errors.Is(err, unix.EAGAIN) {
			return 0, eventloop.ErrWouldBlock
		}
		return size, err
	}
	return &blockedExit{limiter, NewSpool(account, readSocket, func(int) bool { return false }), time.Now()}
}

func (e *blockedExit) fillSpool() {
	e.now = e.now.Add(backlogCheckInterval)
	e.spool.Fill(e.now, e.limiter.CheckBacklog(e.now))
}

func (e *blockedExit) countSocketMemory() (size int) {
	batch.ControlSocket(e.limiter.TCPConn, func(descriptor int) { size = countReceiveMemory(uintptr(descriptor)) })
	return size
}

// Each segment is acknowledged alone, and Linux then rounds the window up to 128 bytes for ever.
func TestSegmentsBelowTheWindowScaleTakeBoundedMemory(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	const segmentSize, maxSocketBytes = 120, 512 << 10
	for name, test := range map[string]struct {
		budgetBytes        int64
		minBytes, maxBytes int
	}{
		"with spool memory": {1 << 30, maxOverflowBytes, 3 * maxOverflowBytes},
		"without":           {0, 0, maxSocketBytes},
	} {
		origin, socket := connectSockets(t, func(_, _ string, rawSocket syscall.RawConn) error {
			return errors.Join(sockopt.Apply(rawSocket, LimitWindowScale), sockopt.Apply(rawSocket, setEthernetSegmentSize))
		})
		// BBR would pace the segments.
		batch.ControlSocket(origin, func(descriptor int) {
			require.NoError(t, unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
		})
		require.NoError(t, origin.SetDeadline(time.Now().Add(time.Minute)))
		exit, total := newBlockedExit(t, socket, test.budgetBytes), 0
		for ; !exit.limiter.isLocked; total += segmentSize {
			if size := exit.countSocketMemory(); size > maxSocketBytes || total > test.maxBytes {
				t.Fatalf("%s: the socket holds %d bytes after %d, expected at most %d and %d", name, size, total, maxSocketBytes, test.maxBytes)
			}
			_, err := origin.Write(make([]byte, segmentSize))
			require.NoError(t, err)
			// This byte carries the acknowledgement, which Linux would delay for 40 ms.
			_, err = socket.Write(make([]byte, 1))
			require.NoError(t, err)
			_, err = origin.Read(make([]byte, 1))
			require.NoError(t, err)
			exit.fillSpool()
		}
		if total < test.minBytes || !isReceiveBufferLocked(t, socket) {
			t.Errorf("%s: the buffer is locked after %d bytes: %v; expected a lock after at least %d", name, total, isReceiveBufferLocked(t, socket), test.minBytes)
		}
		for total > 0 {
			size, err := exit.spool.Read(make([]byte, bufferSize))
			if total -= size; !errors.Is(err, eventloop.ErrWouldBlock) {
				require.NoError(t, err)
			}
		}
		if isReceiveBufferLocked(t, socket) {
			t.Errorf("%s: the buffer is still locked after it was read", name)
		}
	}
}
