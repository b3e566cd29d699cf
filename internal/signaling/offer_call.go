package signaling

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// maxOpenOffers bounds the offers for which one client sends queries at a time.
const maxOpenOffers = 8

// ErrNoLateAnswer means that an open offer was closed without an answer.
var ErrNoLateAnswer = errors.New("no relay answered the offer")

// OfferCall is the client's side of one offer. It is not safe for concurrent use, except
// that Withdraw and IsAnswerHeld may overlap.
type OfferCall struct {
	client   *Client
	request  *OfferRequest
	claim    []byte
	exchange OfferExchange
	// searchStart is when the first request that may have reached a broker was sent, or zero.
	searchStart time.Time
}

// NewOfferCall returns a call that has sent nothing. If offer.ID is zero, it assigns one from
// Client.NewOfferID.
func (c *Client) NewOfferCall(offer Offer) *OfferCall {
	if offer.ID == (OfferID{}) {
		offer.ID = c.NewOfferID()
	}
	return &OfferCall{client: c, request: &OfferRequest{Offer: offer}}
}

// SendOffer is OfferCall.Send for a caller that takes no late answer.
func (c *Client) SendOffer(ctx context.Context, offer Offer) (Answer, error) {
	return c.NewOfferCall(offer).Send(ctx)
}

// GetID returns the offer's ID.
func (o *OfferCall) GetID() OfferID { return o.request.ID }

// Send returns a live relay's answer, a *RefusedError, or the transport's error. Call it once.
// An offer that is not KindNew spends a ticket if the client has one, and the reply renews it.
func (o *OfferCall) Send(ctx context.Context) (Answer, error) {
	c, offer := o.client, o.request.Offer
	if err := offer.validate(); err != nil {
		return Answer{}, err
	}
	ticket, hasTicket := c.takeTicket(offer.Kind)
	if o.request = c.makeRequest(offer); offer.Kind == KindNew && o.request.WaitTicket == nil {
		c.queue.writeClaim(&ticket.claim, listCertainGroups(o.request))
	}
	o.claim, o.exchange = makeClaim(offer, ticket.claim), StartOfferExchange(time.Now())
	reply, err := o.runSteps(ctx, TypeOffer)
	if reply == nil {
		c.restoreReports(o.request) // No broker is known to have seen them.
		if hasTicket {
			if o.exchange.MayBeAssigned() {
				ticket.mayBeSpent = true
				c.lostTicketCount.Add(1)
			}
			c.holdTicket(ticket)
		}
		return Answer{}, err
	}
	c.applyOfferReply(o.request, reply, o.IsOpen())
	if err != nil {
		return Answer{}, err
	}
	return reply.Answer, nil
}

// IsOpen reports whether a relay may answer the offer although Send has returned an error.
func (o *OfferCall) IsOpen() bool {
	step := o.exchange.GetStep()
	return step.Type == TypeQuery && !step.IsDone
}

// AwaitLateAnswer asks the brokers for the answer to an open offer, for about QueryWindow. It
// causes no assignment, so it may run during a retry hint and beside the next offer. After
// any error but ErrNoLateAnswer, call Withdraw.
func (o *OfferCall) AwaitLateAnswer(ctx context.Context) (Answer, error) {
	defer o.client.openOfferCount.Add(-1)
	if o.client.openOfferCount.Add(1) > maxOpenOffers {
		return Answer{}, fmt.Errorf("the client already has %d open offers", maxOpenOffers)
	}
	reply, err := o.runSteps(ctx, TypeQuery)
	if reply == nil || err != nil {
		return Answer{}, cmp.Or(ctx.Err(), errors.Join(ErrNoLateAnswer, err))
	}
	o.client.applyOfferReply(o.request, reply, o.IsOpen())
	return reply.Answer, nil
}

// Withdraw tells the brokers that the client will not connect through this offer. They end
// its search, and relays release its unconnected answers. It sends nothing if no request can
// have reached a relay. If it fails, the slots are released at the relays' timeouts.
func (o *OfferCall) Withdraw(ctx context.Context) error {
	if !o.exchange.MayBeAssigned() {
		return nil
	}
	return o.client.postWithdrawal(ctx, o.request.ID)
}

