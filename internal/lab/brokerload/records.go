package brokerload

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/resources"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// faultRecoveryTime extends a fault in the history: an offer may fail until
// fronts and peers have noticed that the node is back, or gone for good.
const faultRecoveryTime = 4 * time.Second

// records is what a generator observed. Times count from the start of the run.
type records struct {
	offers         []offerRecord
	waits          []waitRecord
	matches        []*match
	lags           []timedSample
	unsentTimes    []time.Duration
	counts         eventCounts
	lastOfferError error
	lastCPUSeconds float64
	// lateAssignments is when a live relay received each offer that was no longer pending here.
	lateAssignments map[signaling.OfferID]time.Duration
	// result collects gauges during the run, and the rest at its end.
	result *Result
}

type offerRecord struct {
	id         signaling.OfferID
	start, end time.Duration
	// openUntil and isClosed are those of history.Offer.
	openUntil time.Duration
	isClosed  bool
	// assignedAt is 0 unless a live relay received the offer.
	assignedAt time.Duration
	// brokerTime is the latency of a match without the time spent at relays. It
	// includes sealing and HTTP in the generator, so it is an upper bound.
	brokerTime        time.Duration
	refusal           signaling.Refusal
	outcome           history.Outcome
	kind              signaling.Kind
	class             nat.Class
	isFlood, isHedged bool
	// ignoresHint marks the repeated offer of a client that ignores hints.
	ignoresHint bool
	// isHandshakeRefused marks a front's refusal that has no hint: the client's transport backs off by itself.
	isHandshakeRefused bool
}

// describeClient says enough of an offer that may break a promise to find the cause.
func (o offerRecord) describeClient() string {
	if o.outcome == history.Refused && o.assignedAt == 0 {
		return "a client"
	}
	return fmt.Sprintf("a %s client (%s; sent at %.3f s, handed out at %.3f s, ended at %.3f s, refusal %s)",
		o.class, o.kind, o.start.Seconds(), o.assignedAt.Seconds(), o.end.Seconds(), o.refusal.Reason)
}

// waitRecord runs from a client's first asking until it holds a live relay's
// answer, across retries. end is 0 until then.
type waitRecord struct {
	start, end time.Duration
	class      nat.Class
	isResume   bool
	// needsOpenRelay is set for a symmetric client without guesses.
	needsOpenRelay bool
}

type timedSample struct{ time, value time.Duration }

type eventCounts struct {
	// wrongAnswers belong to another offer or to a relay that cannot connect.
	wrongAnswers int
	// cancelledWinners were given to the client and cancelled at the relay.
	cancelledWinners int
	// deadAnswers came from a relay that had exited or freed the slot since.
	deadAnswers                                    int
	setupTimeouts                                  int
	brokenSessions, reclaims, moves                int
	polls, refusedPolls, failedPolls, delayedPolls int
}

func (g *generator) countPoll(r *relay, isDelayed, isRefused, isFailed bool) {
	g.counts.polls++
	switch {
	case isFailed:
		g.counts.failedPolls++
	case isRefused && !r.isFlood:
		g.counts.refusedPolls++
	case isDelayed:
		g.counts.delayedPolls++
	}
}

// countTakenAnswer counts an answer that a client took, for the whole run and for its phases.
func (g *generator) countTakenAnswer(isCarrying bool) {
	prefixes := []string{""}
	for _, phase := range g.scenario.Phases {
		if phase.contains(g.getTime()) {
			prefixes = append(prefixes, phase.Name+".")
		}
	}
	for _, prefix := range prefixes {
		g.result.Totals[prefix+"matches_taken"]++
		if isCarrying {
			g.result.Totals[prefix+"matches_carried"]++
		}
	}
}

