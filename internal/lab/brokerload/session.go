package brokerload

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

const (
	// ticketCount is how many resume tickets a bridge gives a session.
	ticketCount = 8
	// ignoredHintDelay is the retry delay of a client that ignores hints.
	ignoredHintDelay = time.Second
	// connectFailureDelay is how long a client tries a relay that is gone.
	connectFailureDelay = 2 * time.Second
)

// clientProtocol is signaling.Client, or its counterpart for Snowflake's broker.
type clientProtocol interface {
	SendOffer(ctx context.Context, offer signaling.Offer) (signaling.Answer, error)
	SetTickets(tickets [][]byte)
	ReportOutcome(answer signaling.Answer, result signaling.Result)
}

// session is one client. Between offers it has a timer and no goroutine, since a
// surge leaves most of a million waiting. generator.mutex guards its fields.
type session struct {
	protocol     clientProtocol
	address      netip.Addr
	class        nat.Class
	scarcityRank uint8
	ignoresHints bool
	needsSpare   bool
	// isDetached marks a client whose relay may be in another generator. It stops
	// at its first match, whose slot the relay frees after holdTime.
	isDetached bool
	holdTime   time.Duration

	isEstablished, isEnded, isSending bool
	paths                             []sessionPath
	lostDomain                        *signaling.Domain
	retryTimer                        *time.Timer
	// waitIndex is the index in generator.waits of the time without a relay, or -1.
	waitIndex int
}

type sessionPath struct {
	match  *match
	domain signaling.Domain
}

// newSession draws a client. The caller holds g.mutex.
func (g *generator) newSession(isBenchmark bool) *session {
	settings := g.scenario.Clients
	s := &session{
		address: g.random.drawClientAddress(isBenchmark), class: g.random.drawClass(settings.ClassMix), scarcityRank: uint8(g.random.Uint32()),
		ignoresHints: g.random.drawBool(settings.IgnoreHintShare), needsSpare: g.random.drawBool(settings.SpareShare),
		isDetached: isBenchmark || !g.hasSessions(), waitIndex: -1,
	}
	if !isBenchmark {
		s.holdTime = time.Second + g.random.drawLifetime(settings.MeanLifetime)
	}
	transport := &simulatedTransport{sender: g.sender, address: s.address, timeout: clientRequestTimeout, lostReplyShare: settings.LostReplyShare}
	if g.options.IsSnowflake {
		s.protocol = snowflakeClient{transport}
	} else {
		protocol := signaling.NewClient(transport, g.store)
		protocol.SetEncapsulator(g.encapsulate)
		s.protocol = protocol
	}
	return s
}

// startSession starts a client that retries until it is served. The caller holds g.mutex.
func (g *generator) startSession() {
	s := g.newSession(false)
	g.startWait(s)
	g.requestMatch(s)
}

func (g *generator) startWait(s *session) {
	s.waitIndex = len(g.waits)
	g.waits = append(g.waits, waitRecord{start: g.getTime(), class: s.class, isResume: s.isEstablished})
}

// requestMatch sends an offer now if the session needs a match and has no offer
// outstanding. The caller holds g.mutex.
func (g *generator) requestMatch(s *session) {
	if s.retryTimer != nil {
		s.retryTimer.Stop()
	}
	offer := signaling.Offer{ID: signaling.NewOfferID(), Class: s.class}
	switch {
	case s.isEnded || s.isSending || g.getTime() >= g.scenario.Duration:
		return
	case len(s.paths) == 0 && s.isEstablished:
		offer.Kind = signaling.KindResume
	case len(s.paths) == 1 && s.needsSpare:
		offer.Kind, offer.AvoidDomains = signaling.KindSpare, []signaling.Domain{s.paths[0].domain}
	case len(s.paths) > 0:
		return
	}
	if s.lostDomain != nil {
		offer.AvoidDomains = append(offer.AvoidDomains, *s.lostDomain)
	}
	s.isSending = true
	g.startOffer(s, offer, func(retryDelay time.Duration) {
		s.isSending = false
		// A spare's hint does not delay a session that has since lost its path.
		if retryDelay == 0 || offer.Kind == signaling.KindSpare && len(s.paths) == 0 {
			g.requestMatch(s)
		} else {
			s.retryTimer = g.runLockedAfter(retryDelay, func() { g.requestMatch(s) })
		}
	})
}

// startOffer sends offer in the background and passes the delay before the
// session's next offer to onResult. The caller and onResult hold g.mutex.
func (g *generator) startOffer(s *session, offer signaling.Offer, onResult func(retryDelay time.Duration)) {
	record := offerRecord{id: offer.ID, start: g.getTime(), kind: offer.Kind, class: s.class}
	g.pendingOffers[offer.ID] = nil
	go func() {
		offer.Descriptor = annotation{offerID: offer.ID, nanoseconds: time.Now().UnixNano(), holdTime: s.holdTime, isDetached: s.isDetached}.makeDescriptor(s.address)
		answer, err := s.protocol.SendOffer(g.ctx, offer)
		record.end = g.getTime()
		g.mutex.Lock()
		defer g.mutex.Unlock()
		onResult(g.finishOffer(s, record, answer, err))
	}()
}

