package standby

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// A front can send only in response to a request. An idle carrier keeps idlePollCount in
	// flight, and one more for each response with more than probes or acknowledgements, until idleDelay passes without one.
	idlePollCount = 2
	idleDelay     = 2 * time.Second
	// maxRequestCount in flight, less those that the front holds, carry an upload of 1.8 Mbit/s at a round trip of 0.3 s.
	maxRequestCount = 16
	// maxPollCount leaves requests for acknowledgements.
	maxPollCount = 12
	// coalescingDelay lets consecutive writes, or a poll and an acknowledgement, share a request.
	coalescingDelay = time.Millisecond
	// A front has failed if it leaves a response due for minResponseTimeout and timeoutRoundTripCount
	// round trips. That covers two of TCP's retransmission timeouts.
	minResponseTimeout    = 1500 * time.Millisecond
	timeoutRoundTripCount = 3
	maxRoundTrip          = 6 * time.Second
	// Until a response has measured the round trip, each roundTripSize bytes of the first request add one. A throttled
	// uplink takes that long for them, with TCP's spurious retransmissions and an offer ahead.
	roundTripSize = 256
	// It has also failed after maxFailureCount consecutive rounds of errors, whose delays double from minRetryDelay.
	maxFailureCount = 5
	minRetryDelay   = 25 * time.Millisecond
	// Beyond requestBurst, requests are minRequestInterval apart, whatever a front responds.
	requestBurst       = 2 * maxRequestCount
	minRequestInterval = 4 * time.Millisecond
)

// exchange is a Conn's traffic with one front. Only the goroutine of run uses it.
type exchange struct {
	conn    *Conn
	front   Front
	id      CarrierID
	proof   [16]byte
	results chan result
	// isAccepted is set by the first response that is not a refusal. Until then firstDatagrams
	// holds those of the first request that had any, for the next front.
	isAccepted         bool
	firstDatagrams     [][]byte
	silenceChangeCount uint32
	// expectsRejection limits the requests in flight to one, until isAccepted.
	expectsRejection bool

	// repeats holds the requests that have failed and are to be sent again. requestCount excludes them.
	repeats                 []RequestMessage
	lastNumber              uint32
	requestCount, pollCount int
	roundTrip, spacing      time.Duration
	spacer                  Spacer
	// isDirect means that no proxy limits how long the front holds a request.
	isDirect     bool
	failureCount int
	// readyTime is since when a request is needed, and dueTime since when a response is. Each may be zero.
	readyTime, dueTime time.Time
	// earliestSendTime delays requests after an error, and after requestBurst.
	earliestSendTime, lastSendTime, lastDataTime time.Time
	burstEndTime                                 time.Time
}

// result is the end of one request.
type result struct {
	request  RequestMessage
	sendTime time.Time
	// failureCount is that of the exchange at sendTime.
	failureCount int
	response     ResponseMessage
	err          error
}

func newExchange(conn *Conn, front Front, firstDatagrams [][]byte) *exchange {
	e := &exchange{
		conn: conn, front: front, results: make(chan result, maxRequestCount+1), firstDatagrams: firstDatagrams,
		pollCount: idlePollCount, lastDataTime: time.Now(),
	}
	if !conn.request.IsPrecaution() {
		// A handshake or a resume takes several responses within a round trip.
		e.pollCount = MaxHeldRequests - 1
	}
	if rejecting, isRejecting := front.(RejectingFront); isRejecting {
		e.expectsRejection = rejecting.HasRejectedRecently()
	}
	rand.Read(e.id[:])
	e.proof = conn.config.AccessKey.GetProof(e.id)
	e.setRoundTrip(front.GetRoundTrip())
	return e
}

// run returns the error that ends the carrier at this front.
func (e *exchange) run() error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(e.conn.ctx))
	defer cancel()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-e.conn.ctx.Done():
			e.closeCarrier(ctx)
			return net.ErrClosed
		case <-e.conn.hasOutput:
		case <-timer.C:
		case received := <-e.results:
			if err := e.handleResult(received); err != nil {
				return err
			}
		}
		deadline := e.dueTime.Add(MaxResponseDelay + e.getResponseTimeout())
		if !e.dueTime.IsZero() && !time.Now().Before(deadline) && len(e.results) == 0 {
			return ErrFrontFailed
		}
		delay := e.sendRequests(ctx)
		if !e.dueTime.IsZero() {
			delay = min(delay, time.Until(e.dueTime.Add(MaxResponseDelay+e.getResponseTimeout())))
		}
		timer.Reset(delay)
	}
}

