// Package standbyserver is a front's end of the standby carrier. It holds clients' requests
// (requests.go), passes their datagrams (carrier.go) over one link to each bridge (bridges.go) with a broker's
// grant (grant.go), and keeps them within the operator's budget. A bridge never gets a client's address.
package standbyserver

import (
	"context"
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

const (
	// maxQueuedSize bounds the datagrams that wait for responses, beyond standby.MinQueueSize for each carrier.
	maxQueuedSize = 32 << 20
	// precautionRetryDelay is long, because asking again costs as much as a minute of holding.
	precautionRetryDelay = 8 * time.Minute
)

// The errors of Server.StartRequest.
var (
	// ErrNotStandby means that the request must be answered like any other for an unknown page.
	ErrNotStandby = errors.New("the request does not prove that its sender has the link")
	// ErrStarting means that no broker has answered yet.
	ErrStarting = errors.New("the front has no grant yet")
)

// Options configures a Server. All but Loop, StateDirectory and GetLinkRoundTrip are required.
type Options struct {
	// AcceptsPings is false behind a proxy or a CDN, which would receive them.
	AcceptsPings bool
	Config
	// Loop, if set, serves the links to the bridges and the timers.
	Loop *eventloop.Loop
	// StateDirectory keeps the month's usage and the last grant.
	StateDirectory string
	// FetchGrant returns a broker's reply to body.
	FetchGrant func(ctx context.Context, body []byte) ([]byte, error)
	// DialBridge is cluster.DialNodeWithTimeout.
	DialBridge func(ctx context.Context, certificate tls.Certificate, node cluster.Node, protocol string) (net.Conn, error)
	// GetLinkRoundTrip is forward.Options.GetRoundTrip.
	GetLinkRoundTrip func(net.Conn) time.Duration
	// HasCapacity reports whether signaling leaves CPU time and memory for another carrier.
	HasCapacity        func(isNewcomer bool) bool
	GetSchedulingDelay func() time.Duration
	// GetWorkTime returns the CPU time that the process has used during that delay.
	GetWorkTime func() time.Duration
	// GetNewcomerDelay returns the least hint for a refused new session.
	GetNewcomerDelay func() time.Duration
	// GetClientRegion is that of upstream.Balancer.
	GetClientRegion func(source netip.Addr) string
	// FreeRequestRate is how many requests a second the standby may take however long that delay is.
	FreeRequestRate float64
	Registry        prometheus.Registerer
	Logger          *slog.Logger
}

// Server is safe for concurrent use.
type Server struct {
	options Options
	metrics serverMetrics
	// savedGrant belongs to refreshGrant.
	savedGrant     *grantFile
	certificate    tls.Certificate
	seed           maphash.Seed
	sourceKey      sourceKey
	grant          atomic.Pointer[frontgrant.Grant]
	isGrantRefused atomic.Bool
	needsGrant     chan struct{}
	workers        sync.WaitGroup

	// mutex guards the fields below, and those of each clientCarrier.
	mutex   sync.Mutex
	budget  *budget.Budget
	bridges map[string]*bridgeLink
	// carriers includes those that have just ended.
	carriers map[standby.CarrierID]*clientCarrier
	// blocked holds the carriers whose output waits for the budget, and blockedInput those whose input does.
	blocked, blockedInput map[*clientCarrier]struct{}
	openCount, queuedSize int
	// answered holds the requests that unlockAndRespond must answer.
	answered []answeredRequest
	throttle throttle
	// isolationDuration is since the front has heard a bridge. The carriers end when it reaches isolationLimit.
	isolationDuration, isolationLimit time.Duration
	isStopped                         bool
}

// New needs a valid Config. The caller must call Run.
func New(options Options) (*Server, error) {
	savedGrant, err := loadGrantFile(options.StateDirectory)
	if err != nil {
		return nil, err
	}
	s := &Server{
		options: options, savedGrant: savedGrant, seed: maphash.MakeSeed(), sourceKey: sourceKey(cluster.NewKey()), needsGrant: make(chan struct{}, 1),
		carriers: map[standby.CarrierID]*clientCarrier{}, blocked: map[*clientCarrier]struct{}{}, blockedInput: map[*clientCarrier]struct{}{},
	}
	if s.certificate, err = cluster.NewCertificate(savedGrant.privateKey); err != nil {
		return nil, err
	}
	s.budget = budget.New(options.getLimits(), s.loadUsages(), time.Now())
	s.registerMetrics()
	return s, nil
}

// Run serves until ctx ends. It then answers the held requests, so that clients move to another front at once.
func (s *Server) Run(ctx context.Context) {
	defer s.workers.Wait()
	saveContext, stopSaving := context.WithCancel(context.Background())
	defer stopSaving()
	usages := s.listUsages()
	s.workers.Go(func() { s.saveUsages(saveContext, usages) })
	s.workers.Go(func() { s.refreshGrant(ctx) })
	observeBridges := s.observeBridges
	if s.options.Loop != nil {
		// The loop reads the heartbeats, so a tick counts towards a bridge's silence only after its turn there.
		observeBridges = s.options.Loop.NewTask(s.observeBridges).Schedule
	}
	for ticks := time.Tick(budget.TickInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
			s.handleTick()
			observeBridges()
		}
	}
	s.mutex.Lock()
	defer s.unlockAndRespond()
	s.isStopped = true
	s.endCarriers(ending{status: standby.StatusUnknownCarrier})
}

