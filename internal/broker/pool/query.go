package pool

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/splitmix"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// MaxSubsetDivisor is 1 over the share of a large pool that a client prefix can reach
	// once its disclosure budget is spent.
	MaxSubsetDivisor = 16
	// maxScanLength bounds the polls examined for one offer. It finds one of a
	// client prefix's disclosure subset with a probability of 99.97%.
	maxScanLength = 128
	// choiceCount is how many acceptable polls are compared for one offer.
	choiceCount = 3
	// maxRedrawCount bounds the further draws that replace relays with one slot left.
	maxRedrawCount = 6
	// spreadScore outweighs every other part of a score, and keeps a relay's last slot
	// for last. A full relay is slow, loses four sessions at once, and leaves the free
	// slots on fewer polls, each of which is consumed for a round trip.
	spreadScore = 64
	// explorationDivisor is 1 over the share of matches that ignore a relay's
	// score, so that new relays get work.
	explorationDivisor = 4
)

// Strictness says which of Query.AvoidDomains a search enforces.
type Strictness uint8

const (
	// AvoidSiteAndPrefix avoids every site and every prefix.
	AvoidSiteAndPrefix Strictness = iota
	// AvoidFirstSite avoids every prefix, and the site of the session's healthy relay.
	AvoidFirstSite
	// AvoidPrefix avoids every prefix.
	AvoidPrefix
	// AvoidNothing ignores the domains.
	AvoidNothing
	// StrictnessCount is the number of levels.
	StrictnessCount = 4
)

// Query describes the slot that an offer needs.
type Query struct {
	Tier Tier
	// ClientClass is Unknown if the match will say little about the relay's class.
	ClientClass nat.Class
	// PrefersNewPoll is for a user who is stalled, and should not wait for a vanished relay.
	PrefersNewPoll bool
	// PrefersIdleRelay is for a spare, which needs bandwidth and can afford a relay without a record.
	PrefersIdleRelay bool
	// IsPaced requires Poll.AcceptsPaced.
	IsPaced      bool
	Strictness   Strictness
	AvoidDomains []signaling.FailureDomain
	// ExcludedRelays have already been given the offer.
	ExcludedRelays []RelayID
	// SubsetKey, unless 0, confines the search to one client prefix's subset.
	SubsetKey uint64
	// SubsetDivisor is 1 over the share of the pool in that subset, a power of two.
	SubsetDivisor uint8
}

// IsInSubset reports whether the relays of prefix are in a subset. That of a key and a divisor contains those of larger divisors.
func IsInSubset(prefix uint32, key uint64, divisor uint8) bool {
	return splitmix.MixBits(key^uint64(prefix))%MaxSubsetDivisor < MaxSubsetDivisor/uint64(divisor)
}

func (q *Query) acceptsPrefix(prefix uint32) bool {
	if q.SubsetKey != 0 && !IsInSubset(prefix, q.SubsetKey, q.SubsetDivisor) {
		return false
	}
	return q.Strictness == AvoidNothing || !slices.ContainsFunc(q.AvoidDomains, func(d signaling.FailureDomain) bool { return d.Prefix == prefix })
}

// AcceptsSite reports whether a relay on site may suit the query.
func (q *Query) AcceptsSite(site uint32) bool {
	domains := q.AvoidDomains
	if q.Strictness == AvoidFirstSite {
		domains = domains[:min(len(domains), 1)]
	}
	return q.Strictness >= AvoidPrefix || site == 0 || !slices.ContainsFunc(domains, func(d signaling.FailureDomain) bool { return d.Site == site })
}

// getScore prefers relays that have more of their bandwidth free, have carried
// traffic, above all for a client of this class, and are likely to stay.
func (p *Poll) getScore(client nat.Class) int {
	if p.hasConnected[client] {
		return p.FreeSlots + p.quality + signaling.MaxSlots
	}
	return p.FreeSlots + p.quality
}

// getRoomLevel is 2 while the relay has at most one match, and 1 otherwise. A resume would otherwise fill
// the relay that has just been matched, whose poll is the newest, and share its uplink three ways.
func (p *Poll) getRoomLevel() int {
	if p.Capacity-p.FreeSlots <= 1 {
		return 2
	}
	return 1
}

// isUnproven reports whether the relay has a match in progress and none that worked,
// or for a symmetric client, none that showed it to be open. Further clients would
// fail with it before the first one's outcome is known.
func (p *Poll) isUnproven(client nat.Class) bool {
	hasConnected := p.hasConnected[client] || (client != nat.Symmetric && slices.Contains(p.hasConnected[:], true))
	return p.FreeSlots < p.Capacity && !hasConnected
}

// drawPoll returns the best of the first few acceptable polls from a random position,
// or nil. It never returns a poll that is stale at now.
func (pl *Pool) drawPoll(q *Query, now timing.Instant) (best *Poll) {
	buckets, counts := pl.tiers[q.Tier.Group][q.Tier.Grade], &pl.counts[q.Tier.Group]
	if len(buckets) == 0 {
		return nil
	}
	start, scanLength, bestScore := pl.random.IntN(len(buckets)), 0, -1
	remainingCount, redrawCount, meanMatches := choiceCount, 0, pl.getMeanMatches(now)
	// In a group that is over half full every relay is needed, so load counts before record.
	ranksByLoad := q.PrefersIdleRelay || 2*counts.FreeSlots[q.Tier.Grade] < counts.Capacity
	isExploring := !q.PrefersNewPoll && !ranksByLoad && pl.random.IntN(explorationDivisor) == 0
	for offset := 0; offset < len(buckets) && scanLength < maxScanLength && remainingCount > 0; offset++ {
		drawn := buckets[(start+offset)%len(buckets)]
		scanLength++
		if !q.acceptsPrefix(drawn.prefix.id) {
			continue
		}
		index := slices.IndexFunc(drawn.polls, func(p *Poll) bool {
			return now.Sub(p.SentAt) <= MaxAssignmentAge && (p.AcceptsPaced || !q.IsPaced) &&
				q.AcceptsSite(p.Domain.Site) && !slices.Contains(q.ExcludedRelays, p.Relay)
		})
		if index < 0 {
			scanLength += len(drawn.polls) - 1
			continue
		}
		// A prefix that has had more than an equal share scores nothing, however many idle relays it has.
		candidate, score := drawn.polls[index], 0
		if !candidate.isUnproven(q.ClientClass) && !drawn.prefix.matches.IsAbove(meanMatches+1, now) {
			score = candidate.getScore(q.ClientClass)
			switch isLastSlot := candidate.FreeSlots == 1 && candidate.Capacity > 1; {
			case !isLastSlot && isExploring:
				return candidate
			case !isLastSlot && ranksByLoad:
				score += spreadScore * candidate.FreeSlots
			case !isLastSlot:
				score += spreadScore * candidate.getRoomLevel()
			case redrawCount < maxRedrawCount && bestScore < spreadScore:
				remainingCount, redrawCount = remainingCount+1, redrawCount+1
			}
		}
		if q.PrefersNewPoll {
			// The older a poll is, the likelier its relay has vanished silently.
			score += int((MaxAssignmentAge - now.Sub(candidate.SentAt)) / time.Second)
		}
		remainingCount--
		if score > bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}
