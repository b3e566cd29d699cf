package standbyserver

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/internal/transport/path"
)

const (
	// requestOverhead is charged for the HTTP, TLS, TCP and IP headers of a request and its response.
	requestOverhead = 500
	// A carrier ends after idleTimeout without a request, or if it is unproven after proofTimeout.
	idleTimeout, proofTimeout = standby.MaxHoldDuration + 10*time.Second, 20 * time.Second
	// For endedLifetime, up to maxEndedCount carriers that have ended tell late requests why.
	endedLifetime, maxEndedCount = 5 * time.Second, 4096
	// coalescingDelay lets a burst of datagrams share a response.
	coalescingDelay = 2 * time.Millisecond
	// maxPacingRoundTrip bounds the client's estimate, by which responses are spaced.
	maxPacingRoundTrip = time.Second
	// A request is held for standby.MaxHoldDuration less up to holdJitter, so that polls have no fixed period.
	holdJitter = 3 * time.Second
)

// ending is why a carrier was refused or has ended.
type ending struct {
	status     standby.Status
	retryAfter time.Duration
	// datagrams go with every response that has status, since any of them may arrive first.
	datagrams [][]byte
}

// newRefusal spreads the hints from 0.5 to 1.5 times meanDelay.
func newRefusal(meanDelay time.Duration) ending {
	return ending{status: standby.StatusRefused, retryAfter: meanDelay/2 + rand.N(meanDelay)}
}

func (e ending) getResponse(id standby.CarrierID) standby.ResponseMessage {
	return standby.ResponseMessage{CarrierTag: id.GetTag(), Status: e.status, RetryAfter: e.retryAfter, Datagrams: e.datagrams}
}

// heldRequest gets one response.
type heldRequest struct {
	arrivalTime, expiryTime time.Time
	response                chan standby.ResponseMessage
}

// clientCarrier joins a client's requests to one channel of a bridge link. It implements
// forward.Receiver, whose methods take Server.mutex. All others need it.
type clientCarrier struct {
	server       *Server
	id           standby.CarrierID
	isNewSession bool
	flow         *budget.Flow
	timer        *time.Timer
	// link and channel are nil while the bridge is dialed, and input then keeps the client's datagrams.
	link          *bridgeLink
	channel       *forward.Channel
	input, output standby.Queue
	// held is in order of arrival.
	held               []*heldRequest
	roundTrip          time.Duration
	sealedDirectory    []byte
	silenceChangeCount uint32
	// ending is nil while the carrier is open.
	ending *ending

	openTime, lastRequestTime, lastDataTime time.Time
	// outputTime is since when output has datagrams. dueTime is zero, or when some response is owed.
	outputTime, dueTime time.Time
}

// addRequest passes the request's datagrams on, and holds it.
func (c *clientCarrier) addRequest(request standby.RequestMessage, bodySize int) *heldRequest {
	s, now := c.server, time.Now()
	added := &heldRequest{now, now.Add(standby.MaxHoldDuration - rand.N(holdJitter)), make(chan standby.ResponseMessage, 1)}
	c.held, c.lastRequestTime, c.roundTrip = append(c.held, added), now, min(request.RoundTrip, maxPacingRoundTrip)
	s.heldCount++
	if c.ending != nil {
		c.end(*c.ending)
		return added
	}
	if c.flow.TryCharge(requestOverhead + bodySize) {
		s.metrics.receivedBytes.Add(float64(requestOverhead + bodySize))
		c.passToBridge(request.Datagrams, now)
	} else {
		s.metrics.drops.Add(float64(len(request.Datagrams)))
	}
	if request.IsClosing {
		c.end(ending{status: standby.StatusClosed})
		return added
	}
	if request.NeedsResponse && c.dueTime.IsZero() {
		c.dueTime = now.Add(standby.MaxResponseDelay)
	}
	c.sendResponses()
	return added
}

func (c *clientCarrier) passToBridge(datagrams [][]byte, now time.Time) {
	if c.channel == nil {
		for _, datagram := range datagrams {
			c.input.Push(datagram, standby.MaxRequestSize, now)
		}
	} else if len(datagrams) > 0 {
		_ = c.channel.WriteDatagrams(datagrams) // HandleClose reports the end of the link.
	}
}

// removeRequest forgets a request whose sender has gone, so that no datagram is lost with it.
func (c *clientCarrier) removeRequest(removed *heldRequest) {
	if index := slices.Index(c.held, removed); index >= 0 {
		c.held = slices.Delete(c.held, index, index+1)
		c.server.heldCount--
	}
}

// setChannel ends the dial.
func (c *clientCarrier) setChannel(link *bridgeLink, channel *forward.Channel) {
	if c.ending != nil {
		channel.Close(nil)
		return
	}
	c.link, c.channel, link.carriers[c] = link, channel, struct{}{}
	datagrams, _ := c.input.Pop(standby.MaxQueueSize)
	c.passToBridge(datagrams, time.Now())
	c.updateSilence()
}

// updateSilence tells the client at once. A session that does not exist yet is better made elsewhere.
func (c *clientCarrier) updateSilence() {
	switch isReportedSilent := c.silenceChangeCount%2 == 1; {
	case c.link.isSilent == isReportedSilent:
	case c.isNewSession && !c.flow.IsProven():
		c.end(ending{status: standby.StatusBridgeUnreachable})
	default:
		c.silenceChangeCount++
		c.dueTime = time.Now()
		c.sendResponses()
	}
}

