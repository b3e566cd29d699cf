package policy

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	tickDuration = 10 * time.Millisecond
	roundTrip    = 170 * time.Millisecond
	resumeWindow = time.Minute
	// A rendezvous takes answerDelay until the answer, and connectDelay until the carrier.
	answerDelay, connectDelay = 2 * roundTrip, 4 * roundTrip
	retryHint                 = time.Second
	// A relay reports a bridge as silent after pongTimeout. A redial takes redialDelay, or fails
	// after redialTimeout.
	pongTimeout, redialDelay, redialTimeout = time.Second, 300 * time.Millisecond, 10 * time.Second
	// A carrier ends after carrierSilenceTimeout without a packet.
	carrierSilenceTimeout = 65 * time.Second
	// A paced attempt connects after pacedDelay, or fails after pacedTimeout.
	pacedDelay, pacedTimeout = 25 * time.Second, 50 * time.Second
)

type bridgeModel struct {
	isSilent, isDraining, isOverloaded, isExitDown bool
	// An isolated node is reached by relays, but by no other node. A stuck one answers only pings.
	isIsolated, isDroppingPackets bool
	upgradeCount                  int
	extraRoundTrip                time.Duration
	// With a burstInterval, the node's TCP connections deliver only once in that time.
	burstInterval time.Duration
}

type matchModel struct {
	RequestMatch
	requestTime, lastReceiveTime, pongTime, redialTime time.Time
	ingress                                            string
	prefix                                             uint32
	hop                                                carrier.HopState
	redial                                             *carrier.RedialRequest
	isGranted, isOpen, isExiting, isClosed, hasTCPSlot bool
	// Silent relays pass no packet. One-way relays acknowledge packets, and deliver none.
	isSilent, isOneWay, reportsBridgeFailure, isOpenRelay bool
	// unreachableBridge is a node to which the relay has no route.
	unreachableBridge string
	// lacksBridgeRoute means that the first dial gets no answer, and ends the match after redialTimeout.
	lacksBridgeRoute bool
	// Bridges refuse every redial of a match with a void token.
	hasVoidToken bool
	// lossEndTime is when a lost packet of this relay has been repeated.
	lossEndTime time.Time
	// rate is in bytes per second. byteCount is what the relay has carried.
	rate, byteCount float64
}

func (m *matchModel) isTCP() bool { return m.CarrierKind == rendezvous.CarrierTCP }

type pathModel struct {
	OpenPath
	// changeTime is when isWorking last changed.
	changeTime time.Time
	generation uint32
	// ingress is that of the WebSocket on which the path was opened.
	ingress                                       string
	isCreating, isWorking, isVerified, isRetiring bool
	state                                         PathState
	rate, byteCount                               float64
}

type sessionModel struct {
	owner                                       string
	healthyTime                                 time.Time
	streamCount, pendingOpenCount, upgradeCount int
	rate                                        float64
	standby                                     *standbyModel
	relayByteCount, standbyByteCount            uint64
}

