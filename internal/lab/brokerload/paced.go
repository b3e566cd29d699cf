package brokerload

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/tunnel/policy"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// This file models client/rendezvous/guesses.go for a client behind random ports. The lab measured
// 448 connections in 490 paced attempts, after 20 s at the median and 34 s at p90.
const (
	pacedSuccessShare                  = 0.91
	minPacedDuration, maxPacedDuration = 4 * time.Second, 37 * time.Second
	// pacedTimeout is the time for all guesses.
	pacedTimeout = 50 * time.Second
	// relayCheckInterval separates the queries of a paced attempt.
	relayCheckInterval = 8 * time.Second
)

// pacing is the state of a session that uses paced punching.
type pacing struct {
	// attempt is nil unless one is in progress. queuedRequests wait for its end.
	attempt        *sessionMatch
	queuedRequests []func()
}

// selectGuesses returns the method that the offer for request asks for.
func (s *session) selectGuesses(request rendezvous.Request) nat.Method {
	isSpare := request.Kind == signaling.KindSpare
	switch {
	case s.statedClass != nat.Symmetric:
		return nat.MethodNone
	case s.guessMethod == nat.MethodPrediction, s.guessMethod == nat.MethodBirthday && !isSpare:
		return s.guessMethod
	case s.pacing == nil || s.pacing.attempt != nil || isSpare && !request.IsPaced:
		return nat.MethodNone
	}
	return nat.MethodPaced
}

// connectPaced replaces connectMatch for a paced answer. The session's wait lasts until it has connected.
func (g *generator) connectPaced(s *session, m *sessionMatch, call *signaling.OfferCall) {
	fail := func() {
		if !m.isOpen && !m.isEnded {
			g.endMatch(s, m, &rendezvous.Failure{Stage: rendezvous.StageHolePunching})
			g.runPolicy(s)
		}
	}
	m.withdraw = func() { go func() { _ = call.Withdraw(g.ctx) }() } // Otherwise the relay's timeout frees the slot.
	if s.pacing.attempt != nil {
		fail()
		return
	}
	s.pacing.attempt = m
	g.handleEvent(s, policy.MatchGranted{Match: m.id, Grant: rendezvous.Grant{
		Domain: m.answer.Domain, HasMapping: true, RelayClass: m.answer.RelayClass, ExtraSetupTime: pacedTimeout * 3 / 4, IsPaced: true, NeedsPacing: true,
	}})
	g.watchRelay(m, call, fail)
	g.runAfter(pacedTimeout, fail)
	if !g.random.drawBool(pacedSuccessShare) {
		return
	}
	g.runAfter(minPacedDuration+time.Duration(g.random.Int64N(int64(maxPacedDuration-minPacedDuration))), func() {
		if m.isLive() && !m.isEnded {
			m.withdraw = nil
			g.endPacedAttempt(s, m)
			g.openCarrier(s, m)
		}
	})
}

// watchRelay calls fail once the brokers say that the relay of m has left.
func (g *generator) watchRelay(m *sessionMatch, call *signaling.OfferCall, fail func()) {
	g.runAfter(relayCheckInterval, func() {
		if m.isOpen || m.isEnded {
			return
		}
		go func() {
			if isHeld, _ := call.IsAnswerHeld(g.ctx, m.answer.Match); isHeld { // It is true after an error.
				g.watchRelay(m, call, fail)
			} else {
				g.executor.post(fail)
			}
		}()
	})
}

// endPacedAttempt does nothing unless m is the session's attempt in progress.
func (g *generator) endPacedAttempt(s *session, m *sessionMatch) {
	if s.pacing == nil || s.pacing.attempt != m {
		return
	}
	for _, send := range s.pacing.queuedRequests {
		g.runAfter(0, send)
	}
	*s.pacing = pacing{}
}

// acceptsPaced reports whether r has no paced attempt in progress.
func (r *relay) acceptsPaced() bool {
	return !slices.ContainsFunc(r.matches, func(m *match) bool { return m.token.IsPaced && !m.isConnected })
}

func (m *match) getSetupTimeout() time.Duration {
	if m.token.IsPaced {
		return setupTimeout + pacedTimeout
	}
	return setupTimeout
}
