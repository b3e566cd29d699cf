package matching

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// HedgeDelay is how long one relay has to answer before another is tried too.
	// An answer takes a STUN round trip and two trips through the front.
	HedgeDelay = time.Second
	// minResumeHedgeDelay is the floor of the shorter delay of a resume, whose user
	// is stalled. It applies to the first earlyHedgeCount relays.
	minResumeHedgeDelay = 300 * time.Millisecond
	earlyHedgeCount     = 2
	// maxHedgeDelay applies when every answer is slow, as behind an overloaded front,
	// where hedges would only add to the load.
	maxHedgeDelay = 2 * time.Second
	// MaxAttempts bounds the relays that one offer occupies and is disclosed to.
	MaxAttempts = 4
	// TakeoverDelay is how long a new coordinator assigns nothing. It is at least
	// membership.MaxEchoAge, on which final refusals rely. It also lets a relay that the previous coordinator chose
	// post its answer again, so that the offer takes no second slot.
	TakeoverDelay = max(signaling.AnswerRepostInterval+500*time.Millisecond, membership.MaxEchoAge)
	// lastingMinorityDuration is when a node without a majority takes the others for dead rather
	// than cut off, and lets its refusals end an offer. Otherwise every refused client would
	// query for signaling.RecoveryTimeout, just when the last node is short of capacity.
	lastingMinorityDuration = 30 * time.Second
	// searchInterval paces the searches of an offer that waits.
	searchInterval = 250 * time.Millisecond
	// RecordTTL outlasts a client's requests for one offer, and a relay's setup deadline.
	RecordTTL         = 15 * time.Second
	maxAnswerRecords  = 1 << 17
	maxRefusalRecords = 1 << 18
	// maxActiveOffers bounds the offers at one coordinator. Other kinds than resumes stop at
	// half, which leaves room for the sessions of a lost site.
	maxActiveOffers = 1 << 16
	// maxCopies bounds the requests that wait for one offer.
	maxCopies = 4
)

// Offer is one opened request.
type Offer struct {
	// Request has the kind that admission granted, and filtered candidates.
	Request *signaling.OfferRequest
	// IsQuery means that the request only asks for an answer that exists.
	IsQuery bool
	// ClientTag distinguishes client prefixes in outcomes.
	ClientTag uint16
	// PrefixKey is 0 for a non-public address, and SessionKey without a resume ticket.
	PrefixKey, SessionKey uint64
	// IsUnproven means that nothing shows that UDP works for the client, so that its
	// failures say nothing of relays.
	IsUnproven bool
	// IsConfined means that the client's disclosure budget is spent.
	IsConfined bool
	// Ticket is the request's valid wait ticket, or else has only ArrivalTime set, to the present.
	Ticket WaitTicket
	// ReceivedTime is the present in the unit of WaitTicket.ArrivalTime.
	ReceivedTime int64
	// Context is the caller's.
	Context any
}

// Result is the reply to an Offer.
type Result struct {
	Offer   *Offer
	Refusal signaling.Refusal
	// ExclusiveDuration and CoversOneCopy are described at signaling.ExchangeReply.
	ExclusiveDuration time.Duration
	CoversOneCopy     bool
	// Answer is an encoded signaling.Answer, unless the offer is refused.
	Answer []byte
	// Ticket is to be sealed for the client, unless its ID is 0.
	Ticket WaitTicket
	// DisclosedCount is how many relays were given the offer. It is 0 for further copies.
	DisclosedCount int
	// RelayWait is from the first assignment until the answer.
	RelayWait time.Duration
}

// answerRecord holds the answers to one offer that this node has seen, the first one first.
type answerRecord struct {
	answers    []Answer
	queryCount int
}

// refusalRecord lets every copy of a request get the same refusal.
type refusalRecord struct {
	refusal signaling.Refusal
	ticket  WaitTicket
	// isCertain means that no relay can answer the offer on account of this node.
	isCertain bool
}

// attempt is one relay that was given the offer, or may have been: a zero match means that
// a peer did not report on a claim.
type attempt struct {
	assignment
	startedAt  timing.Instant
	isDeclined bool
}

