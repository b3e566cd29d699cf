package broker

import (
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

const (
	// maxHandOutAge leaves 5 s of signaling.MaxPollAge for the reply to reach the relay.
	maxHandOutAge = signaling.MaxPollAge - 5*time.Second
	// verdictTimeout bounds the wait for the homes of posted answers.
	verdictTimeout = 500 * time.Millisecond
	// returnTimeout is how long a consumed poll's other slots are expected back.
	returnTimeout = hedgeDelay
	// longLivedAge is the median lifetime. A relay that is older tends to stay longer.
	longLivedAge = 5 * time.Minute
	// exclusionRetryAfter lets a volunteer who has moved be used again.
	exclusionRetryAfter = 30 * time.Minute
	// relayRetryAfter is the hint for a poll that this node has no room for.
	relayRetryAfter = 20 * time.Second
	// maxSequences covers every relay that a node can hold.
	maxSequences = 1 << 19
)

// poll is a relay's request, from its arrival to its reply. Broker.mutex guards it.
type poll struct {
	broker           *Broker
	responder        longpoll.Responder
	replyKey         signaling.ReplyKey
	credential       credential
	directoryVersion uint64
	domain           signaling.Domain
	prefix           *prefixState
	// isHeld means that the poll is in the pool.
	isHeld bool
	// sentAt is the earliest instant at which the relay can have sent the poll.
	sentAt              instant
	freeSlots, capacity int
	tier                tier
	hasIPv6             bool
	// quality is the part of the score that does not depend on free slots.
	quality int
	// hasConnected is indexed by client class.
	hasConnected [nat.ClassCount]bool
	timer        *time.Timer

	// verdictKey is the key in Broker.pollsAwaitingVerdict; 0 if there is none.
	verdictKey          uint64
	awaitedVerdictCount int
	// isCompleting means that the reply goes out when the mutex is released.
	// Until then the poll takes more offers.
	isCompleting bool
	reply        signaling.RelayReply
	// matches holds the content of the token of each of reply.Offers.
	matches []token.Match
}

func (p *poll) isMatchable() bool { return p.freeSlots > 0 && p.tier.rank != rankBlocked }

// getScore prefers relays that have more of their bandwidth free, have carried
// traffic, above all for a client of this class, and are likely to stay.
func (p *poll) getScore(client nat.Class) int {
	if p.hasConnected[client] {
		return p.freeSlots + p.quality + signaling.MaxSlots
	}
	return p.freeSlots + p.quality
}

// isOnTrial reports whether the relay has a match in progress and none that worked,
// or for a symmetric client, none that showed it to be open. Further clients would
// fail with it before the first one's outcome is known.
func (p *poll) isOnTrial(client nat.Class) bool {
	hasConnected := p.hasConnected[client] || (client != nat.Symmetric && slices.Contains(p.hasConnected[:], true))
	return p.freeSlots < p.capacity && !hasConnected
}

// Cancel implements longpoll.Canceler: the relay or its front has gone.
func (p *poll) Cancel() { p.complete() }

func (p *poll) complete() {
	p.broker.lock()
	defer p.broker.unlock()
	p.broker.completePoll(p)
}

// returningPoll is a consumed poll whose relay has not answered yet.
type returningPoll struct {
	class               nat.Class
	freeSlots, capacity int
	deadline            instant
}

// handleRegistration runs on a public-key worker.
func (b *Broker) handleRegistration(job *job) error {
	plaintext, replyKey, err := job.envelope.OpenWithPrivateKey(job.keys.privateKey)
	if err != nil {
		return err
	}
	registration, err := signaling.ParseRegistration(plaintext)
	if err != nil {
		return err
	}
	p := &poll{responder: job.responder, replyKey: replyKey, directoryVersion: registration.DirectoryVersion}
	p.credential = credential{
		relay: getRelayID(registration.Secret), key: replyKey.Key,
		site: job.keys.hashSite(registration.Site), registeredAt: uint32(time.Now().Unix()),
	}
	reason := b.geography.checkRelayAddress(job.address)
	if proof := verifyProof(job.keys, registration.Proof); proof != nil {
		// The proof's address is the one that clients reach. Counting the relay under
		// it makes a copied proof worth no more than that one prefix's share.
		p.credential.class, p.credential.classExpiresAt = proof.Class, uint32(proof.IssuedAt.Add(nat.ProofLifetime).Unix())
		if proven := job.keys.hashAddress(proof.Address); proven.isPublic {
			p.credential.provenPrefix = proven.relayPrefix
		}
		reason = max(reason, b.geography.checkRelayAddress(proof.Address))
	} else if b.settings.AllowUnprovenClasses || b.settings.AllowPrivateCandidates {
		p.credential.class = registration.Class
	}
	if reason != signaling.ReasonNone {
		p.reply.Refusal = signaling.Refusal{Reason: reason, RetryAfter: addJitter(exclusionRetryAfter)}
	}
	p.tier.class = p.credential.class
	b.sendPollReply(p)
	return nil
}

// verifyProof returns nil unless a listed prober signed encoded recently.
func verifyProof(keys *keyring, encoded []byte) *nat.Proof {
	if len(encoded) == 0 {
		return nil
	}
	proof, err := nat.ParseProof(encoded)
	if err != nil {
		return nil
	}
	if probe, found := keys.view.Directory.FindProbe(proof.ProbeName); !found || proof.Verify(probe.PublicKey, time.Now()) != nil {
		return nil
	}
	return proof
}

// handlePoll needs only symmetric cryptography, so it never waits in a queue.
func (b *Broker) handlePoll(keys *keyring, envelope *signaling.Envelope, address netip.Addr, responder longpoll.Responder) (*poll, error) {
	p, arrivedAt := &poll{broker: b, responder: responder}, b.readClock()
	if !keys.openCredential(envelope.Claim, &p.credential) {
		return nil, signaling.ErrAuthentication
	}
	plaintext, replyKey, err := envelope.OpenWithKey(p.credential.key)
	if err != nil {
		return nil, err
	}
	request, err := signaling.ParsePollRequest(plaintext)
	if err != nil {
		return nil, err
	}
	p.replyKey, p.directoryVersion, p.freeSlots, p.capacity = replyKey, request.DirectoryVersion, request.FreeSlots, request.Capacity
	from := keys.hashAddress(address)
	p.hasIPv6, p.domain, p.tier.class = request.HasIPv6, p.credential.getDomain(from), p.getMeasuredClass()
	if reason := b.geography.checkRelayAddress(address); reason != signaling.ReasonNone {
		p.reply.Refusal = signaling.Refusal{Reason: reason, RetryAfter: addJitter(exclusionRetryAfter)}
	}
	answers := b.checkAnswers(keys, p, request.Answers)
	isAllowed := b.admission.allowPoll(from, arrivedAt)

	b.lock()
	defer b.unlock()
	if !isAllowed {
		p.reply.Refusal = signaling.Refusal{Reason: signaling.ReasonRateLimited, RetryAfter: addJitter(relayRetryAfter)}
		b.completePoll(p)
		return p, nil
	}
	for _, outcome := range request.Outcomes {
		if match, isValid := keys.decodeMatchID(outcome.Match); isValid && match.relay == p.credential.relay {
			b.reportOutcome(outcome, match, witnessRelay)
		}
	}
	if p.capacity > 0 {
		b.holdPoll(p, request.Sequence)
	}
	for index := range answers {
		answers[index].queueDelay = b.now - arrivedAt
		b.routeAnswer(&answers[index], p)
	}
	if p.capacity == 0 && p.awaitedVerdictCount > 0 {
		p.timer = time.AfterFunc(verdictTimeout, p.complete)
	} else if p.capacity == 0 {
		b.completePoll(p)
	}
	return p, nil
}

// getMeasuredClass returns the class in the credential, until its proof expires.
func (p *poll) getMeasuredClass() nat.Class {
	if expiresAt := int64(p.credential.classExpiresAt); expiresAt != 0 && time.Now().Unix() > expiresAt {
		return nat.Unknown
	}
	return p.credential.class
}

// holdPoll adds p to the pool, or completes it. A poll that is stale, replayed or
// of unknown age gets an empty reply, whose timestamp makes the next one fresh.
func (b *Broker) holdPoll(p *poll, sequence uint32) {
	relay := p.credential.relay
	sentAt, isAgeKnown := b.findEarliestSendTime(&p.credential)
	holdDuration := min(signaling.MaxPollHold, sentAt+maxHandOutAge-b.now)
	if lastSequence, found := b.sequences.get(relay, b.now); !isAgeKnown || holdDuration <= 0 || (found && sequence <= lastSequence) {
		b.metrics.stalePolls.Inc()
		b.completePoll(p)
		return
	}
	b.sequences.put(relay, sequence, b.now)
	if previous := b.pool.byRelay[relay]; previous != nil {
		b.pool.remove(previous)
		b.completePoll(previous)
	}
	switch p.prefix = b.pool.getPrefix(p.domain.Prefix, b.now); {
	case p.reply.Refusal.Reason != signaling.ReasonNone:
	case p.prefix.pollCount >= maxPollsPerPrefix:
		p.reply.Refusal = signaling.Refusal{Reason: signaling.ReasonPrefixFull, RetryAfter: addJitter(relayRetryAfter)}
	case b.isMemoryShort.Load() || !p.responder.CanHold():
		p.reply.Refusal = signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: addJitter(relayRetryAfter)}
	case !b.isDraining.Load():
		p.sentAt, p.timer = sentAt, time.AfterFunc(holdDuration, p.complete)
		b.addToPool(p)
		return
	}
	b.completePoll(p)
}

