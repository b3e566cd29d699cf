package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

func newTestPool() *Pool { return New(rand.New(rand.NewPCG(1, 2)), 1) }

func newPoll(relay RelayID, prefix uint32, class nat.Class) *Poll {
	return &Poll{
		Relay: relay, Domain: signaling.FailureDomain{Prefix: prefix}, IsPublic: true, Measured: nat.Profile{Class: class, Families: nat.IPv4},
		FreeSlots: signaling.MaxSlots, Capacity: signaling.MaxSlots,
	}
}

func makeTier(class nat.Class, grade Grade) Tier {
	return Tier{signaling.GetRelayGroup(class, nat.IPv4), grade}
}

// takeAndReturnSlot draws a slot, and holds its relay's poll again as it was. It returns nil if query gets none.
func takeAndReturnSlot(pl *Pool, query Query, now timing.Instant) *Poll {
	taken := pl.TakeSlot(&query, now)
	if taken != nil {
		pl.RemovePoll(taken)
		taken.FreeSlots, taken.SentAt = taken.FreeSlots+1, now
		pl.AddPoll(taken, now)
	}
	return taken
}

func expectTier(t *testing.T, p *Poll, class nat.Class, grade Grade) {
	t.Helper()
	if actual, expected := p.GetTier(), makeTier(class, grade); actual != expected {
		t.Fatalf("the tier is %+v, expected %+v", actual, expected)
	}
}

func TestCountsEqualTheHeldPollsAfterAnyOperations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pl, now := newTestPool(), timing.Instant(0)
		drawRelay := func(t *rapid.T) RelayID { return RelayID(rapid.IntRange(1, 8).Draw(t, "relay")) }
		drawClass := func(t *rapid.T) nat.Class { return nat.Class(rapid.IntRange(0, nat.ClassCount-1).Draw(t, "class")) }
		t.Repeat(map[string]func(*rapid.T){
			"toggle poll": func(t *rapid.T) {
				added := newPoll(drawRelay(t), rapid.Uint32Range(1, 3).Draw(t, "prefix"), drawClass(t))
				added.FreeSlots, added.SentAt = rapid.IntRange(0, added.Capacity).Draw(t, "free slots"), now
				if held := pl.FindPoll(added.Relay); held != nil {
					pl.RemovePoll(held)
				} else {
					pl.AddPoll(added, now)
				}
			},
			"take slot": func(t *rapid.T) {
				query := Query{Tier: makeTier(drawClass(t), Grade(rapid.IntRange(0, GradeCount-1).Draw(t, "grade")))}
				if taken := pl.TakeSlot(&query, now); taken != nil && (taken.FreeSlots < 0 || now.Sub(taken.SentAt) > MaxAssignmentAge) {
					t.Fatalf("a poll of age %v was left with %d slots", now.Sub(taken.SentAt), taken.FreeSlots)
				}
			},
			"add outcome": func(t *rapid.T) {
				result := signaling.Result(rapid.IntRange(0, signaling.ResultCount-1).Draw(t, "result"))
				pl.AddOutcome(Outcome{Relay: drawRelay(t), ClientTag: rapid.Uint16Max(4).Draw(t, "client"), ClientClass: drawClass(t), RelayClass: drawClass(t), Result: result}, now)
			},
			"advance time": func(t *rapid.T) {
				now = now.Add(time.Duration(rapid.IntRange(1, 15).Draw(t, "seconds")) * time.Second)
				pl.EndCooldowns(now)
			},
			"": func(t *rapid.T) {
				var expected [signaling.RelayGroupCount]Counts
				for p := range pl.ListPolls() {
					counts := &expected[p.GetTier().Group]
					counts.RelayCount++
					counts.Capacity += p.Capacity
					counts.FreeSlots[p.GetTier().Grade] += p.FreeSlots
					for _, measured := range p.tiers[1:p.tierCount] {
						expected[measured.Group].DemotedSlots[measured.Grade] += p.FreeSlots
					}
					for _, tier := range p.listMatchableTiers() {
						if !slices.ContainsFunc(pl.tiers[tier.Group][tier.Grade], func(b *bucket) bool { return slices.Contains(b.polls, p) }) {
							t.Fatalf("relay %d cannot be drawn in %+v", p.Relay, tier)
						}
					}
				}
				if pl.counts != expected {
					t.Fatalf("the counts are %+v, expected %+v", pl.counts, expected)
				}
			},
		})
	})
}

