package pool

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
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
	// failureTTL bounds the harm of a wrong demotion.
	failureTTL = 5 * time.Minute
	// reputationTTL outlasts most relays.
	reputationTTL  = 20 * time.Minute
	maxReputations = 1 << 19
)

// Outcome is how one match of a relay turned out.
type Outcome struct {
	Relay RelayID
	// ClientTag distinguishes client prefixes.
	ClientTag               uint16
	ClientClass, RelayClass nat.Class
	Result                  signaling.Result
	// IsConfirmed means that a bridge reports it.
	IsConfirmed bool
}

// AddOutcome updates the relay's record, and the tier of its poll if that is held.
func (pl *Pool) AddOutcome(outcome Outcome, now timing.Instant) {
	record, _ := pl.reputations.Get(outcome.Relay, now)
	record.addOutcome(outcome, now)
	pl.reputations.Put(outcome.Relay, record, now)
	if held := pl.byRelay[outcome.Relay]; held != nil {
		pl.updateTier(held, now)
	}
}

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
	lastFailureAt      timing.Instant
}

// expireFailures keeps those with symmetric clients: a relay that is not open does
// not become so, and one that was demoted by an outage is tried again as Unknown.
func (r *reputation) expireFailures(now timing.Instant) {
	if now.Sub(r.lastFailureAt) > failureTTL {
		r.connectionFailures, r.failures = [nat.ClassCount]tagSet{nat.Symmetric: r.connectionFailures[nat.Symmetric]}, tagSet{}
	}
}

func (r *reputation) addOutcome(outcome Outcome, now timing.Instant) {
	r.expireFailures(now)
	clientClass := outcome.ClientClass
	if outcome.Result == signaling.ResultCarriedData {
		r.isConfirmed = r.isConfirmed || outcome.IsConfirmed
		r.hasConnected[clientClass], r.connectionFailures[clientClass], r.failures = true, tagSet{}, tagSet{}
		return
	}
	if outcome.RelayClass == nat.Open && clientClass == nat.Unknown {
		clientClass = nat.Symmetric // An open relay must work for the worst case.
	}
	if outcome.Result != signaling.ResultNoData {
		r.connectionFailures[clientClass].add(outcome.ClientTag)
	}
	if outcome.Result != signaling.ResultOverdue {
		r.failures.add(outcome.ClientTag)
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

// correctClass corrects a relay's measured class by its outcomes.
func (r *reputation) correctClass(class nat.Class, now timing.Instant) nat.Class {
	r.expireFailures(now)
	switch {
	case r.failsWith(nat.PortRestricted):
		return nat.Symmetric
	case class == nat.Unknown && r.hasConnected[nat.PortRestricted]:
		return nat.PortRestricted
	case class == nat.Open && r.failsWith(nat.Symmetric):
		// Symmetric clients still try Unknown if an outage has left no relay open.
		return nat.Unknown
	}
	return class
}

func (r *reputation) getGrade(now timing.Instant) Grade {
	r.expireFailures(now)
	switch {
	case r.failures.count >= failureLimit && now.Sub(r.lastFailureAt) < failureCooldown:
		return GradeResumeOnly
	case r.failures.count >= failureLimit, r.failures.count >= unprovenFailureLimit && !slices.Contains(r.hasConnected[:], true):
		return GradeLastResort
	}
	return GradeNormal
}
