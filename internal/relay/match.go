package relay

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// DrainTimeout is how long clients may stay after the exit announcement. It
	// covers a new rendezvous and handshake at a round trip of 400 ms.
	DrainTimeout = 5 * time.Second
	// setupTimeout frees the slot of a client that never connects. A client gives
	// up 8 s after it gets the answer, which a failed broker node may delay by 3 s.
	setupTimeout = 11 * time.Second
	// A match may ask for extraOfferBurst extra carriers at once, and one per
	// extraOfferInterval after that. Each makes the relay send ICE checks to
	// addresses of the client's choice.
	extraOfferBurst    = 2 * (carrier.MaxCarriersPerMatch - 1)
	extraOfferInterval = 10 * time.Second
)

// endReason is why a carrier or a match ended. It never holds an address.
type endReason string

func (e endReason) Error() string { return string(e) }

const (
	endAnswerFailed      endReason = "answer_failed"
	endNoConnection      endReason = "no_connection"
	endCancelled         endReason = "cancelled"
	endUnknownBridge     endReason = "unknown_bridge"
	endBridgeUnreachable endReason = "bridge_unreachable"
	endBridgeRevoked     endReason = "bridge_revoked"
	endClientClosed      endReason = "client_closed"
	endBridgeClosed      endReason = "bridge_closed"
	endProtocolViolation endReason = "protocol_violation"
	endIdle              endReason = "idle"
	endDrained           endReason = "drained"
	endDailyLimit        endReason = "daily_limit"
	endStopped           endReason = "stopped"
)

// match is one client on one slot. It lasts until its last carrier ends.
type match struct {
	relay  *Relay
	offer  signaling.RelayOffer
	ctx    context.Context
	cancel context.CancelCauseFunc
	// answered is closed once answer is set, and exiting when the drain starts.
	answered, exiting chan struct{}
	// group has the extra carriers and the answer posts.
	group        sync.WaitGroup
	carrierCount atomic.Int32
	extraOffers  *rate.Limiter
	// bandwidthMutexes make all carriers of the match wait as one, so that extra
	// carriers gain no share of the relay's bandwidth limit.
	bandwidthMutexes [directionCount]chan struct{}
	byteCount        atomic.Int64
	outcomeOnce      sync.Once
	servedOnce       sync.Once

	// relay.mutex guards the fields below.
	answer      *signaling.RelayAnswer
	isConnected bool
	drainTimer  *time.Timer
}

func newMatch(r *Relay, offer signaling.RelayOffer) *match {
	m := &match{
		relay: r, offer: offer, answered: make(chan struct{}), exiting: make(chan struct{}),
		extraOffers:      rate.NewLimiter(rate.Every(extraOfferInterval), extraOfferBurst),
		bandwidthMutexes: [directionCount]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)},
	}
	m.ctx, m.cancel = context.WithCancelCause(r.lifetime)
	m.carrierCount.Store(1)
	return m
}

// run owns the slot, and releases it after every connection of the match is closed.
func (m *match) run() {
	defer m.relay.releaseSlot(m)
	reason := m.runCarrier(m.offer.Descriptor, m.publishAnswer)
	m.group.Wait()
	m.cancel(reason)
	switch reason {
	case endNoConnection:
		m.reportOutcome(signaling.ResultNoConnection)
	case endBridgeUnreachable, endClientClosed, endBridgeClosed, endIdle:
		m.reportOutcome(signaling.ResultNoData)
	default:
	}
	m.relay.config.OnEvent("match_ended", "match", m.offer.Match.String(), "reason", string(reason), "bytes", int(m.byteCount.Load()))
}

// reportOutcome ignores all but the first result.
func (m *match) reportOutcome(result signaling.Result) {
	m.outcomeOnce.Do(func() { m.relay.addOutcome(m.offer.Match, result) })
}

// startDrain announces the exit and ends the match after DrainTimeout. It is
// idempotent and needs relay.mutex.
func (m *match) startDrain() {
	if m.drainTimer == nil {
		m.drainTimer = time.AfterFunc(DrainTimeout, func() { m.cancel(endDrained) })
		close(m.exiting)
	}
}

