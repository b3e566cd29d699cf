package bridge

import (
	"context"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// drainPollInterval is how soon a drained node notices that it is empty.
	drainPollInterval = 50 * time.Millisecond
	// resetTimeout bounds the wait for broken streams to reset their sockets.
	// The end of the process resets the rest.
	resetTimeout = 6 * time.Second
	// A replaced process without sessions gives up its carriers over carrierMoveDuration, at most
	// maxCarrierMoveInterval apart, so that a client's other carrier works while one is replaced.
	carrierMoveDuration    = 30 * time.Second
	maxCarrierMoveInterval = 2 * time.Second
	// redialTimeout is how long a relay has to open its next WebSocket.
	redialTimeout = 3 * time.Second
)

// startDrain stops this process by deadline. Until then it serves carriers and streams,
// new ones too, since this may be the only node. Only the first call has an effect.
func (n *node) startDrain(deadline time.Time) {
	if !n.drainDeadline.CompareAndSwap(nil, &deadline) {
		return
	}
	n.telemetry.SetReady(false)
	n.logger.Info("draining; a second signal stops at once", "session_count", n.owner.sessions.countSessions(), "timeout", time.Until(deadline).Round(time.Second).String())
	n.owner.notifySessions()
}

func (o *sessionOwner) notifySessions() {
	for _, owned := range o.sessions.listSessions() {
		owned.sendUpdates(time.Now())
	}
}

// runUntilDrained returns once this process was told to stop or was replaced, and has no work left.
func (n *node) runUntilDrained(ctx, drainSignal context.Context) {
	select {
	case <-drainSignal.Done():
	case <-n.replaced.Done():
	case <-ctx.Done():
	}
	isPastDrainDeadline := func() bool {
		if drainSignal.Err() != nil {
			n.startDrain(time.Now().Add(time.Duration(n.config.DrainTimeout)))
		}
		return hasPassed(n.drainDeadline.Load())
	}
	waitUntil(ctx, func() bool {
		return isPastDrainDeadline() || hasPassed(n.upgradeDeadline.Load()) ||
			n.owner.streamCount.Load() == 0 && !slices.ContainsFunc(n.owner.sessions.listSessions(), (*ownedSession).delaysDrain) && !n.hasBusyOldGeneration()
	})
	n.closeSessions()
	if n.isReplaced() {
		n.ingress.moveCarriers(ctx, isPastDrainDeadline)
		// At the deadline the other generations close their sessions, some through these carriers.
		ctx, cancel := context.WithTimeout(ctx, resetTimeout)
		defer cancel()
		waitUntil(ctx, func() bool {
			return !isPastDrainDeadline() || n.ingress.carriers.countCarriers() == 0 || n.otherUsage.Load().SessionCount == 0
		})
	}
}

func hasPassed(deadline *time.Time) bool { return deadline != nil && !time.Now().Before(*deadline) }

// hasBusyOldGeneration reports whether other processes may still need this one's listeners. Once none
// reports any work it reads the registry, so callers test it last.
func (n *node) hasBusyOldGeneration() bool {
	if n.isReplaced() {
		return false
	}
	reported := n.otherUsage.Load()
	if reported.SessionCount+reported.StreamCount > 0 {
		return true
	}
	running, _ := n.listOtherGenerations()
	return reported.ProcessCount < int64(len(running))
}

// closeSessions breaks the remaining sessions, which resets their streams at both ends.
func (n *node) closeSessions() {
	n.owner.sessions.stopCreating()
	var closers sync.WaitGroup
	for _, owned := range n.owner.sessions.listSessions() {
		closers.Go(func() { _ = owned.session.Close() })
	}
	closers.Wait()
	n.owner.startShutdown()
	ctx, cancel := context.WithTimeout(context.Background(), resetTimeout)
	defer cancel()
	waitUntil(ctx, func() bool {
		return n.owner.sessions.countSessions() == 0 && n.owner.streamCount.Load() == 0 && !n.hasUnsentDrainDeadline() && !n.hasBusyOldGeneration()
	})
}

// moveCarriers makes the relays dial the newest generation. Its first pause lets the
// connections that were accepted just before the upgrade become carriers.
func (i *carrierIngress) moveCarriers(ctx context.Context, mustStop func() bool) {
	pause := func(duration time.Duration) bool { return !mustStop() && backoff.Sleep(ctx, duration) == nil }
	if !pause(maxCarrierMoveInterval) {
		return
	}
	carriers := i.carriers.listCarriers()
	for index, open := range carriers {
		if index > 0 && !pause(min(carrierMoveDuration/time.Duration(len(carriers)), maxCarrierMoveInterval)) {
			return
		}
		open.requestRedial()
	}
	// A relay may fail to redial. Closing its carrier would end the
	// match, and in a full pool the client might get no other.
	redialDeadline := time.Now().Add(redialTimeout)
	waitUntil(ctx, func() bool {
		return mustStop() || i.carriers.countCarriers() == 0 ||
			hasPassed(&redialDeadline) && (i.drainDeadline.Load() != nil || hasPassed(i.upgradeDeadline.Load()) || !slices.ContainsFunc(i.carriers.listCarriers(), (*ingressCarrier).hasOpenChannel))
	})
}

func waitUntil(ctx context.Context, isDone func() bool) {
	for ctx.Err() == nil && !isDone() {
		time.Sleep(drainPollInterval)
	}
}
