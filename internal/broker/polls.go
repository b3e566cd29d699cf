package broker

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/broker/matching"
	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

const (
	// longLivedAge is the median lifetime. A relay that is older tends to stay longer.
	longLivedAge = 5 * time.Minute
	// exclusionRetryAfter lets a volunteer who has moved be used again.
	exclusionRetryAfter = 40 * time.Minute
	// relayRetryAfter is the longest hint for a poll that this node has no room for.
	relayRetryAfter = 30 * time.Second
	// answerBufferSize fits an answer with two candidates.
	answerBufferSize = 192
)

// poll is a relay's request, from its arrival to its reply.
type poll struct {
	matching.Poll
	broker     *Broker
	responder  longpoll.Responder
	replyKey   signaling.ReplyKey
	credential credential
}

// Cancel implements longpoll.Canceler: the relay or its front has gone.
func (p *poll) Cancel() {
	p.broker.lock()
	defer p.broker.unlock()
	p.broker.engine.CancelPoll(&p.Poll)
}

func getMaxHold(request longpoll.Request) time.Duration {
	if request.Path == signaling.ShortRelayPath {
		return signaling.ShortPollHold
	}
	return signaling.MaxPollHold
}

func makeRelayRefusal(reason signaling.Reason) signaling.Refusal {
	limit := relayRetryAfter
	if reason == signaling.ReasonExcludedCountry || reason == signaling.ReasonExcludedNetwork {
		limit = exclusionRetryAfter
	}
	return signaling.Refusal{Reason: reason, RetryAfter: signaling.HintRange{Min: limit, Max: limit}.GetRetryHint(0, rand.Float64())}
}