// IsAnswerHeld reports false if a broker knows that the relay has stopped reposting the answer
// with the given match ID, so that a connection attempt can end early.
func (o *OfferCall) IsAnswerHeld(ctx context.Context, match MatchID) (bool, error) {
	noTicket, _ := o.client.takeTicket(KindNew)
	reply, _, err := o.client.postOfferRequest(ctx, TypeQuery, MakeOfferClaim(noTicket.claim, o.request.ID), &OfferRequest{Offer: o.request.Offer, QueriedMatch: match})
	switch {
	case reply != nil:
		return reply.Refusal.Reason != ReasonNoAnswer, nil
	case errors.Is(err, errUnanswered):
		return true, nil // The node may have just started.
	}
	return true, err
}

func makeClaim(offer Offer, ticket [TicketSize]byte) []byte {
	if offer.Kind == KindSpare {
		ticket = ToggleSpareClaim(ticket)
		// Without its pass, a spare looks like a new session to a front.
		_, _ = rand.Read(ticket[SealedTicketSize:]) // crypto/rand.Read never fails.
	}
	return MakeOfferClaim(ticket, offer.ID)
}

// runSteps follows the exchange while its requests have requestType. It returns the last
// request's sealed reply or nil, and a nil error only with an answer.
func (o *OfferCall) runSteps(ctx context.Context, requestType RequestType) (reply *OfferReply, err error) {
	for step := o.exchange.GetStep(); step.Type == requestType && !step.IsDone; step = o.exchange.GetStep() {
		if sleepErr := backoff.Sleep(ctx, time.Until(step.SendTime)); sleepErr != nil {
			return nil, cmp.Or(err, sleepErr)
		}
		request, sendTime := o.request, time.Now()
		if !o.exchange.MayBeAssigned() {
			o.searchStart = sendTime
		}
		request.Age = sendTime.Sub(o.searchStart)
		if requestType == TypeQuery {
			request = &OfferRequest{Offer: request.Offer}
		}
		var result ExchangeReply
		reply, result, err = o.client.postOfferRequest(ctx, requestType, o.claim, request)
		o.exchange.HandleReply(time.Now(), result)
	}
	return reply, err
}

// postOfferRequest returns the sealed reply or nil, and a nil error only with an answer.
func (c *Client) postOfferRequest(ctx context.Context, requestType RequestType, claim []byte, request *OfferRequest) (*OfferReply, ExchangeReply, error) {
	maxSealedHint, maxUnsealedHint := maxClientRetryAfter, maxUnsealedOfferRetryAfter
	switch request.Kind {
	case KindResume:
		maxUnsealedHint = unsealedRetryAfterStep
	case KindSpare:
		maxSealedHint = MaxSpareRetryAfter
	default:
	}
	current := c.store.Current()
	request.describeDirectory(current)
	sealed, replyKey, err := c.encapsulate.sealRequest(requestType, current.BrokerKey, claim, request.AppendTo(make([]byte, 0, 2*clientPaddingUnit)))
	if err != nil {
		return nil, ExchangeReply{IsUnassigned: true}, err
	}
	post := Request{Path: ClientPath, Body: sealed, ResumeDeadline: request.ResumeDeadline}
	post.IsUrgent = requestType == TypeOffer && request.Kind == KindResume && request.WaitTicket == nil
	plaintext, copies, err := c.exchange(ctx, post, replyKey, maxUnsealedHint, func(plaintext []byte) error {
		if reply, err := ParseOfferReply(plaintext); err == nil && requestType == TypeOffer {
			return c.refusals.recordReply(request.Kind, reply, len(current.Fronts))
		}
		return nil
	})
	var reply *OfferReply
	if err == nil {
		reply, err = ParseOfferReply(plaintext)
	}
	if err == nil {
		err = c.applyReply(reply.Directory, reply.Refusal, maxSealedHint)
		if reply.IsUnassigned {
			copies.unassignedCount++
		}
	}
	return reply, ExchangeReply{Result: getRequestResult(err), IsUnassigned: err != nil && copies.unassignedCount >= copies.sentCount, IsDuplicated: copies.sentCount > 1}, err
}

func getRequestResult(err error) RequestResult {
	_, isRefused := errors.AsType[*RefusedError](err)
	switch {
	case err == nil:
		return RequestAnswered
	case isRefused:
		return RequestRefused
	case errors.Is(err, errUnanswered):
		return RequestUnanswered
	}
	return RequestFailed
}
