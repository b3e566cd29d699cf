package broker

import (
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// maxPollsPerPrefix bounds the polls of one /24 or /48 on one node. A campus
	// or a CGNAT full of volunteers fits.
	maxPollsPerPrefix = 128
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
	// explorationInverse is 1 over the share of matches that ignore a relay's
	// score, so that new relays get work.
	explorationInverse = 4
	// A prefix is over its share when its matches in the last decayPeriod exceed
	// shareBurst plus shareFactor times the mean. Its relays then come last. At
	// blockedShareFactor times that they are not matched at all.
	shareBurst         = 16
	shareFactor        = 2
	blockedShareFactor = 4
	// disclosureSubsetInverse is 1 over the share of the pool that a client
	// prefix can reach once its disclosure budget is spent.
	disclosureSubsetInverse = 16
)

// rank orders the polls of one class. A lower rank is used first.
type rank uint8

const (
	rankNormal rank = iota
	// rankLastResort is for relays that keep failing or are over their prefix's share.
	rankLastResort
	// rankResumeOnly is for failing relays that have failed again just now.
	rankResumeOnly
	rankCount = 3
	// rankBlocked is never matched.
	rankBlocked rank = rankCount
)

// tier is the unit in which nodes count and request slots.
type tier struct {
	class nat.Class
	rank  rank
}

// strictness says which of an offer's preferences a search enforces.
type strictness uint8

const (
	avoidSiteAndPrefix strictness = iota
	// avoidFirstSite avoids every prefix, and the site of the session's healthy relay.
	avoidFirstSite
	avoidPrefix
	avoidNothing
	strictnessCount = 4
)

// filter is the part of a search that depends on the offer.
type filter struct {
	strictness   strictness
	avoidDomains []signaling.Domain
	// excludedRelays have already been given the offer.
	excludedRelays []relayID
	// subsetKey, unless 0, confines the search to one client prefix's subset.
	subsetKey uint64
	// subsetInverse is 1 over the share of the pool in that subset.
	subsetInverse uint8
	needsIPv6     bool
}

func (f *filter) acceptsPrefix(prefix uint32) bool {
	if f.subsetKey != 0 && mixBits(f.subsetKey^uint64(prefix))%disclosureSubsetInverse >= disclosureSubsetInverse/uint64(f.subsetInverse) {
		return false
	}
	return f.strictness == avoidNothing || !slices.ContainsFunc(f.avoidDomains, func(d signaling.Domain) bool { return d.Prefix == prefix })
}

func (f *filter) acceptsSite(site uint32) bool {
	domains := f.avoidDomains
	if f.strictness == avoidFirstSite {
		domains = domains[:min(len(domains), 1)]
	}
	return f.strictness >= avoidPrefix || site == 0 || !slices.ContainsFunc(domains, func(d signaling.Domain) bool { return d.Site == site })
}

// bucket holds the polls with free slots of one prefix in one tier. A search
// draws buckets, not polls, so every prefix gets the same share of matches.
type bucket struct {
	prefix *prefixState
	tier   tier
	polls  []*poll
	// index is the bucket's position in its tier's slice.
	index int
	next  *bucket
}

// prefixState is what the pool keeps for a prefix while it holds a poll of it. It is
// one allocation in the usual case of one poll, since matching is bound by cache misses.
type prefixState struct {
	id        uint32
	pollCount int
	// matches is a copy of the entry in pool.prefixMatches.
	matches     decayingCount
	firstBucket bucket
	firstPoll   [1]*poll
}

// getBucket returns the bucket of t, or else an empty one.
func (s *prefixState) getBucket(t tier) *bucket {
	var empty *bucket
	for b := &s.firstBucket; b != nil; b = b.next {
		if len(b.polls) == 0 {
			empty = b
		} else if b.tier == t {
			return b
		}
	}
	if empty == nil {
		empty = &bucket{prefix: s, next: s.firstBucket.next}
		s.firstBucket.next = empty
	}
	empty.tier = t
	return empty
}

// siteUsage describes the held polls of one volunteer site.
type siteUsage struct {
	pollCount int
	usedSlots [nat.ClassCount]int
}

// siteMemory is how long a site counts as present after a match consumed its poll.
const siteMemory = maxHedgeDelay

type matchedSite struct {
	site      uint32
	expiresAt instant
}

