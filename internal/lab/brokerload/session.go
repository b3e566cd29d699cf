package brokerload

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/tunnel/policy"
	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/signaling/transport"
)

// A session runs the client's real match policy. This file is its driver, with a model of the
// network in place of ICE and the transport.

const (
	// ignoredHintDelay is the retry delay of a client that ignores hints.
	ignoredHintDelay = time.Second
	// modelledRoundTrip is between a client and its bridge.
	modelledRoundTrip = 170 * time.Millisecond
	// connectTimeout is how long a client tries a relay that it cannot reach.
	connectTimeout = 8 * time.Second
	// The policy asks to observe its session every busyTick while a relay is silent, and every
	// quietTick otherwise. Here nothing changes between events, so a million sessions can afford
	// to wait for slowBusyTick, or for slowQuietTick once settleDuration has passed since the last.
	busyTick, slowBusyTick   = 100 * time.Millisecond, 400 * time.Millisecond
	quietTick, slowQuietTick = time.Second, 15 * time.Second
	settleDuration           = 3 * time.Second
)

// connection is the model of one method, as measured in the lab.
type connection struct {
	// duration runs from the answer to a verified path. allowance is MatchGranted.ExtraSetupTime.
	duration, allowance time.Duration
	successShare        float64
}

func getConnection(method nat.Method) connection {
	const directDuration = 4 * modelledRoundTrip
	switch method {
	case nat.MethodNone:
		return connection{}
	case nat.MethodPrediction:
		return connection{directDuration + 600*time.Millisecond, 1500 * time.Millisecond, 0.99}
	case nat.MethodBirthday:
		return connection{directDuration + 4*time.Second, 8 * time.Second, 0.92}
	}
	return connection{directDuration, 0, 1}
}

// clientProtocol is signaling.Client, or its counterpart for Snowflake's broker.
type clientProtocol interface {
	SendOffer(ctx context.Context, offer signaling.Offer) (signaling.Answer, error)
	SetTickets(tickets [][]byte)
	ReportOutcome(answer signaling.Answer, result signaling.Result)
}

// session is one client, which keeps a stream open once it has connected. Between offers it has a
// timer and no goroutine, since a surge leaves most of a million waiting.
type session struct {
	protocol clientProtocol
	// fronts is nil unless the scenario's transport is tls.
	fronts  *transport.Transport
	address netip.Addr
	// statedClass becomes class when a match fails, as a real client then measures again.
	class, statedClass       nat.Class
	guessMethod              nat.Method
	ignoresHints, needsSpare bool
	// pacing is nil unless the client uses paced punching.
	pacing *pacing
	// isDetached marks a client whose relay may be in another generator. It stops
	// at its first match, whose slot the relay frees after holdTime.
	isDetached bool
	holdTime   time.Duration

	policy  *policy.Policy
	id      policy.SessionID
	matches []*sessionMatch
	timer   *time.Timer
	// lastEventAt is the time of the last event, and retryAt the end of the last retry hint.
	lastEventAt, retryAt time.Duration
	// owner is set once the session has connected.
	owner   *bridge
	slots   feedback.SessionSlots[*sessionMatch]
	notice  policy.OwnerNotified
	isEnded bool
	// state is how the session is counted in generator.sessionCounts.
	state sessionState
	// interruptedAt is when the session last lost its last healthy path.
	interruptedAt time.Duration
	// waitIndex is the index in generator.waits of the time without a relay, or -1.
	waitIndex int
}

// sessionMatch is a match as its client sees it.
type sessionMatch struct {
	id     policy.MatchID
	answer signaling.Answer
	// matched is set from the answer on.
	matched                       *match
	hasPath                       bool
	pathState                     policy.PathState
	isConnecting, isOpen, isEnded bool
	// withdraw is set while a refused offer stays open, and during a paced attempt.
	withdraw func()
}

func (m *sessionMatch) isLive() bool {
	return m.matched != nil && m.matched.hasSlot && m.matched.endTime == 0
}

func (m *sessionMatch) withdrawOffer() {
	if m.withdraw != nil {
		m.withdraw()
	}
}

