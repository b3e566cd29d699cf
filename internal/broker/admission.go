package broker

import (
	"context"
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

const (
	// prefixBurstSeconds is how many seconds of prefix_request_rate a prefix may
	// send at once, as a CGNAT does when a site is lost.
	prefixBurstSeconds = 20
	// A session may claim priority this often, after a burst. It allows every
	// retry of a session that has no path.
	sessionClaimInterval = 250 * time.Millisecond
	sessionClaimBurst    = 32
	// maxTicketUses covers the retries of one offer and their duplicates.
	maxTicketUses = 6
	// maxSpentTickets bounds one generation of the single-use record to 24 MB:
	// half an hour of steady load. The rate limit per session covers older tickets.
	maxSpentTickets = 1 << 19
	// After disclosure_burst, a prefix learns one relay of the whole pool per
	// prefixDisclosureInterval, and a session one per sessionDisclosureInterval.
	prefixDisclosureInterval  = 10 * time.Second
	sessionDisclosureInterval = 15 * time.Second
	sessionDisclosureBurst    = 48
	// A queue is congested once it has had minCongestedLength jobs for
	// minCongestedDuration. A collector cycle or a scheduling delay is shorter.
	minCongestedLength   = 64
	minCongestedDuration = 100 * time.Millisecond
	// starvationDelay is when a queued job overtakes those of a higher priority.
	starvationDelay = time.Second
)

// priority orders public-key work. Polls of known relays need none, and skip it.
type priority uint8

const (
	priorityResume priority = iota
	// priorityRegistration precedes new sessions, because it adds slots for them.
	priorityRegistration
	priorityNew
	prioritySpare
	priorityCount = 4
)

// getQueueLimits returns how many jobs may be ahead of a new one, and how long
// the oldest of its priority may have waited. The resume queue holds the sessions
// of a lost site; the others hold a burst, and keep a refusal within 50 ms once they stand.
func (p priority) getQueueLimits() (maxLength int, maxDelay time.Duration) {
	switch p {
	case priorityResume:
		return 16384, time.Second
	case priorityRegistration:
		return 8192, 200 * time.Millisecond
	case priorityNew:
		return 4096, 20 * time.Millisecond
	}
	return 2048, 10 * time.Millisecond
}

// job is a request that waits for public-key work.
type job struct {
	keys      *keyring
	envelope  signaling.Envelope
	address   netip.Addr
	source    source
	responder longpoll.Responder
	arrivedAt instant
	priority  priority
	// ticketKey identifies a valid ticket; 0 if the claim is none.
	ticketKey uint64
	ticket    token.Ticket
	// waivedRefusal applies unless the job turns out to repeat an offer that a relay has.
	waivedRefusal signaling.Refusal
}

// spentTicket binds a ticket to the first offer that used it.
type spentTicket struct {
	offerKey uint32
	useCount uint8
}

// grant is what admission decided for an opened offer.
type grant struct {
	kind      signaling.Kind
	hasTicket bool
	ticket    token.Ticket
	// isConfined means that a disclosure budget is spent. Otherwise, if prefixKey is
	// not 0, one relay has been charged in advance.
	isConfined bool
	prefixKey  uint64
	// nodeCount scales each charge, since a client spreads its offers over all nodes.
	nodeCount int
}

// admission decides which requests get public-key work, and in which order.
type admission struct {
	// mutex guards the fields below. hasJob is signalled with it.
	mutex  spinMutex
	hasJob sync.Cond
	queues [priorityCount][]*job
	// shortAt is when each queue last had fewer than minCongestedLength jobs.
	shortAt                       [priorityCount]instant
	lastArrivalAt, failoverEndsAt instant
	// refused counts the requests that admission turned away, for the retry hints.
	refused demand

	prefixRequests, prefixClaims, prefixPolls, sessionClaims rateLimiter
	prefixDisclosures, sessionDisclosures                    rateLimiter
	spentTickets                                             expiringMap[uint64, spentTicket]
	// handedOutOffers is keyed by claim tag.
	handedOutOffers expiringMap[uint64, handedOutOffer]
}

func newPrefixLimiter(settings Config) rateLimiter {
	return newRateLimiter(time.Second/time.Duration(settings.PrefixRequestRate), settings.PrefixRequestRate*prefixBurstSeconds)
}

func newAdmission(settings Config) *admission {
	a := &admission{
		prefixRequests: newPrefixLimiter(settings), prefixClaims: newPrefixLimiter(settings), prefixPolls: newPrefixLimiter(settings),
		sessionClaims:      newRateLimiter(sessionClaimInterval, sessionClaimBurst),
		prefixDisclosures:  newRateLimiter(prefixDisclosureInterval, settings.DisclosureBurst),
		sessionDisclosures: newRateLimiter(sessionDisclosureInterval, sessionDisclosureBurst),
		spentTickets:       newExpiringMap[uint64, spentTicket](token.Lifetime, maxSpentTickets),
		handedOutOffers:    newExpiringMap[uint64, handedOutOffer](answerMemory, maxFinishedOffers),
	}
	a.hasJob.L = &a.mutex
	return a
}

// readClaim sets the priority that the job's clear header claims.
func (j *job) readClaim() {
	j.priority = priorityNew
	if j.envelope.Type == signaling.TypeRegistration {
		j.priority = priorityRegistration
		return
	}
	if len(j.envelope.Claim) != signaling.TicketSize {
		return
	}
	claim, now := [signaling.TicketSize]byte(j.envelope.Claim), time.Now()
	for _, claimed := range [...]priority{priorityResume, prioritySpare} {
		if ticket, err := j.keys.tokens.VerifyTicket(claim[:], now); err == nil {
			j.priority, j.ticket, j.ticketKey = claimed, ticket, binary.BigEndian.Uint64(claim[:])|1
			return
		}
		claim = signaling.ToggleSpareClaim(claim)
	}
}

// enqueue queues j, or returns a refusal. It does no public-key work.
func (a *admission) enqueue(j *job, isMemoryShort bool) signaling.Refusal {
	j.readClaim()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lastArrivalAt = j.arrivedAt
	refusal := a.checkLimits(j, isMemoryShort)
	queuePriority := j.priority
	if refusal.Reason != signaling.ReasonNone {
		if !a.takeRepeat(j) {
			return refusal
		}
		j.waivedRefusal, queuePriority = refusal, priorityResume
	}
	a.queues[queuePriority] = append(a.queues[queuePriority], j)
	a.hasJob.Signal()
	return signaling.Refusal{}
}

// checkLimits charges j to its rate limits, and may lower its priority.
func (a *admission) checkLimits(j *job, isMemoryShort bool) signaling.Refusal {
	now := j.arrivedAt
	if j.ticketKey != 0 {
		spent, _ := a.spentTickets.get(j.ticketKey, now)
		if spent.useCount >= maxTicketUses {
			j.ticketKey = 0
		}
	}
	if j.priority == priorityResume && (j.ticketKey == 0 || !a.sessionClaims.take(j.ticket.Session, now) ||
		(j.source.isPublic && !a.prefixClaims.take(j.source.clientKey, now))) {
		j.priority = priorityNew
	}
	if j.priority != priorityResume && j.source.isPublic && !a.prefixRequests.take(j.source.clientKey, now) {
		return a.refuse(j, signaling.ReasonRateLimited)
	}
	aheadCount := 0
	for _, queue := range a.queues[:j.priority+1] {
		aheadCount += len(queue)
	}
	maxLength, maxDelay := j.priority.getQueueLimits()
	queue := a.queues[j.priority]
	if len(queue) < minCongestedLength {
		a.shortAt[j.priority] = now
	}
	isSlow := now-a.shortAt[j.priority] > minCongestedDuration && now-queue[0].arrivedAt > maxDelay
	if now < a.failoverEndsAt {
		isSlow, maxLength = false, max(maxLength, failoverQueueLength)
	}
	if isSlow || aheadCount >= maxLength || (isMemoryShort && j.priority != priorityResume) {
		return a.refuse(j, signaling.ReasonOverloaded)
	}
	return signaling.Refusal{}
}

// allowRequest charges one request that needs no job to its prefix.
func (a *admission) allowRequest(from source, now instant) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !from.isPublic || a.prefixRequests.take(from.clientKey, now)
}

