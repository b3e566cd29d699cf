package tuning

import (
	"net"
	"syscall"
	"time"
)

const (
	// InitialBufferSize gives about minWindow, with which an origin's send buffer stays as small as over direct TCP.
	InitialBufferSize = 36 << 10
	minWindow         = 22 << 10
	// burstBufferSize gives about burstWindow, which carries a slow start until the first reader level arrives.
	burstBufferSize = 72 << 10
	burstWindow     = 45 << 10
	// A window of 1/safeWindowDivisor of what the application has read gives the origin the send buffer of direct TCP.
	safeWindowDivisor = 3
	// IdleCheckInterval is how long a reservation outlasts the response that needed it.
	IdleCheckInterval = time.Second
	// sustainedGain is the window in bandwidth-delay products, so a window that limits the rate doubles.
	sustainedGain = 2
	// readLatency is added to the round trip for the scheduling delay of the reader.
	readLatency = 5 * time.Millisecond
	// rampGain replaces sustainedGain while the reader level bounds the window.
	rampGain = 4
	// levelGain bounds that window in multiples of getLevelBytes. The level lags by a round trip of the tunnel.
	levelGain = 2
	// capacityGain bounds it in bandwidth-delay products of the client's link, as direct TCP's would be.
	capacityGain = 1.25
	// It grows by at least 1/growthStepDivisor, which bounds the number of system calls.
	growthStepDivisor = 8
	// minRatePeriod keeps a burst from a near origin into the session's buffers from counting as the reader's rate.
	minRatePeriod = 100 * time.Millisecond
)

// ReceiveLimiter sizes the receive buffer of a destination's socket, which Linux would size by the largest
// burst of reads. The socket must be read through SyscallConn, without blocking. It is not safe for concurrent use.
//
// Up to safeWindow, a reader that direct TCP serves needs no spool. The window exceeds that only
// after the spool of the slowest such reader has been reserved, at the client or else at the node.
type ReceiveLimiter struct {
	*net.TCPConn
	getRoundTrip  func(*net.TCPConn) time.Duration
	getPeerReader func() (level int, capacity float64)
	account       *SpoolAccount
	// isEnabled is false if the system cannot unlock a buffer.
	isEnabled bool
	// restoredSize is set before each read, which undoes growth for overhead. It is 0 once window has grown.
	initialSize, restoredSize int
	window, safeWindow        int
	// windowDuration is the last measured round trip plus readLatency.
	windowDuration time.Duration
	burst          burstMeter
	recent         decayingSum
	// busyTime is when the origin last sent half of minWindow in a round trip.
	busyTime time.Time
	// backlog, isOverMargin and hasLoss were measured at backlogCheckTime.
	backlog               Backlog
	isOverMargin, hasLoss bool
	backlogCheckTime      time.Time
	// isLocked is set while the buffer stays locked between reads.
	isLocked bool
}

// NewReceiveLimiter gives socket a small buffer. getPeerReader returns the application's reader level, and the
// capacity of its link in bytes per second or 0. account is also that of the socket's Spool.
func NewReceiveLimiter(socket *net.TCPConn, getPeerReader func() (level int, capacity float64), account *SpoolAccount) *ReceiveLimiter {
	size := limitReceiveBuffer(socket, InitialBufferSize)
	return &ReceiveLimiter{
		TCPConn: socket, getRoundTrip: getRoundTrip, getPeerReader: getPeerReader, account: account,
		isEnabled: size > 0, initialSize: size, restoredSize: size, window: minWindow, safeWindow: minWindow,
	}
}

// SyscallConn implements syscall.Conn.
func (l *ReceiveLimiter) SyscallConn() (syscall.RawConn, error) {
	rawSocket, err := l.TCPConn.SyscallConn()
	if err != nil || !l.isEnabled {
		return rawSocket, err
	}
	locking := &lockingRawConn{RawConn: rawSocket}
	locking.readLocked = func(descriptor uintptr) bool {
		lockReceiveBuffer(descriptor, l.restoredSize)
		defer l.unlockAfterRead(descriptor)
		return locking.read(descriptor)
	}
	return locking, nil
}

