package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

// A busy front's kernel acknowledges a SYN, a ClientHello or a request at once, and a blocked front's does not.
// So silence at that level justifies dialing several fronts, and a slow reply does not. journal/blocked-fronts.md has the measurements.

const (
	// minAcknowledgementTimeout covers the loss probes on a short link, and TCP's first retransmission.
	minAcknowledgementTimeout = 400 * time.Millisecond
	// helloSendDuration is that of a ClientHello's first segment at 24 kbit/s. The round trip of a SYN does not include it.
	helloSendDuration = 500 * time.Millisecond
	// Beyond silenceBurst, one silent connection counts in each silenceInterval. A lasting fault is left to the slower
	// timeouts of PINGs and replies, so that it causes few handshakes.
	silenceBurst, silenceInterval = 3, 30 * time.Second
	// silencePollInterval is the resolution of these timeouts. The kernel has no event for them.
	silencePollInterval = 25 * time.Millisecond
)

// monitoredSocket knows for how long the peer's kernel has acknowledged nothing. Only Linux shows that.
type monitoredSocket struct {
	net.Conn
	readCounters func(net.Conn) (tcpinfo.Counters, bool)
	// hasDeliveredNothing is set by Close if the peer is known to have acknowledged only the SYN.
	hasDeliveredNothing atomic.Bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// awaited is the oldest write that is known to be unacknowledged, or else last.
	awaited, last socketWrite
}

// socketWrite is acknowledged once tcpinfo.Counters.AcknowledgedBytes reaches endOffset.
type socketWrite struct {
	time      time.Time
	endOffset uint64
}

func (w socketWrite) isAcknowledged(counters tcpinfo.Counters) bool {
	return w.time.IsZero() || counters.IsAcknowledged || counters.AcknowledgedBytes >= w.endOffset
}

func (s *monitoredSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	counters, _ := s.readCounters(s.Conn)
	current := socketWrite{time.Now(), max(s.last.endOffset, counters.AcknowledgedBytes) + uint64(len(data))}
	if s.last.isAcknowledged(counters) {
		s.awaited = current
	} else if s.awaited.isAcknowledged(counters) {
		s.awaited = s.last
	}
	s.last = current
	s.mutex.Unlock()
	return s.Conn.Write(data)
}

func (s *monitoredSocket) Close() error {
	if counters, isKnown := s.readCounters(s.Conn); isKnown {
		s.hasDeliveredNothing.Store(counters.DeliveredCount <= 1)
	}
	return s.Conn.Close()
}

// measureSilence returns for how long a write has been unacknowledged, but under a round trip more than the time since anything
// arrived. roundTrip is the kernel's estimate. Unlike a PING's, that includes no retransmission and no delay of a busy front.
func (s *monitoredSocket) measureSilence() (silence, roundTrip time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counters, _ := s.readCounters(s.Conn)
	if s.awaited.isAcknowledged(counters) {
		s.awaited = s.last
	}
	if !s.awaited.isAcknowledged(counters) {
		silence = min(time.Since(s.awaited.time), min(counters.AckSilence, counters.Silence)+counters.RoundTrip*7/8)
	}
	return silence, counters.RoundTrip
}

func (s *monitoredSocket) isHelloOverdue() bool {
	silence, roundTrip := s.measureSilence()
	return silence >= roundTrip+max(roundTrip, helloSendDuration)
}

// isOverdue is true whenever checkSilence would send a PING or report a silence.
func (c *connection) isOverdue() bool {
	silence, roundTrip := c.monitor.measureSilence()
	return silence >= max(minAcknowledgementTimeout/2, roundTrip)
}

// isResponsive is isAvailable for a connection that has not been found silent, or has recovered since.
func (c *connection) isResponsive() bool {
	c.silenceMutex.Lock()
	wasSilent := c.isSilent
	c.silenceMutex.Unlock()
	return c.isAvailable() && (!wasSilent || !c.isOverdue())
}

// checkSilence reports whether the front's kernel has stopped acknowledging. Halfway to that timeout it sends
// one PING, whose acknowledgement tells the loss of one packet from a block. TCP's own probe would come too late.
func (c *connection) checkSilence() bool {
	silence, roundTrip := c.monitor.measureSilence()
	timeout := max(minAcknowledgementTimeout, roundTrip*9/4)
	if c.isRecent() {
		timeout = max(timeout, min(c.handshakeDuration, roundTrip+helloSendDuration)) // The kernel has not yet measured a narrow uplink.
	}
	c.silenceMutex.Lock()
	defer c.silenceMutex.Unlock()
	if silence >= timeout/2 && c.http2 != nil && time.Since(c.probeTime) > silence+timeout && c.allowPing() {
		c.probeTime = time.Now()
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
			defer cancel()
			_ = c.http2.Ping(ctx) // Only its acknowledgement matters.
		}()
	}
	if silence >= timeout && time.Since(c.openTime)-silence < maxUncheckedIdleDuration {
		c.transport.stallTime.Store(new(time.Now()))
	}
	c.isSilent = silence >= timeout && (c.isSilent || !c.transport.options.IsThrottled() && c.transport.silenceLimiter.Allow())
	return c.isSilent
}

// waitUntil returns true once condition does, or false when ctx ends.
func waitUntil(ctx context.Context, condition func() bool) bool {
	for ctx.Err() == nil {
		if condition() {
			return true
		}
		_ = backoff.Sleep(ctx, silencePollInterval)
	}
	return false
}

// watchDialStage calls onStalled, which may be nil, if isOverdue becomes true before stop is called.
func watchDialStage(onStalled func(recoveryCheck), isOverdue func() bool, newRecoveryCheck func() recoveryCheck) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	if onStalled != nil {
		go func() {
			if waitUntil(ctx, isOverdue) {
				onStalled(newRecoveryCheck())
			}
		}()
	}
	return cancel
}

// getSYNTimeout returns the time after which only a block, a loss or an outage explains an unanswered SYN.
func (t *Transport) getSYNTimeout() time.Duration {
	if roundTrip := t.GetRoundTrip(); roundTrip > 0 {
		return max(minBackupDialDelay, roundTrip*3/2)
	}
	if roundTrip := t.options.GetOtherRoundTrip(); roundTrip > 0 {
		return max(minAcknowledgementTimeout, 2*roundTrip) // That server may be nearer than any front.
	}
	return connectStagger
}

// watchAcknowledgements reports each start and end of a silence of conn, until ctx ends.
func watchAcknowledgements(ctx context.Context, conn *connection, report func(event)) {
	for waitUntil(ctx, conn.checkSilence) {
		report(event{kind: eventUnacknowledged, connection: conn})
		if !waitUntil(ctx, func() bool { return !conn.checkSilence() }) || conn.isClosed() {
			return
		}
		report(event{kind: eventConfirmed})
	}
}

// HasStalledSince reports whether a connection has fallen silent just after its handshake since startTime, and no other has shown that it works.
func (t *Transport) HasStalledSince(startTime time.Time) bool {
	isWorking := func(c *connection) bool {
		silence, _ := c.monitor.measureSilence()
		return !c.isRecent() && silence < minAcknowledgementTimeout
	}
	stallTime := t.stallTime.Load()
	return stallTime != nil && stallTime.After(startTime) && !slices.ContainsFunc(t.getFronts(), func(f *front) bool { return f.hasConnectionThat(isWorking) })
}
