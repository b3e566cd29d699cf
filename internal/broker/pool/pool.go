// Package pool holds the relays' polls that wait on one broker node, ranks them by their
// relays' records, and draws one for an offer. It is a pure state machine.
package pool

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// MaxPollsPerPrefix bounds the polls of one /24 or /48 on one node. A campus
	// or a CGNAT full of volunteers fits.
	MaxPollsPerPrefix = 128
	// MaxAssignmentAge leaves 5 s of signaling.MaxPollAge for the reply to reach the relay.
	MaxAssignmentAge = signaling.MaxPollAge - 5*time.Second
	// A prefix is over its share when its matches in the last timing.DecayPeriod exceed
	// shareBurst plus shareFactor times the mean. Its relays then come last. At
	// blockedShareFactor times that they are not matched at all.
	shareBurst         = 16
	shareFactor        = 2
	blockedShareFactor = 4
	// An open relay takes one symmetric client at a time until one has connected, since it would
	// fail them all if its class is wrong. A group of fewer relays on a node cannot afford the wait.
	minRelaysToAwaitProof = 16
	// matchedSiteTTL is how long a site counts as present after a match consumed its poll.
	matchedSiteTTL = 2 * time.Second
)

// RelayID identifies a relay process or page for as long as it runs.
type RelayID uint64

// Grade orders the polls of one group. A lower grade is used first.
type Grade uint8

const (
	// GradeNormal is the default.
	GradeNormal Grade = iota
	// GradeLastResort is for relays that keep failing, are over their prefix's share or need an eviction.
	GradeLastResort
	// GradeResumeOnly is for failing relays that have failed again just now, and for open
	// relays whose first symmetric client is still connecting.
	GradeResumeOnly
	// GradeCount is the number of grades that can be matched.
	GradeCount = 3
	// gradeBlocked is never matched.
	gradeBlocked Grade = GradeCount
)

// Tier is the unit in which nodes count and request slots.
type Tier struct {
	Group signaling.RelayGroup
	Grade Grade
}

// Poll is a relay's offer of slots. Its exported fields must not change while it is held.
type Poll struct {
	Relay  RelayID
	Domain signaling.FailureDomain
	// IsPublic is false for a relay at a non-public address, whose prefix is its own and
	// has no limit on its share.
	IsPublic bool
	// Measured is what the prober and the relay's answers show.
	Measured nat.Profile
	// IsLongLived means that the relay has outlived most, and so tends to stay longer.
	IsLongLived bool
	// HasSymmetricAttempt means that a symmetric client is still connecting to the relay.
	HasSymmetricAttempt bool
	// AcceptsPaced means that the relay can start one paced attempt now.
	AcceptsPaced bool
	// NeedsEviction means that a match would end a stalled carrier, which may yet recover.
	NeedsEviction bool
	// SentAt is the earliest instant at which the relay can have sent the poll.
	SentAt              timing.Instant
	FreeSlots, Capacity int
	// Owner is the caller's.
	Owner any

	// tiers[0] has the class as the relay's record corrects it. If failures have lowered the class,
	// tierCount is 2, and tiers[1] offers the same slots in the measured class as a last resort:
	// a block between clients and relays looks like a wrong class, and only a match can show its end.
	tiers     [2]Tier
	tierCount uint8
	// prefix is set while the poll is held.
	prefix *prefixState
	// quality is the part of the score that does not depend on free slots.
	quality int
	// hasConnected is indexed by client class.
	hasConnected [nat.ClassCount]bool
}

// GetTier returns the tier in which p was last held: Measured, corrected by the relay's record.
func (p *Poll) GetTier() Tier { return p.tiers[0] }

func (p *Poll) listMatchableTiers() []Tier {
	if p.FreeSlots == 0 || p.tiers[0].Grade == gradeBlocked {
		return nil
	}
	return p.tiers[:p.tierCount]
}

