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
	polls []*poll
	// index is the bucket's position in its tier's slice.
	index int
}

type bucketKey struct {
	prefix uint32
	tier   tier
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
	random      *rand.Rand
	byRelay     map[relayID]*poll
	prefixSizes map[uint32]int
	sites       map[uint32]siteUsage
	buckets     map[bucketKey]*bucket
	tiers       [nat.ClassCount][rankCount][]*bucket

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
		random: random, byRelay: map[relayID]*poll{}, prefixSizes: map[uint32]int{}, sites: map[uint32]siteUsage{},
		buckets: map[bucketKey]*bucket{}, prefixMatches: newExpiringMap[uint32, decayingCount](2*decayPeriod, maxLimiterKeys),
	}
}

// add holds p, whose relay must have no other poll here. Its tier and free slots
// must not change until remove.
func (pl *pool) add(p *poll) {
	pl.byRelay[p.credential.relay] = p
	pl.count(p, 1)
	if !p.isMatchable() {
		return
	}
	key := bucketKey{p.domain.Prefix, p.tier}
	b := pl.buckets[key]
	if b == nil {
		buckets := &pl.tiers[p.tier.class][p.tier.rank]
		b = &bucket{index: len(*buckets)}
		pl.buckets[key], *buckets = b, append(*buckets, b)
	}
	b.polls = append(b.polls, p)
}

// remove does nothing if p is not held.
func (pl *pool) remove(p *poll) {
	if pl.byRelay[p.credential.relay] != p {
		return
	}
	delete(pl.byRelay, p.credential.relay)
	pl.count(p, -1)
	if !p.isMatchable() {
		return
	}
	key := bucketKey{p.domain.Prefix, p.tier}
	b := pl.buckets[key]
	if b.polls = slices.DeleteFunc(b.polls, func(other *poll) bool { return other == p }); len(b.polls) > 0 {
		return
	}
	delete(pl.buckets, key)
	buckets := &pl.tiers[p.tier.class][p.tier.rank]
	last := (*buckets)[len(*buckets)-1]
	(*buckets)[b.index], last.index = last, b.index
	*buckets = slices.Delete(*buckets, len(*buckets)-1, len(*buckets))
}

func (pl *pool) count(p *poll, sign int) {
	class := p.tier.class
	pl.relayCount[class] += sign
	if pl.prefixSizes[p.domain.Prefix] += sign; pl.prefixSizes[p.domain.Prefix] == 0 {
		delete(pl.prefixSizes, p.domain.Prefix)
	}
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
	remainingCount, redrawCount := choiceCount, 0
	isResume := c.kind == signaling.KindResume
	// In a class that is over half full every relay is needed, so load counts before record.
	isCrowded := 2*pl.freeSlots[c.tier.class][c.tier.rank] < pl.capacity[c.tier.class]
	isExploring := !isResume && !isCrowded && pl.random.IntN(explorationInverse) == 0
	for offset := 0; offset < len(buckets) && scanLength < maxScanLength && remainingCount > 0; offset++ {
		polls := buckets[(start+offset)%len(buckets)].polls
		if scanLength++; !f.acceptsPrefix(polls[0].domain.Prefix) {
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
		if !candidate.isOnTrial(c.clientClass) && !pl.isAboveMean(candidate.domain.Prefix, now) {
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
func (pl *pool) countMatch(prefix uint32, now instant) {
	count, _ := pl.prefixMatches.get(prefix, now)
	pl.prefixMatches.put(prefix, count.increment(now), now)
	pl.totalMatches = pl.totalMatches.increment(now)
}

func (pl *pool) getMeanMatches(now instant) float64 {
	return pl.totalMatches.get(now) / float64(max(len(pl.prefixSizes), pl.prefixMatches.estimateCount(), 1))
}

// isAboveMean reports whether a prefix has had more than an equal share of recent
// matches. Its score then counts for nothing, however many idle relays it has.
func (pl *pool) isAboveMean(prefix uint32, now instant) bool {
	count, _ := pl.prefixMatches.get(prefix, now)
	return count.value > 1 && count.get(now) > pl.getMeanMatches(now)+1
}

// getShareRank returns the best rank that a prefix's recent matches allow.
func (pl *pool) getShareRank(prefix uint32, now instant) rank {
	count, _ := pl.prefixMatches.get(prefix, now)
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

// listBucket returns a copy of the matchable polls of one prefix in one tier.
func (pl *pool) listBucket(prefix uint32, t tier) []*poll {
	if b := pl.buckets[bucketKey{prefix, t}]; b != nil {
		return slices.Clone(b.polls)
	}
	return nil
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
