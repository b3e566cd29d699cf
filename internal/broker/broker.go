// Package broker matches clients' offers with relays' polls. Several nodes share
// one pool without consensus: all state is soft, and the relay is the authority
// on its own slots. docs/protocol/signaling.md describes the behaviour.
//
// An offer passes through admission.go (priority, before public-key work),
// ingress.go (opening, routing), home.go (hedging, retries) and search.go
// (tiers and nodes, by policy.go). A poll passes through polls.go into pool.go,
// and its answers through answers.go.
//
// One mutex guards the matching state. Cryptography and I/O run outside it:
// handlers queue replies, and unlock sends them.
package broker

import (
	"container/list"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// Broker is one node.
type Broker struct {
	settings       Config
	member         *cluster.Member
	logger         *slog.Logger
	isDebugEnabled bool
	metrics        *metrics
	geography      *geography
	admission      *admission
	trustedFronts  httpserver.TrustedProxies
	startedAt      time.Time
	boot           bootID
	nameHash       uint64

	keys            atomic.Pointer[keyring]
	isDraining      atomic.Bool
	isMemoryShort   atomic.Bool
	frontCheckCount atomic.Int32
	replyBuffers    sync.Pool

	// mutex guards the fields below. Take it with lock and release it with unlock.
	mutex spinMutex
	// now is the clock when the mutex was taken.
	now instant
	// rejoinedAt is when links should work again after a pause. A hand-out before it
	// could not be announced to a node that has taken over the offer.
	rejoinedAt instant
	// unstableAt is when a peer was last missing, here or on another node.
	unstableAt     instant
	random         *rand.Rand
	lastRequestKey uint64
	peers          []*peer
	clocks         expiringMap[bootID, clockOffset]
	bridges        map[string]bridgeState

	pool                 *pool
	sequences            expiringMap[relayID, uint32]
	reputations          expiringMap[relayID, reputation]
	bridgeConfirmations  rateLimiter
	pollsAwaitingVerdict map[uint64]*poll
	returningPolls       map[signaling.MatchID]returningPoll
	returningTotals      [nat.ClassCount]returningPoll
	largestSiteSlots     [nat.ClassCount]int
	// announcedVersion is the directory version that every held poll has been told of.
	announcedVersion uint64

	forwardedRequests map[uint64]*clientRequest
	offers            map[signaling.OfferID]*offer
	finishedOffers    expiringMap[signaling.OfferID, finishedOffer]
	// slowRefusals keeps a retry after a lost reply from waiting as long again.
	slowRefusals  expiringMap[signaling.OfferID, signaling.Reason]
	claims        map[uint64]*offer
	waitQueues    [nat.ClassCount][signaling.KindCount]list.List
	demand        demand
	answerLatency latencyEstimate

	// The work that unlock does.
	hasSupplyChanged, isStatusUrgent bool
	completedPolls                   []*poll
	completedRequests                []*clientRequest
}

// New returns a node for member. It serves nothing until Serve.
func New(settings Config, member *cluster.Member, roleTelemetry *telemetry.Telemetry) (*Broker, error) {
	geography, err := loadGeography(settings)
	if err != nil {
		return nil, err
	}
	trustedFronts, err := httpserver.ParseTrustedProxies("trusted_fronts", settings.TrustedFronts)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	b := &Broker{
		settings: settings, member: member, geography: geography, trustedFronts: trustedFronts, admission: newAdmission(settings),
		logger: roleTelemetry.Logger, isDebugEnabled: roleTelemetry.Logger.Enabled(context.Background(), slog.LevelDebug),
		metrics:   newMetrics(roleTelemetry.Registry),
		startedAt: time.Now(), boot: bootID(rand.Uint32() | 1), nameHash: hashName(member.Name()),
		// A random start keeps a reply to this node's previous run from matching a request.
		random: random, lastRequestKey: rand.Uint64() >> 1,
		clocks: newExpiringMap[bootID, clockOffset](clockMemory, maxKnownClocks), bridges: map[string]bridgeState{},
		pool:                 newPool(random),
		sequences:            newExpiringMap[relayID, uint32](signaling.MaxPollAge, maxSequences),
		reputations:          newExpiringMap[relayID, reputation](reputationMemory, maxReputations),
		bridgeConfirmations:  newRateLimiter(time.Second/confirmationRate, confirmationRate),
		pollsAwaitingVerdict: map[uint64]*poll{}, returningPolls: map[signaling.MatchID]returningPoll{},
		forwardedRequests: map[uint64]*clientRequest{}, offers: map[signaling.OfferID]*offer{}, claims: map[uint64]*offer{},
		slowRefusals:   newExpiringMap[signaling.OfferID, signaling.Reason](answerMemory, maxFinishedOffers),
		finishedOffers: newExpiringMap[signaling.OfferID, finishedOffer](answerMemory, maxFinishedOffers),
	}
	b.replyBuffers.New = func() any { return &replyBuffers{} }
	b.keys.Store(newKeyring(member.View()))
	b.announcedVersion = member.View().Directory.Version
	b.registerGauges(roleTelemetry.Registry)
	return b, nil
}

// Handle implements longpoll.Handler. It never blocks on another request.
func (b *Broker) Handle(request longpoll.Request, responder longpoll.Responder) longpoll.Canceler {
	if b.isDraining.Load() {
		responder.Respond(http.StatusServiceUnavailable, []byte("this broker node is stopping\n"))
		return nil
	}
	if frontcheck.IsRequest(request.Body) {
		b.handleFrontCheck(request, responder)
		return nil
	}
	// A front asks for itself, with no forwarded address.
	if string(request.Body) == signaling.PassKeyRequest && request.Client == request.Peer && b.trustedFronts.Contains(request.Peer) {
		responder.Respond(http.StatusOK, b.getKeys().tokens.PassKey[:])
		return nil
	}
	address := request.Client
	envelope, err := signaling.ParseEnvelope(request.Body)
	if err != nil {
		b.rejectRequest(responder, err)
		return nil
	}
	keys := b.getKeys()
	if envelope.KeyID != keys.keyID {
		b.handleWrongKey(keys, &envelope, address, responder)
		return nil
	}
	if envelope.Type == signaling.TypePoll {
		held, err := b.handlePoll(keys, &envelope, address, responder)
		if err != nil {
			b.rejectRequest(responder, err)
			return nil
		}
		return held
	}
	j := &job{keys: keys, address: address, source: keys.hashAddress(address), responder: responder, arrivedAt: b.readClock()}
	j.envelope, _ = signaling.ParseEnvelope(slices.Clone(request.Body)) // The server reuses the body.
	if refusal := b.admission.enqueue(j, b.isMemoryShort.Load()); refusal.Reason != signaling.ReasonNone {
		b.refuseJob(j, refusal)
	}
	return nil
}

func (b *Broker) refuseJob(j *job, refusal signaling.Refusal) {
	b.metrics.admissionRefusals[j.priority][refusal.Reason].Inc()
	b.metrics.refusalSeconds.Observe((b.readClock() - j.arrivedAt).Seconds())
	j.responder.Respond(http.StatusOK, j.envelope.MakeRefusal(refusal))
}

// handleWrongKey sends the directory, within the prefix's rate limit, since it is
// far larger than the request.
func (b *Broker) handleWrongKey(keys *keyring, envelope *signaling.Envelope, address netip.Addr, responder longpoll.Responder) {
	b.metrics.wrongKeyRequests.Inc()
	if b.admission.allowRequest(keys.hashAddress(address), b.readClock()) {
		responder.Respond(http.StatusOK, envelope.MakeWrongKeyReply(keys.view.Directory.Signed))
	} else {
		responder.Respond(http.StatusOK, envelope.MakeRefusal(signaling.Refusal{Reason: signaling.ReasonRateLimited, RetryAfter: addJitter(time.Second)}))
	}
}

// maxFrontChecks bounds the goroutines that replayed checks can hold.
const maxFrontChecks = 64

// handleFrontCheck tells `pathfrost check` what this node saw of its request.
func (b *Broker) handleFrontCheck(request longpoll.Request, responder longpoll.Responder) {
	if b.frontCheckCount.Add(1) > maxFrontChecks {
		b.frontCheckCount.Add(-1)
		responder.Respond(http.StatusTooManyRequests, []byte("too many front checks are in progress\n"))
		return
	}
	body := slices.Clone(request.Body)
	go func() {
		defer b.frontCheckCount.Add(-1)
		reply, err := frontcheck.Answer(context.Background(), b.member.View().BrokerSecret, body, frontcheck.Observation{
			Node: b.member.Name(), Peer: request.Peer, IsPeerTrusted: b.trustedFronts.Contains(request.Peer), Client: request.Client,
		})
		if err != nil {
			b.rejectRequest(responder, err)
			return
		}
		responder.Respond(http.StatusOK, reply)
	}()
}

// replyBuffers fit a padded reply with a small directory.
type replyBuffers struct{ plaintext, sealed [4 << 10]byte }

// sendSealed responds with the plaintext that encode appends.
func (b *Broker) sendSealed(responder longpoll.Responder, key *signaling.ReplyKey, encode func(output []byte) []byte) {
	buffers := b.replyBuffers.Get().(*replyBuffers)
	defer b.replyBuffers.Put(buffers)
	responder.Respond(http.StatusOK, key.AppendReply(buffers.sealed[:0], encode(buffers.plaintext[:0])))
}

func (b *Broker) rejectRequest(responder longpoll.Responder, err error) {
	b.metrics.badRequests.Inc()
	responder.Respond(http.StatusBadRequest, []byte(err.Error()+"\n"))
}

// runWorker does public-key work until ctx ends.
func (b *Broker) runWorker(ctx context.Context) {
	for j := b.admission.dequeue(ctx); j != nil; j = b.admission.dequeue(ctx) {
		handle := b.handleOffer
		if j.envelope.Type == signaling.TypeRegistration {
			handle = b.handleRegistration
		}
		if err := handle(j); err != nil {
			b.rejectRequest(j.responder, err)
		}
	}
}

// getKeys returns the keys of the newest manifest.
func (b *Broker) getKeys() *keyring {
	keys := b.keys.Load()
	if view := b.member.View(); keys.view != view {
		keys = newKeyring(view)
		b.keys.Store(keys)
	}
	return keys
}

func (b *Broker) readClock() instant { return time.Since(b.startedAt) }

func (b *Broker) newRequestKey() uint64 {
	b.lastRequestKey++
	return b.lastRequestKey
}

func (b *Broker) lock() {
	b.mutex.Lock()
	previous := b.now
	// Heartbeats take the mutex often, so a long gap means that the process was paused.
	if b.now = b.readClock(); b.now-previous > peerTimeout && len(b.peers) > 0 {
		b.rejoinedAt = b.now + joinTimeout
	}
}

// unlock gives new slots to waiting offers, releases the mutex, and then seals
// and sends the replies that are ready.
func (b *Broker) unlock() {
	if b.hasSupplyChanged {
		b.wakeWaitingOffers()
		b.hasSupplyChanged = false
	}
	var pollBuffer [4]*poll
	var requestBuffer [4]*clientRequest
	polls, requests := append(pollBuffer[:0], b.completedPolls...), append(requestBuffer[:0], b.completedRequests...)
	clear(b.completedPolls)
	clear(b.completedRequests)
	b.completedPolls, b.completedRequests = b.completedPolls[:0], b.completedRequests[:0]
	for _, p := range polls {
		b.detachPoll(p)
	}
	b.sendUrgentStatus()
	b.mutex.Unlock()
	for _, p := range polls {
		b.sendPollReply(p)
	}
	for _, c := range requests {
		b.sendOfferReply(c)
	}
}

func (b *Broker) getLocalSupply() (local supply) {
	for class := range local {
		returning := &b.returningTotals[class]
		local[class] = classSupply{
			freeSlots: b.pool.freeSlots[class], returningSlots: returning.freeSlots, freeIPv6Slots: b.pool.freeIPv6Slots[class],
			capacity: b.pool.capacity[class] + returning.capacity, largestSiteSlots: b.largestSiteSlots[class],
			resumeBacklog: b.demand.resume[class].getCount(b.now) + b.waitQueues[class][signaling.KindResume].Len(),
			newBacklog:    b.demand.new[class].getCount(b.now), dependentBacklog: b.demand.dependent[class].getCount(b.now),
		}
	}
	return local
}

// getTotalSupply adds the live peers' last counts to this node's.
func (b *Broker) getTotalSupply() supply {
	total := b.getLocalSupply()
	for _, peer := range b.peers {
		for class := range total {
			if peer.isLive {
				total[class].add(&peer.status.supply[class])
			}
		}
	}
	return total
}

// hasOtherSite reports whether any node has relays from outside site.
func (b *Broker) hasOtherSite(site uint32) bool {
	isOther := func(status *nodeStatus) bool { return status.hasRelays && status.onlySite != site }
	return isOther(new(b.getStatus())) || slices.ContainsFunc(b.peers, func(p *peer) bool { return p.isLive && isOther(&p.status) })
}

func (b *Broker) getStatus() nodeStatus {
	onlySite, hasRelays := b.pool.describeSites(b.now)
	return nodeStatus{b.isDraining.Load(), b.hasLostPeer(), hasRelays, onlySite, b.getLocalSupply()}
}

func (b *Broker) countLivePeers() (count int) {
	for _, peer := range b.peers {
		if peer.isLive {
			count++
		}
	}
	return count
}
