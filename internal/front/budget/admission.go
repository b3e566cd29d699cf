package budget

import "time"

const (
	// These limit the flows that are opened, per second and at once. A prefix can hold a mobile carrier's users.
	newSessionRate, newSessionBurst             = 100, 500
	prefixNewSessionRate, prefixNewSessionBurst = 5, 128
	prefixAttachRate, prefixAttachBurst         = 50, 500
	// New sessions leave a quarter of Limits.MaxFlows. One prefix may have an eighth, and unproven flows a quarter.
	reservedFlowDivisor, prefixFlowDivisor, unprovenFlowDivisor = 4, 8, 4
	// A prefix may have maxPrefixUnproven unproven flows, and minPrefixUnproven however many the others have.
	minPrefixUnproven, maxPrefixUnproven = 2, 128
	// contentionMemory is how long new sessions are refused after the rate was short.
	contentionMemory = time.Second
)

// Refusal is the limit that keeps a flow out.
type Refusal int

// The limits.
const (
	RefusalNone Refusal = iota
	RefusalVolume
	RefusalRate
	RefusalFlowCount
	RefusalPrefix
)

func (r Refusal) String() string {
	return [...]string{"none", "volume", "rate", "carriers", "prefix"}[r]
}

// GetRetryDelay returns the mean hint for r. A session that must resume within 60 s gets a short one.
func (r Refusal) GetRetryDelay(isNewSession bool) time.Duration {
	switch {
	case r == RefusalVolume:
		return 40 * time.Second
	case isNewSession:
		return 10 * time.Second
	}
	return 2 * time.Second
}

// Admit returns an unproven Flow, which the caller must close, or the reason for none.
func (b *Budget) Admit(key PrefixKey, isNewSession bool, now time.Time) (*Flow, Refusal) {
	source := b.getPrefix(key, now)
	isReplacement := isNewSession && source.hasReplacement(now)
	if isNewSession {
		if refusal := b.checkNewSession(source, isReplacement, now); refusal != RefusalNone {
			return nil, refusal
		}
	}
	openings := &source.attaches
	if isNewSession {
		openings = &source.newSessions
	}
	switch {
	case b.GetStage() == StageSpent:
		return nil, RefusalVolume
	case now.Sub(b.floorShortageTime) < contentionMemory, now.Sub(source.floorShortageTime) < contentionMemory:
		return nil, RefusalRate
	case b.flowCount >= b.limits.MaxFlows:
		return nil, RefusalFlowCount
	case b.unprovenCount > b.limits.MaxFlows/unprovenFlowDivisor && source.unprovenCount >= minPrefixUnproven:
		return nil, RefusalFlowCount
	case source.isFull(b.limits.MaxFlows), !source.hasFloorForFlow(now):
		return nil, RefusalPrefix
	// Replacements are limited by what earned them. All of a prefix's are needed within one round trip.
	case !isReplacement && (source.hasMaxUnproven() || openings.refill(now) < 1):
		return nil, RefusalPrefix
	}
	if isReplacement {
		source.replacementCount--
	} else if openings.tokens--; isNewSession {
		b.newSessions.tokens--
	}
	b.flowCount++
	b.unprovenCount++
	source.flowCount++
	source.unprovenCount++
	return &Flow{
		budget: b, prefix: source, isNewSession: isNewSession, isReplacement: isReplacement,
		bucket: newBucket(b.limits.FlowRate, maxQuantum, now), floor: newBucket(floorRate, floorRate*burstDuration.Seconds(), now),
	}, RefusalNone
}

// checkNewSession admits a new session only from what the existing ones leave.
func (b *Budget) checkNewSession(source *prefix, isReplacement bool, now time.Time) Refusal {
	switch {
	case b.GetStage() != StageOpen, b.newcomers.refill(now) < MaxUnprovenBytes:
		return RefusalVolume
	case !isReplacement && (now.Sub(b.contentionTime) < contentionMemory || b.newSessions.refill(now) < 1):
		return RefusalRate
	case b.isShortOfFlows():
		return RefusalFlowCount
	case source.volume.refill(now) < MaxUnprovenBytes:
		return RefusalPrefix
	}
	return RefusalNone
}

func (b *Budget) isShortOfFlows() bool {
	return b.flowCount > b.limits.MaxFlows-b.limits.MaxFlows/reservedFlowDivisor
}

func (p *prefix) isFull(maxFlows int) bool {
	return p.isLimited && p.flowCount > maxFlows/prefixFlowDivisor
}

func (p *prefix) hasMaxUnproven() bool { return p.isLimited && p.unprovenCount >= maxPrefixUnproven }