func (a *admission) allowPoll(from source, now instant) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !from.isPublic || a.prefixPolls.take(from.clientKey, now)
}

func (a *admission) refuse(j *job, reason signaling.Reason) signaling.Refusal {
	return signaling.Refusal{Reason: reason, RetryAfter: a.refused.getRetryHint(j.getKind(), 0, j.arrivedAt)}
}

func (j *job) getKind() signaling.Kind {
	switch j.priority {
	case priorityResume:
		return signaling.KindResume
	case prioritySpare:
		return signaling.KindSpare
	}
	return signaling.KindNew
}

// dequeue waits for the first job of the highest priority. It returns nil once
// ctx has ended and wakeWorkers has been called.
func (a *admission) dequeue(ctx context.Context) *job {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for {
		chosen := -1
		for index, queue := range a.queues {
			if len(queue) > 0 && (chosen < 0 || a.lastArrivalAt-queue[0].arrivedAt > starvationDelay) {
				chosen = index
			}
		}
		if chosen >= 0 {
			queue := a.queues[chosen]
			first := queue[0]
			queue[0], a.queues[chosen] = nil, queue[1:]
			return first
		}
		if ctx.Err() != nil {
			return nil
		}
		a.hasJob.Wait()
	}
}

func (a *admission) wakeWorkers() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasJob.Broadcast()
}

