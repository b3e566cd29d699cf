package signaling

import "time"

const (
	// SearchTimeout is how long after its arrival a broker may give an offer to a relay.
	SearchTimeout = 3500 * time.Millisecond
	// AnswerTimeout is how long a relay has to answer. It allows a slow relay to lose its
	// first post.
	AnswerTimeout = 3500 * time.Millisecond
	// RecoveryTimeout is how long after its last offer request a client asks for an answer
	// that may exist.
	RecoveryTimeout = SearchTimeout + AnswerTimeout
	// maxFailedRequests bounds the offer requests that get no reply. The second covers a
	// broker crash or a key rotation, and the third both.
	maxFailedRequests = 3
	// offerRetryDelay gives a front time to notice a dead broker.
	offerRetryDelay = 100 * time.Millisecond
	// queryInterval lets a client reach every side of a partition within RecoveryTimeout.
	queryInterval = 400 * time.Millisecond
	// overloadedQueryInterval replaces it once a server has said that it is overloaded.
	overloadedQueryInterval = 1500 * time.Millisecond
)

// ExchangeReply is what became of one request of an OfferExchange. The zero value means
// that no valid reply came.
type ExchangeReply struct {
	// HasAnswer means that the reply holds a relay's answer.
	HasAnswer bool
	// Reason is ReasonNone unless the request was refused.
	Reason Reason
	// ExclusiveDuration is for how long no other node than the refusing one could have
	// given the offer to a relay. It is 0 if that node did so itself, or is not sure.
	ExclusiveDuration time.Duration
	// CoversOneCopy means that the refusal says only that this copy of the request went no
	// further. It comes from a front, or from a node that has long been without a majority.
	CoversOneCopy bool
}

// ExchangeStep is what a client does next.
type ExchangeStep struct {
	// IsDone ends the exchange with the answer, else the first refusal, else the failure.
	IsDone bool
	// Delay precedes the next request.
	Delay time.Duration
	// Type is TypeOffer or TypeQuery.
	Type RequestType
	// AllowsAnyNode is the value of that field of an offer request.
	AllowsAnyNode bool
}

// OfferExchange decides when a client gives up an offer, which no broker can decide for it:
// a front may have repeated the request to another node. The client does so on a refusal
// that proves that no relay has the offer. After any other refusal it queries the brokers
// for an answer until RecoveryTimeout. It is a pure state machine.
type OfferExchange struct {
	startTime, lastOfferTime time.Time
	step                     ExchangeStep
	replyCount, failureCount int
	queryDelay               time.Duration
	isLastQuery              bool
}

// StartOfferExchange returns an exchange whose first request, of TypeOffer, is sent at now.
func StartOfferExchange(now time.Time) (OfferExchange, ExchangeStep) {
	step := ExchangeStep{Type: TypeOffer}
	return OfferExchange{startTime: now, lastOfferTime: now, step: step, queryDelay: queryInterval}, step
}

// HandleReply takes the result of the last step's request, and returns the next step.
func (x *OfferExchange) HandleReply(now time.Time, reply ExchangeReply) ExchangeStep {
	x.replyCount++
	if reply.Reason == ReasonOverloaded || reply.Reason == ReasonRateLimited {
		x.queryDelay = overloadedQueryInterval
	}
	switch {
	case reply.HasAnswer:
		x.step.IsDone = true
	case x.step.Type == TypeQuery:
		x.scheduleQuery(now)
	case reply.Reason == ReasonNone:
		x.failureCount++
		x.step.IsDone, x.step.Delay, x.lastOfferTime = x.failureCount == maxFailedRequests, offerRetryDelay, now.Add(offerRetryDelay)
	case reply.Reason == ReasonNoQuorum && !x.step.AllowsAnyNode:
		x.step.AllowsAnyNode, x.step.Delay, x.lastOfferTime = true, 0, now
	case x.isFinal(now, reply):
		x.step.IsDone = true
	default:
		x.scheduleQuery(now)
	}
	return x.step
}

func (x *OfferExchange) isFinal(now time.Time, reply ExchangeReply) bool {
	if reply.CoversOneCopy {
		return x.replyCount == 1
	}
	return !x.step.AllowsAnyNode && reply.ExclusiveDuration > now.Sub(x.startTime)
}

// scheduleQuery ends the exchange only after a query that was sent at the deadline.
func (x *OfferExchange) scheduleQuery(now time.Time) {
	remaining := max(x.lastOfferTime.Add(RecoveryTimeout).Sub(now), 0)
	x.step.IsDone, x.step.Type, x.step.Delay = x.isLastQuery, TypeQuery, min(x.queryDelay, remaining)
	x.isLastQuery = remaining <= x.queryDelay
}