// simulation is a driver with models of relays, bridges and sessions on a virtual clock.
// Like the real one, it calls Decide only after a change or at the deadline.
type simulation struct {
	t             *testing.T
	random        *rand.Rand
	policy        *Policy
	now, deadline time.Time
	hasChanged    bool

	bridges  map[string]*bridgeModel
	sessions map[SessionID]*sessionModel
	matches  map[MatchID]*matchModel
	paths    map[PathID]*pathModel

	roundTrip, idleDuration time.Duration
	link                    linkModel
	front                   frontModel
	// frontFailureDelay is how long a request to a blocked front takes to fail.
	frontFailureDelay time.Duration
	// stunTimeout delays each request for UDP while that is blocked.
	stunTimeout time.Duration
	// attachDelay is how long a bridge takes to answer a new path.
	attachDelay time.Duration
	// dialDelay is how long a new relay takes to name its bridge.
	dialDelay time.Duration
	// openSlotCount applies to a client that needsPacing, for requests that are not paced.
	slotCount, openSlotCount int
	// tcpSlotCount counts the free slots that accept TCP. All UDP flows together carry at most udpRate.
	tcpSlotCount                                int
	udpRate                                     float64
	needsPacing, hasVoidTickets, isFrontBlocked bool
	// Without retainsWebSockets, relays are those of 0.3.2, which pass nothing on a retained path.
	retainsWebSockets bool
	// With keepsVerifiedPaths, an ingress whose link to the owner stalls refuses only new paths.
	keepsVerifiedPaths bool
	// With restartsOffers, an offer that an outage has held starts again after its RestartDelay.
	restartsOffers bool
	// isScarcityIncomplete models brokers that are partitioned.
	isScarcityIncomplete bool
	// prepareRelay adjusts each granted relay.
	prepareRelay                                    func(*matchModel)
	isUDPBlocked, areBrokersDown, isAwaitingBrokers bool
	notice                                          OwnerNotified
	// backlogTime is when the transfer began, or zero. A flow carries throttledRate
	// after throttleBytes, and all flows together at most linkRate.
	backlogTime                            time.Time
	linkRate, throttleBytes, throttledRate float64
	// isShaped puts a queue before these limits and udpRate, in place of a policer.
	isShaped bool
	// hidesRelayLimits makes every limit look like the link's, as jitter does.
	hidesRelayLimits bool
	// shortfallRate is what the standby adds to the relays.
	shortfallRate float64

	// requests are those for UDP.
	requests, tcpRequests                                             []RequestMatch
	failureReportCount, cancelledDialCount                            int
	grantCount, brokenCount, preparedCount, redialCount, createdCount int
}

func newSimulation(t *testing.T, maxMatches int, seed uint64) *simulation {
	return &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0), hasChanged: true,
		policy:   New(Config{MaxMatches: maxMatches, IdleTimeout: 3 * time.Minute, Seed: seed}),
		bridges:  map[string]*bridgeModel{"a": {}, "b": {}, "c": {}},
		sessions: map[SessionID]*sessionModel{}, matches: map[MatchID]*matchModel{}, paths: map[PathID]*pathModel{},
		roundTrip: roundTrip, slotCount: 100, prepareRelay: func(*matchModel) {}, linkRate: math.Inf(1), udpRate: math.Inf(1), throttleBytes: math.Inf(1),
	}
}

// startConnected returns a client with one stream, and its spare if it may have one.
func startConnected(t *testing.T, maxMatches int) *simulation {
	s := newSimulation(t, maxMatches, 1)
	s.openStream()
	s.runUntil("it holds its matches", 5*time.Second, func() bool { return s.getStatus().MatchCount == min(2, maxMatches) })
	return s
}

func (s *simulation) getStatus() Status          { return s.policy.GetStatus() }
func (s *simulation) isConnected() bool          { return s.getStatus().State == StateConnected }
func (s *simulation) getCurrent() *sessionModel  { return s.sessions[s.getStatus().Current] }
func (s *simulation) getOwner() *bridgeModel     { return s.bridges[s.getCurrent().owner] }
func (s *simulation) listMatchIDs() []MatchID    { return slices.Sorted(maps.Keys(s.matches)) }
func (s *simulation) getFirstMatch() *matchModel { return s.matches[s.listMatchIDs()[0]] }

func (s *simulation) handle(event Event) {
	s.policy.Handle(s.now, event)
	s.hasChanged = true
}

func (s *simulation) openStream() {
	s.handle(StreamRequested{})
	s.decide()
	s.getCurrent().streamCount++
	s.getCurrent().pendingOpenCount++
	s.hasChanged = true
}

func (s *simulation) closeStreams() {
	for _, model := range s.sessions {
		model.streamCount, model.pendingOpenCount = 0, 0
	}
	s.hasChanged = true
}

func (s *simulation) hasOpenedStreams() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(s.sessions)), func(model *sessionModel) bool { return model.pendingOpenCount > 0 })
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); {
		s.advance()
	}
}

func (s *simulation) runUntil(description string, timeout time.Duration, condition func() bool) {
	s.t.Helper()
	for end := s.now.Add(timeout); !condition(); s.advance() {
		if s.now.After(end) {
			s.t.Fatalf("timeout of %v while waiting until %s; status %+v", timeout, description, s.getStatus())
		}
	}
}

