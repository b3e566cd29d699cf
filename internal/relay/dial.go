package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// dialTimeout covers TCP, TLS and the upgrade through a congested bridge's queues. A dial
	// that is given up has cost the bridge its handshake, and causes another.
	// A slow bridge gets twice the expected duration, up to maxDialTimeout.
	dialTimeout, maxDialTimeout = 10 * time.Second, 30 * time.Second
	// secondDialDelay is when another bridge is dialed beside a silent one. It covers
	// three round trips of 500 ms.
	secondDialDelay = 1500 * time.Millisecond
	maxDialTargets  = 2
	// clientCheckInterval is how soon an overdue dial ends after its client has left.
	clientCheckInterval = 500 * time.Millisecond
)

// bridgeDial opens a WebSocket and sends the match token.
type bridgeDial struct {
	cancel context.CancelFunc
	done   chan struct{}
	// The fields below are set before done is closed. conn is nil after a failure.
	conn     BridgeConn
	endpoint directory.Endpoint
	duration time.Duration
}

// findBridges returns the bridge with that name, or none.
func findBridges(listed *directory.Directory, name string) []directory.Endpoint {
	if bridge, isListed := listed.FindBridge(name); isListed {
		return []directory.Endpoint{bridge}
	}
	return nil
}

// drawBridges returns the bridges with other names, in random order.
func drawBridges(listed *directory.Directory, excludedNames ...string) []directory.Endpoint {
	others := slices.DeleteFunc(slices.Clone(listed.Bridges), func(e directory.Endpoint) bool { return slices.Contains(excludedNames, e.Name) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// startFirstDial dials the bridge that the broker named, and failing that another, since
// every node accepts the token and forwards to the session's owner.
// A dial that is overdue counts as failed, and goes on: the bridges may only have become slow.
func (m *match) startFirstDial() (_ *bridgeDial, overdue <-chan struct{}) {
	overdueSignal := make(chan struct{})
	return m.startDial(m.ctx, maxDialTimeout, func(string) []byte { return m.offer.MatchToken }, func(ctx context.Context) []directory.Endpoint {
		if m.offer.Descriptor.Guesses.IsPaced {
			// The bridge would close a carrier that stays unused for so long.
			select {
			case <-m.connected:
			case <-ctx.Done():
				return nil
			}
		}
		m.relay.recordDialStart()
		go func() {
			if backoff.Sleep(ctx, m.relay.getFirstDialTimeout()) == nil {
				m.relay.recordBridgeDial(false, 0)
				close(overdueSignal)
			}
		}()
		listed := m.relay.config.Store.Current()
		return append(findBridges(listed, m.offer.Bridge), drawBridges(listed, m.offer.Bridge)...)
	}, m.relay.recordBridgeDial), overdueSignal
}

// waitForFirstDial reports whether dial has succeeded. Once it is overdue, it is worth the slot only
// while client keeps the match.
func waitForFirstDial(dial *bridgeDial, overdue <-chan struct{}, client carrier.RelayConn) bool {
	select {
	case <-dial.done:
	case <-overdue:
	}
	for !dial.isDone() && client.Err() == nil {
		select {
		case <-dial.done:
		case <-time.After(clientCheckInterval):
		}
	}
	return dial.isDone() && !dial.hasFailed()
}

func scaleDialTimeout(expectedDuration time.Duration) time.Duration {
	return min(max(2*expectedDuration, dialTimeout), maxDialTimeout)
}

// getFirstDialTimeout follows the relay's last successful dial, since a page cannot measure an unfinished one.
func (r *Relay) getFirstDialTimeout() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return scaleDialTimeout(r.lastDialDuration)
}

// startDial dials the first bridges that waitForTargets returns. It calls onResult unless
// the dial is cancelled.
func (m *match) startDial(ctx context.Context, timeout time.Duration, getToken func(bridgeName string) []byte, waitForTargets func(context.Context) []directory.Endpoint, onResult func(isSuccess bool, duration time.Duration)) *bridgeDial {
	ctx, cancel := context.WithCancel(ctx)
	dial := &bridgeDial{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(dial.done)
		defer cancel()
		bridges := waitForTargets(ctx)
		startTime := time.Now()
		dial.raceBridges(ctx, timeout, m.relay, bridges[:min(len(bridges), maxDialTargets)])
		if dial.conn != nil {
			_ = dial.conn.WriteToken(getToken(dial.endpoint.Name)) // The reader reports a failure.
		}
		if dial.conn != nil || ctx.Err() == nil {
			onResult(dial.conn != nil, time.Since(startTime))
		}
	}()
	return dial
}

// raceBridges keeps the first connection that opens within timeout. Each dial
// starts when the one before it fails, or after secondDialDelay.
func (d *bridgeDial) raceBridges(ctx context.Context, timeout time.Duration, r *Relay, bridges []directory.Endpoint) {
	race, endRace := context.WithTimeout(ctx, timeout)
	defer endRace()
	var group sync.WaitGroup
	var mutex sync.Mutex // guards the results in d
	for _, bridge := range bridges {
		attempt, endAttempt := context.WithCancel(race)
		group.Go(func() {
			defer endAttempt()
			startTime := time.Now()
			conn, err := r.config.Platform.DialBridge(attempt, bridge)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil && d.conn == nil:
				d.conn, d.endpoint, d.duration = conn, bridge, time.Since(startTime)
				endRace()
			case err == nil:
				_ = conn.Close()
			case d.conn == nil && ctx.Err() == nil:
				r.config.OnEvent("bridge_dial_failed", "bridge", bridge.Name)
			}
		})
		_ = backoff.Sleep(attempt, secondDialDelay) // A failed dial ends it early.
		if race.Err() != nil {
			break
		}
	}
	group.Wait()
}

func (r *Relay) recordDialStart() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unansweredDialTime.IsZero() {
		r.unansweredDialTime = time.Now()
	}
}

// recordBridgeDial pauses the relay after unreachableFailureCount consecutive
// failures, since each further match would cost a client an attempt.
func (r *Relay) recordBridgeDial(isSuccess bool, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousReason := r.findPauseReason()
	r.bridgeFailureCount++
	if isSuccess {
		r.bridgeFailureCount, r.unansweredDialTime, r.lastDialDuration = 0, time.Time{}, duration
	}
	if r.findPauseReason() != previousReason {
		r.interruptPoll()
		r.config.OnChange()
	}
}

// checkBridge dials a random bridge without a token, to end that pause. The failed dials may
// only have been slow, and no client waits for this one, so it gets longer.
func (r *Relay) checkBridge(ctx context.Context) {
	bridges := r.config.Store.Current().Bridges
	if len(bridges) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, scaleDialTimeout(dialTimeout))
	defer cancel()
	startTime := time.Now()
	if conn, err := r.config.Platform.DialBridge(ctx, bridges[rand.N(len(bridges))]); err == nil {
		_ = conn.Close()
		r.recordBridgeDial(true, time.Since(startTime))
	}
}

func (d *bridgeDial) isDone() bool {
	select {
	case <-d.done:
		return true
	default:
		return false
	}
}

func (d *bridgeDial) hasFailed() bool { return d.isDone() && d.conn == nil }

// close ends the dial or its connection.
func (d *bridgeDial) close() {
	d.cancel()
	<-d.done
	if d.conn != nil {
		_ = d.conn.Close()
	}
}
