package brokerload

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// slowAnswerDelay is beyond the point at which a broker tries a second relay.
	slowAnswerDelay = 2 * time.Second
	// setupTimeout frees the slot of a match whose client never connects.
	setupTimeout = 10 * time.Second
	// silentLossDelay is how long a session takes to suspect a silent relay.
	silentLossDelay = time.Second
	// maxErrorBackoff bounds the random delay after a transport error.
	maxErrorBackoff = time.Second
	// staleDeliveryDelay holds a poll back until no broker may hand it out.
	staleDeliveryDelay = signaling.MaxPollAge + time.Second
	// floodRetryDelay replaces the retry hint for the relays of a flood.
	floodRetryDelay = 5 * time.Second
)

// relayProtocol is signaling.Relay, or its counterpart for Snowflake's broker.
type relayProtocol interface {
	Register(ctx context.Context) error
	Poll(ctx context.Context, poll signaling.Poll) (signaling.PollResult, error)
	PostAnswers(ctx context.Context, answers []signaling.RelayAnswer, outcomes []signaling.Outcome) ([]signaling.MatchID, error)
}

// relay takes every offer that it is handed, even beyond its capacity, so that
// the check of P4 tests the broker and not the simulation.
type relay struct {
	index       int
	protocol    relayProtocol
	address     netip.Addr
	class       nat.Class
	answerDelay time.Duration
	isFlood     bool
	ctx         context.Context
	disconnect  context.CancelFunc

	// generator.mutex guards the fields below.
	isDead   bool
	matches  []*match
	outcomes []signaling.Outcome
	// cancelFullPoll is set while the relay polls with no free slot.
	cancelFullPoll context.CancelFunc
}

// match is one offer handed to one relay. generator.mutex guards its fields.
type match struct {
	id    signaling.MatchID
	relay *relay
	// session is set while the client is connected.
	session *session
	// handOutTime and endTime count from the start of the run.
	handOutTime, endTime time.Duration
	pollAge              time.Duration
	hasSlot, isCancelled bool
	// isAbandoned means that a site loss made its session leave without notice.
	isAbandoned bool
}

// startRelay starts one relay of the population, or of a flood. The caller holds g.mutex.
func (g *generator) startRelay(isFlood bool) {
	settings := g.scenario.Relays
	r := &relay{index: g.relayCount, address: g.random.drawRelayAddress(), class: g.random.drawClass(settings.ClassMix), answerDelay: settings.AnswerDelay, isFlood: isFlood}
	g.relayCount++
	r.ctx, r.disconnect = context.WithCancel(g.ctx)
	switch {
	case isFlood:
		r.address, r.class = makeAddress(floodPrefix, 1), nat.PortRestricted
	case g.random.drawBool(settings.SlowShare):
		r.answerDelay = slowAnswerDelay
	}
	transport := &simulatedTransport{sender: g.sender, address: r.address, timeout: relayRequestTimeout}
	if g.random.drawBool(settings.UnmonitoredShare) {
		transport.sender, transport.timeout = g.http1Sender, 0
	}
	if g.options.IsSnowflake {
		r.protocol = &snowflakeRelay{transport: transport}
	} else {
		protocol := signaling.NewRelay(transport, g.store, g.random.drawSite())
		protocol.SetClass(r.class, nil)
		protocol.SetEncapsulator(g.encapsulate)
		r.protocol = protocol
	}
	if g.relays[r] = struct{}{}; r.class == nat.Open {
		g.openSlotDeficit -= settings.Capacity
	}
	if settings.HalfLife > 0 && !isFlood {
		isSilent := g.random.drawBool(settings.SilentShare)
		g.runLockedAfter(g.random.drawLifetime(time.Duration(float64(settings.HalfLife)/math.Ln2)), func() {
			if g.removeRelay(r, isSilent) {
				g.startRelay(false)
			}
		})
	}
	go g.runRelay(r)
}

// removeRelay reports whether the relay was alive. A silent relay's poll stays
// held. The caller holds g.mutex.
func (g *generator) removeRelay(r *relay, isSilent bool) bool {
	if r.isDead {
		return false
	}
	r.isDead, r.cancelFullPoll = true, nil
	if delete(g.relays, r); r.class == nat.Open {
		g.openSlotDeficit += g.scenario.Relays.Capacity
	}
	detectionDelay := silentLossDelay
	if !isSilent {
		r.disconnect()
		detectionDelay = 0
	}
	for _, lost := range slices.Clone(r.matches) {
		if owner := lost.session; owner != nil {
			g.runLockedAfter(detectionDelay, func() { g.handleMatchLoss(owner, lost) })
		}
		g.releaseSlot(lost)
	}
	return true
}

// releaseSlot is idempotent. The caller holds g.mutex.
func (g *generator) releaseSlot(released *match) {
	r := released.relay
	if index := slices.Index(r.matches, released); index >= 0 {
		r.matches = slices.Delete(r.matches, index, index+1)
		released.session, released.endTime = nil, g.getTime()
		if released.isAbandoned && r.class == nat.Open {
			g.openSlotDeficit--
		}
		if r.cancelFullPoll != nil {
			r.cancelFullPoll()
		}
	}
}

func (g *generator) releaseCancelledSlots(r *relay, cancelled []signaling.MatchID) {
	for _, held := range slices.Clone(r.matches) {
		if slices.Contains(cancelled, held.id) {
			held.isCancelled = true
			if owner := held.session; owner != nil {
				g.counts.cancelledWinners++
				g.runLockedAfter(0, func() { g.handleMatchLoss(owner, held) })
			}
			g.releaseSlot(held)
		}
	}
}

