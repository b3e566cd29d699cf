package rendezvous

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// reclassifiedRetryDelay replaces a deferral that was for an outdated class.
const reclassifiedRetryDelay = time.Second

// offerCall is one offer at the brokers. It owns the offer's socket until a Match does.
type offerCall struct {
	*signaling.OfferCall
	dialer   *Dialer
	offer    *gatheredOffer
	logger   *slog.Logger
	newMatch func(signaling.Answer) *Match
}

// sendOffer returns the match that newMatch makes of the answer to message.
func (d *Dialer) sendOffer(ctx context.Context, offer *gatheredOffer, message signaling.Offer, newMatch func(signaling.Answer) *Match) (*Match, *Failure) {
	message.StandbyRegion = d.fronts.GetStandbyRegion()
	call := &offerCall{OfferCall: d.signaling.NewOfferCall(message), dialer: d, offer: offer, newMatch: newMatch}
	call.logger = d.config.Logger.With("offer", call.GetID().String())
	call.logger.Debug("offer_sent", "kind", message.Kind.String(), "class", message.Class.String(), "is_tcp", message.Descriptor.IsTCP())
	if d.days.RecordUse(time.Now()) {
		d.signaling.CountDailyUser()
	}
	sendTime := time.Now()
	answer, err := call.Send(ctx)
	if err == nil {
		return call.acceptAnswer(answer), nil
	}
	failure := &Failure{Stage: getSignalingStage(err), LacksMapping: lacksMapping(offer.Offer), Cause: errors.Join(err, context.Cause(ctx))}
	failure.LacksPriority = message.Kind == signaling.KindResume && d.signaling.LacksResumePriority()
	isCancelled := errors.Is(ctx.Err(), context.Canceled)
	if refusal, isRefused := errors.AsType[*signaling.RefusedError](err); isRefused && !isCancelled {
		// A front has deferred the offer for its class. The probe has since found the client open, which may find an idle group.
		if refusal.Reason == signaling.ReasonOverloaded && refusal.ExpectedWait > 0 && offer.HasMapping() && message.Class != nat.Open && d.GetClass() == nat.Open {
			refusal.RetryAfter = min(refusal.RetryAfter, reclassifiedRetryDelay)
		}
		call.logger.Debug("offer_refused", "reason", refusal.Reason.String(), "retry_after_ms", refusal.RetryAfter.Milliseconds())
	} else if !isCancelled {
		call.logger.Debug("offer_failed", "stage", failure.Stage)
	}
	switch {
	case isCancelled && d.config.Transport == nil && time.Since(sendTime) > signaling.SearchTimeout && !d.fronts.HasConnection():
		// An outage has lost the offer or its reply. After it, every user of the link would dial a front for the withdrawal.
		call.logger.Debug("offer_cancelled")
		_ = offer.Close()
	case isCancelled:
		call.abandonOffer("offer_cancelled")
	case call.IsOpen():
		failure.AwaitLateMatch = call.keepOpen()
	case (len(d.pacedAttempt) > 0 || message.Descriptor.Guesses.IsPaced) && failure.GetRetryAfter() > 0 && offer.HasMapping():
		// A new socket for each retry would take a quarter of the attempt's mappings, and all that a prediction has left.
		d.replacePreparedOffer(offer)
	default:
		_ = offer.Close() // It never fails before Connect.
	}
	return nil, failure
}

func (c *offerCall) acceptAnswer(answer signaling.Answer) *Match {
	c.logger.Debug("offer_matched", "match", answer.Match.String())
	match := c.newMatch(answer)
	match.call = c
	return match
}

// keepOpen returns the value of Failure.AwaitLateMatch.
func (c *offerCall) keepOpen() func(context.Context) (*Match, error) {
	c.logger.Debug("offer_kept_open")
	unusedTimer := time.AfterFunc(signaling.QueryWindow, func() { c.closeOffer("no caller awaited it") })
	return func(ctx context.Context) (*Match, error) {
		failure := &Failure{Stage: StageBroker, Cause: signaling.ErrNoLateAnswer}
		if !unusedTimer.Stop() {
			return nil, failure
		}
		switch answer, err := c.AwaitLateAnswer(ctx); {
		case err == nil:
			return c.acceptAnswer(answer), nil
		case errors.Is(err, signaling.ErrNoLateAnswer):
			c.closeOffer(err.Error())
		default:
			failure.Cause = err
			c.abandonOffer("offer_withdrawn")
		}
		return nil, failure
	}
}

func (c *offerCall) closeOffer(reason string) {
	c.logger.Debug("offer_closed", "reason", reason)
	_ = c.offer.Close()
}

func (c *offerCall) abandonOffer(eventName string) {
	c.logger.Debug(eventName)
	_ = c.offer.Close()
	c.startWithdrawal()
}

// startWithdrawal frees the offer's unconnected relay slots in the background. Dialer.Close ends it.
func (c *offerCall) startWithdrawal() {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), offerTimeout)
		defer cancel()
		_ = c.Withdraw(ctx) // Otherwise the relays' timeouts free them.
	}()
}

// EndResumeWait gives up the client's position among the sessions that wait for a relay.
func (d *Dialer) EndResumeWait(ctx context.Context) {
	_ = d.signaling.EndResumeWait(ctx) // Otherwise the position expires within seconds.
}