// RecordRead counts a read of size bytes for the stream, and grows the window if that limits the stream.
func (l *ReceiveLimiter) RecordRead(now time.Time, size int) {
	if !l.isEnabled {
		return
	}
	ratePeriod := max(l.windowDuration, minRatePeriod)
	l.recent.addBytes(now, size, ratePeriod)
	l.burst.addBytes(now, size)
	if rampGain*l.recent.byteCount >= burstWindow {
		l.busyTime = now
	}
	if l.HasReservation() || rampGain*l.recent.byteCount > float64(l.window) {
		l.followReader(ratePeriod)
	}
	if duration := now.Sub(l.burst.startTime); l.burst.isFast() && duration >= l.windowDuration {
		l.windowDuration = l.getRoundTrip(l.TCPConn) + readLatency
		rate := float64(l.burst.byteCount) / max(duration, l.windowDuration).Seconds()
		l.growWindow(int(sustainedGain * rate * l.windowDuration.Seconds()))
		l.raiseSafeWindow(l.window)
		l.burst.startBurst(now)
	}
}

// followReader grows the window in every round trip, as far as the application's own TCP has made room.
func (l *ReceiveLimiter) followReader(ratePeriod time.Duration) {
	if l.windowDuration == 0 {
		l.windowDuration = l.getRoundTrip(l.TCPConn) + readLatency
	}
	nextStep := l.window + l.window/growthStepDivisor
	window := int(rampGain * l.recent.byteCount * l.windowDuration.Seconds() / max(ratePeriod, l.windowDuration).Seconds())
	if window < nextStep && !l.HasReservation() {
		return
	}
	level, capacity := l.getPeerReader()
	if level == 0 {
		l.admitBurst(window, capacity)
		return
	}
	l.raiseSafeWindow((getLevelBytes(level) - InitialReaderWindow) / safeWindowDivisor)
	window = min(window, levelGain*getLevelBytes(level))
	if capacity > 0 {
		window = min(window, max(burstWindow, int(capacityGain*capacity*l.windowDuration.Seconds())))
	}
	for window >= nextStep && !l.reserveSpool(window, capacity) {
		window = max(window/2, l.safeWindow)
	}
	if window >= nextStep {
		l.growWindow(window)
	}
}

// admitBurst grows the window to burstWindow if rampWindow reaches that. CheckIdleOrigin undoes it.
func (l *ReceiveLimiter) admitBurst(rampWindow int, capacity float64) {
	if l.window == minWindow && rampWindow >= burstWindow && l.reserveSpool(burstWindow, capacity) {
		l.growWindow(burstWindow)
		l.restoredSize = max(burstBufferSize, l.initialSize)
	}
}

func (l *ReceiveLimiter) reserveSpool(window int, capacity float64) bool {
	size := l.getReservationBytes(window)
	return l.account.reserveAtPeer(size, capacity) || l.account.reserveBytes(size)
}

func (l *ReceiveLimiter) getReservationBytes(window int) int64 {
	return getSpoolBytes(getWakeBytes(window), getWakeBytes(l.safeWindow))
}

func (l *ReceiveLimiter) raiseSafeWindow(window int) {
	l.safeWindow = max(l.safeWindow, window)
	l.account.limitReservation(l.getReservationBytes(l.window))
}

// CheckIdleOrigin runs when the socket is empty and the stream has had room. It frees the reservation of an
// origin that no longer fills its window. While HasReservation, it must run again within IdleCheckInterval.
func (l *ReceiveLimiter) CheckIdleOrigin(now time.Time) {
	if now.Sub(l.busyTime) < IdleCheckInterval {
		return
	}
	if l.restoredSize > 0 {
		l.window, l.restoredSize = minWindow, l.initialSize
	}
	// The application has read a whole response at this rate, which grows the buffers of direct TCP too.
	l.raiseSafeWindow(l.window)
}

// HasReservation reports whether CheckIdleOrigin has anything to free.
func (l *ReceiveLimiter) HasReservation() bool { return l.account.hasReservation() }

func (l *ReceiveLimiter) growWindow(window int) {
	if window > l.window {
		l.window, l.restoredSize = window, 0
		growReceiveWindow(l.TCPConn, window)
	}
}

// lockingRawConn locks the receive buffer during a read, which is when Linux tunes it. At other times it
// must be unlocked: if the overhead of segments overflows a locked buffer, Linux drops them although they
// are inside the window, and their sender backs off exponentially.
type lockingRawConn struct {
	syscall.RawConn
	// readLocked wraps read, which is the argument of the current Read. A closure would allocate each time.
	read, readLocked func(descriptor uintptr) bool
}

func (c *lockingRawConn) Read(read func(descriptor uintptr) bool) error {
	c.read = read
	return c.RawConn.Read(c.readLocked)
}