// handleRegistration runs on a public-key worker.
func (b *Broker) handleRegistration(r *sealedRequest) error {
	plaintext, replyKey, err := r.envelope.OpenWithPrivateKey(r.keys.privateKey)
	if err != nil {
		return err
	}
	registration, err := signaling.ParseRegistration(plaintext)
	if err != nil {
		return err
	}
	p := &poll{responder: r.responder, replyKey: replyKey, credential: credential{
		relay: getRelayID(registration.Secret), key: replyKey.Key,
		site: r.keys.hashSite(registration.Site), registeredAt: uint32(time.Now().Unix()),
	}}
	p.DirectoryVersion, p.Refusal = registration.DirectoryVersion, b.geography.checkRelayAddress(r.address)
	if proof := verifyProof(r.keys, registration.Proof); proof != nil {
		// The proof's address is the one that clients reach. Counting the relay under
		// it makes a copied proof worth no more than that one prefix's share.
		p.credential.class, p.credential.classExpiresAt = proof.Class, uint32(proof.IssuedAt.Add(nat.ProofLifetime).Unix())
		if proven := r.keys.hashAddress(proof.Address); proven.isPublic {
			p.credential.provenPrefix = proven.relayPrefix
		}
		p.credential.provenAddress, p.credential.acceptsTCP = proof.Address, proof.AcceptsTCP
		p.Refusal = max(p.Refusal, b.geography.checkRelayAddress(proof.Address))
	} else if b.settings.AllowUnprovenClasses || b.settings.AllowPrivateCandidates {
		p.credential.class = registration.Class
	}
	p.Class = p.credential.class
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
func (b *Broker) handlePoll(keys *keyring, envelope *signaling.Envelope, from requester, responder longpoll.Responder) (*poll, error) {
	p := &poll{broker: b, responder: responder}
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
	now := time.Now()
	p.Context, p.replyKey, p.DirectoryVersion, p.FreeSlots, p.Capacity = p, replyKey, request.DirectoryVersion, request.FreeSlots, request.Capacity
	p.Relay, p.Measured = p.credential.relay, nat.Profile{Class: p.credential.getClass(now), Families: request.Families, UsesTCP: p.credential.acceptsTCP}
	p.Domain, p.IsPublic = p.credential.getDomain(from.source)
	p.AcceptsPaced, p.NeedsEviction = request.AcceptsPaced, request.NeedsEviction
	p.IsLongLived = now.Sub(time.Unix(int64(p.credential.registeredAt), 0)) > longLivedAge
	p.Refusal = max(b.geography.checkRelayAddress(from.address), b.geography.findExclusion(p.credential.provenAddress), b.geography.findExclusion(request.Addresses...))
	for _, answer := range request.Answers {
		p.Refusal = max(p.Refusal, b.geography.findExclusion(signaling.ListPublicAddresses(answer.Descriptor)...))
	}
	if p.Refusal != signaling.ReasonNone {
		// No client must connect to an excluded volunteer.
		for index := range request.Answers {
			request.Answers[index].IsDeclined = true
		}
	}
	if p.Refusal == signaling.ReasonNone && p.Capacity > 0 && (b.lacksMemory(signaling.TypePoll) || !responder.CanHold()) {
		p.Refusal = signaling.ReasonOverloaded
	}
	submitted := matching.PollRequest{Sequence: request.Sequence, MaxHold: from.maxHold, Timestamps: p.credential.timestamps[:], Outcomes: request.Outcomes}
	submitted.Answers = b.checkAnswers(keys, p, from.address, request.Answers)
	if !b.admission.AllowPoll(from.source.getPrefixKey(), b.readClock()) {
		p.Refusal, p.Capacity, submitted = signaling.ReasonRateLimited, 0, matching.PollRequest{}
	}
	b.lock()
	defer b.unlock()
	b.engine.SubmitPoll(&p.Poll, &submitted)
	return p, nil
}

// checkAnswers drops answers whose match ID was not issued to this relay for
// this offer, removes the candidates that clients must not contact, and completes local ports with the
// relay's address as the front and the prober saw it.
func (b *Broker) checkAnswers(keys *keyring, p *poll, address netip.Addr, posted []signaling.RelayAnswer) (checked []matching.Answer) {
	for _, answer := range posted {
		match, isValid := keys.cluster.Matches.DecodeMatchID(answer.Match)
		if !isValid || match.Relay != p.Relay || match.OfferBits != matching.GetOfferBits(answer.Offer) {
			continue
		}
		var encoded []byte
		if !answer.IsDeclined {
			if p.Capacity > 0 { // A repost has capacity 0.
				b.stunOutage.recordAnswer(answer.Descriptor)
			}
			encoded = (&signaling.Answer{
				Match: answer.Match, RelayClass: match.RelayClass, Method: match.Method, Domain: p.Domain,
				Descriptor: answer.Descriptor.ResolveLocalPorts(address, p.credential.provenAddress).FilterCandidates(b.settings.AllowPrivateCandidates),
			}).AppendTo(make([]byte, 0, answerBufferSize))
		}
		checked = append(checked, matching.Answer{Offer: answer.Offer, Match: answer.Match, Encoded: encoded})
	}
	return checked
}

func (b *Broker) sendPollReply(p *poll) {
	keys := b.getKeys()
	p.credential.addTimestamp(membership.Timestamp{Boot: b.boot, At: b.readClock()})
	reply := signaling.RelayReply{Credential: keys.sealCredential(&p.credential), Class: p.Class, Cancelled: p.Cancelled, Directory: keys.getNewerDirectory(p.DirectoryVersion)}
	reply.LacksBridges = p.LacksBridges
	for _, assigned := range p.Assignments {
		assigned.Offer.MatchToken = keys.tokens.IssueMatchToken(token.SignMatch(assigned.Token, b.member.PrivateKey()), time.Now())
		reply.Offers = append(reply.Offers, assigned.Offer)
		b.metrics.assignments[assigned.ClientClass][assigned.Token.RelayClass].Inc()
		b.metrics.methods[assigned.Method].Inc()
		if b.isDebugEnabled {
			b.logger.Debug("poll_handed_out", "offer", assigned.Offer.Offer.String(), "match", assigned.Offer.Match.String(), "poll_age_ms", assigned.PollAge.Milliseconds(),
				"client_class", assigned.ClientClass.String(), "relay_class", assigned.Token.RelayClass.String(), "method", assigned.Method.String())
		}
	}
	if p.IsStale {
		b.metrics.stalePolls.Inc()
	}
	if p.Refusal != signaling.ReasonNone {
		reply.Refusal = makeRelayRefusal(p.Refusal)
		b.metrics.relayRefusals[p.Refusal].Inc()
	}
	b.sendSealed(p.responder, &p.replyKey, reply.AppendTo)
}
