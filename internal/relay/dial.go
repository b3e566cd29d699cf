package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// dialTimeout covers TCP, TLS and the upgrade through a congested bridge's queues. A dial
	// that is given up has cost the bridge its handshake, and causes another.
	dialTimeout = 10 * time.Second
	// secondDialDelay is when another bridge is dialed beside a silent one. It covers
	// three round trips of 500 ms.
	secondDialDelay = 1500 * time.Millisecond
)

// bridgeDial is a WebSocket dial that runs beside ICE.
type bridgeDial struct {
	cancel context.CancelFunc
	done   chan struct{}
	// The fields below are set before done is closed.
	conn    BridgeConn
	failure endReason
	// endpoint is the bridge that conn leads to.
	endpoint directory.Endpoint
}

// startBridgeDial dials the bridge that the broker named. The name is only looked
// up in the signed directory, so no broker can point a relay at another host.
func (m *match) startBridgeDial() *bridgeDial {
	ctx, cancel := context.WithCancel(m.ctx)
	dial := &bridgeDial{cancel: cancel, done: make(chan struct{})}
	current := m.relay.config.Store.Current()
	bridge, isListed := current.FindBridge(m.offer.Bridge)
	if !isListed {
		dial.failure = endUnknownBridge
		close(dial.done)
		return dial
	}
	// Every node accepts the token and forwards to the session's owner.
	bridges := []directory.Endpoint{bridge}
	if others := slices.DeleteFunc(slices.Clone(current.Bridges), func(e directory.Endpoint) bool { return e.Name == bridge.Name }); len(others) > 0 {
		bridges = append(bridges, others[rand.N(len(others))])
	}
	go func() {
		defer close(dial.done)
		dial.conn, dial.endpoint = m.relay.dialFirstBridge(ctx, bridges)
		if dial.conn == nil || dial.conn.WriteToken(m.offer.MatchToken) != nil {
			dial.failure = endBridgeUnreachable
		}
		if dial.failure == "" || ctx.Err() == nil {
			m.relay.recordBridgeDial(dial.failure == "")
		}
	}()
	return dial
}

// dialFirstBridge returns the first connection that opens within dialTimeout, or nil.
// Each dial
// starts when the one before it fails, or after secondDialDelay.
func (r *Relay) dialFirstBridge(ctx context.Context, bridges []directory.Endpoint) (winner BridgeConn, endpoint directory.Endpoint) {
	race, endRace := context.WithTimeout(ctx, dialTimeout)
	defer endRace()
	var group sync.WaitGroup
	var mutex sync.Mutex // guards winner and endpoint
	for _, bridge := range bridges {
		attempt, endAttempt := context.WithCancel(race)
		group.Go(func() {
			defer endAttempt()
			conn, err := r.config.Platform.DialBridge(attempt, bridge)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil && winner == nil:
				winner, endpoint = conn, bridge
				endRace()
			case err == nil:
				_ = conn.Close()
			case winner == nil && ctx.Err() == nil:
				r.config.OnEvent("bridge_dial_failed", "bridge", bridge.Name)
			}
		})
		if _ = backoff.Sleep(attempt, secondDialDelay); race.Err() != nil {
			break
		}
	}
	group.Wait()
	return winner, endpoint
}

// recordBridgeDial pauses the relay after unreachableFailureCount consecutive
// failures, since each further match would cost a client an attempt.
func (r *Relay) recordBridgeDial(isSuccess bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousReason := r.findPauseReason()
	if r.bridgeFailureCount++; isSuccess {
		r.bridgeFailureCount = 0
	}
	if r.findPauseReason() != previousReason {
		r.interruptPoll()
		r.config.OnChange()
	}
}

// checkBridge dials a random bridge without a token, to end that pause.
func (r *Relay) checkBridge(ctx context.Context) {
	bridges := r.config.Store.Current().Bridges
	if len(bridges) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if conn, err := r.config.Platform.DialBridge(ctx, bridges[rand.N(len(bridges))]); err == nil {
		_ = conn.Close()
		r.recordBridgeDial(true)
	}
}

// getFailure returns "" while the dial is in progress or if it succeeded.
func (d *bridgeDial) getFailure() endReason {
	select {
	case <-d.done:
		return d.failure
	default:
		return ""
	}
}

// close ends the dial or its connection.
func (d *bridgeDial) close() {
	d.cancel()
	<-d.done
	if d.conn != nil {
		_ = d.conn.Close()
	}
}
