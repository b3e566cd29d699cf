package policy

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	tickDuration = 10 * time.Millisecond
	roundTrip    = 170 * time.Millisecond
	resumeWindow = time.Minute
	// A rendezvous takes answerDelay until the answer, and connectDelay until the carrier.
	answerDelay, connectDelay = 2 * roundTrip, 4 * roundTrip
	retryHint                 = time.Second
)

type bridgeModel struct{ isSilent, isDraining, isOverloaded bool }

type matchModel struct {
	RequestMatch
	requestTime, lastReceiveTime time.Time
	ingress                      string
	isGranted, isOpen, isClosed  bool
	// isSilent relays pass no packet.
	isSilent, isOpenRelay bool
	// rate is in bytes per second. byteCount is what the relay has carried.
	rate, byteCount float64
}

type pathModel struct {
	OpenPath
	// changeTime is when isWorking last changed.
	changeTime                                              time.Time
	isCreating, isWorking, isVerified, isRetiring, isClosed bool
	state                                                   PathState
	byteCount                                               float64
}

type sessionModel struct {
	owner                         string
	healthyTime                   time.Time
	streamCount, pendingOpenCount int
	rate                          float64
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

	slotCount int
	// prepareRelay adjusts each granted relay.
	prepareRelay func(*matchModel)
	isUDPBlocked bool
	notice       OwnerNotified
	// backlogTime is when the transfer began, or zero. A flow carries throttledRate
	// after throttleBytes, and all flows together at most linkRate.
	backlogTime                            time.Time
	linkRate, throttleBytes, throttledRate float64

	requests                               []RequestMatch
	outcomes                               map[Outcome]int
	grantCount, brokenCount, preparedCount int
}