func (s *Server) handleTick() {
	s.mutex.Lock()
	defer s.unlockAndRespond()
	s.throttle.observeTick(s.options.GetSchedulingDelay(), s.options.FreeRequestRate)
	now := time.Now()
	if s.budget.Advance(now) {
		s.endStarvedCarriers(now)
	}
	if s.budget.GetStage() == budget.StageSpent && s.openCount > 0 {
		s.endCarriers(newRefusal(budget.RefusalVolume.GetRetryDelay(false)))
	}
	for waiting := range s.blockedInput {
		waiting.passToBridge(nil, now)
	}
	for waiting := range s.blocked {
		if waiting.flow.GetAllowance() > 0 {
			delete(s.blocked, waiting)
			waiting.sendResponses()
		}
	}
}

func (s *Server) endStarvedCarriers(now time.Time) {
	for _, open := range s.carriers {
		if open.flow.IsStarved(now) {
			open.end(s.refuseFlow(refusalStarved, budget.RefusalRate, false))
		}
	}
}

func (s *Server) endCarriers(cause ending) {
	for _, open := range s.carriers {
		open.end(cause)
	}
}

// StartRequest does not block, and does not keep body. source is the client's address. Without an error it calls respond
// once, after up to the request's hold duration or after WaitingRequest.Cancel.
func (s *Server) StartRequest(body []byte, source netip.Addr, respond func(Reply)) (*WaitingRequest, error) {
	request, err := standby.ParseRequest(body)
	grant := s.grant.Load()
	switch {
	case err != nil, grant == nil && s.isGrantRefused.Load():
		return nil, ErrNotStandby
	case grant == nil:
		return nil, ErrStarting
	}
	if proof := grant.AccessKey.GetProof(request.CarrierID); !hmac.Equal(proof[:], request.Proof[:]) {
		return nil, ErrNotStandby
	}
	waiting := &WaitingRequest{server: s, arrivalTime: time.Now(), respond: respond}
	s.mutex.Lock()
	defer s.unlockAndRespond()
	s.throttle.requestCount++
	if target, refusal := s.findOrOpenCarrier(request, source); target != nil {
		target.addRequest(request, len(body), waiting)
	} else {
		s.queueResponse(waiting, refusal.getResponse(request.CarrierID))
	}
	return waiting, nil
}