// addToPool ranks p by its relay's record and its prefix's share.
func (b *Broker) addToPool(p *poll) {
	record, _ := b.reputations.get(p.credential.relay, b.now)
	p.tier, p.quality, p.hasConnected = record.getTier(p.getMeasuredClass(), b.now), 0, record.hasConnected
	p.tier.rank = max(p.tier.rank, b.getShareRank(p))
	if record.isConfirmed {
		p.quality += 2
	}
	if time.Since(time.Unix(int64(p.credential.registeredAt), 0)) > longLivedAge {
		p.quality++
	}
	b.pool.add(p)
	b.hasSupplyChanged = true
	isFirstOfTier := p.isMatchable() && b.pool.freeSlots[p.tier.class][p.tier.rank] == p.freeSlots
	if isSecondSite := len(b.pool.sites) == 2 && b.pool.sites[p.domain.Site].pollCount == 1; isFirstOfTier || isSecondSite {
		b.isStatusUrgent = true
	}
}

// getShareRank exempts a relay at a non-public address, whose prefix is its own ID.
func (b *Broker) getShareRank(p *poll) rank {
	if p.domain.Prefix == uint32(p.credential.relay) {
		return rankNormal
	}
	return b.pool.getShareRank(p.prefix, b.now)
}

// rankAgain updates the tier of a held poll.
func (b *Broker) rankAgain(p *poll) {
	b.pool.remove(p)
	b.addToPool(p)
}

