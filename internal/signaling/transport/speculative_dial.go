package transport

import (
	"context"
	"time"
)

// A narrow link's queue causes the same silence as a block, and three further ClientHellos would fill it for seconds.
// That queue keeps the order of packets, so the silence ends before the SYN of a speculative dial is answered.

// recoveryCheck reports whether a silent front has acknowledged something since. A nil one never does.
type recoveryCheck func() bool

func (check recoveryCheck) hasRecovered() bool { return check != nil && check() }

func (s *monitoredSocket) newRecoveryCheck() recoveryCheck {
	before, _ := s.readCounters(s.Conn)
	return func() bool {
		current, _ := s.readCounters(s.Conn)
		return current.AcknowledgedBytes > before.AcknowledgedBytes
	}
}

func (f *front) hasDialRecovered(dial *pendingDial) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return dial.ownRecovery.hasRecovered()
}

// delaySpeculativeHello returns at once unless the silence that caused the pending dial has ended.
// That dial then continues only if a request waits for it for a further stagger, or needs it in its turn.
func (f *front) delaySpeculativeHello(ctx context.Context) error {
	f.mutex.Lock()
	dial, startTime := f.pendingDial, time.Now()
	f.mutex.Unlock()
	if dial == nil || !dial.causeRecovery.hasRecovered() {
		return nil
	}
	waitUntil(ctx, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		waitDuration := min(time.Since(startTime), time.Since(dial.waitStartTime))
		return !dial.isSpeculative || dial.activeWaiterCount > 0 && waitDuration >= f.transport.roundTrip.getConnectStagger()
	})
	return ctx.Err()
}
