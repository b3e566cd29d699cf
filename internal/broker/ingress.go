package broker

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/admission"
	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/broker/matching"
	"pathfrost.org/pathfrost/internal/broker/splitmix"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// placeholderPort is an ephemeral port, so that no service gets the relay's checks.
const placeholderPort = 50000

// sealedRequest is an offer, a query or a registration, from admission to its reply.
type sealedRequest struct {
	job       admission.Job
	keys      *keyring
	envelope  signaling.Envelope
	address   netip.Addr
	source    source
	responder longpoll.Responder

	// The following are set once an offer or a query is opened.
	replyKey signaling.ReplyKey
	grant    admission.Grant
	offer    matching.Offer
}

func (b *Broker) admitQuery(tag signaling.OfferTag) bool {
	b.lock()
	defer b.unlock()
	return b.engine.AdmitQuery(tag)
}

// admitRequest queues a request for public-key work, or refuses it.
func (b *Broker) admitRequest(routed *matching.Request, responder longpoll.Responder) {
	envelope, keys, isValid := b.checkEnvelope(routed.Body, routed.Address, responder)
	if !isValid {
		return
	}
	r := &sealedRequest{keys: keys, envelope: envelope, address: routed.Address, source: keys.hashAddress(routed.Address), responder: responder}
	r.job = admission.Job{Type: envelope.Type, Tag: envelope.GetOfferTag(), PrefixKey: r.source.getPrefixKey(), IsOverPrefixRate: routed.IsOverPrefixRate, ArrivedAt: b.readClock(), Context: r}
	r.job.ReadClaim(&envelope, keys.tokens, time.Now())
	decision := b.admission.Enqueue(&r.job, routed.IsExcess || b.isMemoryShort.Load())
	if reason := decision.Refusal.Reason; reason != signaling.ReasonNone {
		b.metrics.admissionRefusals[r.job.Priority][reason].Inc()
		b.metrics.refusalSeconds.Observe(b.readClock().Sub(r.job.ArrivedAt).Seconds())
		if routed.CoversOneCopy && decision.UnseenDuration > 0 {
			responder.Respond(http.StatusOK, envelope.MakeRefusal(decision.Refusal))
		} else {
			responder.Respond(http.StatusOK, envelope.MakeBrokerRefusal(decision.Refusal, min(routed.ExclusiveDuration, decision.UnseenDuration)))
		}
	}
}

// runWorker does public-key work until ctx ends.
func (b *Broker) runWorker(ctx context.Context) {
	for job := b.admission.Dequeue(ctx); job != nil; job = b.admission.Dequeue(ctx) {
		r, handle := job.Context.(*sealedRequest), b.handleOffer
		if job.Type == signaling.TypeRegistration {
			handle = b.handleRegistration
		}
		if err := handle(r); err != nil {
			b.rejectRequest(r.responder, err)
		}
	}
}

// handleOffer opens an offer or a query.
func (b *Broker) handleOffer(r *sealedRequest) error {
	plaintext, replyKey, err := r.envelope.OpenWithPrivateKey(r.keys.privateKey)
	if err != nil {
		return err
	}
	request, err := signaling.ParseOfferRequest(plaintext)
	if err != nil {
		return err
	}
	if request.ID.GetTag() != r.job.Tag {
		return errors.New("claim does not end with the tag of the offer's ID")
	}
	r.replyKey, r.grant = replyKey, b.admission.GrantOffer(&r.job, request.Kind, len(r.keys.cluster.Brokers), b.readClock())
	request.Kind = r.grant.Kind
	request.Descriptor = request.Descriptor.FilterCandidates(b.settings.AllowPrivateCandidates)
	hasMapping := slices.ContainsFunc(request.Descriptor.Candidates, func(c carrier.Candidate) bool { return c.Type != carrier.Host })
	isUnproven := len(request.Descriptor.Candidates) == 0 || (!hasMapping && request.Class == nat.Unknown)
	if len(request.Descriptor.Candidates) == 0 {
		// Without STUN only an open relay can be reached. One behind an
		// address-restricted router must first send to the client's address, at any port.
		request.Class = nat.Symmetric
		if r.source.isPublic {
			request.Descriptor.AddCandidate(carrier.Candidate{Type: carrier.ServerReflexive, Address: netip.AddrPortFrom(r.address, placeholderPort)})
		}
	}
	now := time.Now()
	r.offer = matching.Offer{
		Request: request, IsQuery: r.job.Type == signaling.TypeQuery, ClientTag: uint16(splitmix.MixBits(r.source.clientKey)), PrefixKey: r.job.PrefixKey,
		IsUnproven: isUnproven, IsConfined: r.grant.IsConfined, Ticket: r.keys.openWaitTicket(request.WaitTicket, request.GetRank(), now), ReceivedTime: now.UnixMilli(), Context: r,
	}
	if r.grant.HasTicket {
		r.offer.SessionKey = r.grant.Ticket.Session
	}
	if r.grant.IsConfined {
		b.metrics.confinedOffers.Inc()
	}
	if len(request.StageCounts) > 0 && !r.offer.IsQuery {
		country := b.geography.findCountry(r.address)
		b.metrics.countStages(request.StageCounts, r.keys.view.Directory, country)
		b.dailyUsers.addReport(request.StageCounts, country)
	}
	b.lock()
	defer b.unlock()
	b.engine.SubmitOffer(&r.offer)
	return nil
}

func (b *Broker) sendOfferReply(result *matching.Result) {
	r, keys, request, refusal := result.Offer.Context.(*sealedRequest), b.getKeys(), result.Offer.Request, result.Refusal
	now := b.readClock()
	b.admission.SettleDisclosure(r.grant, result.DisclosedCount, now)
	reply := signaling.OfferReply{Refusal: refusal, Directory: keys.getNewerDirectory(request.DirectoryVersion), ExclusiveDuration: result.ExclusiveDuration, CoversOneCopy: result.CoversOneCopy}
	if r.grant.HasTicket {
		reply.Ticket = keys.tokens.IssueTicket(r.grant.Ticket)
	}
	if result.Ticket.ID != 0 {
		reply.WaitTicket = keys.sealWaitTicket(result.Ticket, request.GetRank(), time.Now())
	}
	b.metrics.offers[request.Kind][request.Class][refusal.Reason].Inc()
	if result.DisclosedCount > 1 {
		b.metrics.hedges.Add(float64(result.DisclosedCount - 1))
	}
	if refusal.Reason == signaling.ReasonNone {
		b.metrics.matchSeconds.Observe(max(now.Sub(r.job.ArrivedAt)-result.RelayWait, 0).Seconds())
	} else {
		b.metrics.refusalSeconds.Observe(now.Sub(r.job.ArrivedAt).Seconds())
		if b.isDebugEnabled {
			b.logger.Debug("offer_refused", "offer", request.ID.String(), "reason", refusal.Reason.String(),
				"client_class", request.Class.String(), "retry_after_ms", refusal.RetryAfter.Milliseconds())
		}
	}
	b.sendSealed(r.responder, &r.replyKey, func(output []byte) []byte { return append(reply.AppendHeader(output), result.Answer...) })
}