// ReceiveDatagrams takes the owner's datagrams. It sends packets only on a path whose attach signal was authentic.
func (c *clientCarrier) ReceiveDatagrams(datagrams [][]byte) {
	s, now := c.server, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.ending != nil {
		return
	}
	datagrams, signals := carrier.ExtractHopSignals(datagrams)
	if signals&carrier.SignalEstablished != 0 {
		c.flow.MarkEstablished()
	} else if slices.ContainsFunc(datagrams, path.IsPacket) {
		c.flow.MarkProven()
	}
	if c.output.GetSize() == 0 {
		c.outputTime = now
	}
	maxSize := standby.MaxQueueSize
	if s.queuedSize > maxQueuedSize {
		maxSize = standby.MinQueueSize
	}
	s.queuedSize -= c.output.GetSize()
	for _, datagram := range datagrams {
		if !c.output.Push(datagram, maxSize, now) {
			s.metrics.drops.Inc()
		}
	}
	s.queuedSize += c.output.GetSize()
	c.sendResponses()
}

// HandleClose takes the owner's close signal, or none if the link has ended. A new dial then shows
// whether the bridge has gone too.
func (c *clientCarrier) HandleClose(closeSignal []byte) {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	link := c.link
	switch {
	case c.ending != nil:
	case len(closeSignal) > 0 && len(closeSignal) <= carrier.MaxDatagramSize:
		c.end(ending{status: standby.StatusClosed, datagrams: append(c.popOutput(standby.MinQueueSize), bytes.Clone(closeSignal))})
	case link == nil:
		c.end(ending{status: standby.StatusUnknownCarrier})
	default:
		go func() {
			link.forwarder.Connect(link.node.Name)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if cause := s.getOwnerEnding(link); cause.status == standby.StatusBridgeUnreachable {
				c.end(cause)
			} else {
				c.end(ending{status: standby.StatusUnknownCarrier})
			}
		}()
	}
}

func (c *clientCarrier) popOutput(maxSize int) [][]byte {
	datagrams, size := c.output.Pop(maxSize)
	c.server.queuedSize -= size
	return datagrams
}

// sendResponses answers the requests whose time has come, oldest first, and sets the timer.
func (c *clientCarrier) sendResponses() {
	now := time.Now()
	wakeTime := c.lastRequestTime.Add(idleTimeout)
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
		c.respondToOldest(c.buildResponse(allowance, now), now)
	}
	c.timer.Reset(wakeTime.Sub(now))
}

// getResponseTime spaces small responses by more as fewer requests are held, so that one is left
// until the client's next arrives.
func (c *clientCarrier) getResponseTime(allowance int) time.Time {
	responseTime, heldCount := c.held[0].expiryTime, len(c.held)
	for _, request := range c.held {
		responseTime = getEarlierTime(responseTime, request.expiryTime)
	}
	if !c.dueTime.IsZero() {
		responseTime = getEarlierTime(responseTime, c.dueTime)
	}
	switch outputSize := c.output.GetSize(); {
	case heldCount > standby.MaxHeldRequests:
		return time.Time{}
	case outputSize == 0:
		return responseTime
	case allowance == 0:
		c.server.blocked[c] = struct{}{}
		return responseTime
	case outputSize >= standby.MaxResponseBatchSize:
		return time.Time{}
	}
	gap := c.roundTrip/time.Duration(heldCount*heldCount+1) + c.server.overloadGap
	dataTime := c.outputTime.Add(coalescingDelay)
	if pacedTime := c.lastDataTime.Add(gap); pacedTime.After(dataTime) {
		dataTime = pacedTime
	}
	return getEarlierTime(responseTime, dataTime)
}

func getEarlierTime(first, second time.Time) time.Time {
	if first.Before(second) {
		return first
	}
	return second
}

func (c *clientCarrier) buildResponse(allowance int, now time.Time) standby.ResponseMessage {
	response := standby.ResponseMessage{CarrierTag: c.id.GetTag(), SilenceChangeCount: c.silenceChangeCount}
	if allowance == 0 {
		return response
	}
	size := c.output.GetSize()
	response.SealedDirectory, c.sealedDirectory = c.sealedDirectory, nil
	if response.Datagrams = c.popOutput(allowance); response.Datagrams != nil {
		c.lastDataTime = now
	}
	if size += len(response.SealedDirectory) - c.output.GetSize(); size > 0 {
		c.flow.TryCharge(size)
		c.server.metrics.sentBytes.Add(float64(size))
	}
	return response
}

func (c *clientCarrier) respondToOldest(response standby.ResponseMessage, now time.Time) {
	oldest := c.held[0]
	c.removeRequest(oldest)
	c.dueTime, response.HoldDuration = time.Time{}, now.Sub(oldest.arrivalTime)
	oldest.response <- response
}

func (c *clientCarrier) handleTimer() {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.ending == nil {
		c.sendResponses()
	} else if s.carriers[c.id] == c {
		delete(s.carriers, c.id)
	}
}

// end answers every held request. Only the first cause counts.
func (c *clientCarrier) end(cause ending) {
	if s := c.server; c.ending == nil {
		c.ending = &cause
		c.flow.Close()
		c.popOutput(2 * standby.MaxQueueSize)
		c.timer.Reset(endedLifetime)
		if s.openCount--; len(s.carriers)-s.openCount > maxEndedCount {
			delete(s.carriers, c.id)
		}
		delete(s.blocked, c)
		if c.channel != nil {
			c.channel.Close(nil)
			delete(c.link.carriers, c)
		}
	}
	for now := time.Now(); len(c.held) > 0; {
		c.respondToOldest(c.ending.getResponse(c.id), now)
	}
}
