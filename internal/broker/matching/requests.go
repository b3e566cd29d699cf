package matching

import (
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// forwardTimeout bounds a request whose coordinator stays live but never replies.
	forwardTimeout = signaling.RecoveryTimeout + 2*time.Second
	// maxForwardedRequests covers the sessions of a lost site.
	maxForwardedRequests = 1 << 16
	// maxQueryCount bounds the queries for one answer that get public-key work on one node.
	maxQueryCount = 8
	// backlogHold is how long a node sheds after a heartbeat that showed a backlog.
	backlogHold = 500 * time.Millisecond
	// minBacklogRequests are admitted first: shedding fewer would not shorten the backlog.
	minBacklogRequests = 64
)

// Request is a sealed offer request. Only its coordinator may shed or open it, so that the
// copies that a front makes of it all get the same treatment.
type Request struct {
	Tag     signaling.OfferTag
	Body    []byte
	Address netip.Addr
	// IsOverPrefixRate means that the node which received it has had too many from its prefix.
	IsOverPrefixRate bool
	// Context is the caller's. It is nil in a request that a peer has forwarded.
	Context any

	// The engine sets the following in Output.LocalRequests.

	// Origin, if the request was forwarded, is where its reply goes.
	Origin Origin
	// ExclusiveDuration is for a refusal by a node that has never admitted the offer.
	ExclusiveDuration time.Duration
	// CoversOneCopy replaces it on a node that has long been without a majority.
	CoversOneCopy bool
	// IsExcess means that the request could not be forwarded, or that the node is behind with
	// its peers' heartbeats. Unless it is a resume, it must be refused.
	IsExcess bool

	coordinator *membership.Node
	timer       timing.Timer
}

// Origin identifies a request on the peer that forwarded it.
type Origin struct {
	Peer string
	key  uint64
}

// MakeReply returns the message that takes a response back to the origin.
func (o Origin) MakeReply(status int, body []byte) Message { return replyMessage{o.key, status, body} }

// Reply is a coordinator's response to a request that this node forwarded.
type Reply struct {
	Request *Request
	Status  int
	Body    []byte
}

// RouteRequest takes r to its coordinator.
func (e *Engine) RouteRequest(r *Request) {
	r.coordinator = e.members.FindCoordinator(r.Tag)
	if isLocal := r.coordinator == e.members.GetSelf(); isLocal || len(e.forwardedRequests) >= maxForwardedRequests {
		r.IsExcess = !isLocal
		e.acceptRequest(r)
		return
	}
	key := e.newKey()
	e.forwardedRequests[key] = r
	r.timer.Fire = func() {
		delete(e.forwardedRequests, key)
		r.IsExcess = true
		e.acceptRequest(r)
	}
	e.timers.Schedule(&r.timer, e.now.Add(forwardTimeout))
	e.sendMessage(r.coordinator, requestMessage{key, r.Tag, r.Address, r.IsOverPrefixRate, r.Body})
}

// extendBacklog puts heartbeats before offers. A node that spent its CPU on public-key work
// until its lease expired could no longer prove that a refusal is final, and every refused
// client would add its queries to the load.
func (e *Engine) extendBacklog() {
	if e.now >= e.backlogUntil {
		e.backlogRequestCount = 0
	}
	e.backlogUntil = e.now.Add(backlogHold)
}

func (e *Engine) acceptRequest(r *Request) {
	if e.now < e.backlogUntil {
		e.backlogRequestCount++
		r.IsExcess = r.IsExcess || e.backlogRequestCount > minBacklogRequests
	}
	r.ExclusiveDuration = e.members.GetExclusiveDuration(r.Tag, e.now)
	r.CoversOneCopy = r.ExclusiveDuration == 0 && e.isMinorityLasting()
	e.output.LocalRequests = append(e.output.LocalRequests, r)
}

func (e *Engine) takeForwardedRequest(key uint64) *Request {
	r := e.forwardedRequests[key]
	if r != nil {
		delete(e.forwardedRequests, key)
		e.timers.Stop(&r.timer)
	}
	return r
}

// rerouteRequests moves the requests that were at a lost peer to their next coordinator.
func (e *Engine) rerouteRequests(lost *membership.Node) {
	for _, key := range listKeys(e.forwardedRequests, func(r *Request) bool { return r.coordinator == lost }) {
		e.RouteRequest(e.takeForwardedRequest(key))
	}
}

// listKeys returns the keys of the selected values in ascending order, which is that of their creation.
func listKeys[V any](values map[uint64]V, isSelected func(V) bool) (keys []uint64) {
	for key, value := range values {
		if isSelected(value) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// IsCaughtUp reports whether a node that has run for uptime has seen every answer that relays
// still post. Until then it must leave the queries that it cannot answer to other nodes.
func IsCaughtUp(uptime timing.Instant) bool { return uptime.Sub(0) >= TakeoverDelay }

// AdmitQuery reports whether this node has an answer for tag, so that a query is worth opening.
func (e *Engine) AdmitQuery(tag signaling.OfferTag) bool {
	record, _ := e.answers.Get(tag, e.now)
	if record == nil || record.queryCount >= maxQueryCount {
		return false
	}
	record.queryCount++
	return true
}
