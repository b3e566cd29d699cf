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
	// A carrier ends idleTimeout after the expiry of its last request, or if it is unproven after proofTimeout.
	// That covers a bridge with a round trip of 8 s, and two lost packets on its link.
	idleTimeout, proofTimeout = 10 * time.Second, carrier.MaxSetupTimeout
	// For endedLifetime, up to maxEndedCount carriers that have ended tell late requests why.
	endedLifetime, maxEndedCount = 5 * time.Second, 4096
	// maxBurstSize holds a round trip of 0.4 s at 5 Mbit/s.
	maxBurstSize = 256 << 10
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

// clientCarrier joins a client's requests to one channel of a bridge link. It implements
// forward.Receiver, whose methods take Server.mutex. All others need it.
type clientCarrier struct {
	server       *Server
	id           standby.CarrierID
	isNewSession bool
	// hasRelay is that of the last request.
	hasRelay bool
	// source is zero unless isNewSession.
	source standby.SourceHash
	flow   *budget.Flow
	timer  timer
	// link and channel are nil while the bridge is dialed. input keeps the client's datagrams then, and while the budget is short.
	link          *bridgeLink
	channel       *forward.Channel
	input, output standby.Queue
	// held is in order of arrival. answered has the recent requests whose responses had datagrams.
	held, answered     []*heldRequest
	roundTrip          time.Duration
	spacer             standby.Spacer
	sealedDirectory    []byte
	silenceChangeCount uint32
	// ending is nil while the carrier is open.
	ending *ending

	openTime, lastExpiryTime, lastDataTime, tailProbeTime time.Time
	// outputTime is since when output has datagrams. dueTime is zero, or when some response is owed.
	outputTime, dueTime time.Time
}

// passToBridge passes the waiting datagrams and then added, as far as the budget allows. A few of the others
// wait: dropping whole requests would leave the owner without the acknowledgements among an upload's packets.
func (c *clientCarrier) passToBridge(added [][]byte, now time.Time) {
	if c.ending != nil {
		return
	}
	metrics, maxSize := c.server.metrics, standby.MaxRequestSize
	tryCharge := func(datagram []byte) bool {
		isCharged := c.channel != nil && c.flow.TryChargeInput(len(datagram))
		if isCharged {
			metrics.receivedBytes.Add(float64(len(datagram)))
		}
		return isCharged
	}
	if c.channel != nil && c.flow.IsProven() {
		maxSize = standby.MinQueueSize
	}
	passed := c.input.PopWhile(tryCharge)
	for _, datagram := range added {
		if c.input.GetSize() == 0 && tryCharge(datagram) {
			passed = append(passed, datagram)
		} else if !c.input.Push(datagram, maxSize, now) {
			metrics.drops.Inc()
		}
	}
	if len(passed) > 0 {
		_ = c.channel.WriteDatagrams(passed) // HandleClose reports the end of the link.
	}
	if c.channel != nil && c.input.GetSize() > 0 {
		c.server.blockedInput[c] = struct{}{}
	} else {
		delete(c.server.blockedInput, c)
	}
}

// setChannel ends the dial.
func (c *clientCarrier) setChannel(link *bridgeLink, channel *forward.Channel) {
	if c.ending != nil {
		channel.Close(nil)
		return
	}
	c.link, c.channel, link.carriers[c] = link, channel, struct{}{}
	c.passToBridge(nil, time.Now())
	c.updateSilence()
}

// updateSilence tells the client at once. A session that does not exist yet is better made elsewhere.
func (c *clientCarrier) updateSilence() {
	switch isReportedSilent := c.silenceChangeCount%2 == 1; {
	case c.link.isSilent == isReportedSilent:
	case c.isNewSession && !c.flow.IsProven():
		c.end(ending{status: standby.StatusBridgeUnreachable})
	default:
		if c.link.isSilent {
			c.flow.GrantReplacement(time.Now())
		}
		c.silenceChangeCount++
		c.dueTime = time.Now()
		c.sendResponses()
	}
}

// ReceiveDatagrams takes the owner's datagrams. It sends packets only on a path whose attach signal was authentic.
func (c *clientCarrier) ReceiveDatagrams(datagrams [][]byte) {
	s, now := c.server, time.Now()
	s.mutex.Lock()
	defer s.unlockAndRespond()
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
	// What the budget would pass at once waits only for the client's next requests. A drop would hold up the reader for two round trips.
	c.output.BurstSize = min(c.flow.GetBurstSize(now), maxBurstSize, maxQueuedSize/2-s.queuedSize)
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
	defer s.unlockAndRespond()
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
			defer s.unlockAndRespond()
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

// dropStaleOutput keeps a backlog from before a fall of the share from delaying the session's acknowledgements.
func (c *clientCarrier) dropStaleOutput() {
	if c.flow.IsProven() {
		c.server.queuedSize -= c.output.GetSize()
		c.server.metrics.drops.Add(float64(c.output.TrimStale(time.Now())))
		c.server.queuedSize += c.output.GetSize()
	}
}

// timer is an eventloop.Task or a time.Timer.
type timer interface{ Reset(time.Duration) bool }

// newTimer prefers the loop, which starts no goroutine for each expiry.
func (s *Server) newTimer(handleExpiry func()) timer {
	if s.options.Loop != nil {
		return s.options.Loop.NewTask(handleExpiry)
	}
	return time.AfterFunc(proofTimeout, handleExpiry)
}

func (c *clientCarrier) handleTimer() {
	s := c.server
	s.mutex.Lock()
	defer s.unlockAndRespond()
	if c.ending == nil {
		c.sendResponses()
	} else if s.carriers[c.id] == c {
		delete(s.carriers, c.id)
	}
}

// end answers every held request. Only the first cause counts.
func (c *clientCarrier) end(cause ending) {
	if s := c.server; c.ending == nil {
		c.ending, c.answered = &cause, nil
		if cause.status == standby.StatusBridgeUnreachable {
			c.flow.GrantReplacement(time.Now())
		}
		c.flow.Close()
		c.popOutput(c.output.GetSize())
		c.timer.Reset(endedLifetime)
		if s.openCount--; len(s.carriers)-s.openCount > maxEndedCount {
			delete(s.carriers, c.id)
		}
		delete(s.blocked, c)
		delete(s.blockedInput, c)
		if c.channel != nil {
			c.channel.Close(nil)
			delete(c.link.carriers, c)
		}
	}
	for len(c.held) > 0 {
		c.respondToOldest(c.ending.getResponse(c.id))
	}
}