// grantOffer spends the job's ticket and charges the disclosure budgets. A ticket
// is good for one offer ID; without one, a resume counts as a new session.
func (a *admission) grantOffer(j *job, request *signaling.OfferRequest, now instant) grant {
	g := grant{kind: request.Kind, ticket: j.ticket, nodeCount: j.keys.brokerCount}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if j.ticketKey != 0 {
		offerKey := binary.BigEndian.Uint32(request.ID[:])
		spent, found := a.spentTickets.get(j.ticketKey, now)
		if g.hasTicket = !found || spent.offerKey == offerKey; g.hasTicket {
			spent = spentTicket{offerKey, min(spent.useCount+1, maxTicketUses)}
		} else {
			spent.useCount = maxTicketUses
		}
		a.spentTickets.put(j.ticketKey, spent, now)
	}
	if g.kind == signaling.KindResume && (!g.hasTicket || j.priority != priorityResume) {
		g.kind = signaling.KindNew
	}
	if !j.source.isPublic {
		return g
	}
	g.isConfined = !a.prefixDisclosures.hasToken(j.source.clientKey, now) || (g.hasTicket && !a.sessionDisclosures.hasToken(g.ticket.Session, now))
	if !g.isConfined {
		g.prefixKey = j.source.clientKey
		a.chargeDisclosure(g, 1, now)
	}
	return g
}

// settleDisclosure corrects the advance charge to the relays that got the offer.
func (a *admission) settleDisclosure(g grant, disclosedCount int, now instant) {
	if g.prefixKey != 0 && disclosedCount != 1 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.chargeDisclosure(g, disclosedCount-1, now)
	}
}

func (a *admission) chargeDisclosure(g grant, relayCount int, now instant) {
	a.prefixDisclosures.adjust(g.prefixKey, relayCount*g.nodeCount, now)
	if g.hasTicket {
		a.sessionDisclosures.adjust(g.ticket.Session, relayCount*g.nodeCount, now)
	}
}