// sampleGauges adds to the mean of each gauge in the phases that contain sampleTime.
func (g *generator) sampleGauges(sampleTime time.Duration) {
	used, _ := resources.ReadProcess(os.Getpid()) // Without /proc the figure is 0.
	defer func() { g.lastCPUSeconds = used.CPUSeconds }()
	for _, phase := range g.scenario.Phases {
		if phase.contains(sampleTime - sampleInterval) {
			g.result.Totals[phase.Name+".generator_cores"] += (used.CPUSeconds - g.lastCPUSeconds) / (phase.End - phase.Start).Seconds()
		}
		if phase.contains(sampleTime) {
			g.result.addPeak(phase.Name+".open_slot_deficit", float64(g.openSlotDeficit))
			weight := float64(sampleInterval) / float64(phase.End-phase.Start)
			g.result.Totals[phase.Name+".held_polls"] += weight * float64(g.heldPollCount.Load())
			for state, count := range g.sessionCounts {
				for _, name := range state.listFigures() {
					g.result.Totals[phase.Name+"."+name] += weight * float64(count)
				}
			}
		}
	}
}

func (g *generator) summarizeRecords() *Result {
	result := g.result
	for _, phase := range g.scenario.Phases {
		g.summarizeOffers(phase)
		g.summarizeWaits(phase)
		lags := result.getHistogram(phase.Name + ".generator_lag")
		for _, lag := range g.lags {
			if phase.contains(lag.time) {
				lags.addSample(lag.value)
			}
		}
		for _, unsentTime := range g.unsentTimes {
			if phase.contains(unsentTime) {
				result.Totals[phase.Name+".unsent_offers"]++
			}
		}
	}
	for r := range g.relays {
		if !r.isFlood {
			result.Totals["final_free_slots."+r.class.String()] += float64(g.scenario.Relays.Capacity - len(r.matches))
		}
	}
	violations := g.buildHistory().Check()
	result.Violations = history.LimitViolations(violations, maxViolations)
	for _, violation := range violations {
		result.Totals["violations."+string(violation.Promise)+".count"]++
	}
	for key, count := range map[string]int{
		"violations.count": len(violations), "wrong_answers": g.counts.wrongAnswers, "cancelled_winners": g.counts.cancelledWinners, "dead_answers": g.counts.deadAnswers,
		"broken_sessions": g.counts.brokenSessions, "spares_released": g.counts.reclaims, "moves_requested": g.counts.moves,
		"setup_timeouts": g.counts.setupTimeouts, "hand_outs": len(g.matches), "polls": g.counts.polls,
		"polls_refused": g.counts.refusedPolls, "polls_failed": g.counts.failedPolls, "polls_delayed": g.counts.delayedPolls,
	} {
		result.Totals[key] = float64(count)
	}
	return result
}

func (g *generator) summarizeOffers(phase Phase) {
	counts := map[string]int{"offers": 0, "matches": 0, "refusals": 0}
	type refusalKey struct {
		kind   signaling.Kind
		reason signaling.Reason
	}
	refusalCounts, failedCount := map[refusalKey]int{}, 0
	prefix := phase.Name + "."
	for _, offer := range g.offers {
		// Matches count when they complete, so that a backlog does not inflate the rate.
		if offer.outcome == history.Matched && phase.contains(offer.end) {
			counts["matches"]++
			if offer.isFlood {
				counts["flood_matches"]++
			}
			if offer.isHedged {
				counts["hedged_matches"]++
			}
		}
		if !phase.contains(offer.start) {
			continue
		}
		counts["offers"]++
		if !offer.ignoresHint {
			counts["timely_offers"]++
		}
		counts["offers."+offer.kind.String()]++
		switch offer.outcome {
		case history.Matched:
			g.result.getHistogram(prefix + "match_latency").addSample(offer.end - offer.start)
			g.result.getHistogram(prefix + "observed_broker_latency").addSample(offer.brokerTime)
		case history.Refused:
			counts["refusals"]++
			if offer.isHandshakeRefused {
				counts["refused_handshakes"]++
			}
			if offer.refusal.Reason == signaling.ReasonOverloaded && offer.refusal.ExpectedWait > 0 {
				counts["deferrals"]++
			} else {
				refusalCounts[refusalKey{offer.kind, offer.refusal.Reason}]++
			}
			g.result.getHistogram(prefix + "observed_refusal_latency").addSample(offer.end - offer.start)
			g.result.getHistogram(prefix + "retry_hint").addSample(offer.refusal.RetryAfter)
		default:
			failedCount++
		}
	}
	for name, count := range counts {
		g.result.Totals[prefix+name+"_per_s"] = float64(count) / (phase.End - phase.Start).Seconds()
	}
	for key, count := range refusalCounts {
		g.result.Totals[prefix+"refusals."+key.kind.String()+"."+key.reason.String()] = float64(count)
	}
	for kind := range signaling.Kind(signaling.KindCount) {
		g.result.Totals[prefix+"shed_offers"] += float64(refusalCounts[refusalKey{kind, signaling.ReasonOverloaded}])
	}
	g.result.Totals[prefix+"unanswered_offers"] = float64(failedCount)
}

