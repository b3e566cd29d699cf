package broker

import (
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// forwardTimeout bounds a request whose home stays live but never replies.
	forwardTimeout = offerTimeout + time.Second
	// placeholderPort is an ephemeral port, so that no service gets the relay's checks.
	placeholderPort = 50000
)

// clientRequest is an offer on the node that received it, until the reply.
type clientRequest struct {
	responder longpoll.Responder
	replyKey  signaling.ReplyKey
	arrivedAt instant
	grant     grant
	offer     admittedOffer

	// home and deadline are set while the offer is at another node.
	home     *peer
	deadline instant
	result   offerResult
}

// admittedOffer is what a home needs to match an offer.
type admittedOffer struct {
	// request has the kind that admission granted, and filtered candidates.
	request   *signaling.OfferRequest
	clientTag uint16
	// subsetKey is not 0 if the client's disclosure budget is spent.
	subsetKey uint64
	claimTag  uint64
}

// offerResult is a home's decision.
type offerResult struct {
	refusal       signaling.Refusal
	encodedAnswer []byte
	// disclosedCount is how many relays were given the offer.
	disclosedCount uint8
	// relayWait is from the first hand-out until the answer's arrival at a node.
	relayWait time.Duration
}

// handleOffer runs on a public-key worker.
func (b *Broker) handleOffer(job *job) error {
	plaintext, replyKey, err := job.envelope.OpenWithPrivateKey(job.keys.privateKey)
	if err != nil {
		return err
	}
	request, err := signaling.ParseOfferRequest(plaintext)
	if err != nil {
		return err
	}
	if job.waivedRefusal.Reason != signaling.ReasonNone && !b.admission.wasHandedOut(job.getClaimTag(), request.ID, b.readClock()) {
		b.refuseJob(job, job.waivedRefusal)
		return nil
	}
	c := &clientRequest{responder: job.responder, replyKey: replyKey, arrivedAt: job.arrivedAt}
	c.grant = b.admission.grantOffer(job, request, b.readClock())
	request.Kind = c.grant.kind
	request.Descriptor = request.Descriptor.FilterCandidates(b.settings.AllowPrivateCandidates)
	if len(request.Descriptor.Candidates) == 0 {
		// Without STUN only an open relay can be reached. One behind an
		// address-restricted router must first send to the client's address, at any port.
		request.Class = nat.Symmetric
		if job.source.isPublic {
			request.Descriptor.AddCandidate(carrier.Candidate{Type: carrier.ServerReflexive, Address: netip.AddrPortFrom(job.address, placeholderPort)})
		}
	}
	c.offer = admittedOffer{request: request, clientTag: uint16(mixBits(job.source.clientKey)), claimTag: job.getClaimTag()}
	if c.grant.isConfined {
		c.offer.subsetKey = job.source.clientKey | 1
		b.metrics.confinedOffers.Inc()
	}
	if len(request.StageCounts) > 0 {
		b.metrics.countStages(request.StageCounts, job.keys.view.Directory, b.geography.findCountry(job.address))
	}

	b.lock()
	defer b.unlock()
	for _, outcome := range request.Outcomes {
		if match, isValid := job.keys.decodeMatchID(outcome.Match); isValid && match.clientTag == c.offer.clientTag {
			b.reportOutcome(outcome, match, witnessClient)
		}
	}
	request.Outcomes, request.StageCounts = nil, nil
	b.routeOffer(c)
	return nil
}

// routeOffer takes an offer to its home.
func (b *Broker) routeOffer(c *clientRequest) {
	if c.home = b.findHome(c.offer.request.ID); c.home == nil {
		b.submitOffer(c.offer, resultSink{local: c})
		return
	}
	key := b.newRequestKey()
	c.deadline, b.forwardedRequests[key] = b.now+forwardTimeout, c
	b.send(c.home, offerMessage{key, c.offer})
}

// rerouteOffers moves the offers that were at a lost peer to their next home.
func (b *Broker) rerouteOffers(lost *peer) {
	for key, c := range b.forwardedRequests {
		if c.home == lost {
			delete(b.forwardedRequests, key)
			b.send(lost, withdrawalMessage{key, c.offer.request.ID})
			c.offer.request.IsRetry = true
			b.routeOffer(c)
		}
	}
}

func (b *Broker) expireForwardedOffers() {
	for key, c := range b.forwardedRequests {
		if b.now > c.deadline {
			refusal := signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: b.getRetryHint(c.offer.request.Kind)}
			b.applyResult(resultMessage{key, offerResult{refusal: refusal}})
		}
	}
}

func (b *Broker) applyResult(message resultMessage) {
	if c := b.forwardedRequests[message.key]; c != nil {
		delete(b.forwardedRequests, message.key)
		b.completeRequest(c, message.result)
	}
}

func (b *Broker) completeRequest(c *clientRequest, result offerResult) {
	c.result = result
	b.completedRequests = append(b.completedRequests, c)
}

// sendOfferReply runs without the mutex.
func (b *Broker) sendOfferReply(c *clientRequest) {
	keys, request, refusal, now := b.getKeys(), c.offer.request, c.result.refusal, b.readClock()
	b.admission.settleDisclosure(c.grant, int(c.result.disclosedCount), now)
	var ticket []byte
	if c.grant.hasTicket {
		ticket = keys.tokens.IssueTicket(c.grant.ticket)
	}
	b.metrics.offers[request.Kind][request.Class][refusal.Reason].Inc()
	if refusal.Reason == signaling.ReasonNone {
		b.metrics.matchSeconds.Observe((now - c.arrivedAt - c.result.relayWait).Seconds())
	} else {
		b.metrics.refusalSeconds.Observe((now - c.arrivedAt).Seconds())
		if b.isDebugEnabled {
			b.logger.Debug("offer_refused", "offer", request.ID.String(), "reason", refusal.Reason.String(),
				"client_class", request.Class.String(), "retry_after_ms", refusal.RetryAfter.Milliseconds())
		}
	}
	reply := signaling.OfferReply{Refusal: refusal, Ticket: ticket, Directory: keys.getNewerDirectory(request.DirectoryVersion)}
	b.sendSealed(c.responder, &c.replyKey, func(output []byte) []byte { return append(reply.AppendHeader(output), c.result.encodedAnswer...) })
}