func TestStalePollIsNeverTaken(t *testing.T) {
	pl, query := newTestPool(), Query{Tier: makeTier(nat.Open, GradeNormal)}
	pl.AddPoll(newPoll(1, 1, nat.Open), 0)
	if pl.TakeSlot(&query, timing.Instant(MaxAssignmentAge)) == nil || pl.TakeSlot(&query, timing.Instant(MaxAssignmentAge+1)) != nil {
		t.Errorf("expected a slot at the age of %v, and none after it", MaxAssignmentAge)
	}
}

func TestQueryExcludesRelaysByItsStrictness(t *testing.T) {
	avoided := []signaling.FailureDomain{{Site: 1, Prefix: 1}, {Site: 2, Prefix: 2}}
	// The value is the strictest level that accepts a relay in the domain.
	for domain, firstAccepting := range map[signaling.FailureDomain]Strictness{
		{Site: 3, Prefix: 3}: AvoidSiteAndPrefix, {Prefix: 3}: AvoidSiteAndPrefix, {Site: 2, Prefix: 3}: AvoidFirstSite,
		{Site: 1, Prefix: 3}: AvoidPrefix, {Site: 3, Prefix: 2}: AvoidNothing,
	} {
		pl, held := newTestPool(), newPoll(1, 0, nat.Open)
		held.Domain = domain
		pl.AddPoll(held, 0)
		for strictness := range Strictness(StrictnessCount) {
			query := Query{Tier: held.GetTier(), Strictness: strictness, AvoidDomains: avoided}
			if isTaken := takeAndReturnSlot(pl, query, 0) != nil; isTaken != (strictness >= firstAccepting) {
				t.Errorf("strictness %d and domain %+v: whether a slot was taken is %v", strictness, domain, isTaken)
			}
		}
		for _, query := range []Query{{Tier: held.GetTier(), ExcludedRelays: []RelayID{1}}, {Tier: held.GetTier(), IsPaced: true}} {
			if takeAndReturnSlot(pl, query, 0) != nil {
				t.Errorf("%+v took a slot", query)
			}
		}
	}
}

func TestManyRelaysOfOnePrefixGetOnePrefixsShare(t *testing.T) {
	const prefixCount, drawCount = 20, 4000
	pl, crowdedCount := newTestPool(), 0
	for index := range uint32(MaxPollsPerPrefix + prefixCount - 1) {
		pl.AddPoll(newPoll(RelayID(index), max(index, MaxPollsPerPrefix-1), nat.Open), 0)
	}
	if !pl.IsPrefixFull(MaxPollsPerPrefix-1) || pl.IsPrefixFull(MaxPollsPerPrefix) {
		t.Fatal("expected exactly the crowded prefix to be full")
	}
	for range drawCount {
		if takeAndReturnSlot(pl, Query{Tier: makeTier(nat.Open, GradeNormal)}, 0).Relay < MaxPollsPerPrefix {
			crowdedCount++
		}
	}
	if limit := drawCount / prefixCount * 5 / 4; crowdedCount > limit {
		t.Errorf("the crowded prefix got %d of %d matches, expected at most %d", crowdedCount, drawCount, limit)
	}
}

func TestSubsetIsFixedAndGrowsByDoubling(t *testing.T) {
	const prefixCount = 1 << 14
	var previous []uint32
	for divisor := uint8(MaxSubsetDivisor); divisor > 0; divisor /= 2 {
		query, accepted := Query{SubsetKey: 7, SubsetDivisor: divisor}, []uint32(nil)
		for prefix := range uint32(prefixCount) {
			if query.acceptsPrefix(prefix) {
				accepted = append(accepted, prefix)
			}
		}
		if expected := prefixCount / int(divisor); len(accepted) < expected*7/8 || len(accepted) > expected*9/8 {
			t.Errorf("divisor %d accepts %d prefixes, expected about %d", divisor, len(accepted), expected)
		}
		if slices.ContainsFunc(previous, func(prefix uint32) bool { return !query.acceptsPrefix(prefix) }) {
			t.Errorf("divisor %d rejects a prefix of the smaller subset", divisor)
		}
		previous = accepted
	}
}