func (s *simulation) advance() {
	s.now = s.now.Add(tickDuration)
	s.advanceLink()
	for _, id := range s.listMatchIDs() {
		s.advanceMatch(s.matches[id])
	}
	for _, id := range s.listPathIDs() {
		s.advancePath(s.paths[id])
	}
	s.advanceTransfer()
	if s.isAwaitingBrokers && !s.areBrokersDown && !s.isFrontBlocked {
		s.isAwaitingBrokers = false
		isScarce := [nat.ClassCount]bool{nat.PortRestricted: s.slotCount < 0, nat.Open: s.openSlotCount < 0}
		s.handle(BrokersAnswered{signaling.Scarcity{IsScarce: isScarce, IsComplete: !s.isScarcityIncomplete}})
	}
	for _, id := range slices.Sorted(maps.Keys(s.sessions)) {
		model := s.sessions[id]
		s.advanceStandby(id, model)
		if s.countHealthyPaths(id) > 0 || model.isOnHealthyStandby() {
			s.hasChanged = s.hasChanged || model.pendingOpenCount > 0
			model.healthyTime, model.pendingOpenCount = s.now, 0
		} else if s.now.Sub(model.healthyTime) > resumeWindow {
			s.brokenCount += model.streamCount - model.pendingOpenCount
			s.handle(SessionEnded{id})
			s.decide()
			for range model.pendingOpenCount {
				s.openStream()
			}
			return
		}
	}
	if s.hasChanged || (!s.deadline.IsZero() && !s.now.Before(s.deadline)) {
		s.decide()
	}
}

func (s *simulation) listPathIDs() []PathID {
	return slices.SortedFunc(maps.Keys(s.paths), func(a, b PathID) int {
		return cmp.Or(int(a.Session-b.Session), int(a.Match-b.Match), int(s.paths[a].generation)-int(s.paths[b].generation))
	})
}

func (s *simulation) countHealthyPaths(id SessionID) (count int) {
	for _, model := range s.paths {
		if model.Session == id && model.state == PathResponsive {
			count++
		}
	}
	return count
}

func (s *simulation) advanceMatch(m *matchModel) {
	endMatch := func(failure *rendezvous.Failure) {
		delete(s.matches, m.Match)
		if m.isGranted {
			*s.getPool(m)++
		}
		s.handle(MatchEnded{Match: m.Match, Failure: failure})
	}
	// age counts from the answer.
	age, setupDelay, setupTimeout := s.now.Sub(m.requestTime)-2*s.roundTrip, 4*s.roundTrip, max(8*time.Second, 8*s.roundTrip)
	needsPacing, isBlocked := s.needsPacing && !m.isTCP(), s.isUDPBlocked && !m.isTCP()
	if isBlocked && !m.isGranted {
		age -= s.stunTimeout
	}
	if needsPacing && !m.isGranted {
		m.isOpenRelay = !m.IsPaced && (s.openSlotCount > 0 || m.Kind == signaling.KindSpare || s.countPacedAttempts() > 0)
	}
	isPaced := needsPacing && !m.isOpenRelay
	if isPaced {
		setupDelay, setupTimeout = pacedDelay, pacedTimeout
	}
	if s.restartsOffers && s.isLinkDown() && !m.isGranted {
		m.lossEndTime = s.link.fadeEndTime.Add(m.RestartDelay)
	}
	switch {
	case m.isClosed:
		endMatch(nil)
	case age < 0:
	case m.isOpen && s.now.Sub(m.lastReceiveTime) > carrierSilenceTimeout:
		endMatch(nil)
	case s.isLosingPackets(m):
		if !m.isOpen {
			m.requestTime = m.requestTime.Add(tickDuration) // The setup resumes with the repeated packet.
		}
	case !m.isGranted && s.isFrontBlocked && age < s.frontFailureDelay:
	case !m.isGranted && s.isFrontBlocked:
		endMatch(&rendezvous.Failure{Stage: rendezvous.StageBroker})
	case !m.isGranted && isBlocked && m.RequiresMapping:
		endMatch(&rendezvous.Failure{Stage: rendezvous.StageSTUN, LacksMapping: true})
	case !m.isGranted && *s.getPool(m) <= 0:
		refusal := newRefusal(retryHint)
		refusal.LacksPriority = s.hasVoidTickets
		endMatch(refusal)
	case !m.isGranted:
		s.grantMatch(m, isPaced)
	case m.isSilent:
		if !m.isOpen && age > setupTimeout {
			endMatch(&rendezvous.Failure{Stage: rendezvous.StageHolePunching, LacksMapping: isBlocked})
		}
	case m.lacksBridgeRoute && age > redialTimeout:
		endMatch(nil)
	case (m.lacksBridgeRoute || age < s.dialDelay) && m.isOpen:
		m.lastReceiveTime = s.now
	case m.isOpen:
		m.lastReceiveTime = s.now
		s.advanceHop(m)
	case age >= setupDelay:
		m.isOpen, m.pongTime, m.lastReceiveTime = true, s.now, s.now
		s.handle(CarrierOpened{m.Match, s.roundTrip * 3 / 4})
	case !isPaced:
		m.lastReceiveTime = s.now
	}
}

