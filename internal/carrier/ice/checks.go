package ice

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/stun/v4"
)

const (
	// Checks repeat every fastCheckInterval at first, when one lost packet would
	// dominate the setup time, and every slowCheckInterval after fastCheckPeriod.
	fastCheckInterval = 100 * time.Millisecond
	slowCheckInterval = 400 * time.Millisecond
	fastCheckPeriod   = 2 * time.Second
	// checkTimeout bounds the packets that a descriptor can direct at an address.
	// It leaves time for an answer that outlived a broker node to be fetched again.
	checkTimeout = 20 * time.Second
	// deferredSocketDelay keeps the deferred socket silent in the usual case, in
	// which the first socket connects within one round trip.
	deferredSocketDelay = 200 * time.Millisecond
	// keepaliveInterval is RFC 7675's. Three checks in a row may be lost within
	// the shortest common NAT timeout of 20 s.
	keepaliveInterval = 5 * time.Second
	// peerSilenceTimeout is when an idle offerer starts its own keepalives. Until
	// then its responses refresh the mappings, at half the traffic.
	peerSilenceTimeout = 8 * time.Second
	// busyPacketCount is the data per keepaliveInterval beside which a keepalive
	// costs little. A busy offerer sends them, as a browser would.
	busyPacketCount = 32
	// consentTimeout is RFC 7675's.
	consentTimeout = 30 * time.Second
)

// ErrNoRoute means that no check succeeded within checkTimeout.
var ErrNoRoute = errors.New("no ICE check was answered")

type pendingCheck struct {
	transactionID [stun.TransactionIDSize]byte
	isNominating  bool
	sendTime      time.Time
}

// sendCheck needs a.mutex.
func (a *Agent) sendCheck(r *route) {
	isNominating := a.config.IsControlling && r == a.selected.Load()
	message := Check{
		LocalUfrag: a.credentials.Ufrag, Remote: a.remote,
		IsControlling: a.config.IsControlling, IsNominating: isNominating, TieBreaker: a.tieBreaker,
	}.Build()
	if len(r.pendingChecks) == pendingCheckCount {
		r.pendingChecks = slices.Delete(r.pendingChecks, 0, 1)
	}
	r.pendingChecks = append(r.pendingChecks, pendingCheck{message.TransactionID, isNominating, time.Now()})
	r.socket.Send(message.Raw, r.remote)
}

// sendChecks runs from Start until the agent fails or is closed.
func (a *Agent) sendChecks() error {
	connected := a.connected
	for start := time.Now(); a.sendSetupChecks(time.Since(start)); {
		elapsed, interval := time.Since(start), fastCheckInterval
		if elapsed > checkTimeout {
			return ErrNoRoute
		}
		if elapsed > fastCheckPeriod {
			interval = slowCheckInterval
		}
		select {
		case <-time.After(interval):
		case <-connected: // The nomination is due at once.
			connected = nil
		case <-a.closed:
			return nil
		}
	}
	for isFirst := true; ; isFirst = false {
		select {
		case <-time.After(keepaliveInterval*4/5 + rand.N(keepaliveInterval*2/5)):
		case <-a.closed:
			return nil
		}
		if isFirst {
			a.closeUnusedSocket()
		}
		if !a.sendKeepalive() {
			return ErrConsentExpired
		}
	}
}

// sendSetupChecks returns false once the selected route is valid and nominated.
func (a *Agent) sendSetupChecks(elapsed time.Duration) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	selected := a.selected.Load()
	if selected != nil && selected.isValid.Load() && (a.isNominationAcknowledged || !a.config.IsControlling) {
		return false
	}
	for _, r := range a.routes {
		if r == selected || (selected == nil && elapsed >= r.startDelay) {
			a.sendCheck(r)
		}
	}
	return true
}

// closeUnusedSocket runs well after the nomination, which the peer then follows.
func (a *Agent) closeUnusedSocket() {
	for _, socket := range a.listSockets() {
		if socket != a.selected.Load().socket {
			socket.Close()
		}
	}
}

// sendKeepalive returns false if consent has expired.
func (a *Agent) sendKeepalive() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isIdle := a.packetCount.Swap(0) < busyPacketCount
	if a.config.IsControlling && isIdle && time.Since(a.lastCheckTime) < peerSilenceTimeout {
		a.lastConsentTime = time.Now()
		return true
	}
	a.sendCheck(a.selected.Load())
	return time.Since(a.lastConsentTime) < consentTimeout
}