func (e *exchange) getResponseTimeout() time.Duration {
	firstSize := 0
	for _, datagram := range e.firstDatagrams {
		firstSize += len(datagram)
	}
	return minResponseTimeout + time.Duration(timeoutRoundTripCount+firstSize/roundTripSize)*e.roundTrip
}

func (e *exchange) setRoundTrip(roundTrip time.Duration) {
	e.roundTrip = min(max(roundTrip, 0), maxRoundTrip)
	e.conn.roundTrip.Store(int64(e.roundTrip))
}

// sendRequests returns the delay after which it must be called again.
func (e *exchange) sendRequests(ctx context.Context) time.Duration {
	for {
		now := time.Now()
		sendTime, isNeeded := e.getSendTime(now)
		if !isNeeded {
			e.readyTime = time.Time{}
			return time.Hour
		}
		if sendTime.After(now) {
			return sendTime.Sub(now)
		}
		e.sendRequest(ctx, e.buildRequest(), now)
	}
}

// getSendTime spaces small requests by more as more are in flight, so that one is always left
// within a round trip.
func (e *exchange) getSendTime(now time.Time) (sendTime time.Time, isNeeded bool) {
	if now.Sub(e.lastDataTime) > idleDelay {
		e.pollCount = max(idlePollCount, int(e.conn.takeoverPollCount.Load()))
	}
	outputSize := e.conn.getOutputSize()
	needsRequest := e.requestCount < e.pollCount || len(e.repeats) > 0 || e.conn.needsCheckRequest()
	isAwaitingAcceptance := e.expectsRejection && !e.isAccepted && e.requestCount > 0
	if e.requestCount >= maxRequestCount || isAwaitingAcceptance || !needsRequest && outputSize == 0 {
		return sendTime, false
	}
	if e.readyTime.IsZero() {
		e.readyTime = now
	}
	sendTime = getLaterTime(e.readyTime.Add(coalescingDelay), e.earliestSendTime)
	if needsRequest {
		return sendTime, true
	}
	if outputSize <= MaxRequestBatchSize-carrier.MaxDatagramSize {
		gap := e.roundTrip * time.Duration(e.requestCount*e.requestCount) / (2 * maxRequestCount * maxRequestCount)
		sendTime = getLaterTime(sendTime, e.lastSendTime.Add(gap))
	}
	return getLaterTime(sendTime, e.spacer.GetSendTime(e.spacing)), true
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

func (e *exchange) buildRequest() RequestMessage {
	if len(e.repeats) > 0 {
		request := e.repeats[0]
		e.repeats, request.NeedsResponse = e.repeats[1:], true
		return request
	}
	e.lastNumber++
	pingCount, isCheck := e.conn.takeChecks()
	request := RequestMessage{Number: e.lastNumber, PingCount: pingCount, Datagrams: e.firstDatagrams}
	if e.lastNumber > 1 || e.firstDatagrams == nil {
		request.Datagrams = e.conn.takeOutput()
	}
	if !e.isAccepted {
		request.Opening = &Opening{e.conn.config.GetDirectoryVersion(), e.conn.request.Owner, e.conn.request.PreferredBridge, e.conn.request.AvoidedBridges}
		if e.firstDatagrams == nil {
			e.firstDatagrams = request.Datagrams
		}
	}
	request.NeedsResponse = request.Datagrams != nil || e.lastNumber == 1 || isCheck
	return request
}

// updatePollCount runs for each response.
func (e *exchange) updatePollCount(response ResponseMessage, now time.Time) {
	datagrams, previousCount := response.Datagrams, e.pollCount
	if len(datagrams) > 1 || len(datagrams) == 1 && len(datagrams[0]) > maxSmallSize {
		e.lastDataTime, e.pollCount = now, e.pollCount+1
	}
	// A full response shows a backlog at the front, which answers further requests without holding them.
	if response.GetPayloadSize() > MaxResponseBatchSize-2*carrier.MaxDatagramSize {
		e.pollCount = min(e.pollCount, maxPollCount)
	} else {
		e.pollCount = min(e.pollCount, max(previousCount-1, MaxHeldRequests))
	}
}

func (e *exchange) sendRequest(ctx context.Context, request RequestMessage, now time.Time) {
	request.CarrierID, request.Proof, request.RoundTrip = e.id, e.proof, e.roundTrip
	e.requestCount++
	e.lastSendTime, e.burstEndTime = now, getLaterTime(e.burstEndTime, now).Add(minRequestInterval)
	e.earliestSendTime = e.burstEndTime.Add(-requestBurst * minRequestInterval)
	if request.Datagrams != nil {
		e.spacer.AddMessage(e.spacing, now)
	}
	if request.NeedsResponse && e.dueTime.IsZero() {
		e.dueTime = now
	}
	request.HasRelay = !request.IsClosing && e.conn.request.IsPrecaution()
	request.AllowsLongHold = request.HasRelay && e.isDirect
	ctx, cancel := context.WithTimeout(ctx, request.GetHoldDuration()+e.getResponseTimeout())
	ended := result{request: request, sendTime: now, failureCount: e.failureCount}
	go func() {
		defer cancel()
		ended.response, ended.err = e.postRequest(ctx, request)
		e.results <- ended
	}()
}

func (e *exchange) postRequest(ctx context.Context, request RequestMessage) (ResponseMessage, error) {
	body, err := e.front.Post(ctx, request.Marshal())
	if err != nil {
		return ResponseMessage{}, err
	}
	response, err := ParseResponse(body)
	if err != nil || response.CarrierTag != request.CarrierID.GetTag() {
		return ResponseMessage{}, ErrForeignResponse
	}
	return response, nil
}

func (e *exchange) handleResult(ended result) error {
	e.requestCount--
	if ended.err != nil {
		return e.handleFailure(ended)
	}
	response, now := ended.response, time.Now()
	e.failureCount, e.dueTime = 0, time.Time{}
	e.setRoundTrip(e.roundTrip + (now.Sub(ended.sendTime)-response.HoldDuration-e.roundTrip)/4)
	if response.Status == StatusOpen || response.Status == StatusClosed {
		e.isAccepted, e.firstDatagrams = true, nil
		e.conn.endOpening()
		e.isDirect, e.spacing = response.AcceptsPings, min(response.Spacing, MaxSpacing)
		e.conn.recordResponse(e.front, response)
	}
	if len(response.SealedDirectory) > 0 {
		e.conn.config.AdoptDirectory(response.SealedDirectory)
	}
	if response.Datagrams != nil {
		e.conn.received.Push(response.Datagrams...)
	}
	e.updatePollCount(response, now)
	if response.SilenceChangeCount > e.silenceChangeCount {
		e.silenceChangeCount = response.SilenceChangeCount
		isSilent := e.silenceChangeCount%2 == 1
		if isSilent {
			e.front.ReportError(ErrBridgeUnreachable) // The session's next Conn then starts at another front.
		}
		e.conn.setState(&e.conn.isBridgeSilent, isSilent)
	}
	return response.getError()
}

// handleFailure counts the requests that one event has cut as one failure. A repetition recovers
// the datagrams of both directions. It needs a response, which tells a cut request from a dead front.
func (e *exchange) handleFailure(ended result) error {
	isRejected := errors.Is(ended.err, ErrUnavailable) || errors.Is(ended.err, ErrForeignResponse)
	if isRejected && !e.isAccepted || !isRejected && errors.Is(ended.err, ErrFrontFailed) {
		return ended.err
	}
	e.repeats = append(e.repeats, ended.request)
	if ended.failureCount != e.failureCount {
		return nil
	}
	if e.failureCount++; e.failureCount == maxFailureCount {
		return fmt.Errorf("%w: %v", ErrFrontFailed, ended.err) //nolint:errorlint // The cause must not match another of the package's errors.
	}
	e.earliestSendTime = getLaterTime(e.earliestSendTime, time.Now().Add(minRetryDelay<<(e.failureCount-1)))
	return nil
}

// closeCarrier sends the last datagrams, and lets the front end the held requests. Cancelling
// them would cost a proxy its connections to the front.
func (e *exchange) closeCarrier(ctx context.Context) {
	if e.lastNumber == 0 {
		return
	}
	e.sendRequest(ctx, RequestMessage{Number: e.lastNumber + 1, IsClosing: true, Datagrams: e.conn.takeOutput()}, time.Now())
	for timeout := time.After(e.getResponseTimeout()); e.requestCount > 0; e.requestCount-- {
		select {
		case <-e.results:
		case <-timeout:
			return
		}
	}
}