// pool holds the polls that wait on this node. The caller serializes access.
type pool struct {
	random   *rand.Rand
	byRelay  map[relayID]*poll
	prefixes map[uint32]*prefixState
	sites    map[uint32]siteUsage
	tiers    [nat.ClassCount][rankCount][]*bucket

	freeSlots     [nat.ClassCount][rankCount]int
	capacity      [nat.ClassCount]int
	freeIPv6Slots [nat.ClassCount]int
	relayCount    [nat.ClassCount]int

	prefixMatches expiringMap[uint32, decayingCount]
	totalMatches  decayingCount
	// matchedSites are the last two distinct sites that got a match, the newest first.
	matchedSites [2]matchedSite
}

func newPool(random *rand.Rand) *pool {
	return &pool{
		random: random, byRelay: map[relayID]*poll{}, prefixes: map[uint32]*prefixState{}, sites: map[uint32]siteUsage{},
		prefixMatches: newExpiringMap[uint32, decayingCount](2*decayPeriod, maxLimiterKeys),
	}
}

// getPrefix returns the value for poll.prefix. It is valid until the pool changes,
// or for as long as that poll is held.
func (pl *pool) getPrefix(id uint32, now instant) *prefixState {
	s := pl.prefixes[id]
	if s == nil {
		s = &prefixState{id: id}
		s.firstBucket.prefix, s.firstBucket.polls = s, s.firstPoll[:0]
		s.matches, _ = pl.prefixMatches.get(id, now)
	}
	return s
}

// add holds p, whose relay must have no other poll here. Its tier and free slots
// must not change until remove.
func (pl *pool) add(p *poll) {
	pl.byRelay[p.credential.relay], p.isHeld = p, true
	if p.prefix.pollCount++; p.prefix.pollCount == 1 {
		pl.prefixes[p.prefix.id] = p.prefix
	}
	pl.count(p, 1)
	if !p.isMatchable() {
		return
	}
	b := p.prefix.getBucket(p.tier)
	if len(b.polls) == 0 {
		buckets := &pl.tiers[p.tier.class][p.tier.rank]
		b.index, *buckets = len(*buckets), append(*buckets, b)
	}
	b.polls = append(b.polls, p)
}

// remove does nothing if p is not held.
func (pl *pool) remove(p *poll) {
	if !p.isHeld {
		return
	}
	p.isHeld = false
	delete(pl.byRelay, p.credential.relay)
	if p.prefix.pollCount--; p.prefix.pollCount == 0 {
		delete(pl.prefixes, p.prefix.id)
	}
	pl.count(p, -1)
	if !p.isMatchable() {
		return
	}
	b := p.prefix.getBucket(p.tier)
	if b.polls = slices.DeleteFunc(b.polls, func(other *poll) bool { return other == p }); len(b.polls) > 0 {
		return
	}
	buckets := &pl.tiers[p.tier.class][p.tier.rank]
	last := (*buckets)[len(*buckets)-1]
	(*buckets)[b.index], last.index = last, b.index
	*buckets = slices.Delete(*buckets, len(*buckets)-1, len(*buckets))
}

func (pl *pool) count(p *poll, sign int) {
	class := p.tier.class
	pl.relayCount[class] += sign
	usage := pl.sites[p.domain.Site]
	usage.pollCount += sign
	if p.tier.rank != rankBlocked {
		pl.capacity[class] += sign * p.capacity
		pl.freeSlots[class][p.tier.rank] += sign * p.freeSlots
		usage.usedSlots[class] += sign * (p.capacity - p.freeSlots)
		if p.hasIPv6 {
			pl.freeIPv6Slots[class] += sign * p.freeSlots
		}
	}
	if pl.sites[p.domain.Site] = usage; usage.pollCount == 0 {
		delete(pl.sites, p.domain.Site)
	}
}