// publishAnswer hands the answer to the poll loop, and posts it again until setup
// ends, so that the match survives the loss of every broker node that knew it (P7).
func (m *match) publishAnswer(setup context.Context, descriptor carrier.Descriptor) {
	r := m.relay
	answer := signaling.RelayAnswer{Offer: m.offer.Offer, Match: m.offer.Match, Descriptor: descriptor}
	r.mutex.Lock()
	m.answer = &answer
	r.mutex.Unlock()
	close(m.answered)
	r.checkMappedAddress(descriptor)
	m.group.Go(func() { r.retestIfUnconnected(setup) })
	m.group.Go(func() {
		for sleep(setup, signaling.AnswerRepostInterval) == nil {
			// Posts overlap, because one may hang on a paused node.
			m.group.Go(func() {
				cancelled, _ := r.signaler.PostAnswers(setup, []signaling.RelayAnswer{answer}, nil) // The next post is the retry.
				r.cancelMatches(cancelled)
			})
		}
	})
}

func (m *match) markConnected() {
	r := m.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !m.isConnected {
		m.isConnected = true
		r.config.OnEvent("match_connected", "match", m.offer.Match.String())
		r.config.OnChange()
	}
}

// runCarrier sets up one carrier and forwards until it ends. The caller has
// counted it in carrierCount. The context given to sendAnswer ends with the setup.
func (m *match) runCarrier(offer carrier.Descriptor, sendAnswer func(context.Context, carrier.Descriptor)) endReason {
	defer m.carrierCount.Add(-1)
	setup, endSetup := context.WithTimeout(m.ctx, setupTimeout)
	dial := m.startBridgeDial(setup)
	defer dial.close()
	defer endSetup()

	answer, descriptor, err := m.relay.answerOffer(setup, offer)
	if err != nil {
		return m.getEndReason(endAnswerFailed)
	}
	defer func() { _ = answer.Close() }()
	if reason := dial.getFailure(); reason != "" {
		return m.getEndReason(reason)
	}
	// A dial that fails from here on does not stop ICE: the client has the answer,
	// and sees a closed channel much sooner than it sees silence.
	sendAnswer(setup, descriptor)
	client, err := answer.Connect(setup)
	if err != nil {
		return m.getEndReason(endNoConnection)
	}
	m.markConnected()
	<-dial.done
	endSetup()
	if reason := dial.getFailure(); reason != "" {
		return m.getEndReason(reason)
	}
	m.servedOnce.Do(func() {
		m.relay.mutex.Lock()
		defer m.relay.mutex.Unlock()
		m.relay.servedCount++
	})
	err = (&forwarder{match: m, client: client, bridge: dial.conn, endpoint: dial.endpoint}).run(m.ctx)
	if reason, isReason := errors.AsType[endReason](err); isReason {
		return reason
	}
	m.relay.config.OnEvent("protocol_violation", "match", m.offer.Match.String(), "error", err.Error())
	return endProtocolViolation
}

// getEndReason prefers the reason for which the whole match was cancelled.
func (m *match) getEndReason(carrierReason endReason) endReason {
	matchReason, _ := errors.AsType[endReason](context.Cause(m.ctx))
	return cmp.Or(matchReason, carrierReason)
}

// handleExtraOffer starts another carrier in this match or refuses it. Only a
// running carrier calls it, which keeps the match alive. A failed write to client
// is left to that carrier's own loops.
func (m *match) handleExtraOffer(ctx context.Context, client ClientHop, request carrier.Message) error {
	reply := carrier.Message{Type: carrier.TypeExtraAnswer, RequestID: request.RequestID}
	if m.carrierCount.Add(1) > carrier.MaxCarriersPerMatch || !m.extraOffers.Allow() {
		m.carrierCount.Add(-1)
		_ = client.WriteMessage(reply.Marshal())
		// Refusals use the volunteer's connection too.
		return m.chargeBytes(ctx, toBridge, carrier.MaxDescriptorSize)
	}
	m.group.Go(func() {
		// The match reports the reason of its first carrier.
		_ = m.runCarrier(*request.Descriptor, func(_ context.Context, descriptor carrier.Descriptor) {
			reply.Descriptor = &descriptor
			_ = client.WriteMessage(reply.Marshal())
		})
		if reply.Descriptor == nil {
			_ = client.WriteMessage(reply.Marshal())
		}
	})
	return nil
}

// chargeBytes applies the relay's limits to a message that is about to be forwarded.
func (m *match) chargeBytes(ctx context.Context, way direction, byteCount int) error {
	if err := m.relay.addUsage(int64(byteCount)); err != nil {
		return err
	}
	m.byteCount.Add(int64(byteCount))
	if byteCount > smallMessageSize {
		m.bandwidthMutexes[way] <- struct{}{}
		defer func() { <-m.bandwidthMutexes[way] }()
	}
	return m.relay.bandwidth.waitToSend(ctx, byteCount)
}
