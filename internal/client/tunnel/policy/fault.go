package policy

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Decide locates the fault of each silent match once. Every timeout and action for the match then
// follows from the faultRule of that location. journal/fault-location.md has the measurements.

const (
	// deadRelayTimeout covers several probes of a silent path, and several retransmissions at a
	// round trip of 500 ms with queueing.
	deadRelayTimeout = 6 * time.Second
	// A live relay would report a silent bridge within liveRelaySilence. A bridge gets from minBridgeSilence
	// to maxBridgeSilence, and overloadedSilence, half of the resume window, if the owner has said so.
	liveRelaySilence                   = 1500 * time.Millisecond
	minBridgeSilence, maxBridgeSilence = 10 * time.Second, 2 * time.Minute
	overloadedSilence                  = 30 * time.Second
	// relayAckDelay is how long a relay that has nothing to forward delays an acknowledgement, and a margin.
	relayAckDelay = 150 * time.Millisecond
	// unverifiedRelayCount relays that report a bridge failure fit in what remains of the resume window,
	// or half as many if the bridge is slow.
	unverifiedRelayCount = 12
)

// faultLocation is where the packets of a silent match are lost, from the client outwards.
type faultLocation int

const (
	faultNone faultLocation = iota
	// faultAccessLink: the relay acknowledges nothing, and no other route delivers either.
	faultAccessLink
	// faultRelay: the relay acknowledges nothing, while another route delivers.
	faultRelay
	// faultForwarding: the relay acknowledges packets, and nothing points to a bridge.
	faultForwarding
	// faultToken: the relay has lost its ingress, and no other accepts its token.
	faultToken
	// faultIngress: the relay reports that its bridge is silent, or is dialing another.
	faultIngress
	// faultOwner: the ingress has refused the path, the owner is slow, or other routes to it are silent too.
	faultOwner
)

// faultRule says what to do about a match with a fault at one location.
type faultRule struct {
	// isRelayLive means that the relay acknowledges packets, so its slot is worth keeping.
	isRelayLive bool
	// hasTimedOut reports whether to request a replacement. It waits for timeout, and for at least roundTripCount round trips.
	hasTimedOut    func(*Policy, *match) bool
	timeout        time.Duration
	roundTripCount int
	// Each further relay that delivers nothing makes the bridge more likely. While no match works, the timeout
	// therefore grows to outageShare of the outage before this silence, up to maxTimeout.
	outageShare float64
	maxTimeout  time.Duration
}

func (f faultLocation) getRule() faultRule {
	live, silent := (*Policy).hasLiveRelayTimedOut, (*Policy).hasSilentRelayTimedOut
	bridgeRule := faultRule{isRelayLive: true, hasTimedOut: live, timeout: minBridgeSilence, roundTripCount: 8, outageShare: 1, maxTimeout: maxBridgeSilence}
	return [...]faultRule{
		faultNone:       {hasTimedOut: func(*Policy, *match) bool { return false }},
		faultAccessLink: {hasTimedOut: silent},
		faultRelay:      {hasTimedOut: silent, roundTripCount: 2}, // A burst of loss that hides one more probe is over by then.
		faultForwarding: {isRelayLive: true, hasTimedOut: live, timeout: liveRelaySilence, roundTripCount: 4, outageShare: 0.25, maxTimeout: minBridgeSilence},
		faultToken:      {isRelayLive: true, hasTimedOut: func(*Policy, *match) bool { return true }},
		faultIngress:    bridgeRule,
		faultOwner:      bridgeRule,
	}[f]
}

func (m *match) isRelayLive() bool { return m.fault.getRule().isRelayLive }

// mayReachBridges is false once the relay of m acknowledges nothing.
func (m *match) mayReachBridges() bool { return m.fault == faultNone || m.isRelayLive() }

func (m *match) isVerifiedAndLive() bool { return m.state == matchVerified && m.isRelayLive() }

// locateFaults first finds which relays are live, since the silence of one is evidence about the others.
func (p *Policy) locateFaults() {
	for _, m := range p.matches {
		m.fault = p.locateNearFault(m)
	}
	for _, m := range filterItems(p.matches, (*match).isRelayLive) {
		m.fault = p.locateFarFault(m)
	}
}

// locateNearFault returns faultForwarding for every fault behind a live relay.
func (p *Policy) locateNearFault(m *match) faultLocation {
	switch {
	case !p.isSilent(m):
		return faultNone
	case p.hasRelayAnswered(m):
		return faultForwarding
	case p.hasHealthyMatch || p.standbyReceiveTime.After(m.silentTime):
		return faultRelay
	}
	return faultAccessLink
}

// hasRelayAnswered reports whether the relay of the silent match m has acknowledged the probes, or named a bridge.
// The last probes before silentTime are acknowledged just before it. They become rare while another match works.
func (p *Policy) hasRelayAnswered(m *match) bool {
	if !p.hasHealthyMatch && p.hasElapsed(m.lastReceiveTime, p.scaleTimeout(deadRelayTimeout, 4)) {
		return false
	}
	return m.refusal != nil || m.hop.Status != carrier.HopConnected || m.lastReceiveTime.After(m.silentTime.Add(-p.roundTrip/2))
}