func newSimulation(t *testing.T, maxMatches int, seed uint64) *simulation {
	return &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0), hasChanged: true,
		policy:   New(Config{MaxMatches: maxMatches, IdleTimeout: 3 * time.Minute, Seed: seed}),
		bridges:  map[string]*bridgeModel{"a": {}, "b": {}, "c": {}},
		sessions: map[SessionID]*sessionModel{}, matches: map[MatchID]*matchModel{}, paths: map[PathID]*pathModel{},
		slotCount: 100, prepareRelay: func(*matchModel) {}, linkRate: math.Inf(1), throttleBytes: math.Inf(1), outcomes: map[Outcome]int{},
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
	for _, id := range s.listMatchIDs() {
		s.advanceMatch(s.matches[id])
	}
	for _, id := range s.listPathIDs() {
		s.advancePath(s.paths[id])
	}
	s.advanceTransfer()
	for _, id := range slices.Sorted(maps.Keys(s.sessions)) {
		if model := s.sessions[id]; s.countHealthyPaths(id) > 0 {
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
	return slices.SortedFunc(maps.Keys(s.paths), func(a, b PathID) int { return int(a.Session-b.Session)<<20 + int(a.Match-b.Match) })
}

func (s *simulation) countHealthyPaths(id SessionID) (count int) {
	for _, model := range s.paths {
		if model.Session == id && model.state == PathHealthy {
			count++
		}
	}
	return count
}

func (s *simulation) advanceMatch(m *matchModel) {
	endMatch := func(failure *Failure) {
		if delete(s.matches, m.Match); m.isGranted {
			s.slotCount++
		}
		s.handle(MatchEnded{m.Match, failure})
	}
	switch age := s.now.Sub(m.requestTime); {
	case m.isClosed:
		endMatch(nil)
	case age < answerDelay:
	case !m.isGranted && s.isUDPBlocked && m.RequiresMapping:
		endMatch(&Failure{Stage: StageSTUN, LacksMapping: true})
	case !m.isGranted && s.slotCount <= 0:
		endMatch(&Failure{Stage: StageSignaling, RetryAfter: retryHint, IsShortOfRelays: true})
	case !m.isGranted:
		m.isGranted, m.ingress, m.rate, m.isSilent = true, m.OwnerHint, 600_000, s.isUDPBlocked
		for m.ingress == "" || (slices.Contains(m.AvoidedBridges, m.ingress) && len(m.AvoidedBridges) < len(s.bridges)) {
			m.ingress = slices.Sorted(maps.Keys(s.bridges))[s.random.IntN(len(s.bridges))]
		}
		s.prepareRelay(m)
		s.slotCount, s.grantCount = s.slotCount-1, s.grantCount+1
		s.handle(MatchGranted{Match: m.Match, Domain: signaling.Domain{Prefix: uint32(m.Match)}, HasMapping: !s.isUDPBlocked, IsOpenRelay: m.isOpenRelay})
	case m.isSilent:
		if !m.isOpen && age > answerDelay+deadRelayTimeout {
			endMatch(&Failure{Stage: StageHolePunching, LacksMapping: s.isUDPBlocked})
		}
	case m.isOpen:
		m.lastReceiveTime = s.now
	case age >= answerDelay+connectDelay:
		m.isOpen = true
		s.handle(CarrierOpened{m.Match})
	}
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
	endPath := func(reason PathEnding) {
		delete(s.paths, a.PathID)
		s.handle(PathEnded{PathID: a.PathID, Reason: reason})
	}
	m, model := s.matches[a.Match], s.sessions[a.Session]
	if m == nil || model == nil || a.isClosed {
		endPath(PathClosed)
		return
	}
	reachesIngress := !m.isSilent && !s.bridges[m.ingress].isSilent
	if isWorking := reachesIngress && (model.owner == "" || !s.bridges[model.owner].isSilent); isWorking != a.isWorking {
		a.isWorking, a.changeTime = isWorking, s.now
	}
	previous, duration, hasOtherPath := a.state, s.now.Sub(a.changeTime), s.countHealthyPaths(a.Session) > 0
	switch {
	case a.isRetiring && hasOtherPath && a.state == PathRetiring:
		endPath(PathRetired)
	case !a.isWorking && reachesIngress && duration > 4*time.Second:
		endPath(PathRefused)
	case !a.isWorking && duration > 25*time.Second:
		endPath(PathClosed)
	case a.isRetiring:
		a.state = PathRetiring
	case !a.isWorking && a.isVerified && duration >= 2*roundTrip:
		a.state = PathSuspect
	case !a.isWorking || duration < roundTrip:
	case model.owner != "" && a.isCreating:
		endPath(PathClosed) // Another handshake was answered first.
	case model.owner != "":
		a.isVerified, a.state = true, PathHealthy
	default:
		if model.owner, a.changeTime = s.chooseOwner(m.ingress, a.AvoidedOwners), s.now; model.owner == "" {
			endPath(PathRefused)
		} else {
			a.isCreating = false
			s.handle(SessionCreated{a.PathID, model.owner})
		}
	}
	s.hasChanged = s.hasChanged || a.state != previous
}

func (s *simulation) getPathRate(a *pathModel) float64 {
	if m := s.matches[a.Match]; m == nil || a.state != PathHealthy || s.backlogTime.IsZero() {
		return 0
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
	if s.backlogTime.IsZero() {
		return
	}
	relayRate := s.getRelayRate()
	for _, a := range s.paths {
		if rate := s.getPathRate(a); rate > 0 {
			size := rate * min(1, s.linkRate/relayRate) * tickDuration.Seconds()
			a.byteCount += size
			s.matches[a.Match].byteCount += size
		}
	}
	s.getCurrent().rate += (min(relayRate, s.linkRate) - s.getCurrent().rate) * tickDuration.Seconds() * 2
}

func (s *simulation) observeSession(id SessionID, model *sessionModel) {
	notice := OwnerNotified{Session: id}
	if model.owner != "" {
		notice.IsScarce, notice.LeavesOpenRelays = s.notice.IsScarce, s.notice.LeavesOpenRelays
		notice.HasTickets, notice.IsDraining, notice.IsOverloaded = true, s.bridges[model.owner].isDraining, s.bridges[model.owner].isOverloaded
	}
	observed := SessionObserved{
		Session: id, StreamCount: model.streamCount, PendingOpenCount: model.pendingOpenCount,
		ResumeTimeLeft: resumeWindow - s.now.Sub(model.healthyTime), Rate: model.rate,
	}
	if !s.backlogTime.IsZero() {
		// A censor's policer looks like the client's own link.
		observed.BacklogDuration, observed.NeedsCapacity = s.now.Sub(s.backlogTime), s.getRelayRate() < s.linkRate && s.throttledRate == 0
	}
	for _, pathID := range s.listPathIDs() {
		if a := s.paths[pathID]; a.Session == id {
			observed.Paths = append(observed.Paths, PathObservation{a.Match, a.state, roundTrip, uint64(a.byteCount)})
		}
	}
	s.handle(notice)
	s.handle(observed)
}

func (s *simulation) decide() {
	for id, m := range s.matches {
		s.handle(RelayObserved{id, m.lastReceiveTime})
	}
	for _, id := range slices.Sorted(maps.Keys(s.sessions)) {
		s.observeSession(id, s.sessions[id])
	}
	actions, deadline := s.policy.Decide(s.now)
	if s.deadline, s.hasChanged = deadline, false; !deadline.IsZero() && !deadline.After(s.now) {
		s.t.Fatalf("the deadline is %v in the past", s.now.Sub(deadline))
	}
	for _, action := range actions {
		s.execute(action)
	}
}

// execute panics if an action names a session, match or path that does not exist.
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
		s.requests = append(s.requests, action)
		s.matches[action.Match] = &matchModel{RequestMatch: action, requestTime: s.now}
	case PrepareOffer:
		s.preparedCount++
	case CloseMatch:
		for _, a := range s.paths {
			if a.Match == action.Match && a.state == PathHealthy && s.sessions[a.Session] != nil {
				s.t.Fatalf("match %d is closed under a healthy path", action.Match)
			}
		}
		s.matches[action.Match].isClosed = true
	case ReportMatch:
		s.outcomes[action.Outcome]++
	case OpenPath:
		if s.paths[action.PathID] != nil || !s.matches[action.Match].isOpen || s.sessions[action.Session] == nil {
			s.t.Fatalf("%+v needs an open match, a session and no path", action)
		}
		s.paths[action.PathID] = &pathModel{OpenPath: action, changeTime: s.now, isCreating: s.sessions[action.Session].owner == ""}
	case RetirePath:
		s.paths[action.PathID].isRetiring = true
	case ClosePath:
		s.paths[action.PathID].isClosed = true
	}
}