// sessionState is what the gauges count.
type sessionState struct {
	class                           nat.Class
	isEstablished, isConnected      bool
	isDueSpare, hasSpare, isPresent bool
}

func (s sessionState) listFigures() (names []string) {
	for name, isCounted := range map[string]bool{
		"clients." + s.class.String(): s.isPresent, "connected." + s.class.String(): s.isConnected, "sessions": s.isEstablished,
		"sessions_due_a_spare": s.isDueSpare, "sessions_with_spare": s.isDueSpare && s.hasSpare,
	} {
		if isCounted {
			names = append(names, name)
		}
	}
	return names
}

// newSession draws a client.
func (g *generator) newSession(isBenchmark bool) *session {
	settings := g.scenario.Clients
	router := settings.NAT.Draw(g.random.Rand)
	s := &session{
		address: g.random.drawClientAddress(isBenchmark), class: router.GetClass(),
		ignoresHints: g.random.drawBool(settings.IgnoreHintShare), needsSpare: g.random.drawBool(settings.SpareShare),
		isDetached: isBenchmark || !g.hasSessions(), waitIndex: -1,
	}
	s.statedClass = g.random.drawStatedClass(s.class, settings.Class)
	// A client that wrongly states a symmetric NAT guesses like a symmetric client, if the mix has any.
	for attempt := 0; s.statedClass == nat.Symmetric && router.GetClass() != nat.Symmetric && attempt < 100; attempt++ {
		router = settings.NAT.Draw(g.random.Rand)
	}
	if isPredictable := router.GetClientClass() != router.GetClass(); isPredictable {
		s.guessMethod = nat.MethodPrediction
	} else if g.scenario.Deployment.BirthdayPunching {
		s.guessMethod = nat.MethodBirthday
	}
	if router.GetClientClass() == nat.Symmetric && g.scenario.Deployment.PacedPunching && !s.isDetached {
		s.pacing = &pacing{}
	}
	if !isBenchmark {
		s.holdTime = time.Second + scenario.DrawDuration(settings.Lifetime, g.random.Rand, g.random.drawLifetime(defaultMeanSessionLifetime))
	}
	simulated := &simulatedTransport{sender: g.sender, address: s.address, timeout: clientRequestTimeout, lostReplyShare: settings.LostReplyShare, addressChangeShare: settings.AddressChangeShare}
	if g.options.IsSnowflake {
		s.protocol = snowflakeClient{simulated}
		return s
	}
	var protocol *signaling.Client
	if g.scenario.Transport == transportTLS {
		options := getTLSOptions(s.address)
		options.TakePass = func() (signaling.Pass, bool) { return protocol.TakeHandshakePass() }
		s.fronts = transport.NewClient(g.store, options)
		protocol = signaling.NewClient(s.fronts, g.store)
	} else {
		protocol = signaling.NewClient(simulated, g.store)
	}
	protocol.SetEncapsulator(g.encapsulate)
	s.protocol = protocol
	return s
}

func (s *session) needsOpenRelay() bool {
	return s.class == nat.Symmetric && s.guessMethod == nat.MethodNone && s.pacing == nil
}

// startSession starts a client that retries until it is served.
func (g *generator) startSession() {
	s, config := g.newSession(false), policy.Config{MaxMatches: 1, IdleTimeout: time.Hour, Seed: g.random.Uint64()}
	if s.needsSpare {
		config.MaxMatches++
	}
	if s.pacing != nil {
		config.MaxMatches++ // A real client keeps this spare beside its standby.
	}
	s.policy = policy.New(config)
	g.startWait(s)
	g.runPolicy(s)
}

func (g *generator) startWait(s *session) {
	s.waitIndex = len(g.waits)
	g.waits = append(g.waits, waitRecord{start: g.getTime(), class: s.class, isResume: s.owner != nil, needsOpenRelay: s.needsOpenRelay()})
}

func (g *generator) endWait(s *session) {
	if s.waitIndex >= 0 {
		g.waits[s.waitIndex].end, s.waitIndex = g.getTime(), -1
	}
}