// bucket holds the polls with free slots of one prefix in one tier. A search
// draws buckets, not polls, so every prefix gets the same share of matches.
type bucket struct {
	prefix *prefixState
	tier   Tier
	polls  []*Poll
	// index is the bucket's position in its tier's slice.
	index int
	next  *bucket
}

// prefixState is what the pool keeps for a prefix while it holds a poll of it. It is
// one allocation in the usual case of one poll, since matching is bound by cache misses.
type prefixState struct {
	id        uint32
	pollCount int
	// matches is a copy of the entry in Pool.prefixMatches.
	matches     timing.DecayingCount
	firstBucket bucket
	firstPoll   [1]*Poll
}

// getBucket returns the bucket of tier, or else an empty one.
func (s *prefixState) getBucket(tier Tier) *bucket {
	var empty *bucket
	for b := &s.firstBucket; b != nil; b = b.next {
		if len(b.polls) == 0 {
			empty = b
		} else if b.tier == tier {
			return b
		}
	}
	if empty == nil {
		empty = &bucket{prefix: s, next: s.firstBucket.next}
		s.firstBucket.next = empty
	}
	empty.tier = tier
	return empty
}

// siteUsage describes the held polls of one volunteer site.
type siteUsage struct {
	pollCount int
	usedSlots [signaling.RelayGroupCount]int32
}

type matchedSite struct {
	site      uint32
	expiresAt timing.Instant
}

// Counts describes the held polls of one group.
type Counts struct {
	FreeSlots [GradeCount]int
	// DemotedSlots are the free slots of relays that were measured in this group, and count in a lower one.
	DemotedSlots         [GradeCount]int
	Capacity, RelayCount int
}

// Pool is not safe for concurrent use.
type Pool struct {
	random      *rand.Rand
	byRelay     map[RelayID]*Poll
	prefixes    map[uint32]*prefixState
	sites       map[uint32]*siteUsage
	tiers       [signaling.RelayGroupCount][GradeCount][]*bucket
	counts      [signaling.RelayGroupCount]Counts
	reputations timing.ExpiringMap[RelayID, reputation]
	// cooldowns is in order of endsAt.
	cooldowns []cooldown

	prefixMatches timing.ExpiringMap[uint32, timing.DecayingCount]
	totalMatches  timing.DecayingCount
	// matchedSites are the last two distinct sites that got a match, the newest first.
	matchedSites [2]matchedSite
}

// New returns an empty pool that draws from random. tableDivisor divides the bound on its records.
func New(random *rand.Rand, tableDivisor int) *Pool {
	return &Pool{
		random: random, byRelay: map[RelayID]*Poll{}, prefixes: map[uint32]*prefixState{}, sites: map[uint32]*siteUsage{},
		reputations:   timing.NewExpiringMap[RelayID, reputation](reputationTTL, maxReputations/tableDivisor),
		prefixMatches: timing.NewExpiringMap[uint32, timing.DecayingCount](2*timing.DecayPeriod, timing.MaxLimiterKeys),
	}
}

// FindPoll returns the held poll of relay, or nil.
func (pl *Pool) FindPoll(relay RelayID) *Poll { return pl.byRelay[relay] }

// ListPolls yields the held polls in no fixed order.
func (pl *Pool) ListPolls() iter.Seq[*Poll] { return maps.Values(pl.byRelay) }

// GetCounts returns the counts of group.
func (pl *Pool) GetCounts(group signaling.RelayGroup) *Counts { return &pl.counts[group] }

// IsPrefixFull reports whether prefix has MaxPollsPerPrefix polls.
func (pl *Pool) IsPrefixFull(prefix uint32) bool {
	state := pl.prefixes[prefix]
	return state != nil && state.pollCount >= MaxPollsPerPrefix
}

