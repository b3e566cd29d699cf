package standbyserver

import (
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

const (
	// The volume bounds what a front sends, to clients and to bridges. It receives about as much again. So directOverhead
	// is half of the HTTP, TLS, TCP and IP headers of a request and its response on both hops, and pingOverhead half of a ping's.
	directOverhead, pingOverhead = 250, 120
	// maxCheckRate bounds the checks of all clients in a second, each of which costs about as much CPU time as a request.
	maxCheckRate = 1000
	// proxyOverhead has whole HTTP headers, and bounds the requests for which a CDN charges.
	proxyOverhead = 500
	// One response in each tailProbeInterval gets a tail probe. The reply to an idle session's probe is below minTailProbeSize.
	tailProbeInterval, minTailProbeSize = time.Second, 64
	// coalescingDelay lets a burst of datagrams share a response.
	coalescingDelay = 2 * time.Millisecond
	// maxPacingRoundTrip bounds the client's estimate, by which responses are spaced.
	maxPacingRoundTrip = time.Second
	// A request is held for its hold duration less up to holdJitter, so that polls have no fixed period.
	holdJitter = 3 * time.Second
	// A response is kept for repeatTimeout, in case a proxy has lost it and the client repeats the request.
	// That takes as much memory as the budget's rate passes in this time.
	repeatTimeout    = 2 * time.Second
	maxAnsweredCount = 32
	// maxCopyCount bounds the copies of one request that wait. A further one counts as a new request.
	maxCopyCount = 3
	// MaxWaitingRequests bounds the requests of one carrier that wait, with their copies.
	MaxWaitingRequests = standby.MaxHeldRequests + 2
)

// heldRequest is a request with its copies, which a proxy or the client has sent. A proxy may pass on
// the response to any one of them, so all get the same.
type heldRequest struct {
	number     uint32
	copies     []*WaitingRequest
	expiryTime time.Time
	// response is nil while the request is held.
	response *standby.ResponseMessage
}

// addRequest passes the datagrams of a new request on, and holds it.
func (c *clientCarrier) addRequest(request standby.RequestMessage, bodySize int, waiting *WaitingRequest) {
	now, metrics := time.Now(), c.server.metrics
	expiryTime := now.Add(request.GetHoldDuration() - rand.N(holdJitter))
	if c.roundTrip = min(request.RoundTrip, maxPacingRoundTrip); expiryTime.After(c.lastExpiryTime) {
		c.lastExpiryTime = expiryTime
	}
	// The client can go to another front at once, and the owner has not started to send.
	if s := c.server; c.hasRelay && !request.HasRelay && !request.IsClosing && c.ending == nil && s.throttle.isSaturated(s.options.GetSchedulingDelay(), s.options.GetWorkTime()) {
		c.end(s.refuseFlow(refusalOverload, budget.RefusalRate, false))
	}
	c.hasRelay = request.HasRelay
	size := c.server.getRequestOverhead() + bodySize + pingOverhead*int(request.PingCount)
	held, overhead := c.findOriginal(request.Number), size
	if held == nil {
		held = &heldRequest{number: request.Number, expiryTime: expiryTime}
		c.held = append(c.held, held)
		for _, datagram := range request.Datagrams {
			overhead -= len(datagram)
		}
		c.passToBridge(request.Datagrams, now)
	}
	if c.ending == nil && c.flow.TryChargeOverhead(overhead) {
		metrics.receivedBytes.Add(float64(overhead))
	}
	if held.response != nil {
		c.server.queueResponse(waiting, *held.response)
	} else {
		held.copies, waiting.carrier, waiting.held = append(held.copies, waiting), c, held
	}
	if request.NeedsResponse && c.dueTime.IsZero() {
		c.dueTime = now.Add(standby.MaxResponseDelay)
	}
	switch {
	case request.IsClosing, c.ending != nil:
		c.end(ending{status: standby.StatusClosed})
	case request.HasRelay && (c.flow.IsPrefixShort(now) || !c.server.budget.KeepPrecaution(size, now)):
		c.end(c.server.refusePrecaution())
	default:
		c.sendResponses()
	}
}

func (s *Server) getRequestOverhead() int {
	if s.options.AcceptsPings {
		return directOverhead
	}
	return proxyOverhead
}

// findOriginal returns the held or recently answered request with number, or nil.
func (c *clientCarrier) findOriginal(number uint32) *heldRequest {
	isOriginal := func(other *heldRequest) bool { return other.number == number && len(other.copies) < maxCopyCount }
	if index := slices.IndexFunc(c.held, isOriginal); index >= 0 {
		return c.held[index]
	}
	if index := slices.IndexFunc(c.answered, isOriginal); index >= 0 && c.tryCharge(c.answered[index].response.GetPayloadSize()) {
		return c.answered[index]
	}
	return nil
}

func (c *clientCarrier) tryCharge(byteCount int) bool {
	isCharged := c.flow.TryCharge(byteCount)
	if isCharged {
		c.server.metrics.sentBytes.Add(float64(byteCount))
	}
	return isCharged
}

// sendResponses answers the requests whose time has come, oldest first, and sets the timer.
func (c *clientCarrier) sendResponses() {
	now := time.Now()
	wakeTime := c.lastExpiryTime.Add(idleTimeout)
	if !c.flow.IsProven() {
		wakeTime = getEarlierTime(wakeTime, c.openTime.Add(proofTimeout))
	}
	if !wakeTime.After(now) {
		c.end(ending{status: standby.StatusUnknownCarrier})
		return
	}
	for len(c.held) > 0 {
		allowance := min(c.flow.GetAllowance(), standby.MaxResponseBatchSize)
		if responseTime := c.getResponseTime(allowance); responseTime.After(now) {
			wakeTime = getEarlierTime(wakeTime, responseTime)
			break
		}
		response := c.buildResponse(allowance, now)
		c.addTailProbe(response.GetPayloadSize(), now)
		oldest := c.respondToOldest(response)
		if response.GetPayloadSize() > 0 {
			oldest.expiryTime, c.answered = now.Add(repeatTimeout), append(c.answered, oldest)
		}
	}
	for len(c.answered) > maxAnsweredCount || len(c.answered) > 0 && !c.answered[0].expiryTime.After(now) {
		c.answered = slices.Delete(c.answered, 0, 1)
	}
	if len(c.answered) > 0 {
		wakeTime = getEarlierTime(wakeTime, c.answered[len(c.answered)-1].expiryTime)
	}
	c.timer.Reset(wakeTime.Sub(now))
}

// addTailProbe marks the oldest held request, whose response has payloadSize. The first responses after the loss of a relay
// can use up the held requests, so that no packet follows by which TCP could notice their loss.
func (c *clientCarrier) addTailProbe(payloadSize int, now time.Time) {
	if payloadSize < minTailProbeSize || now.Sub(c.tailProbeTime) < tailProbeInterval || !c.server.options.AcceptsPings {
		return
	}
	c.tailProbeTime, c.held[0].copies[0].needsTailProbe = now, c.tryCharge(pingOverhead)
}

// getResponseTime spaces small responses by more as fewer requests are held, so that one is left
// until the client's next arrives.
func (c *clientCarrier) getResponseTime(allowance int) time.Time {
	responseTime, heldCount, copyCount := c.held[0].expiryTime, len(c.held), 0
	for _, request := range c.held {
		copyCount += len(request.copies)
		responseTime = getEarlierTime(responseTime, request.expiryTime)
	}
	if !c.dueTime.IsZero() {
		responseTime = getEarlierTime(responseTime, c.dueTime)
	}
	switch {
	case heldCount > standby.MaxHeldRequests, copyCount > MaxWaitingRequests:
		return time.Time{}
	case c.output.GetSize() == 0:
		return responseTime
	case allowance == 0:
		c.server.blocked[c] = struct{}{}
		c.dropStaleOutput()
		return responseTime
	}
	dataTime := getLaterTime(c.outputTime.Add(coalescingDelay), c.spacer.GetSendTime(c.server.throttle.spacing))
	if c.output.GetSize() < standby.MaxResponseBatchSize {
		dataTime = getLaterTime(dataTime, c.lastDataTime.Add(c.roundTrip/time.Duration(heldCount*heldCount+1)))
	}
	return getEarlierTime(responseTime, dataTime)
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

func getEarlierTime(first, second time.Time) time.Time {
	if first.Before(second) {
		return first
	}
	return second
}

func (c *clientCarrier) buildResponse(allowance int, now time.Time) standby.ResponseMessage {
	response := standby.ResponseMessage{CarrierTag: c.id.GetTag(), SilenceChangeCount: c.silenceChangeCount, Spacing: c.server.throttle.spacing}
	advice := c.server.budget.GetAdvice(now)
	response.CheckInterval = max(checkSpacingFactor*response.Spacing, advice.CheckInterval, min(time.Duration(c.server.openCount)*time.Second/maxCheckRate, budget.MaxCheckInterval))
	// The factor of 0.5 to 1.5 keeps the users of one audio rate from asking for spares at the same moment.
	response.NeedsSpare, response.SpareRate = advice.NeedsSpare, uint32(advice.SpareRate*(0.5+float64(c.id[0])/256))
	if c.silenceChangeCount%2 == 1 {
		response.Spacing = standby.MaxSpacing // The sessions of a lost bridge would repeat their packets for a minute.
	}
	if allowance == 0 {
		return response
	}
	response.SealedDirectory, c.sealedDirectory = c.sealedDirectory, nil
	if response.Datagrams = c.popOutput(allowance); response.Datagrams != nil {
		c.lastDataTime = now
		c.spacer.AddMessage(c.server.throttle.spacing, now)
	}
	if size := response.GetPayloadSize(); size > 0 {
		c.tryCharge(size)
	}
	return response
}

func (c *clientCarrier) respondToOldest(response standby.ResponseMessage) *heldRequest {
	oldest := c.held[0]
	c.held, c.dueTime, oldest.response = slices.Delete(c.held, 0, 1), time.Time{}, &response
	for _, waiting := range oldest.copies {
		c.server.queueResponse(waiting, response)
	}
	oldest.copies = nil
	return oldest
}