func (g *generator) handleEvent(s *session, event policy.Event) {
	s.lastEventAt = g.getTime()
	s.policy.Handle(g.startTime.Add(s.lastEventAt), event)
}

// runPolicy lets the policy decide until it has nothing more to do, and sets its timer.
func (g *generator) runPolicy(s *session) {
	for !s.isEnded && g.getTime() < g.scenario.Duration {
		now := g.getTime()
		if s.owner != nil && !s.state.isConnected && now-s.interruptedAt > history.ReconnectWindow {
			g.counts.brokenSessions++
			g.replaceSession(s)
			return
		}
		g.observeSession(s, now)
		actions, deadline := s.policy.Decide(g.startTime.Add(now))
		for _, action := range actions {
			g.executeAction(s, action)
		}
		if len(actions) == 0 {
			g.schedulePolicy(s, now, deadline)
			return
		}
	}
}

func (g *generator) schedulePolicy(s *session, now time.Duration, deadline time.Time) {
	if s.timer != nil {
		s.timer.Stop()
	}
	if deadline.IsZero() {
		return
	}
	delay := deadline.Sub(g.startTime) - now
	switch isSettled := now-s.lastEventAt > settleDuration && s.state.isConnected && !slices.ContainsFunc(s.matches, func(m *sessionMatch) bool { return !m.isOpen }); {
	case delay == busyTick:
		delay = slowBusyTick
	case delay == quietTick && isSettled:
		delay = slowQuietTick
	}
	if s.retryAt > now {
		delay = min(delay, s.retryAt-now)
	}
	if s.timer == nil {
		s.timer = g.runAfter(delay, func() { g.runPolicy(s) })
	} else {
		s.timer.Reset(delay)
	}
}

// observeSession gives the state of the paths to the policy, the owner and the gauges.
func (g *generator) observeSession(s *session, now time.Duration) {
	observed := policy.SessionObserved{Session: s.id}
	var healthy []feedback.HeldMatch[*sessionMatch]
	for _, m := range s.matches {
		if m.isConnecting {
			s.policy.Handle(g.startTime.Add(now), policy.RelayObserved{Match: m.id, LastReceiveTime: g.startTime.Add(now)})
		}
		if m.hasPath {
			observed.Paths = append(observed.Paths, policy.PathObservation{Match: m.id, State: m.pathState, RoundTrip: modelledRoundTrip, ByteCount: uint64(now)})
		}
		if m.hasPath && m.pathState == policy.PathResponsive {
			healthy = append(healthy, feedback.HeldMatch[*sessionMatch]{Handle: m, Token: m.matched.token})
		}
	}
	if s.state.isConnected && len(healthy) == 0 {
		s.interruptedAt = now
		if s.waitIndex < 0 {
			g.startWait(s)
		}
	}
	if len(healthy) > 0 {
		g.endWait(s)
	}
	s.slots.SetMatches(healthy)
	g.setSessionState(s, sessionState{
		class: s.class, isPresent: true, isEstablished: s.owner != nil, isConnected: len(healthy) > 0, hasSpare: len(healthy) > 1,
		isDueSpare: len(healthy) > 0 && s.needsSpare && (s.class != nat.Symmetric || s.guessMethod == nat.MethodPrediction),
	})
	if s.owner != nil {
		observed.StreamCount, observed.ResumeTimeLeft = 1, history.ReconnectWindow-(now-s.interruptedAt)
	}
	s.policy.Handle(g.startTime.Add(now), observed)
}

func (g *generator) setSessionState(s *session, state sessionState) {
	if state != s.state {
		g.sessionCounts[s.state]--
		g.sessionCounts[state]++
		s.state = state
	}
}

func (s *session) findMatch(id policy.MatchID) *sessionMatch {
	if index := slices.IndexFunc(s.matches, func(m *sessionMatch) bool { return m.id == id }); index >= 0 {
		return s.matches[index]
	}
	return &sessionMatch{isEnded: true}
}