// AddPoll holds p, whose relay must have no other poll here, and ranks it by its relay's
// record and its prefix's share.
func (pl *Pool) AddPoll(p *Poll, now timing.Instant) {
	p.prefix = pl.prefixes[p.Domain.Prefix]
	if p.prefix == nil {
		p.prefix = &prefixState{id: p.Domain.Prefix}
		p.prefix.firstBucket.prefix, p.prefix.firstBucket.polls = p.prefix, p.prefix.firstPoll[:0]
		p.prefix.matches, _ = pl.prefixMatches.Get(p.Domain.Prefix, now)
		pl.prefixes[p.Domain.Prefix] = p.prefix
	}
	record, _ := pl.reputations.Get(p.Relay, now)
	pl.setTiers(p, &record, now)
	p.quality, p.hasConnected = 0, record.hasConnected
	if record.isConfirmed {
		p.quality += 2
	}
	if p.IsLongLived {
		p.quality++
	}
	pl.byRelay[p.Relay] = p
	pl.updateCounts(p, 1)
	for _, tier := range p.listMatchableTiers() {
		b := p.prefix.getBucket(tier)
		if len(b.polls) == 0 {
			buckets := &pl.tiers[tier.Group][tier.Grade]
			b.index, *buckets = len(*buckets), append(*buckets, b)
		}
		b.polls = append(b.polls, p)
	}
}

func (pl *Pool) setTiers(p *Poll, record *reputation, now timing.Instant) {
	record.expireFailures(now)
	corrected := p.Measured
	class, evidence := record.correctClass(p.Measured.Class)
	// A failure over UDP says nothing of TCP, so such a relay stays in its group, at a lower grade.
	isTCPRelay := signaling.TCPGroups.Contains(signaling.GetProfileGroup(p.Measured))
	if !isTCPRelay {
		corrected.Class = class
	}
	tier := Tier{signaling.GetProfileGroup(corrected), max(record.getGrade(now), pl.getShareGrade(p, now))}
	if p.HasSymmetricAttempt && !record.hasConnected[nat.Symmetric] && pl.counts[tier.Group].RelayCount >= minRelaysToAwaitProof {
		tier.Grade = max(tier.Grade, GradeResumeOnly)
	}
	if p.NeedsEviction {
		tier.Grade = max(tier.Grade, GradeLastResort)
	}
	p.tiers[0], p.tierCount = tier, 1
	if evidence != nil {
		grade := GradeLastResort
		if evidence.isInCooldown(now) {
			grade = GradeResumeOnly
		}
		if measured := (Tier{signaling.GetProfileGroup(p.Measured), max(tier.Grade, grade)}); isTCPRelay {
			p.tiers[0] = measured
		} else {
			p.tiers[1], p.tierCount = measured, 2
		}
	}
}

// RemovePoll does nothing if p is not held.
func (pl *Pool) RemovePoll(p *Poll) {
	if p.prefix == nil {
		return
	}
	delete(pl.byRelay, p.Relay)
	pl.updateCounts(p, -1)
	prefix := p.prefix
	p.prefix = nil
	if prefix.pollCount == 0 {
		delete(pl.prefixes, prefix.id)
	}
	for _, tier := range p.listMatchableTiers() {
		b := prefix.getBucket(tier)
		b.polls = slices.DeleteFunc(b.polls, func(other *Poll) bool { return other == p })
		if len(b.polls) > 0 {
			continue
		}
		buckets := &pl.tiers[tier.Group][tier.Grade]
		last := (*buckets)[len(*buckets)-1]
		(*buckets)[b.index], last.index = last, b.index
		*buckets = slices.Delete(*buckets, len(*buckets)-1, len(*buckets))
	}
}

func (pl *Pool) updateTier(p *Poll, now timing.Instant) {
	pl.RemovePoll(p)
	pl.AddPoll(p, now)
}