// findOrOpenCarrier needs s.mutex. It returns nil and the reason if there is no carrier for request.
func (s *Server) findOrOpenCarrier(request standby.RequestMessage, source netip.Addr) (*clientCarrier, ending) {
	grant, opening := s.grant.Load(), request.Opening
	switch existing := s.carriers[request.CarrierID]; {
	case existing != nil:
		return existing, ending{}
	case !grant.IsEnabled:
		return nil, ending{status: standby.StatusUnavailable}
	case opening == nil, s.isStopped:
		return nil, ending{status: standby.StatusUnknownCarrier}
	}
	key, now := s.getPrefixKey(source), time.Now()
	if request.HasRelay && (!s.budget.HasRoomForPrecaution(now) || !s.budget.HasPrefixRoomForPrecaution(key, now)) {
		return nil, s.refusePrecaution()
	}
	flow, refusal := s.admitFlow(opening, key, now)
	if flow == nil {
		return nil, refusal
	}
	opened := &clientCarrier{server: s, id: request.CarrierID, isNewSession: opening.Owner == "", flow: flow, openTime: time.Now()}
	if opened.isNewSession {
		opened.source = s.sourceKey.hashSource(source, opened.openTime)
	}
	if opened.isNewSession && opening.DirectoryVersion < grant.DirectoryVersion {
		opened.sealedDirectory = grant.SealedDirectory
	}
	opened.timer = s.newTimer(opened.handleTimer)
	s.carriers[opened.id] = opened
	s.openCount++
	go s.connectCarrier(opened, s.listCandidates(opening, source))
	return opened, ending{}
}

func (s *Server) refusePrecaution() ending {
	s.metrics.refusals.WithLabelValues(refusalPrecaution).Inc()
	refusal := newRefusal(precautionRetryDelay)
	refusal.status = standby.StatusNotNeeded
	return refusal
}

func (s *Server) getPrefixKey(source netip.Addr) budget.PrefixKey {
	if !netpolicy.IsPublic(source) {
		return budget.SharedPrefix
	}
	return budget.PrefixKey(maphash.Comparable(s.seed, netpolicy.GetPrefix(netpolicy.Normalize(source))) | 1)
}

// admitFlow needs s.mutex.
func (s *Server) admitFlow(opening *standby.Opening, key budget.PrefixKey, now time.Time) (*budget.Flow, ending) {
	isNewSession := opening.Owner == ""
	if isNewSession && slices.ContainsFunc(opening.AvoidedBridges, s.isBridgeLost) {
		s.budget.ClaimReplacement(key, now)
	}
	isNewcomer := isNewSession && !s.budget.HasReplacement(key, now)
	if isNewcomer && s.throttle.isShortOfCPU() || !s.options.HasCapacity(isNewcomer) {
		return nil, s.refuseFlow(refusalOverload, budget.RefusalRate, isNewcomer)
	}
	flow, refusal := s.budget.Admit(key, isNewSession, now)
	if flow == nil {
		return nil, s.refuseFlow(refusal.String(), refusal, isNewcomer)
	}
	return flow, ending{}
}

func (s *Server) refuseFlow(label string, limit budget.Refusal, isNewcomer bool) ending {
	s.metrics.refusals.WithLabelValues(label).Inc()
	refusal := newRefusal(max(limit.GetRetryDelay(isNewcomer), retrySpacingFactor*s.throttle.spacing))
	if isNewcomer {
		refusal.retryAfter = max(refusal.retryAfter, s.options.GetNewcomerDelay())
	}
	return refusal
}

func (s *Server) connectCarrier(opened *clientCarrier, candidates []*bridgeLink) {
	link, channel := openChannel(candidates, opened, opened.isNewSession)
	if channel == nil && opened.flow.IsReplacement() {
		// The users of a lost bridge can overload all others at once. Their relays would bring them there too, at a higher cost.
		link, channel = openChannel(candidates, opened, false)
	}
	s.mutex.Lock()
	defer s.unlockAndRespond()
	if channel != nil {
		opened.setChannel(link, channel)
		return
	}
	s.metrics.refusals.WithLabelValues(refusalNoBridge).Inc()
	switch {
	case !opened.isNewSession && len(candidates) == 0:
		opened.end(ending{status: standby.StatusBridgeUnreachable})
	case !opened.isNewSession:
		opened.end(s.getOwnerEnding(candidates[0]))
	case len(candidates) == 0:
		opened.end(s.getIsolationEnding())
	default:
		opened.end(newRefusal(budget.RefusalRate.GetRetryDelay(true)))
	}
}