// executeAction ignores those that only a drain or a failed bridge causes. A match is
// reported where it ends, since the policy's report may come after that.
func (g *generator) executeAction(s *session, action policy.Action) {
	switch action := action.(type) {
	case policy.StartSession:
		s.id = action.Session
	case policy.RequestMatch:
		g.requestMatch(s, action)
	case policy.OpenPath:
		g.openPath(s, s.findMatch(action.Match))
	case policy.RetirePath:
		g.endPath(s, s.findMatch(action.Match), policy.PathEnded{IsRetired: true})
	case policy.ClosePath:
		g.endPath(s, s.findMatch(action.Match), policy.PathEnded{})
	case policy.CloseMatch:
		g.endMatch(s, s.findMatch(action.Match), nil)
	}
}

func (g *generator) requestMatch(s *session, action policy.RequestMatch) {
	m := &sessionMatch{id: action.Match}
	s.matches = append(s.matches, m)
	// The simulated relays accept no TCP. Without needsSpare, a client's standby replaces every spare but a paced one.
	if action.CarrierKind == rendezvous.CarrierTCP || action.Kind == signaling.KindSpare && s.pacing != nil && !s.needsSpare && !action.IsPaced {
		g.endMatch(s, m, &rendezvous.Failure{Stage: rendezvous.StageBroker, Cause: &signaling.RefusedError{RetryAfter: time.Hour}})
		return
	}
	g.sendRequest(s, m, action)
}

func (g *generator) sendRequest(s *session, m *sessionMatch, action policy.RequestMatch) {
	if m.isEnded {
		return
	}
	if action.IsPaced && s.pacing.attempt != nil {
		s.pacing.queuedRequests = append(s.pacing.queuedRequests, func() { g.sendRequest(s, m, action) })
		return
	}
	offer := signaling.Offer{
		ID: signaling.NewOfferID(), Kind: action.Kind, Class: s.statedClass, OwnerHint: action.OwnerHint,
		AvoidDomains: action.AvoidDomains, IsExtraSpare: action.IsExtraSpare, AvoidsOpenRelay: action.AvoidsOpenRelay,
	}
	g.startOffer(s, offer, s.selectGuesses(action.Request), func(result offerResult) {
		m.withdraw = result.withdraw
		switch {
		case m.isEnded:
			m.withdrawOffer()
		case result.withdraw != nil:
			g.handleEvent(s, policy.MatchEnded{Match: m.id, Failure: g.convertFailure(s, result.err), IsDeferred: true})
		case result.err != nil:
			g.endMatch(s, m, g.convertFailure(s, result.err))
		case s.isDetached:
			g.endSession(s)
		case result.answer.Method == nat.MethodPaced:
			m.answer, m.matched = result.answer, result.matched
			g.connectPaced(s, m, result.call)
		default:
			g.connectMatch(s, m, result)
		}
		g.runPolicy(s)
	})
}

func (g *generator) convertFailure(s *session, err error) *rendezvous.Failure {
	failure := &rendezvous.Failure{Stage: rendezvous.StageBroker, Cause: err}
	if refusal, isRefused := errors.AsType[*signaling.RefusedError](err); isRefused {
		if s.ignoresHints {
			failure.Cause = &signaling.RefusedError{Reason: refusal.Reason, RetryAfter: ignoredHintDelay}
		}
		s.retryAt = g.getTime() + failure.GetRetryAfter() + time.Millisecond
	}
	return failure
}

// connectMatch opens the carrier after the method's setup time, if the pair really can connect.
func (g *generator) connectMatch(s *session, m *sessionMatch, result offerResult) {
	m.answer, m.matched = result.answer, result.matched
	var model connection
	if m.isLive() {
		model = getConnection(s.selectMethod(m.matched.relay.class, m.answer.Method))
	} else {
		g.counts.deadAnswers++
	}
	allowance := getConnection(m.answer.Method).allowance
	g.handleEvent(s, policy.MatchGranted{Match: m.id, Grant: rendezvous.Grant{Domain: m.answer.Domain, HasMapping: true, RelayClass: m.answer.RelayClass, ExtraSetupTime: allowance, NeedsPacing: s.pacing != nil}})
	fail := func() {
		if !m.isEnded {
			s.protocol.ReportOutcome(m.answer, signaling.ResultNoConnection)
			g.endMatch(s, m, &rendezvous.Failure{Stage: rendezvous.StageHolePunching})
			g.runPolicy(s)
		}
	}
	isCarrying := g.random.drawBool(model.successShare)
	g.countTakenAnswer(isCarrying)
	if !isCarrying {
		if m.matched != nil {
			g.retestClass(m.matched.relay)
		}
		g.runAfter(signaling.OverdueAge, func() { s.statedClass = s.class })
		g.runAfter(connectTimeout+allowance, fail)
		return
	}
	g.endWait(s)
	m.isConnecting = true
	g.runAfter(model.duration, func() {
		m.isConnecting = false
		if !m.isLive() {
			g.runAfter(connectTimeout-model.duration, fail)
		} else if !m.isEnded {
			g.openCarrier(s, m)
		}
	})
}