// finishOffer records an offer and applies its result to the session.
func (g *generator) finishOffer(s *session, record offerRecord, answer signaling.Answer, err error) (retryDelay time.Duration) {
	handOuts := g.pendingOffers[record.id]
	delete(g.pendingOffers, record.id)
	defer func() { g.offers = append(g.offers, record) }()
	refusal, isRefused := errors.AsType[*signaling.RefusedError](err)
	// P7 covers an offer from the moment that a live relay has it, however slow the
	// relay is, and however soon and for whatever reason the broker then refuses it.
	if index := slices.IndexFunc(handOuts, func(m *match) bool { return !m.relay.isDead }); index >= 0 {
		record.handOutTime = handOuts[index].handOutTime
	}
	switch {
	case err == nil:
		record.outcome = history.Matched
		return g.handleAnswer(s, answer, handOuts, &record)
	case isRefused:
		record.outcome, record.refusal = history.Refused, signaling.Refusal(*refusal)
		if s.ignoresHints {
			return ignoredHintDelay
		}
		return refusal.RetryAfter
	case g.ctx.Err() == nil:
		record.outcome = history.Failed
		g.lastOfferError = err
	}
	return 1 + rand.N(maxErrorBackoff)
}

func (g *generator) handleAnswer(s *session, answer signaling.Answer, handOuts []*match, record *offerRecord) (retryDelay time.Duration) {
	reply := readAnnotation(answer.Descriptor)
	record.isFlood, record.brokerTime = reply.isFlood, record.end-record.start-time.Duration(reply.nanoseconds)
	index := slices.IndexFunc(handOuts, func(m *match) bool { return m.id == answer.Match })
	if reply.offerID != record.id || !nat.CanConnect(s.class, reply.class) || index < 0 && !s.isDetached {
		g.counts.wrongAnswers++
		return connectFailureDelay
	}
	if index >= 0 {
		// Waiting for an earlier relay that was dead or slow is not the broker's share.
		record.brokerTime -= handOuts[index].handOutTime - handOuts[0].handOutTime
		record.isHedged = index > 0
	}
	if s.isDetached {
		s.isEnded = true
		g.endWait(s)
		return 0
	}
	matched := handOuts[index]
	switch {
	case matched.isCancelled:
		g.counts.cancelledWinners++
		return connectFailureDelay
	case matched.relay.isDead || matched.endTime != 0:
		g.counts.deadAnswers++
		return connectFailureDelay
	case s.isEnded:
		g.releaseSlot(matched)
		return 0
	}
	matched.session, s.paths, s.lostDomain = s, append(s.paths, sessionPath{matched, answer.Domain}), nil
	if r := matched.relay; len(r.outcomes) < signaling.MaxOutcomes {
		r.outcomes = append(r.outcomes, signaling.Outcome{Match: matched.id, Result: signaling.ResultCarriedData})
	}
	s.protocol.ReportOutcome(answer, signaling.ResultCarriedData)
	g.reporter.ConfirmMatch(matched.id)
	g.endWait(s)
	if !s.isEstablished {
		g.establishSession(s)
	}
	return 0
}

func (g *generator) endWait(s *session) {
	if s.waitIndex >= 0 {
		g.waits[s.waitIndex].end, s.waitIndex = g.getTime(), -1
	}
}

// establishSession does the bridge's part, and schedules the session's end.
func (g *generator) establishSession(s *session) {
	if s.isEstablished, g.sessions[s] = true, struct{}{}; s.class == nat.Symmetric {
		g.openSlotDeficit++
	}
	ticket := token.Ticket{Session: g.random.Uint64(), IssuedAt: time.Now()}
	tickets := make([][]byte, ticketCount)
	for index := range tickets {
		tickets[index] = g.tokenKeys.IssueTicket(ticket)
	}
	s.protocol.SetTickets(tickets)
	g.scheduleSessionEnd(s, s.holdTime)
}

// scheduleSessionEnd replaces the session with a new one. A session that is
// waiting for a relay stays, so that its wait is measured in full.
func (g *generator) scheduleSessionEnd(s *session, delay time.Duration) {
	g.runLockedAfter(delay, func() {
		if s.waitIndex >= 0 {
			g.scheduleSessionEnd(s, history.ReconnectWindow)
			return
		}
		s.isEnded = true
		if delete(g.sessions, s); s.class == nat.Symmetric {
			g.openSlotDeficit--
		}
		for _, path := range s.paths {
			g.releaseSlot(path.match)
		}
		s.paths = nil
		g.startSession()
	})
}

// handleMatchLoss is the session noticing that a match is gone. The caller holds g.mutex.
func (g *generator) handleMatchLoss(s *session, lost *match) {
	index := slices.IndexFunc(s.paths, func(path sessionPath) bool { return path.match == lost })
	if index < 0 {
		return
	}
	s.lostDomain = new(s.paths[index].domain)
	if s.paths = slices.Delete(s.paths, index, index+1); len(s.paths) == 0 {
		g.startWait(s)
	}
	g.requestMatch(s)
}
