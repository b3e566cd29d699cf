package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// standbyWatchDuration covers the opening of a standby, or its takeover until a new relay works.
const standbyWatchDuration = 4 * time.Second

// standbyWatch moves a session's only path to another front as soon as its own is silent. A filter may pass an offer and stop
// the data after it. The watch follows only an attempt of the client's policy, whose recovery budget therefore covers its dials.
type standbyWatch struct {
	// mutex guards the fields below.
	mutex   sync.Mutex
	endTime time.Time
	// cancel is nil unless runStandbyWatch is running.
	cancel context.CancelFunc
}

// extendStandbyWatch has the watch run for standbyWatchDuration from now.
func (t *Transport) extendStandbyWatch() {
	w := &t.standbyWatch
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.endTime = time.Now().Add(standbyWatchDuration); w.cancel == nil {
		var ctx context.Context
		ctx, w.cancel = context.WithCancel(t.lifetime)
		go t.runStandbyWatch(ctx)
	}
}

// stopIfExpired returns true if the watch of ctx has ended.
func (w *standbyWatch) stopIfExpired(ctx context.Context, now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if ctx.Err() == nil && w.cancel != nil && !now.Before(w.endTime) {
		w.cancel()
		w.cancel = nil
	}
	return ctx.Err() != nil
}

func (w *standbyWatch) stop() {
	w.stopIfExpired(context.Background(), time.Now().Add(standbyWatchDuration))
}

func (t *Transport) runStandbyWatch(ctx context.Context) {
	var watched *standbyFront
	for waitUntil(ctx, func() bool {
		watched = t.standbyFront.Load()
		return !t.standbyWatch.stopIfExpired(ctx, time.Now()) && watched != nil && watched.isSilent()
	}) {
		others := slices.DeleteFunc(t.getFronts(), func(other *front) bool { return other == watched.front })
		request := &message{Request: signaling.Request{IsUrgent: true}, isPreconnect: true}
		if t.runExchange(ctx, append([]*front{watched.front}, others...), request) != nil {
			t.standbyWatch.stop() // The policy decides when to try again.
		}
	}
}

// isSilent reports whether s is open, its session has no relay, and its connection or its dial gets no acknowledgement.
func (s *standbyFront) isSilent() bool {
	if s.ctx.Err() != nil {
		return false
	}
	if !s.front.hasConnection() {
		return s.front.hasStalledDial() && !s.request.IsPrecaution()
	}
	// IsPrecaution reads the whole session's state, so it is not called at each poll.
	return s.front.hasConnectionThat((*connection).isOverdue) && !s.request.IsPrecaution() &&
		s.front.hasConnectionThat(func(c *connection) bool { return c.isAvailable() && c.checkSilence() })
}

// abandonFront moves the standby and later requests from target, which is silent while another front answers.
// silent is its connection, or nil for a dial. That stays open, and is used again if it answers a PING.
func (t *Transport) abandonFront(target *front, silent *connection) {
	if silent != nil && silent.isPingLate.CompareAndSwap(false, true) {
		go silent.checkLiveness(t.lifetime, &t.roundTrip)
	}
	if watched := t.standbyFront.Load(); watched != nil && watched.front == target && watched.ctx.Err() == nil && !target.hasConnection() {
		t.options.Logger.Debug("front_abandoned", "front", t.getFrontNumber(target))
		watched.isAbandoned.Store(true)
		watched.cancel()
	}
}
