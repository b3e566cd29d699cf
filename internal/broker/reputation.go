package broker

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// classFailureLimit is how many distinct client prefixes of one class must fail
	// in a row to lower a relay's class. It is one more once that class has connected.
	classFailureLimit = 2
	// failureLimit is how many distinct client prefixes must fail in a row, for
	// any cause, to make a relay a last resort.
	failureLimit = 3
	// unprovenFailureLimit replaces it for a relay that has never connected.
	unprovenFailureLimit = 2
	// failureCooldown is how long such a relay serves only resuming sessions after
	// another failure. It is never dropped, since an outage elsewhere fails every relay.
	failureCooldown = 20 * time.Second
	// failureMemory bounds the harm of a wrong demotion.
	failureMemory = 5 * time.Minute
	// reputationMemory outlasts most relays.
	reputationMemory = 20 * time.Minute
	maxReputations   = 1 << 19
)

// witness is who reports an outcome.
type witness uint8

const (
	witnessClient witness = iota
	witnessRelay
	witnessBridge
	// witnessBroker reports a relay that did not answer, as ResultNoData.
	witnessBroker
	witnessCount = 4
)

// tagSet holds the first few distinct client tags.
type tagSet struct {
	tags  [max(classFailureLimit+1, failureLimit)]uint16
	count uint8
}

func (s *tagSet) add(tag uint16) {
	if int(s.count) < len(s.tags) && !slices.Contains(s.tags[:s.count], tag) {
		s.tags[s.count] = tag
		s.count++
	}
}

// reputation is what outcomes have shown about one relay. The zero value is a new relay.
type reputation struct {
	// isConfirmed means that a bridge has seen the relay carry traffic.
	isConfirmed bool
	// hasConnected and connectionFailures are indexed by client class.
	hasConnected       [nat.ClassCount]bool
	connectionFailures [nat.ClassCount]tagSet
	failures           tagSet
	lastFailureAt      instant
}

// expireFailures keeps those with symmetric clients: a relay that is not open does
// not become so, and one that was demoted by an outage is tried again as Unknown.
func (r *reputation) expireFailures(now instant) {
	if now-r.lastFailureAt > failureMemory {
		r.connectionFailures, r.failures = [nat.ClassCount]tagSet{nat.Symmetric: r.connectionFailures[nat.Symmetric]}, tagSet{}
	}
}

func (r *reputation) addOutcome(match matchRecord, result signaling.Result, by witness, now instant) {
	r.expireFailures(now)
	if result == signaling.ResultCarriedData {
		r.isConfirmed = r.isConfirmed || by == witnessBridge
		r.hasConnected[match.clientClass], r.connectionFailures[match.clientClass], r.failures = true, tagSet{}, tagSet{}
		return
	}
	if match.relayClass == nat.Open && match.clientClass == nat.Unknown {
		match.clientClass = nat.Symmetric // An open relay must work for the worst case.
	}
	if result != signaling.ResultNoData {
		r.connectionFailures[match.clientClass].add(match.clientTag)
	}
	if result != signaling.ResultOverdue {
		r.failures.add(match.clientTag)
	}
	r.lastFailureAt = now
}

func (r *reputation) failsWith(clientClass nat.Class) bool {
	limit := uint8(classFailureLimit)
	if r.hasConnected[clientClass] {
		limit++
	}
	return r.connectionFailures[clientClass].count >= limit
}

// getTier corrects a relay's measured class by its outcomes.
func (r *reputation) getTier(class nat.Class, now instant) tier {
	r.expireFailures(now)
	if class == nat.Unknown && r.hasConnected[nat.PortRestricted] {
		class = nat.PortRestricted
	}
	if class == nat.Open && r.failsWith(nat.Symmetric) {
		// Symmetric clients still try Unknown if an outage has left no relay open.
		class = nat.Unknown
	}
	if r.failsWith(nat.PortRestricted) {
		class = nat.Symmetric
	}
	switch {
	case r.failures.count >= failureLimit && now-r.lastFailureAt < failureCooldown:
		return tier{class, rankResumeOnly}
	case r.failures.count >= failureLimit, r.failures.count >= unprovenFailureLimit && !slices.Contains(r.hasConnected[:], true):
		return tier{class, rankLastResort}
	}
	return tier{class, rankNormal}
}

// reportOutcome counts an outcome that this node received, and shares it with
// the other nodes, because the relay's next poll may reach any of them.
func (b *Broker) reportOutcome(outcome signaling.Outcome, match matchRecord, by witness) {
	b.metrics.outcomes[by][match.clientClass][match.relayClass][outcome.Result].Inc()
	if by == witnessRelay && outcome.Result == signaling.ResultCarriedData {
		return // A relay cannot vouch for itself.
	}
	b.applyOutcome(match, outcome.Result, by)
	b.broadcast(outcomeMessage{outcome, by})
}

func (b *Broker) applyOutcome(match matchRecord, result signaling.Result, by witness) {
	record, _ := b.reputations.get(match.relay, b.now)
	record.addOutcome(match, result, by, b.now)
	b.reputations.put(match.relay, record, b.now)
	if held := b.pool.byRelay[match.relay]; held != nil {
		b.rankAgain(held)
	}
}