func TestOnlyDistinctClientsLowerARelaysClassAndASuccessRestoresIt(t *testing.T) {
	pl, held := newTestPool(), newPoll(1, 1, nat.Open)
	pl.AddPoll(held, 0)
	failure := Outcome{Relay: 1, ClientTag: 1, ClientClass: nat.Symmetric, RelayClass: nat.Open, Result: signaling.ResultOverdue}
	for range 10 {
		pl.AddOutcome(failure, 0)
	}
	expectTier(t, held, nat.Open, GradeNormal)
	failure.ClientTag++
	pl.AddOutcome(failure, 0)
	expectTier(t, held, nat.Unknown, GradeNormal)

	cooldownEnd := timing.Instant(failureCooldown)
	if takeAndReturnSlot(pl, Query{Tier: makeTier(nat.Open, GradeResumeOnly)}, 0) == nil || !pl.EndCooldowns(cooldownEnd) ||
		takeAndReturnSlot(pl, Query{Tier: makeTier(nat.Open, GradeLastResort)}, cooldownEnd) == nil {
		t.Fatal("expected the measured class to serve resumes at once, and new sessions after the cooldown")
	}
	failure.Result = signaling.ResultCarriedData
	pl.AddOutcome(failure, cooldownEnd)
	expectTier(t, held, nat.Open, GradeNormal)
}

func TestFailuresMakeARelayALastResortUntilTheyExpire(t *testing.T) {
	pl, held := newTestPool(), newPoll(1, 1, nat.Open)
	pl.AddPoll(held, 0)
	for index, expected := range []Grade{GradeNormal, GradeLastResort, GradeResumeOnly} {
		pl.AddOutcome(Outcome{Relay: 1, ClientTag: uint16(index), Result: signaling.ResultNoData}, 0)
		expectTier(t, held, nat.Open, expected)
	}
	pl.EndCooldowns(timing.Instant(failureCooldown))
	expectTier(t, held, nat.Open, GradeLastResort)
	pl.RemovePoll(held)
	pl.AddPoll(held, timing.Instant(failureTTL+1))
	expectTier(t, held, nat.Open, GradeNormal)
}

func TestSparePrefersAnIdleRelayToAProvenOne(t *testing.T) {
	const relayCount, drawCount = 40, 1000
	pl, idleCount := newTestPool(), 0
	for index := range uint32(relayCount) {
		poll := newPoll(RelayID(index), index, nat.Open)
		poll.FreeSlots -= int(index % 2)
		pl.AddPoll(poll, 0)
		poll.hasConnected[nat.Open] = index%2 == 1
	}
	for range drawCount {
		query := Query{Tier: makeTier(nat.Open, GradeNormal), ClientClass: nat.Open, PrefersIdleRelay: true}
		if pl.drawPoll(&query, 0).Relay%2 == 0 {
			idleCount++
		}
	}
	if idleCount < drawCount*3/4 {
		t.Errorf("%d of %d spares got an idle relay, expected at least three quarters", idleCount, drawCount)
	}
}

func TestResumePrefersAnOlderPollToARelayWithTwoMatches(t *testing.T) {
	const relayCount, drawCount = 40, 1000
	now := timing.Instant(0).Add(10 * time.Second)
	pl, idleCount := newTestPool(), 0
	for index := range uint32(relayCount) {
		poll := newPoll(RelayID(index), index, nat.Open)
		if index%2 == 1 {
			poll.FreeSlots, poll.SentAt = poll.FreeSlots-2, now
		}
		pl.AddPoll(poll, now)
		poll.hasConnected[nat.Open] = true
	}
	for range drawCount {
		query := Query{Tier: makeTier(nat.Open, GradeNormal), ClientClass: nat.Open, PrefersNewPoll: true}
		if pl.drawPoll(&query, now).Relay%2 == 0 {
			idleCount++
		}
	}
	if idleCount < drawCount*3/4 {
		t.Errorf("%d of %d resumes got an idle relay, expected at least three quarters", idleCount, drawCount)
	}
}
