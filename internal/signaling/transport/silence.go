package transport

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/signaling"
)

// A busy front's kernel acknowledges a SYN, a ClientHello or a request at once, and a blocked front's does not.
// So silence at that level justifies dialing several fronts, and a slow reply does not. journal/blocked-fronts.md has the measurements.

const (
	// minAcknowledgementTimeout covers the loss probes on a short link, and TCP's first retransmission.
	minAcknowledgementTimeout = 400 * time.Millisecond
	// helloSendDuration is that of a ClientHello's first segment at 24 kbit/s. The round trip of a SYN does not include it.
	helloSendDuration = 500 * time.Millisecond
	// silencePollInterval is the resolution of these timeouts. The kernel has no event for them.
	silencePollInterval = 25 * time.Millisecond
)

// monitoredSocket knows for how long the peer's kernel has acknowledged nothing. Only Linux shows that.
type monitoredSocket struct {
	net.Conn
	readCounters func(net.Conn) (tcpinfo.Counters, bool)
	// flightStartTime is that of the last write that found all earlier bytes acknowledged, or nil.
	flightStartTime atomic.Pointer[time.Time]
}

func (s *monitoredSocket) Write(data []byte) (int, error) {
	if counters, _ := s.readCounters(s.Conn); counters.IsAcknowledged || s.flightStartTime.Load() == nil {
		s.flightStartTime.Store(new(time.Now()))
	}
	return s.Conn.Write(data)
}

// isSilent reports whether bytes have been in flight, and nothing has arrived, for minTimeout and two round trips.
func (s *monitoredSocket) isSilent(roundTrip *roundTripEstimate, minTimeout time.Duration) bool {
	counters, _ := s.readCounters(s.Conn)
	startTime := s.flightStartTime.Load()
	timeout := max(roundTrip.scaleTimeout(minTimeout, 2), 2*counters.RoundTrip, roundTrip.getLateAnswerDelay())
	return startTime != nil && !counters.IsAcknowledged && min(time.Since(*startTime), counters.AckSilence, counters.Silence) >= timeout
}

func (t *Transport) isConnectionSilent(conn *connection) bool {
	return conn.monitor.isSilent(&t.roundTrip, minAcknowledgementTimeout)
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
func watchDialStage(onStalled func(), isOverdue func() bool) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	if onStalled != nil {
		go func() {
			if waitUntil(ctx, isOverdue) {
				onStalled()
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
func (t *Transport) watchAcknowledgements(ctx context.Context, conn *connection, report func(event)) {
	for waitUntil(ctx, func() bool { return t.isConnectionSilent(conn) }) {
		report(event{kind: eventUnacknowledged, connection: conn})
		if !waitUntil(ctx, func() bool { return !t.isConnectionSilent(conn) }) || conn.isClosed() {
			return
		}
		report(event{kind: eventConfirmed})
	}
}

// WatchStandby moves the standby to another front whenever its connection falls silent, until ctx ends. It sends
// nothing before that. A silence costs several handshakes, so call it only during an attempt for a stalled user.
func (t *Transport) WatchStandby(ctx context.Context) { t.watchStandby(ctx, ctx) }

// watchStandby starts no move after watchContext has ended, and ends a move with ctx.
func (t *Transport) watchStandby(ctx, watchContext context.Context) {
	var silent *front
	for waitUntil(watchContext, func() bool {
		silent = t.standbyFront.Load()
		return silent != nil && silent.hasConnectionThat(t.isConnectionSilent) && t.isMovingStandby.CompareAndSwap(false, true)
	}) {
		others := slices.DeleteFunc(t.getFronts(), func(other *front) bool { return other == silent })
		_ = t.runExchange(ctx, append([]*front{silent}, others...), &message{Request: signaling.Request{IsUrgent: true}, isPreconnect: true}) // It logs each failure.
		t.isMovingStandby.Store(false)
		_ = backoff.Sleep(watchContext, minAcknowledgementTimeout)
	}
}
