package relay

import (
	"context"
	"math/rand/v2"
	"time"

	"pathfrost.org/pathfrost/internal/carrier"
	"pathfrost.org/pathfrost/internal/directory"
)

// dialTimeout leaves time within setupTimeout to try a second bridge. It covers
// TCP, TLS and the upgrade with two lost packets.
const dialTimeout = 5 * time.Second

// bridgeDial is a WebSocket dial that runs beside ICE.
type bridgeDial struct {
	done chan struct{}
	// One of conn and failure is set before done is closed.
	conn    carrier.MessageConn
	failure endReason
	// endpoint is the bridge that conn leads to.
	endpoint directory.Endpoint
}

// startBridgeDial dials the bridge that the broker named. The name is only looked
// up in the signed directory, so no broker can point a relay at another host.
func (m *match) startBridgeDial(ctx context.Context) *bridgeDial {
	dial := &bridgeDial{done: make(chan struct{})}
	current := m.relay.config.Store.Current()
	bridge, isListed := current.FindBridge(m.offer.Bridge)
	if !isListed {
		dial.failure = endUnknownBridge
		close(dial.done)
		return dial
	}
	go func() {
		defer close(dial.done)
		dial.conn, dial.endpoint = m.dialBridge(ctx, bridge), bridge
		// Every node accepts the token and forwards to the session's owner.
		if count := len(current.Bridges); dial.conn == nil && count > 1 && ctx.Err() == nil {
			other := current.Bridges[rand.N(count-1)]
			if other.Name == bridge.Name {
				other = current.Bridges[count-1]
			}
			dial.conn, dial.endpoint = m.dialBridge(ctx, other), other
		}
		if dial.conn == nil {
			dial.failure = endBridgeUnreachable
		}
		if dial.conn != nil || ctx.Err() == nil {
			m.relay.recordBridgeDial(dial.conn != nil)
		}
	}()
	return dial
}

// dialBridge returns a connection on which the match token was sent, or nil.
func (m *match) dialBridge(ctx context.Context, bridge directory.Endpoint) carrier.MessageConn {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := m.relay.config.Platform.DialBridge(dialContext, bridge)
	if err == nil {
		if err = conn.WriteMessage(carrier.Message{Type: carrier.TypeToken, Payload: m.offer.MatchToken}.Marshal()); err == nil {
			return conn
		}
		_ = conn.Close()
	}
	if ctx.Err() == nil {
		m.relay.config.OnEvent("bridge_dial_failed", "bridge", bridge.Name)
	}
	return nil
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

// close waits for the dial, whose context must have ended.
func (d *bridgeDial) close() {
	<-d.done
	if d.conn != nil {
		_ = d.conn.Close()
	}
}
