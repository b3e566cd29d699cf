package tuning

import (
	"time"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

// journal/bugs/lossy-and-near-origins-cut-slow-readers.md and shrunk-window-causes-backoff.md have the measurements.
const (
	// backlogCheckInterval bounds the system calls of a fast stream.
	backlogCheckInterval = 10 * time.Millisecond
	// A socket's memory is expected within bufferWindowCount windows. Beyond that Linux has enlarged
	// the buffer between two reads: for out-of-order segments, or for the overhead of small ones.
	bufferWindowCount = 2
	// excessGain is what the exit must read for each byte of backlog beyond the window: that byte, which
	// opens no window, and the share of the origin's send buffer that the larger flight has added.
	excessGain = 2
	// BBR adds up to a millisecond of its rate to its congestion window several times, and one window in a short round
	// trip is a high rate. That adds up to nearWakeBytes within nearRoundTrip, and little beyond farRoundTrip.
	nearRoundTrip = 400 * time.Microsecond
	farRoundTrip  = 10 * time.Millisecond
	nearWakeBytes = maxWakeBytes - minWakeBytes
	// A socket's memory above overflowWindowCount windows plus overflowMargin moves to the spool.
	// If two checks in a row find a further overflowMargin, the buffer is locked, and the kernel drops segments.
	overflowWindowCount = 4
	overflowMargin      = 192 << 10
	// After a loss Linux opens the window to over twice the most that was read in a round trip. lossMargin covers that
	// for the reads of a spool's period. Moving such a backlog to the spool at once would double the next one.
	lossMargin = 768 << 10
)

// Backlog describes a socket that is not being read.
type Backlog struct {
	window int
	// excessBytes is the most by which the unread bytes have exceeded the window.
	excessBytes int
	// overflowBytes is the socket's memory above its limit.
	overflowBytes int
	// nearBytes is from getNearBytes.
	nearBytes int
}

// getWakeBytes returns how much the exit must read to wake the origin's writer.
func (b Backlog) getWakeBytes() int {
	return min(getWakeBytes(b.window)+b.nearBytes+excessGain*b.excessBytes, maxWakeBytes)
}

// getNearBytes returns what the origin's round trip adds to getWakeBytes.
func getNearBytes(roundTrip time.Duration) int {
	if roundTrip > farRoundTrip {
		return 0
	}
	return int(nearWakeBytes * nearRoundTrip / max(roundTrip, nearRoundTrip))
}

// CheckBacklog runs whenever input arrives that the stream cannot take. It bounds the socket's memory,
// which Linux does not: segments below the unit of the window scale never close the window.
func (l *ReceiveLimiter) CheckBacklog(now time.Time) Backlog {
	if !l.isEnabled {
		return Backlog{window: maxWakeBytes} // The first burst lets the system open a window of any size.
	}
	l.backlog.window, l.backlog.overflowBytes = l.window, 0
	if now.Sub(l.backlogCheckTime) < backlogCheckInterval {
		return l.backlog
	}
	if l.backlogCheckTime.IsZero() {
		l.backlog.nearBytes = getNearBytes(getMinRoundTrip(l.TCPConn))
	}
	l.backlogCheckTime = now
	batch.ControlSocket(l.TCPConn, func(descriptor int) { l.measureBacklog(uintptr(descriptor)) })
	return l.backlog
}

func (l *ReceiveLimiter) measureBacklog(descriptor uintptr) {
	memoryBytes := countReceiveMemory(descriptor)
	wasOverMargin := l.isOverMargin
	if l.isOverMargin = false; memoryBytes <= bufferWindowCount*l.window {
		return
	}
	l.hasLoss = l.hasLoss || hasReceivedOutOfOrder(descriptor)
	l.backlog.excessBytes = max(l.backlog.excessBytes, countUnreadBytes(descriptor)-l.window)
	l.backlog.overflowBytes = max(memoryBytes-l.getOverflowLimit(), 0)
	l.isOverMargin = l.backlog.overflowBytes > overflowMargin
	if wasOverMargin && l.isOverMargin && !l.isLocked {
		l.isLocked = true
		lockReceiveBuffer(descriptor, 0)
	}
}

func (l *ReceiveLimiter) getOverflowLimit() int {
	limit := overflowWindowCount*l.window + overflowMargin
	if l.hasLoss {
		limit += lossMargin
	}
	return limit
}

// unlockAfterRead keeps the lock of CheckBacklog until reads have removed the overflow.
func (l *ReceiveLimiter) unlockAfterRead(descriptor uintptr) {
	if l.isLocked = l.isLocked && countReceiveMemory(descriptor) > l.getOverflowLimit(); !l.isLocked {
		unlockReceiveBuffer(descriptor)
	}
}

// LockBuffer bounds the memory of a socket whose further input is discarded, which bypasses the limiter.
func (l *ReceiveLimiter) LockBuffer() {
	if l.isEnabled {
		batch.ControlSocket(l.TCPConn, func(descriptor int) { lockReceiveBuffer(uintptr(descriptor), l.getOverflowLimit()) })
	}
}