func (pl *Pool) updateCounts(p *Poll, sign int) {
	tier := p.GetTier()
	counts, usage := &pl.counts[tier.Group], pl.sites[p.Domain.Site]
	if usage == nil {
		usage = &siteUsage{}
		pl.sites[p.Domain.Site] = usage
	}
	counts.RelayCount += sign
	p.prefix.pollCount += sign
	usage.pollCount += sign
	if usage.pollCount == 0 {
		delete(pl.sites, p.Domain.Site)
	}
	if tier.Grade != gradeBlocked {
		counts.Capacity += sign * p.Capacity
		counts.FreeSlots[tier.Grade] += sign * p.FreeSlots
		usage.usedSlots[tier.Group] += int32(sign * (p.Capacity - p.FreeSlots))
		for _, measured := range p.tiers[1:p.tierCount] {
			pl.counts[measured.Group].DemotedSlots[measured.Grade] += sign * p.FreeSlots
		}
	}
}

// TakeSlot uses one slot of a poll that suits query, and returns that poll or nil. A poll
// with further slots stays held.
func (pl *Pool) TakeSlot(query *Query, now timing.Instant) *Poll {
	p := pl.drawPoll(query, now)
	if p == nil {
		return nil
	}
	prefix := p.prefix
	prefix.matches.AddEvent(now)
	pl.prefixMatches.Put(prefix.id, prefix.matches, now)
	pl.totalMatches.AddEvent(now)
	if pl.matchedSites[0].site != p.Domain.Site {
		pl.matchedSites[1] = pl.matchedSites[0]
	}
	pl.matchedSites[0] = matchedSite{p.Domain.Site, now.Add(matchedSiteTTL)}
	isOverShare := pl.getShareGrade(p, now) > query.Tier.Grade
	pl.RemovePoll(p)
	if isOverShare {
		for _, other := range slices.Clone(prefix.getBucket(query.Tier).polls) {
			pl.updateTier(other, now)
		}
	}
	p.FreeSlots--
	p.AcceptsPaced = p.AcceptsPaced && !query.IsPaced
	if p.FreeSlots > 0 {
		pl.AddPoll(p, now)
	}
	return p
}

func (pl *Pool) getMeanMatches(now timing.Instant) float64 {
	return pl.totalMatches.GetCount(now) / float64(max(len(pl.prefixes), pl.prefixMatches.EstimateCount(), 1))
}

// getShareGrade returns the best grade that the recent matches of p's prefix allow.
func (pl *Pool) getShareGrade(p *Poll, now timing.Instant) Grade {
	if !p.IsPublic || !p.prefix.matches.IsAbove(shareBurst, now) {
		return GradeNormal
	}
	share := shareBurst + shareFactor*pl.getMeanMatches(now)
	switch matchCount := p.prefix.matches.GetCount(now); {
	case matchCount > blockedShareFactor*share:
		return gradeBlocked
	case matchCount > share:
		return GradeLastResort
	}
	return GradeNormal
}

// SiteSummary says whether a pool can offer a relay outside a given site.
type SiteSummary struct {
	HasRelays bool
	// OnlySite is the site of all held and just consumed polls, or 0.
	OnlySite uint32
}

// SummarizeSites counts the sites whose polls a burst has just consumed too.
func (pl *Pool) SummarizeSites(now timing.Instant) SiteSummary {
	summary := SiteSummary{HasRelays: len(pl.sites) > 0}
	if len(pl.sites) == 1 {
		for site := range pl.sites {
			summary.OnlySite = site
		}
	}
	for _, matched := range pl.matchedSites {
		switch {
		case now >= matched.expiresAt:
		case !summary.HasRelays:
			summary = SiteSummary{true, matched.site}
		case matched.site != summary.OnlySite:
			summary.OnlySite = 0
		}
	}
	return summary
}

// GetLargestSiteUsage returns, by group, the most slots in use on one site.
func (pl *Pool) GetLargestSiteUsage() (largest [signaling.RelayGroupCount]int) {
	for site, usage := range pl.sites {
		for group := range largest {
			if site != 0 {
				largest[group] = max(largest[group], int(usage.usedSlots[group]))
			}
		}
	}
	return largest
}
