package tuning

import (
	"net"
	"syscall"
	"time"
)

const (
	// InitialBufferSize gives a window of about initialWindow.
	InitialBufferSize = 72 << 10
	initialWindow     = 45 << 10
	// minBufferSize replaces it while the spools lack headroom. Its window is about minWindow,
	// with which an origin's send buffer stays as small as over direct TCP.
	minBufferSize = 36 << 10
	minWindow     = 22 << 10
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
type ReceiveLimiter struct {
	*net.TCPConn
	getRoundTrip  func(*net.TCPConn) time.Duration
	getPeerReader func() (level int, capacity float64)
	share         *SpoolShare
	// isEnabled is false if the system cannot unlock a buffer.
	isEnabled bool
	// restoredSize is set before each read, which undoes growth for overhead. It is 0 once window has grown.
	restoredSize, window int
	// windowDuration is the last measured round trip plus readLatency.
	windowDuration time.Duration
	burst          burstMeter
	recent         decayingSum
}

// NewReceiveLimiter gives socket a small buffer. getPeerReader returns the application's reader level, and the
// capacity of its link in bytes per second or 0. The window follows that level only while share has headroom.
func NewReceiveLimiter(socket *net.TCPConn, getPeerReader func() (level int, capacity float64), share *SpoolShare) *ReceiveLimiter {
	size, window := InitialBufferSize, initialWindow
	if !share.hasHeadroom() {
		size, window = minBufferSize, minWindow
	}
	size = limitReceiveBuffer(socket, size)
	return &ReceiveLimiter{
		TCPConn: socket, getRoundTrip: getRoundTrip, getPeerReader: getPeerReader, share: share,
		isEnabled: size > 0, restoredSize: size, window: window,
	}
}

// GetWindow returns the largest receive window so far, or 0 if it is not limited.
func (l *ReceiveLimiter) GetWindow() int {
	if !l.isEnabled {
		return 0
	}
	return l.window
}

// SyscallConn implements syscall.Conn.
func (l *ReceiveLimiter) SyscallConn() (syscall.RawConn, error) {
	rawSocket, err := l.TCPConn.SyscallConn()
	if err != nil || !l.isEnabled {
		return rawSocket, err
	}
	return lockingRawConn{rawSocket, func(descriptor uintptr) { lockReceiveBuffer(descriptor, l.restoredSize) }}, nil
}

// RecordRead counts a read of size bytes for the stream, and grows the window if that limits the stream.
func (l *ReceiveLimiter) RecordRead(now time.Time, size int) {
	if !l.isEnabled {
		return
	}
	ratePeriod := max(l.windowDuration, minRatePeriod)
	l.recent.addBytes(now, size, ratePeriod)
	l.burst.addBytes(now, size)
	if rampGain*l.recent.byteCount > float64(l.window) {
		l.followReader(ratePeriod)
	}
	if duration := now.Sub(l.burst.startTime); l.burst.isFast() && duration >= l.windowDuration {
		l.windowDuration = l.getRoundTrip(l.TCPConn) + readLatency
		rate := float64(l.burst.byteCount) / max(duration, l.windowDuration).Seconds()
		l.growWindow(int(sustainedGain * rate * l.windowDuration.Seconds()))
		l.burst.startBurst(now)
	}
}

// followReader grows the window in every round trip, as far as the application's own TCP has made room.
func (l *ReceiveLimiter) followReader(ratePeriod time.Duration) {
	nextStep := l.window + l.window/growthStepDivisor
	getRampWindow := func() int {
		return int(rampGain * l.recent.byteCount * l.windowDuration.Seconds() / max(ratePeriod, l.windowDuration).Seconds())
	}
	if l.windowDuration > 0 && getRampWindow() < nextStep {
		return
	}
	level, capacity := l.getPeerReader()
	if level == 0 || !l.share.hasHeadroom() {
		return
	}
	if l.windowDuration == 0 {
		l.windowDuration = l.getRoundTrip(l.TCPConn) + readLatency
	}
	window := min(getRampWindow(), levelGain*getLevelBytes(level))
	if capacity > 0 {
		window = min(window, int(capacityGain*capacity*l.windowDuration.Seconds()))
	}
	if window >= nextStep {
		l.growWindow(window)
	}
}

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
	lockBuffer func(descriptor uintptr)
}

func (c lockingRawConn) Read(read func(descriptor uintptr) bool) error {
	// Control fails only on a closed socket, as Read then does.
	_ = c.Control(c.lockBuffer)
	err := c.RawConn.Read(read)
	_ = c.Control(unlockReceiveBuffer)
	return err
}