// handOut gives an offer to a poll on this node.
func (b *Broker) handOut(claim *claim) (result handOutResult, found bool) {
	p := b.pool.find(claim, b.now)
	if p == nil {
		return handOutResult{}, false
	}
	b.pool.remove(p)
	p.freeSlots--
	b.pool.countMatch(p.prefix, b.now)
	b.pool.recordMatchedSite(p.domain.Site, b.now)
	if p.freeSlots > 0 {
		b.pool.add(p)
	}
	match := b.getKeys().encodeMatchID(matchRecord{
		relay: p.credential.relay, clientTag: claim.clientTag, offerTag: getOfferTag(claim.offer),
		clientClass: claim.clientClass, relayClass: p.tier.class, hasMoreSlots: p.freeSlots > 0,
	}, b.now)
	p.reply.Offers = append(p.reply.Offers, signaling.RelayOffer{Offer: claim.offer, Match: match, Descriptor: claim.descriptor, Bridge: claim.bridge})
	p.matches = append(p.matches, token.Match{ID: match, RelayClass: p.tier.class, IsSpare: claim.kind == signaling.KindSpare})
	if p.awaitedVerdictCount == 0 {
		b.completePoll(p)
	} else if len(p.matches) == 1 {
		p.timer.Reset(verdictTimeout) // The reply waits for any cancellation, which frees a slot.
	}
	b.metrics.handOuts[claim.clientClass][p.tier.class].Inc()
	if b.isDebugEnabled {
		b.logger.Debug("poll_handed_out", "offer", claim.offer.String(), "match", match.String(),
			"poll_age_ms", (b.now - p.sentAt).Milliseconds(), "client_class", claim.clientClass.String(), "relay_class", p.tier.class.String())
	}
	announcement := handedOutMessage{claim.key, claim.claimTag, claim.offer}
	announcement.apply(b, nil)
	b.broadcast(announcement)
	if b.getShareRank(p) > claim.tier.rank {
		for _, other := range slices.Clone(p.prefix.getBucket(claim.tier).polls) {
			b.rankAgain(other)
		}
	}
	return handOutResult{match, p.credential.relay, p.domain}, true
}

