package front

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync/atomic"

	"golang.org/x/net/http2/hpack"

	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
)

// requestLimit bounds concurrent requests.
type requestLimit struct {
	maxCount int64
	count    atomic.Int64
}

// acquireSlot reports whether the request is within the limit. The caller must
// call releaseSlot in either case.
func (l *requestLimit) acquireSlot() bool { return l.count.Add(1) <= l.maxCount }

func (l *requestLimit) releaseSlot() { l.count.Add(-1) }

// signalingCall is a client's or a relay's request, until its response.
type signalingCall struct {
	*handler
	route       string
	isFromProxy bool
	respond     func(httpserver.Response)
	class       workClass
	// limits are those in which the call has a slot.
	limits  []*requestLimit
	request upstream.Request
}

// dispatchSignaling responds with the front's own refusal, or starts to wait for a broker. Only the
// path, the body and the sender's address reach the broker.
func (h *handler) dispatchSignaling(request *httpserver.Request, call *signalingCall) httpserver.Canceler {
	source := h.findSource(request)
	if refusal, isRefused := call.admitRequest(request.Body, source); isRefused {
		call.finish(refusal)
		return nil
	}
	call.request = upstream.Request{Path: signaling.ClientPath, ClientAddress: source, Body: bytes.Clone(request.Body), UnheardCells: h.queue.GetUnheardCells()}
	if call.route == routeRelay {
		if call.request.Path = signaling.RelayPath; h.isOrigin() {
			call.request.Path = signaling.ShortRelayPath
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), brokerTimeout)
	h.balancer.Start(ctx, call.request, func(result *upstream.Response, err error) {
		cancel()
		call.handleResult(result, err)
	})
	return httpserver.CancelFunc(cancel)
}

func (c *signalingCall) admitRequest(body []byte, source netip.Addr) (refusal httpserver.Response, isRefused bool) {
	if len(body) > signaling.MaxRequestSize {
		return c.makeResponse(c.route, http.StatusRequestEntityTooLarge, nil), true
	}
	// Only the front itself may ask for the pass key, a grant or the queue's status.
	if !source.IsValid() || frontgrant.IsReservedRequest(body) {
		return c.makeResponse(c.route, http.StatusBadRequest, []byte("expected a signaling request, and from a CDN the user's address in "+c.clientAddressHeader+"\n")), true
	}
	// A body without an envelope, such as that of pathfrost check, counts as an offer.
	envelope, envelopeErr := signaling.ParseEnvelope(body)
	if reply := c.queue.DeferOffer(&envelope, source); reply != nil {
		c.deferrals.Inc()
		return c.makeResponse(c.route, http.StatusOK, reply), true
	}
	if c.acquireSlots(&envelope, source) {
		return refusal, false
	}
	hint := c.admission.recordRefusal(c.class)
	if envelopeErr != nil {
		return c.makeFailure(c.route, http.StatusServiceUnavailable), true
	}
	// Requesters follow the hint of this reply, but repeat a request at once after an error status.
	return c.makeResponse(c.route, http.StatusOK, c.queue.MakeRefusal(&envelope, signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: hint})), true
}

// acquireSlots sets class, and reports whether the request is within that class's limits.
func (c *signalingCall) acquireSlots(envelope *signaling.Envelope, source netip.Addr) bool {
	c.class, c.limits = classifyRequest(c.route, envelope.Type), make([]*requestLimit, 0, 3)
	if !c.acquireSlot(&c.requests) {
		return false
	}
	if c.class != classOffer {
		return c.acquireSlot(&c.relayRequests) && (c.isFromProxy || c.acquireSlot(&c.directRelayRequests)) && c.admission.hasCPUTime(c.class)
	}
	leavesResumeReserve := c.requests.count.Load() <= c.requests.maxCount-c.requests.maxCount/resumeReserveDivisor
	if leavesResumeReserve && c.acquireSlot(&c.clientRequests) && c.admission.hasCPUTime(c.class) {
		return true
	}
	if !c.priorities.usePass(envelope.GetPass(), source) {
		return false
	}
	c.class = classResume
	return c.acquireSlot(&c.resumeRequests) && c.admission.hasCPUTime(c.class)
}

func (c *signalingCall) acquireSlot(limit *requestLimit) bool {
	c.limits = append(c.limits, limit)
	return limit.acquireSlot()
}

func classifyRequest(route string, requestType signaling.RequestType) workClass {
	switch {
	case route == routeRelay && requestType == signaling.TypePoll:
		return classPoll
	case route == routeRelay && requestType == signaling.TypeRegistration:
		return classRegistration
	default:
		return classOffer
	}
}

func (c *signalingCall) handleResult(result *upstream.Response, err error) {
	switch {
	case errors.Is(err, context.Canceled):
		c.finish(httpserver.Response{Status: http.StatusBadGateway}) // The peer has gone, so this is neither sent nor counted.
	case errors.Is(err, context.DeadlineExceeded):
		c.finish(c.makeFailure(c.route, http.StatusGatewayTimeout))
	case err != nil:
		c.finish(c.makeFailure(c.route, http.StatusBadGateway))
	default:
		c.finish(c.convertResponse(result))
	}
}

func (c *signalingCall) convertResponse(result *upstream.Response) httpserver.Response {
	if (c.class == classPoll || c.class == classRegistration) && signaling.IsSealedReply(result.Body) {
		c.priorities.addKnownAddress(c.request.ClientAddress)
	}
	response := c.makeResponse(c.route, result.StatusCode, result.Body)
	if retryAfter := result.Header.Get("Retry-After"); retryAfter != "" {
		response.Fields = append(response.Fields, hpack.HeaderField{Name: "retry-after", Value: retryAfter})
	}
	// A broker answers a check with status 200 only if it is sealed under the broker secret.
	if frontcheck.IsRequest(c.request.Body) && result.StatusCode == http.StatusOK {
		for _, settingName := range c.listInvalidFiles() {
			response.Fields = append(response.Fields, hpack.HeaderField{Name: frontcheck.InvalidFileHeader, Value: settingName})
		}
	}
	return response
}

func (c *signalingCall) finish(response httpserver.Response) {
	for _, limit := range c.limits {
		limit.releaseSlot()
	}
	// A proxy's connection carries other users' requests, and a relay that is served polls again at once.
	response.IsLast = !c.isFromProxy && (c.route == routeClient || signaling.IsRefusalReply(response.Body)) && c.isShortOfConnections()
	c.respond(response)
}