func newRefusal(retryAfter time.Duration) *rendezvous.Failure {
	return &rendezvous.Failure{Stage: rendezvous.StageBroker, Cause: &signaling.RefusedError{RetryAfter: retryAfter}}
}

func (s *simulation) getPool(m *matchModel) *int {
	// An offer for UDP without a mapping avoids the relays with TCP, unless it has WorksWithoutSTUN.
	m.hasTCPSlot = m.hasTCPSlot || (!m.isGranted && m.WorksWithoutSTUN && s.slotCount <= 0)
	if m.isTCP() || m.hasTCPSlot {
		return &s.tcpSlotCount
	}
	if s.needsPacing && m.isOpenRelay {
		return &s.openSlotCount
	}
	return &s.slotCount
}

func (s *simulation) countMatches(condition func(*matchModel) bool) int {
	return len(filterItems(slices.Collect(maps.Values(s.matches)), condition))
}

func (s *simulation) countPacedAttempts() int {
	return s.countMatches(func(m *matchModel) bool {
		return s.needsPacing && m.isGranted && !m.isOpenRelay && !m.isOpen && !m.isClosed
	})
}

func (s *simulation) grantMatch(m *matchModel, isPaced bool) {
	m.isGranted, m.ingress, m.rate, m.isSilent = true, m.OwnerHint, 600_000, s.isUDPBlocked && !m.isTCP()
	m.isOpenRelay = m.isOpenRelay || m.isTCP()
	if m.ingress == "" {
		m.ingress = s.drawBridge()
	}
	m.prefix = uint32(m.Match)
	s.prepareRelay(m)
	*s.getPool(m)--
	s.grantCount++
	s.expectCount("paced attempts", s.countPacedAttempts(), 0, 1)
	grant := rendezvous.Grant{
		Domain: signaling.FailureDomain{Prefix: m.prefix}, HasMapping: !s.isUDPBlocked && !m.isTCP(), IsSTUNSilent: s.isUDPBlocked && !m.isTCP(),
		RelayClass: nat.PortRestricted, IsPaced: isPaced, NeedsPacing: s.needsPacing && !m.isTCP(),
	}
	if m.isOpenRelay {
		grant.RelayClass = nat.Open
	}
	if isPaced {
		grant.ExtraSetupTime = pacedTimeout
	}
	s.handle(MatchGranted{m.Match, grant})
}

func (s *simulation) drawBridge() string {
	return slices.Sorted(maps.Keys(s.bridges))[s.random.IntN(len(s.bridges))]
}

func (s *simulation) canReach(m *matchModel, bridge string) bool {
	return !s.bridges[bridge].isSilent && bridge != m.unreachableBridge && !m.lacksBridgeRoute
}