func (g *generator) runRelay(r *relay) {
	defer r.disconnect()
	var answers []signaling.RelayAnswer
	for r.ctx.Err() == nil {
		g.mutex.Lock()
		isDead := r.isDead
		poll := signaling.Poll{Capacity: g.scenario.Relays.Capacity, FreeSlots: max(g.scenario.Relays.Capacity-len(r.matches), 0), Answers: answers, Outcomes: r.outcomes}
		ctx, cancel := context.WithCancel(r.ctx)
		r.outcomes, answers = nil, nil
		if poll.FreeSlots == 0 && len(poll.Answers) == 0 {
			r.cancelFullPoll = cancel
		}
		g.mutex.Unlock()
		switch {
		case isDead:
			r.disconnect()
		case poll.FreeSlots == 0 && len(poll.Answers) > 0:
			// A full relay's poll may be cancelled, so it carries no answer.
			g.postAnswers(r, poll.Answers, poll.Outcomes)
		default:
			answers = g.sendPoll(ctx, r, poll)
		}
		cancel()
	}
}

// sendPoll returns the answers to the offers that the poll brought.
func (g *generator) sendPoll(ctx context.Context, r *relay, poll signaling.Poll) []signaling.RelayAnswer {
	// Registration comes first, so that the time it takes is not part of the poll's age.
	err := r.protocol.Register(ctx)
	sendTime := time.Now()
	deliveryTime := sendTime
	var result signaling.PollResult
	if err == nil {
		if len(poll.Answers) == 0 && poll.FreeSlots > 0 && rand.Float64() < g.scenario.Relays.DelayedPollShare {
			ctx, deliveryTime = context.WithValue(ctx, deliveryDelayKey{}, staleDeliveryDelay), sendTime.Add(staleDeliveryDelay)
		}
		g.heldPollCount.Add(1)
		result, err = r.protocol.Poll(ctx, poll)
		g.heldPollCount.Add(-1)
	}
	receiveTime := time.Now()
	offers := slices.Concat(result.Offers, result.Discarded)
	refusal, isRefused := errors.AsType[*signaling.RefusedError](err)

	g.mutex.Lock()
	r.cancelFullPoll = nil
	g.releaseCancelledSlots(r, result.Cancelled)
	g.countPoll(r, deliveryTime != sendTime, isRefused, err != nil && !isRefused && ctx.Err() == nil)
	var matches []*match
	for _, offer := range offers {
		// The broker handed the poll out no earlier than it had both the poll and the offer.
		offerTime := time.Unix(0, readAnnotation(offer.Descriptor).nanoseconds)
		handed := &match{id: offer.Match, relay: r, handOutTime: g.getTime(), hasSlot: !r.isDead, pollAge: max(offerTime.Sub(sendTime), deliveryTime.Sub(sendTime))}
		g.matches, matches = append(g.matches, handed), append(matches, handed)
		if handed.hasSlot {
			r.matches = append(r.matches, handed)
		}
		if handOuts, isPending := g.pendingOffers[offer.Offer]; isPending {
			g.pendingOffers[offer.Offer] = append(handOuts, handed)
		}
	}
	g.mutex.Unlock()

	switch {
	case isRefused && r.isFlood:
		sleep(r.ctx, floodRetryDelay)
	case isRefused:
		sleep(r.ctx, refusal.RetryAfter)
	case err != nil:
		sleep(ctx, rand.N(maxErrorBackoff))
	case len(offers) > 0 && sleep(r.ctx, r.answerDelay):
		return g.answerOffers(r, offers, matches, receiveTime)
	}
	return nil
}

func (g *generator) answerOffers(r *relay, offers []signaling.RelayOffer, matches []*match, receiveTime time.Time) (answers []signaling.RelayAnswer) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index, offer := range offers {
		request, answered := readAnnotation(offer.Descriptor), matches[index]
		reply := annotation{offerID: request.offerID, nanoseconds: int64(time.Since(receiveTime)), class: r.class, isFlood: r.isFlood}
		answer := signaling.RelayAnswer{Offer: offer.Offer, Match: offer.Match, Descriptor: reply.makeDescriptor(r.address)}
		answers = append(answers, answer)
		switch {
		case !request.isDetached:
			g.scheduleRepost(answered, answer)
		case request.holdTime == 0:
			g.releaseSlot(answered)
		default:
			g.runLockedAfter(request.holdTime, func() { g.releaseSlot(answered) })
		}
	}
	return answers
}

// scheduleRepost posts answer again until its client connects or setupTimeout passes.
func (g *generator) scheduleRepost(answered *match, answer signaling.RelayAnswer) {
	g.runLockedAfter(signaling.AnswerRepostInterval, func() {
		switch {
		case answered.session != nil || answered.endTime != 0 || !answered.hasSlot:
		case g.getTime()-answered.handOutTime > setupTimeout:
			g.counts.setupTimeouts++
			g.releaseSlot(answered)
		default:
			go g.postAnswers(answered.relay, []signaling.RelayAnswer{answer}, nil)
			g.scheduleRepost(answered, answer)
		}
	})
}

func (g *generator) postAnswers(r *relay, answers []signaling.RelayAnswer, outcomes []signaling.Outcome) {
	// A failure is covered by the next repost.
	cancelled, _ := r.protocol.PostAnswers(r.ctx, answers, outcomes)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.releaseCancelledSlots(r, cancelled)
}