// activeOffer is an offer at its coordinator, from its arrival to an answer or a refusal.
type activeOffer struct {
	*Offer
	copies        []*Offer
	rank          signaling.Rank
	profile       nat.Profile
	bridge        string
	allowsAnyNode bool
	submittedAt   timing.Instant
	attempts      []attempt
	// earlyDeclines arrived before the peer's report of the assignment.
	earlyDeclines []signaling.MatchID
	ticket        WaitTicket
	// isListed means that the waitlist may have ticket.
	isListed bool
	search   searchState
	timer    timing.Timer
}

// SubmitOffer takes an opened request.
func (e *Engine) SubmitOffer(offer *Offer) {
	request, tag := offer.Request, offer.Request.ID.GetTag()
	if !offer.IsQuery {
		e.reportClientOutcomes(offer)
	}
	if record, _ := e.answers.Get(tag, e.now); record != nil && record.answers[0].Offer == request.ID {
		e.output.Results = append(e.output.Results, Result{Offer: offer, Answer: record.answers[0].Encoded})
		return
	}
	if record, found := e.refusals.Get(tag, e.now); found {
		e.output.Results = append(e.output.Results, e.makeRefusalResult(offer, record))
		return
	}
	o := e.offers[tag]
	switch {
	case offer.IsQuery, o != nil && (len(o.copies) >= maxCopies || o.Request.ID != request.ID):
		e.output.Results = append(e.output.Results, Result{Offer: offer, Refusal: e.makeRefusal(signaling.ReasonOverloaded, request.GetRank())})
	case o != nil:
		o.copies, o.allowsAnyNode = append(o.copies, offer), o.allowsAnyNode || request.AllowsAnyNode
	default:
		e.startOffer(offer)
	}
}

func (e *Engine) startOffer(offer *Offer) {
	request := offer.Request
	o := &activeOffer{
		Offer: offer, copies: []*Offer{offer}, rank: request.GetRank(), allowsAnyNode: request.AllowsAnyNode, submittedAt: e.now,
		profile: nat.GetClientProfile(request.Class, request.Descriptor, e.cluster.GuessPolicy), ticket: offer.Ticket,
	}
	if o.isListed = o.ticket.ID != 0 && !e.waitlist.isSpent(o.ticket.ID, e.now); !o.isListed {
		o.ticket = WaitTicket{ArrivalTime: offer.ReceivedTime}
	} else if o.rank == signaling.RankNew {
		e.waitlist.returns.AddEvent(e.now)
	}
	o.timer.Fire = func() { e.advanceOffer(o) }
	e.offers[request.ID.GetTag()] = o
	var reason signaling.Reason
	if o.bridge, reason = e.chooseBridge(o); len(e.offers) > maxActiveOffers || (len(e.offers) > maxActiveOffers/2 && o.rank != signaling.RankResume) {
		reason = signaling.ReasonOverloaded
	}
	if reason != signaling.ReasonNone {
		e.refuseOffer(o, e.makeRefusal(reason, o.rank), true)
		return
	}
	e.advanceOffer(o)
}

// advanceOffer starts a search for one more relay if that is allowed, and otherwise waits or refuses.
func (e *Engine) advanceOffer(o *activeOffer) {
	e.abandonClaim(o)
	o.search.denials = o.search.denials[:0]
	e.continueOffer(o)
}

// continueOffer is advanceOffer without asking again the peers that have just denied a claim.
func (e *Engine) continueOffer(o *activeOffer) {
	if e.maySearch(o) {
		switch delay, isAllowed := e.checkAuthority(o); {
		case delay > 0:
			e.releaseOffer(o)
			e.timers.Schedule(&o.timer, e.now.Add(delay))
			return
		case isAllowed && e.searchPool(o):
			return
		case !isAllowed && len(o.attempts) == 0 && (!e.mayRefuseFinally(o) || e.hasSlotInReach(o)):
			// This is not recorded: the client's next request may come here too.
			e.finishOffer(o, Result{Refusal: e.makeRefusal(signaling.ReasonNoQuorum, o.rank)})
			return
		}
	}
	e.releaseOffer(o)
	e.awaitAnswers(o)
}

func (e *Engine) maySearch(o *activeOffer) bool {
	return len(o.attempts) < MaxAttempts && e.now.Sub(o.submittedAt) <= signaling.SearchTimeout
}