// locateFarFault assumes that the relay of m is live, and that its paths deliver nothing.
func (p *Policy) locateFarFault(m *match) faultLocation {
	switch {
	case m.hop.IsTokenRefused:
		return faultToken
	case !m.hasStableHop():
		return faultIngress
	case m.refusal != nil || (p.isBridgeSlow() && !p.hasDialedInTime(m)):
		return faultOwner
	case p.hasHealthyMatch:
		return faultForwarding
	case slices.ContainsFunc(p.sessions, m.isForwardedTo):
		return faultOwner
	case p.standbyReceiveTime.After(m.silentTime):
		return faultForwarding
	case slices.ContainsFunc(removeItem(slices.Clone(p.matches), m), (*match).isVerifiedAndLive), p.current.isOwnerHeard() && p.current.standby.state > PathResponsive:
		return faultOwner
	}
	return faultForwarding
}

// hasDialedInTime reports whether a bridge has just answered the new relay of m. That is newer
// evidence than the last notice of a session without a path.
func (p *Policy) hasDialedInTime(m *match) bool {
	return p.isResumeUrgent() && m.state == matchOpen && m.hasReachedBridge() && m.hopTime.Before(m.silentTime)
}

// isResumeUrgent reports whether streams break unless a new match works in time.
func (p *Policy) isResumeUrgent() bool { return !p.hasHealthyMatch && p.getResumeTimeLeft() > 0 }

// needsReplacement reports whether the fault of m has outlasted its timeout. m may still recover.
func (p *Policy) needsReplacement(m *match) bool { return m.fault.getRule().hasTimedOut(p, m) }

func (p *Policy) hasSilentRelayTimedOut(m *match) bool {
	switch {
	case m.state == matchOpen:
		return p.isOverdue(m)
	case m.fault == faultAccessLink && p.canStandbyReplaceSpare():
		// A bridge that pauses would otherwise get a new relay's handshake from each of its users.
		return p.hasElapsed(m.silentTime, max(p.getFadeDuration(), relayAckDelay))
	case m.fault == faultAccessLink:
		return p.hasElapsed(m.silentTime, p.getFadeDuration())
	}
	// After a fade, each match recovers with its own next probe.
	return p.hasPassed(getLaterTime(m.silentTime.Add(p.getFaultTimeout(m.fault, 0)), p.silences.fadeEndTime.Add(liveRelaySilence)))
}

func (p *Policy) getFaultTimeout(location faultLocation, outageDuration time.Duration) time.Duration {
	rule := location.getRule()
	return max(p.scaleTimeout(rule.timeout, rule.roundTripCount), min(time.Duration(rule.outageShare*float64(outageDuration)), rule.maxTimeout))
}

// hasLiveRelayTimedOut gives a relay that keeps changing its report no longer than a bridge gets.
func (p *Policy) hasLiveRelayTimedOut(m *match) bool {
	since, outageDuration := m.silentTime, m.silentTime.Sub(p.healthChangeTime)
	if p.hasHealthyMatch {
		since, outageDuration = getLaterTime(since, p.healthChangeTime), 0 // Until then the cause may have been common to all.
	}
	timeout, bridgeTimeout := p.getFaultTimeout(m.fault, outageDuration), p.getFaultTimeout(faultOwner, outageDuration)
	switch isUrgent := p.isResumeUrgent(); {
	case isUrgent && p.isFirstDialOverdue(m):
		return true
	case isUrgent && m.refusal == nil && !slices.ContainsFunc(p.matches, (*match).isVerifiedAndLive):
		timeout, bridgeTimeout = p.getUnverifiedTimeouts(m)
	case p.isOverloaded():
		return !p.hasHealthyMatch && p.hasElapsed(since, overloadedSilence)
	}
	return p.hasElapsed(getLaterTime(since, m.hopTime), timeout) || p.hasElapsed(since, bridgeTimeout)
}

// getUnverifiedTimeouts applies while streams wait and no live relay has ever delivered. Neither a relay's
// report nor a notice of overload, which the owner has no path to withdraw, may then use up the resume window.
func (p *Policy) getUnverifiedTimeouts(m *match) (timeout, bridgeTimeout time.Duration) {
	timeout, bridgeTimeout = p.getFaultTimeout(faultForwarding, 0), p.getResumeTimeLeft()/unverifiedRelayCount
	if p.isBridgeSlow() {
		bridgeTimeout *= 2
	}
	bridgeTimeout = max(bridgeTimeout, timeout)
	switch {
	case m.fault != faultForwarding:
		timeout = bridgeTimeout
	case m.hasReachedBridge() && len(p.listPending()) > 1:
		timeout = 0 // Its bridge has just answered a dial, and two silent relays are no lost packet.
	}
	return timeout, bridgeTimeout
}

func (m *match) hasReachedBridge() bool { return m.hop.Bridge != "" }

func (m *match) isAwaitingFirstDial() bool { return m.state == matchOpen && !m.hasReachedBridge() }

// isFirstDialOverdue reports whether the relay of m, which dials when it answers, seems to have no
// route to the bridges. Other live relays may share that fault, so their silence is no reason to wait.
// A slow bridge is, as is one that has answered a new relay and delivers nothing: dials add to its load.
func (p *Policy) isFirstDialOverdue(m *match) bool {
	return m.state == matchOpen && !m.grant.IsPaced && !p.isBridgeSlow() && !slices.ContainsFunc(p.listPending(), (*match).hasReachedBridge) &&
		p.hasElapsed(m.answerTime, p.scaleTimeout(minSlowSilence, 4))
}