// summarizeWaits counts a wait that is still open with its length so far.
func (g *generator) summarizeWaits(phase Phase) {
	prefix := phase.Name + "."
	totals := g.result.Totals
	totals[prefix+"missed_windows"], totals[prefix+"open_resumes"] = 0, 0
	var symmetricLengths []time.Duration
	for _, wait := range g.waits {
		if !phase.contains(wait.start) {
			continue
		}
		class, length := wait.class.String(), cmp.Or(wait.end, g.scenario.Duration)-wait.start
		if !wait.isResume {
			totals[prefix+"arrivals."+class]++
			totals[prefix+"arrivals_per_s"] += 1 / (phase.End - phase.Start).Seconds()
			if !wait.needsOpenRelay {
				g.result.getHistogram(prefix + "newcomer_wait").addSample(length)
			}
			if wait.end != 0 {
				totals[prefix+"served."+class]++
			}
			continue
		}
		g.result.getHistogram(prefix + "resume_time").addSample(length)
		g.result.getHistogram(prefix + "resume_time_" + class).addSample(length)
		if wait.needsOpenRelay {
			symmetricLengths = append(symmetricLengths, length)
		} else {
			g.result.getHistogram(prefix + "servable_resume_time").addSample(length)
		}
		if length > history.ReconnectWindow {
			totals[prefix+"missed_windows"]++
			totals[prefix+"missed_windows_"+class]++
		} else if wait.end == 0 {
			totals[prefix+"open_resumes"]++
		}
	}
	// No broker can serve the sessions beyond the open slots that exist.
	slices.Sort(symmetricLengths)
	for _, length := range symmetricLengths[:max(len(symmetricLengths)-int(g.result.Peaks[prefix+"open_slot_deficit"]), 0)] {
		g.result.getHistogram(prefix + "servable_resume_time").addSample(length)
	}
}

func (g *generator) buildHistory() *history.History {
	getTime := func(offset time.Duration) time.Time {
		if offset == 0 {
			return time.Time{}
		}
		return g.startTime.Add(offset)
	}
	record := &history.History{Offers: make([]history.Offer, 0, len(g.offers)), Matches: make([]history.Match, 0, len(g.matches))}
	for _, event := range g.scenario.Timeline {
		// A clock jump excuses no late reply.
		if event.isFault() && event.action != scenario.ClockJump {
			record.Faults = append(record.Faults, history.Fault{Kind: history.BrokerFault, Start: g.startTime.Add(event.At), End: g.startTime.Add(event.At + event.For + faultRecoveryTime)})
		}
	}
	for _, offer := range g.offers {
		// A match breaks no promise about offers, and there may be millions. After a refused handshake no offer was sent.
		if offer.outcome != history.Matched && (!offer.isHandshakeRefused || offer.assignedAt != 0) {
			record.Offers = append(record.Offers, history.Offer{
				ID: offer.id.String(), Client: offer.describeClient(), Start: getTime(offer.start), End: getTime(offer.end),
				Outcome: offer.outcome, RetryAfter: offer.refusal.RetryAfter, Answered: getTime(cmp.Or(offer.assignedAt, g.lateAssignments[offer.id])), OpenUntil: getTime(offer.openUntil), IsClosed: offer.isClosed,
			})
		}
	}
	for _, assigned := range g.matches {
		entry := history.Match{ID: assigned.id.String(), Relay: strconv.Itoa(assigned.relay.index), Capacity: g.scenario.Relays.Capacity, PollAge: assigned.pollAge}
		if assigned.hasSlot {
			entry.Start, entry.End = getTime(assigned.assignedAt), getTime(assigned.endTime)
		}
		record.Matches = append(record.Matches, entry)
	}
	return record
}