// checkAuthority reports whether this node may assign the offer, or how long to wait until it knows.
func (e *Engine) checkAuthority(o *activeOffer) (delay time.Duration, isAllowed bool) {
	tenure, isElected := e.members.GetTenure(o.Request.ID.GetTag(), e.now)
	// However often the votes change, an offer waits for one takeover only.
	remaining := TakeoverDelay + membership.LeaseDuration - e.now.Sub(o.submittedAt)
	switch {
	case isElected && TakeoverDelay-tenure <= max(remaining, 0):
		return TakeoverDelay - tenure, true
	case remaining > membership.LeaseDuration && e.members.GetStableDuration(e.now) < TakeoverDelay:
		return membership.HeartbeatInterval, false
	}
	return 0, o.allowsAnyNode
}

// mayRefuseFinally reports whether a client would accept a refusal from this node, which may not assign o.
func (e *Engine) mayRefuseFinally(o *activeOffer) bool {
	return e.isMinorityLasting() || e.members.GetExclusiveDuration(o.Request.ID.GetTag(), e.now) > TakeoverDelay+e.now.Sub(o.submittedAt)
}

func (e *Engine) isMinorityLasting() bool {
	return 2*(e.members.CountLivePeers()+1) <= len(e.statuses) && e.members.GetStableDuration(e.now) >= lastingMinorityDuration
}

// awaitAnswers refuses the offer, unless a relay may still answer it.
func (e *Engine) awaitAnswers(o *activeOffer) {
	var refuseAt timing.Instant
	for _, a := range o.attempts {
		if !a.isDeclined {
			refuseAt = a.startedAt.Add(signaling.AnswerTimeout)
		}
	}
	switch {
	case e.now < refuseAt && e.maySearch(o):
		e.timers.Schedule(&o.timer, min(e.now.Add(searchInterval), refuseAt))
	case e.now < refuseAt:
		e.timers.Schedule(&o.timer, refuseAt)
	case refuseAt != 0:
		// A silent relay is taken for dead only if its answer would have come here from any node.
		isWhole := e.members.CountLivePeers() == len(e.statuses)-1 && e.members.GetStableDuration(e.now) > e.now.Sub(o.submittedAt)
		e.refuseOffer(o, e.makeRefusal(signaling.ReasonNoAnswer, o.rank), isWhole)
	case len(o.attempts) == MaxAttempts:
		e.refuseOffer(o, e.makeRefusal(signaling.ReasonNoAnswer, o.rank), true)
	default:
		e.refuseOffer(o, e.enqueueRefusedOffer(o), true)
	}
}

// addAttempt records an assignment, and hedges if no answer follows.
func (e *Engine) addAttempt(o *activeOffer, assigned assignment) {
	e.releaseOffer(o)
	e.spendTicket(o)
	o.attempts = append(o.attempts, attempt{assignment: assigned, startedAt: e.now})
	minDelay := HedgeDelay
	if assigned.method.UsesGuesses() {
		e.chargeGuesses(o, assigned.method)
	} else if o.rank == signaling.RankResume && len(o.attempts) <= earlyHedgeCount {
		minDelay = minResumeHedgeDelay
	}
	e.timers.Schedule(&o.timer, e.now.Add(e.getHedgeDelay(minDelay)))
	if slices.Contains(o.earlyDeclines, assigned.match) {
		e.handleDecline(o, assigned.match)
	}
}

func (e *Engine) getHedgeDelay(minDelay time.Duration) time.Duration {
	return min(max(e.answerLatency.getUpperBound(), minDelay), maxHedgeDelay)
}

func (e *Engine) handleDecline(o *activeOffer, match signaling.MatchID) {
	index := slices.IndexFunc(o.attempts, func(a attempt) bool { return a.match == match })
	if index < 0 && len(o.earlyDeclines) < MaxAttempts {
		o.earlyDeclines = append(o.earlyDeclines, match)
	}
	if index < 0 || o.attempts[index].isDeclined {
		return
	}
	o.attempts[index].isDeclined = true
	if (index == len(o.attempts)-1 || !e.maySearch(o)) && o.search.claimKey == 0 {
		e.advanceOffer(o)
	}
}