// advanceHop models a relay's pings and redials.
func (s *simulation) advanceHop(m *matchModel) {
	hop, target := carrier.HopState{Generation: m.hop.Generation}, ""
	if s.canReach(m, m.ingress) && !m.reportsBridgeFailure {
		m.pongTime = s.now
	}
	switch silence := s.now.Sub(m.pongTime); {
	case silence > pongTimeout:
		hop.Status, hop.IsRedialing, m.redial = carrier.HopSilent, true, nil
		if silence > pongTimeout+redialDelay && !m.reportsBridgeFailure {
			target = s.chooseOwner(s.drawBridge(), nil)
		}
	case m.redial == nil:
	case m.redial.AvoidsBridge && m.redial.RequiresSilence && silence == 0:
		m.redial = nil
	case m.redial.AvoidsBridge && s.now.Sub(m.redialTime) > redialDelay:
		target = s.chooseOwner(s.drawBridge(), nil)
	case s.now.Sub(m.redialTime) > redialTimeout:
		m.redial = nil
	case s.now.Sub(m.redialTime) > redialDelay && s.canReach(m, m.redial.Bridge):
		target = m.redial.Bridge
	default:
		hop.IsRedialing = true
	}
	hop.IsTokenRefused = m.hasVoidToken && s.now.Sub(m.pongTime) > 5*time.Second
	if target != "" && target != m.unreachableBridge && !m.hasVoidToken {
		m.ingress, m.redial, hop = target, nil, carrier.HopState{Generation: hop.Generation + 1}
	}
	hop.Bridge = m.ingress
	m.hop, s.hasChanged = hop, s.hasChanged || hop != m.hop
}

// chooseOwner returns "" if no node takes the session.
func (s *simulation) chooseOwner(ingress string, avoided []string) (owner string) {
	for _, name := range append([]string{ingress}, slices.Sorted(maps.Keys(s.bridges))...) {
		if node := s.bridges[name]; !node.isDraining && !node.isSilent && (owner == "" || slices.Contains(avoided, owner)) {
			owner = name
		}
	}
	return owner
}

func (s *simulation) advancePath(a *pathModel) {
	endPath := func(event PathEnded) {
		delete(s.paths, a.PathID)
		event.PathID = a.PathID
		s.handle(event)
	}
	m, model := s.matches[a.Match], s.sessions[a.Session]
	if m == nil || model == nil {
		endPath(PathEnded{})
		return
	}
	ingressName, hasWebSocket := m.ingress, a.generation == m.hop.Generation
	if a.IsRetained && s.retainsWebSockets {
		ingressName, hasWebSocket = a.ingress, true
	}
	ingress, owner := s.bridges[ingressName], s.bridges[model.owner]
	reachesIngress := !m.isSilent && !s.isLosingPackets(m) && !m.isOneWay && s.canReach(m, ingressName) && !ingress.isDroppingPackets && hasWebSocket
	isWorking := reachesIngress && (owner == nil || owner == ingress || (!owner.isSilent && !owner.isIsolated && !ingress.isIsolated))
	if isWorking != a.isWorking {
		a.isWorking, a.changeTime = isWorking, s.now
	}
	previous, duration, hasOtherPath := a.state, s.now.Sub(a.changeTime), s.countHealthyPaths(a.Session) > 0
	switch {
	case a.isRetiring && hasOtherPath && a.state == PathRetiring:
		endPath(PathEnded{IsRetired: true})
	case !a.isWorking && reachesIngress && duration > 4*time.Second+s.roundTrip && (!a.isVerified || !s.keepsVerifiedPaths):
		endPath(PathEnded{Refusal: &rendezvous.Failure{Stage: rendezvous.StageBridge}})
	case !a.isWorking && duration > 25*time.Second:
		endPath(PathEnded{})
	case a.isRetiring:
		a.state = PathRetiring
	case !a.isWorking && a.isVerified && duration >= 2*s.roundTrip:
		a.state = PathSuspect
	case !a.isWorking && a.state == PathResponsive && duration >= s.roundTrip:
		a.state = PathLate
	case !a.isWorking || duration < s.roundTrip || (!a.isVerified && duration < s.attachDelay):
	case model.owner != "" && a.isCreating:
		endPath(PathEnded{}) // Another handshake was answered first.
	case model.owner != "":
		a.isVerified, a.state = true, PathResponsive
		model.relayByteCount++
	default:
		model.owner, a.changeTime = s.chooseOwner(m.ingress, a.AvoidedOwners), s.now
		if model.owner == "" {
			endPath(PathEnded{Refusal: &rendezvous.Failure{Stage: rendezvous.StageBridge}})
		} else {
			a.isCreating, model.upgradeCount = false, s.bridges[model.owner].upgradeCount
			s.createdCount++
			s.handle(SessionCreated{a.PathID, model.owner})
		}
	}
	s.hasChanged = s.hasChanged || a.state != previous
}