func (g *generator) openCarrier(s *session, m *sessionMatch) {
	m.isOpen, m.matched.session, m.matched.isConnected = true, s, true
	g.sendUpdate(m.matched, matchUpdate{Kind: updateConnected})
	g.handleEvent(s, policy.CarrierOpened{Match: m.id})
	g.runPolicy(s)
}

func (g *generator) openPath(s *session, m *sessionMatch) {
	if m.isEnded || m.hasPath {
		return
	}
	m.hasPath, m.pathState = true, policy.PathResponsive
	if s.owner == nil {
		g.establishSession(s)
		g.handleEvent(s, policy.SessionCreated{PathID: policy.PathID{Session: s.id, Match: m.id}, Owner: s.owner.name})
	}
	m.matched.addCarriedOutcome()
	g.sendUpdate(m.matched, matchUpdate{Kind: updateCarried})
	s.protocol.ReportOutcome(m.answer, signaling.ResultCarriedData)
	s.owner.reporter.ConfirmMatch(m.matched.id)
}

func (g *generator) endPath(s *session, m *sessionMatch, event policy.PathEnded) {
	if m.hasPath {
		m.hasPath, event.PathID = false, policy.PathID{Session: s.id, Match: m.id}
		g.handleEvent(s, event)
	}
}

// endMatch frees the relay's slot if the relay notices.
func (g *generator) endMatch(s *session, m *sessionMatch, failure *rendezvous.Failure) {
	if m.isEnded {
		return
	}
	m.isEnded, s.matches = true, slices.DeleteFunc(s.matches, func(other *sessionMatch) bool { return other == m })
	m.withdrawOffer()
	g.endPacedAttempt(s, m)
	if m.isOpen && !m.matched.isAbandoned {
		g.releaseSlot(m.matched)
	}
	g.handleEvent(s, policy.MatchEnded{Match: m.id, Failure: failure})
	g.endPath(s, m, policy.PathEnded{})
}

// handleMatchLoss is the session noticing that a match is gone.
func (g *generator) handleMatchLoss(s *session, lost *match, isSilent bool) {
	index := slices.IndexFunc(s.matches, func(m *sessionMatch) bool { return m.matched == lost })
	if index < 0 {
		return
	}
	m := s.matches[index]
	if isSilent {
		m.pathState, s.lastEventAt = policy.PathSuspect, g.getTime()
	} else {
		g.endMatch(s, m, nil)
	}
	g.runPolicy(s)
}

// scheduleSessionEnd replaces the session with a new one. A session that is
// waiting for a relay stays, so that its wait is measured in full.
func (g *generator) scheduleSessionEnd(s *session, delay time.Duration) {
	g.runAfter(delay, func() {
		if s.waitIndex >= 0 {
			g.scheduleSessionEnd(s, history.ReconnectWindow)
		} else if !s.isEnded {
			g.replaceSession(s)
		}
	})
}

func (g *generator) replaceSession(s *session) {
	g.endSession(s)
	g.startSession()
}

func (g *generator) endSession(s *session) {
	g.endWait(s)
	for _, m := range slices.Clone(s.matches) {
		g.endMatch(s, m, nil)
	}
	g.setSessionState(s, sessionState{})
	s.isEnded = true
	s.closeTransport()
	if s.owner != nil {
		g.removeSession(s)
	}
}