// find returns the best of the first few acceptable polls from a random position,
// or nil. It never returns a poll that is stale at now.
func (pl *pool) find(c *claim, now instant) (best *poll) {
	buckets, f := pl.tiers[c.tier.class][c.tier.rank], &c.filter
	if len(buckets) == 0 {
		return nil
	}
	start, scanLength, bestScore := pl.random.IntN(len(buckets)), 0, -1
	remainingCount, redrawCount, meanMatches := choiceCount, 0, pl.getMeanMatches(now)
	isResume := c.kind == signaling.KindResume
	// In a class that is over half full every relay is needed, so load counts before record.
	isCrowded := 2*pl.freeSlots[c.tier.class][c.tier.rank] < pl.capacity[c.tier.class]
	isExploring := !isResume && !isCrowded && pl.random.IntN(explorationInverse) == 0
	for offset := 0; offset < len(buckets) && scanLength < maxScanLength && remainingCount > 0; offset++ {
		drawn := buckets[(start+offset)%len(buckets)]
		polls := drawn.polls
		if scanLength++; !f.acceptsPrefix(drawn.prefix.id) {
			continue
		}
		index := slices.IndexFunc(polls, func(p *poll) bool {
			return now-p.sentAt <= maxHandOutAge && (p.hasIPv6 || !f.needsIPv6) &&
				f.acceptsSite(p.domain.Site) && !slices.Contains(f.excludedRelays, p.credential.relay)
		})
		if index < 0 {
			scanLength += len(polls) - 1
			continue
		}
		candidate, score := polls[index], 0
		if !candidate.isOnTrial(c.clientClass) && !drawn.prefix.isAboveMean(meanMatches, now) {
			score = candidate.getScore(c.clientClass)
			switch isLastSlot := candidate.freeSlots == 1 && candidate.capacity > 1; {
			case !isLastSlot && isExploring:
				return candidate
			case !isLastSlot && isCrowded:
				score += spreadScore * candidate.freeSlots
			case !isLastSlot:
				score += spreadScore
			case redrawCount < maxRedrawCount && bestScore < spreadScore:
				remainingCount, redrawCount = remainingCount+1, redrawCount+1
			}
		}
		if isResume {
			// The older a poll is, the likelier its relay has vanished silently.
			score += int((maxHandOutAge - (now - candidate.sentAt)) / time.Second)
		}
		if remainingCount--; score > bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

// countMatch charges one match to a prefix's share.
func (pl *pool) countMatch(prefix *prefixState, now instant) {
	prefix.matches = prefix.matches.increment(now)
	pl.prefixMatches.put(prefix.id, prefix.matches, now)
	pl.totalMatches = pl.totalMatches.increment(now)
}

func (pl *pool) getMeanMatches(now instant) float64 {
	return pl.totalMatches.get(now) / float64(max(len(pl.prefixes), pl.prefixMatches.estimateCount(), 1))
}

// isAboveMean reports whether a prefix has had more than an equal share of recent
// matches. Its score then counts for nothing, however many idle relays it has.
func (s *prefixState) isAboveMean(mean float64, now instant) bool {
	return s.matches.value > mean+1 && s.matches.get(now) > mean+1
}

// getShareRank returns the best rank that a prefix's recent matches allow.
func (pl *pool) getShareRank(prefix *prefixState, now instant) rank {
	count := prefix.matches
	if count.value <= shareBurst {
		return rankNormal
	}
	share := shareBurst + shareFactor*pl.getMeanMatches(now)
	switch matchCount := count.get(now); {
	case matchCount > blockedShareFactor*share:
		return rankBlocked
	case matchCount > share:
		return rankLastResort
	}
	return rankNormal
}

// getMatchRate returns the recent matches per second on this node.
func (pl *pool) getMatchRate(now instant) float64 {
	return pl.totalMatches.get(now) / float64(decayPeriod/time.Second)
}

// getOnlySite returns the site that every held poll belongs to, or 0.
func (pl *pool) getOnlySite() uint32 {
	if len(pl.sites) == 1 {
		for site := range pl.sites {
			return site
		}
	}
	return 0
}

func (pl *pool) recordMatchedSite(site uint32, now instant) {
	if pl.matchedSites[0].site != site {
		pl.matchedSites[1] = pl.matchedSites[0]
	}
	pl.matchedSites[0] = matchedSite{site, now + siteMemory}
}

// describeSites is getOnlySite with the sites whose polls a burst has just consumed.
func (pl *pool) describeSites(now instant) (onlySite uint32, hasRelays bool) {
	onlySite, hasRelays = pl.getOnlySite(), len(pl.sites) > 0
	for _, matched := range pl.matchedSites {
		switch {
		case now >= matched.expiresAt:
		case !hasRelays:
			onlySite, hasRelays = matched.site, true
		case matched.site != onlySite:
			onlySite = 0
		}
	}
	return onlySite, hasRelays
}

// getLargestSiteUsage returns, by class, the most slots in use on one site.
func (pl *pool) getLargestSiteUsage() (largest [nat.ClassCount]int) {
	for site, usage := range pl.sites {
		for class := range largest {
			if site != 0 {
				largest[class] = max(largest[class], usage.usedSlots[class])
			}
		}
	}
	return largest
}