func (s *simulation) getPathRate(a *pathModel) float64 {
	if m := s.matches[a.Match]; m == nil || a.state != PathResponsive || s.backlogTime.IsZero() {
		return 0
	} else if !m.isTCP() && s.udpRate < m.rate {
		return s.udpRate / float64(s.countMatches(func(other *matchModel) bool { return other.isOpen && !other.isTCP() }))
	} else if m.byteCount < s.throttleBytes {
		return m.rate
	}
	return s.throttledRate
}

// getRelayRate returns what the relays could carry together.
func (s *simulation) getRelayRate() (rate float64) {
	for _, id := range s.listPathIDs() {
		rate += s.getPathRate(s.paths[id])
	}
	return rate
}

func (s *simulation) advanceTransfer() {
	relayRate := s.getRelayRate()
	for _, a := range s.paths {
		if rate := s.getPathRate(a); rate > 0 {
			size := rate * min(1, s.linkRate/relayRate) * tickDuration.Seconds()
			a.byteCount += size
			a.rate += (size - a.rate*tickDuration.Seconds()) * 2
			s.matches[a.Match].byteCount += size
		} else {
			a.rate = 0
		}
	}
	if s.backlogTime.IsZero() {
		return
	}
	if s.getCurrent().isOnHealthyStandby() && s.countHealthyPaths(s.getStatus().Current) == 0 {
		relayRate = standbyRate
	}
	s.getCurrent().rate += (min(relayRate, s.linkRate) - s.getCurrent().rate) * tickDuration.Seconds() * 2
}

func (s *simulation) observeSession(id SessionID, model *sessionModel) {
	notice := OwnerNotified{Session: id}
	if model.owner != "" {
		notice.IsScarce, notice.MustReleaseOpenRelays, notice.LacksBrokerLink = s.notice.IsScarce, s.notice.MustReleaseOpenRelays, s.notice.LacksBrokerLink
		owner := s.bridges[model.owner]
		notice.HasTickets, notice.IsOverloaded = true, owner.isOverloaded
		switch {
		case owner.isDraining:
			notice.State = OwnerDraining
		case model.upgradeCount < owner.upgradeCount:
			notice.State = OwnerUpgrading
		case owner.isExitDown:
			notice.State = OwnerExitDown
		}
	}
	observed := SessionObserved{
		Session: id, StreamCount: model.streamCount, PendingOpenCount: model.pendingOpenCount,
		ResumeTimeLeft: resumeWindow - s.now.Sub(model.healthyTime), IdleDuration: s.idleDuration, Rate: model.rate + s.shortfallRate, ShortfallRate: s.shortfallRate,
		RelayByteCount: model.relayByteCount, StandbyByteCount: model.standbyByteCount, IsThrottled: s.front.isUplinkThrottled,
	}
	if model.standby != nil {
		observed.Standby = model.standby.StandbyObservation
	}
	if !s.backlogTime.IsZero() {
		// A censor's policer looks like the client's own link.
		observed.BacklogDuration, observed.NeedsCapacity = s.now.Sub(s.backlogTime), s.getRelayRate() < s.linkRate && s.throttledRate == 0 && math.IsInf(s.udpRate, 1)
		observed.IsPoliced = !s.isShaped && !observed.NeedsCapacity
	}
	for _, pathID := range s.listPathIDs() {
		if a := s.paths[pathID]; a.Session == id {
			observation := PathObservation{Match: a.Match, State: a.state, RoundTrip: s.roundTrip, ByteCount: uint64(a.byteCount), BacklogRate: a.rate, IsBottleneck: s.getPathRate(a) < s.linkRate/2 && !s.hidesRelayLimits}
			observation.IsRetained, observation.LossShare = a.IsRetained, s.link.reportedLossShare
			observation.SmoothedRoundTrip, observation.SlowReplyDelay = s.getRoundTrips(model)
			observed.Paths = append(observed.Paths, observation)
		}
	}
	s.handle(notice)
	s.handle(observed)
}

