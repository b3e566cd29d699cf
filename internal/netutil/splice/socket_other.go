//go:build !linux && !darwin

package splice

import (
	"context"
	"io"
	"net"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// resetDelay follows the last acknowledgement. Windows discards received bytes on a
	// reset, so the application needs this time to read them.
	resetDelay            = 500 * time.Millisecond
	sendQueuePollInterval = 100 * time.Millisecond
)

// copyFromSocket copies until EOF. It keeps its buffer while it waits, so idle sockets would use up a budget.
func copyFromSocket(destination io.Writer, socket *net.TCPConn, _ *CopyBudget) error {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	_, err := io.CopyBuffer(destination, struct{ io.Reader }{socket}, buffer[:])
	return err
}

func isConnected(socket *net.TCPConn) bool { return TakeSocketError(socket) == nil }

// isResetBeforeFIN is false after every EOF here, because a reset fails all later reads.
func isResetBeforeFIN(error) bool { return false }

func waitUntilSent(ctx context.Context, socket *net.TCPConn) bool {
	for countQueuedBytes(socket) > 0 {
		if backoff.Sleep(ctx, sendQueuePollInterval) != nil {
			return false
		}
	}
	return backoff.Sleep(ctx, resetDelay) == nil
}