// acceptAnswer runs on every node for every answer.
func (e *Engine) acceptAnswer(answer Answer) {
	e.endReturn(answer.Match)
	tag := answer.Offer.GetTag()
	o := e.offers[tag]
	if o != nil && o.Request.ID != answer.Offer {
		return
	}
	if answer.Encoded == nil {
		if o != nil {
			e.handleDecline(o, answer.Match)
		}
		return
	}
	record, _ := e.answers.Get(tag, e.now)
	if record == nil {
		record = &answerRecord{}
	}
	if len(record.answers) < 2*MaxAttempts && !slices.ContainsFunc(record.answers, func(a Answer) bool { return a.Match == answer.Match }) {
		record.answers = append(record.answers, answer)
	}
	if e.answers.Put(tag, record, e.now); o == nil {
		return
	}
	e.spendTicket(o)
	result := Result{Answer: answer.Encoded}
	if o.ticket.ID != 0 && o.ticket.MatchCount < maxTicketMatches {
		result.Ticket = o.ticket
	}
	if len(o.attempts) > 0 {
		result.RelayWait = e.now.Sub(o.attempts[0].startedAt)
	}
	e.finishOffer(o, result)
	e.reportFailedAttempts(o, answer.Match)
}

// isSuperseded reports whether a bridge has seen the client of answer use another answer.
func (e *Engine) isSuperseded(answer Answer) bool {
	record, _ := e.answers.Get(answer.Offer.GetTag(), e.now)
	return record != nil && slices.ContainsFunc(record.answers, func(other Answer) bool {
		_, isConfirmed := e.confirmedMatches.Get(other.Match, e.now)
		return isConfirmed && other.Offer == answer.Offer && other.Match != answer.Match
	})
}

// reportFailedAttempts reports the relays before winner that declined, or had time to answer and did not.
func (e *Engine) reportFailedAttempts(o *activeOffer, winner signaling.MatchID) {
	for _, a := range o.attempts {
		if a.match == (signaling.MatchID{}) {
			continue
		}
		if a.match == winner {
			e.answerLatency.addSample(min(e.now.Sub(a.startedAt), maxHedgeDelay))
			return
		}
		if a.isDeclined || e.now.Sub(a.startedAt) >= e.getHedgeDelay(HedgeDelay) {
			e.reportOutcome(signaling.Outcome{Match: a.match, Result: signaling.ResultNoData}, ReporterBroker)
		}
	}
}

func (e *Engine) refuseOffer(o *activeOffer, refusal signaling.Refusal, isCertain bool) {
	record := refusalRecord{refusal, o.ticket, isCertain}
	e.refusals.Put(o.Request.ID.GetTag(), record, e.now)
	e.finishOffer(o, e.makeRefusalResult(o.Offer, record))
	e.reportFailedAttempts(o, signaling.MatchID{})
}

func (e *Engine) makeRefusalResult(offer *Offer, record refusalRecord) Result {
	result := Result{Offer: offer, Refusal: record.refusal, Ticket: record.ticket}
	if record.isCertain {
		// An offer that this node has forgotten may have been assigned.
		result.ExclusiveDuration = min(e.members.GetExclusiveDuration(offer.Request.ID.GetTag(), e.now), e.answers.GetRetention(e.now), e.refusals.GetRetention(e.now))
		result.CoversOneCopy = e.isMinorityLasting()
	}
	return result
}

func (e *Engine) finishOffer(o *activeOffer, result Result) {
	delete(e.offers, o.Request.ID.GetTag())
	delete(e.claims, o.search.claimKey)
	e.releaseOffer(o)
	e.timers.Stop(&o.timer)
	result.DisclosedCount = len(o.attempts)
	for _, result.Offer = range o.copies {
		e.output.Results = append(e.output.Results, result)
		result.DisclosedCount = 0
	}
}

// assignment is the slot that a claim got.
type assignment struct {
	match  signaling.MatchID
	relay  pool.RelayID
	domain signaling.Domain
	method nat.Method
}

// latencyEstimate is a smoothed mean and deviation, as in TCP's retransmission timer.
type latencyEstimate struct{ mean, deviation time.Duration }

func (e *latencyEstimate) addSample(sample time.Duration) {
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 8
	e.mean += (sample - e.mean) / 8
}

// getUpperBound is exceeded by about one sample in ten.
func (e *latencyEstimate) getUpperBound() time.Duration { return e.mean + 2*e.deviation }