func (s *simulation) decide() {
	for _, id := range s.listMatchIDs() {
		m := s.matches[id]
		s.handle(RelayObserved{id, m.lastReceiveTime, m.hop, m.isExiting})
	}
	for _, id := range slices.Sorted(maps.Keys(s.sessions)) {
		s.observeSession(id, s.sessions[id])
	}
	actions, deadline := s.policy.Decide(s.now)
	s.deadline, s.hasChanged = deadline, false
	if !deadline.IsZero() && !deadline.After(s.now) {
		s.t.Fatalf("the deadline is %v in the past", s.now.Sub(deadline))
	}
	for _, action := range actions {
		s.execute(action)
	}
}

// execute panics if an action names a session or match that does not exist.
func (s *simulation) execute(action Action) {
	switch action := action.(type) {
	case StartSession:
		s.sessions[action.Session] = &sessionModel{healthyTime: s.now}
	case CloseSession:
		if model := s.sessions[action.Session]; model.streamCount > 0 && s.now.Sub(model.healthyTime) <= resumeWindow && !s.policy.isClosed {
			s.t.Fatalf("session %d is closed with %d streams", action.Session, model.streamCount)
		}
		delete(s.sessions, action.Session)
	case MoveOpens:
		from, to := s.sessions[action.Session], s.getCurrent()
		to.streamCount, to.pendingOpenCount = to.streamCount+from.pendingOpenCount, to.pendingOpenCount+from.pendingOpenCount
		from.streamCount, from.pendingOpenCount, s.hasChanged = from.streamCount-from.pendingOpenCount, 0, true
	case RequestMatch:
		if action.CarrierKind == rendezvous.CarrierTCP {
			s.tcpRequests = append(s.tcpRequests, action)
		} else {
			s.requests = append(s.requests, action)
		}
		s.matches[action.Match] = &matchModel{RequestMatch: action, requestTime: s.now}
	case RequestRedial:
		m := s.matches[action.Match]
		m.redial, m.redialTime, m.hop.IsRedialing = &action.RedialRequest, s.now, true
		s.redialCount++
	case AwaitBrokers:
		s.isAwaitingBrokers = true
	case CancelDials:
		s.cancelledDialCount++
	case PrepareOffer:
		s.preparedCount++
	case CloseMatch:
		for _, a := range s.paths {
			if a.Match == action.Match && a.state == PathResponsive && s.sessions[a.Session] != nil {
				s.t.Fatalf("match %d is closed under a healthy path", action.Match)
			}
		}
		s.matches[action.Match].isClosed = true
	case ReportMatch:
		if action.Failure != nil {
			s.failureReportCount++
		}
	case OpenPath:
		if s.paths[action.PathID] != nil || !s.matches[action.Match].isOpen || s.sessions[action.Session] == nil {
			s.t.Fatalf("%+v needs an open match, a session and no path", action)
		}
		if channels := slices.DeleteFunc(s.listPathIDs(), func(id PathID) bool { return id.Match != action.Match || s.sessions[id.Session] == nil }); len(channels) > maxMatchSessions {
			s.t.Fatalf("%+v exceeds the channels of its carrier", action)
		}
		s.paths[action.PathID] = &pathModel{
			OpenPath: action, state: PathOpening, changeTime: s.now, generation: s.matches[action.Match].hop.Generation, ingress: s.matches[action.Match].ingress, isCreating: s.sessions[action.Session].owner == "",
		}
	case RetirePath:
		if a := s.paths[action.PathID]; a != nil {
			a.isRetiring = true
		}
	case OpenStandby:
		s.openStandby(action)
	case CheckStandby:
		s.checkStandby(s.sessions[action.Session].standby)
	case CloseStandby:
		s.sessions[action.Session].standby = nil
	case RetainPath:
		if a := s.paths[action.PathID]; a != nil {
			delete(s.paths, a.PathID)
			a.IsRetained = true
			s.paths[a.PathID] = a
		}
	case ClosePath:
		delete(s.paths, action.PathID)
	}
}