// completePoll schedules the reply to p. It is idempotent.
func (b *Broker) completePoll(p *poll) {
	if !p.isCompleting {
		p.isCompleting = true
		b.completedPolls = append(b.completedPolls, p)
	}
}

// detachPoll ends a completing poll's part in the node's state.
func (b *Broker) detachPoll(p *poll) {
	b.pool.remove(p)
	if p.timer != nil {
		p.timer.Stop()
	}
	if p.verdictKey != 0 {
		delete(b.pollsAwaitingVerdict, p.verdictKey)
		p.reply.HasUndeliveredAnswer = p.reply.HasUndeliveredAnswer || (p.awaitedVerdictCount > 0 && !b.isClusterWhole())
	}
	if len(p.matches) > 0 && p.freeSlots > 0 {
		returning := returningPoll{p.tier.class, p.freeSlots, p.capacity, b.now + returnTimeout}
		b.returningPolls[p.matches[len(p.matches)-1].ID] = returning
		b.countReturning(returning, 1)
	}
}

// endReturn stops expecting back the poll that match consumed, if it was held here.
func (b *Broker) endReturn(match signaling.MatchID) {
	if returning, found := b.returningPolls[match]; found {
		delete(b.returningPolls, match)
		b.countReturning(returning, -1)
	}
}

func (b *Broker) countReturning(returning returningPoll, sign int) {
	total := &b.returningTotals[returning.class]
	total.freeSlots += sign * returning.freeSlots
	total.capacity += sign * returning.capacity
	if total.freeSlots == 0 {
		b.hasSupplyChanged, b.isStatusUrgent = true, true
	}
}

// sendPollReply runs without the mutex, after detachPoll.
func (b *Broker) sendPollReply(p *poll) {
	keys := b.getKeys()
	for index, match := range p.matches {
		p.reply.Offers[index].MatchToken = keys.tokens.IssueMatchToken(match, time.Now())
	}
	p.credential.addTimestamp(timestamp{b.boot, b.readClock()})
	p.reply.Credential, p.reply.Class = keys.sealCredential(&p.credential), p.tier.class
	p.reply.Directory = keys.getNewerDirectory(p.directoryVersion)
	if reason := p.reply.Refusal.Reason; reason != signaling.ReasonNone {
		b.metrics.relayRefusals[reason].Inc()
	}
	b.sendSealed(p.responder, &p.replyKey, p.reply.AppendTo)
}
