// Package signaling defines the sealed messages that clients and relays exchange
// with the brokers, and both requester ends. docs/protocol/signaling.md
// specifies the wire format.
//
// The package is linked into the browser relay, so it uses no sockets. Nothing
// in it depends on the wall clock being correct.
package signaling

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// The HTTP paths that requests are posted to.
const (
	ClientPath = "/v1/client"
	RelayPath  = "/v1/relay"
	// ShortRelayPath is where a CDN's origin passes a relay's request to a broker, which then holds it for ShortPollHold.
	ShortRelayPath = "/v1/relay/short"
)

const (
	// MaxRequestSize is twice the largest request of this version.
	MaxRequestSize = 8 << 10
	// MaxReplySize covers the largest directory and MaxSlots offers.
	MaxReplySize = directory.MaxSignedSize + 16<<10
	// MaxSlots is the most matches that one relay serves at a time.
	MaxSlots = 4
	// MaxPollAge is the age beyond which a poll is never handed out or honoured.
	MaxPollAge = 30 * time.Second
	// MaxPollHold is the longest that a broker holds a poll.
	MaxPollHold = 20 * time.Second
	// ShortPollHold applies behind a CDN. By default Fastly ends a request after 15 s, and Akamai after 20 s.
	ShortPollHold = 12 * time.Second
	// AnswerRepostInterval is how often a relay posts an answer again until ICE
	// connects.
	AnswerRepostInterval = time.Second
	// TicketSize is the size of a resume ticket: a part that only brokers and
	// bridges can open, and a Pass.
	TicketSize       = SealedTicketSize + PassSize
	SealedTicketSize = CipherOverhead + 12
	// MaxAvoidDomains covers a session's relays and as many recent failures.
	MaxAvoidDomains = 8
	// MaxOutcomes bounds the outcomes in one request.
	MaxOutcomes = 8
	// MaxStageCounts bounds the stage counts in one request.
	MaxStageCounts = 12
	// MaxNameLength bounds a bridge name or a site, as DNS bounds a host name.
	MaxNameLength = 255
	// A session may carry one request each SessionRequestInterval, after SessionRequestBurst. That
	// covers its offers and the queries for those that stay open.
	SessionRequestInterval = 200 * time.Millisecond
	SessionRequestBurst    = 40
)

// Transport carries one request to a broker.
type Transport interface {
	// Post returns a nil error once request.Validate has. The PostResult is valid with an error too.
	Post(ctx context.Context, request Request) (PostResult, error)
}

// Request is one message for a broker.
type Request struct {
	// Path is ClientPath or RelayPath.
	Path string
	// Body is not modified.
	Body []byte
	// Validate gets each reply, possibly concurrently. A reply that it rejects is a failure of
	// the front or bridge that passed it on, except with ErrSuspectFront.
	Validate func(reply []byte) error
	// IsUrgent means that the user is stalled until the reply.
	IsUrgent bool
	// ResumeDeadline is when the requester's session breaks, or zero.
	ResumeDeadline time.Time
	// ExcludesSession is for a request that tests whether the brokers can be reached without a session.
	ExcludesSession bool
	// OnReached, if set, is called by ReportReached.
	OnReached func()

	// isCutOff is set by a Selector.
	isCutOff func() bool
}

// IsCutOff reports whether a transport of last resort is justified now: no alternative that has taken this
// request still works, and the primary transport has not reached its server or has been failing for long.
func (r *Request) IsCutOff() bool { return r.isCutOff == nil || r.isCutOff() }

// ReportReached tells the requester that the Transport has evidence of reaching its front or bridge.
// It may be called more than once, and only during Post.
func (r *Request) ReportReached() {
	if r.OnReached != nil {
		r.OnReached()
	}
}

// PostResult describes what a Transport did with a Request.
type PostResult struct {
	// CopyCount is how many copies may have reached a broker. The refusal of one says nothing of the others.
	CopyCount int
}

// OfferID identifies one offer, across retries. It is random.
type OfferID [16]byte

// NewOfferID returns a random OfferID.
func NewOfferID() (id OfferID) {
	_, _ = rand.Read(id[:]) // crypto/rand.Read never fails.
	return id
}

// String returns the ID in hexadecimal.
func (id OfferID) String() string { return hex.EncodeToString(id[:]) }

// OfferTag is the part of an OfferID that every request for the offer has in the clear.
// Brokers recognize requests by it before they open them.
type OfferTag uint64

// offerTagSize leaves as many bytes of the ID secret, which a request needs to get the answer.
const offerTagSize = 8

// GetTag returns the offer's tag.
func (id OfferID) GetTag() OfferTag { return OfferTag(binary.BigEndian.Uint64(id[:])) }

// MatchID identifies one offer on one relay slot. It is opaque except to brokers.
type MatchID [16]byte

// String returns the ID in hexadecimal.
func (id MatchID) String() string { return hex.EncodeToString(id[:]) }

// Kind says why a client needs a relay.
type Kind uint8

const (
	// KindNew is the first match of a session.
	KindNew Kind = iota
	// KindResume is for a session that has no healthy path. It has priority if
	// the client holds a ticket, and counts as KindNew otherwise.
	KindResume
	// KindSpare is a match beyond a session's first, granted only from surplus.
	KindSpare
	// KindCount is the number of kinds.
	KindCount = 3
)

// String returns the name used in logs and metrics.
func (k Kind) String() string { return getName(k, "new", "resume", "spare") }

// FailureDomain is a relay's failure domain, as keyed hashes that reveal only equality.
type FailureDomain struct {
	// Site is 0 for a relay that belongs to no volunteer site.
	Site   uint32
	Prefix uint32
}

// Result is how a match turned out.
type Result uint8

const (
	// ResultCarriedData means that the match carried data to and from a bridge.
	ResultCarriedData Result = iota
	// ResultNoConnection means that ICE or DTLS did not complete. A cancelled or
	// abandoned match has no result.
	ResultNoConnection
	// ResultNoData means that the data channel opened but no path worked over it.
	ResultNoData
	// ResultOverdue is provisional: hole punching is taking long. Client sends it
	// by itself, and a final result may follow.
	ResultOverdue
	// ResultCount is the number of results.
	ResultCount = 4
)

// String returns the name used in logs and metrics.
func (r Result) String() string {
	return getName(r, "carried_data", "no_connection", "no_data", "overdue")
}

// Outcome is one side's report on a match.
type Outcome struct {
	Match  MatchID
	Result Result
}

// CountedStage is a step of getting connected, counted so that a new block is visible.
type CountedStage uint8

// The stages, in the order in which a client passes them.
const (
	StageFront CountedStage = iota
	StageSTUN
	StageHolePunching
	StageBridge
	// CountedStageCount is the number of stages.
	CountedStageCount = 4
)

// String returns the name used in metrics.
func (s CountedStage) String() string { return getName(s, "front", "stun", "hole_punching", "bridge") }

// StageCount counts a client's attempts at one stage since its last report.
type StageCount struct {
	Stage CountedStage
	// Front is GetFrontID of the front's URL for StageFront, and 0 otherwise.
	Front               uint32
	Successes, Failures uint8
}

// Reason is why a broker refused a request.
type Reason uint8

const (
	// ReasonNone means that the request was not refused.
	ReasonNone Reason = iota
	// ReasonOverloaded means that the broker is short of CPU, memory or descriptors.
	ReasonOverloaded
	// ReasonRateLimited means that the requester's address prefix sent too much.
	ReasonRateLimited
	// ReasonNoRelay means that no suitable relay has a slot for this offer.
	ReasonNoRelay
	// ReasonNoSurplus means that the pool cannot afford a spare.
	ReasonNoSurplus
	// ReasonNoAnswer means that the relays which got the offer did not answer.
	ReasonNoAnswer
	// ReasonNoBridge means that the directory lists no bridge, or that no relay is free
	// while no bridge reports.
	ReasonNoBridge
	// ReasonExcludedCountry means that the operator uses no relays in this country.
	ReasonExcludedCountry
	// ReasonExcludedNetwork means that the operator uses no relays in this address range.
	ReasonExcludedNetwork
	// ReasonPrefixFull means that the relay's address prefix has its share of relays.
	ReasonPrefixFull
	// ReasonBridgeOverloaded means that the session's bridge is overloaded, or for a new
	// session that every bridge is. Another relay would not help.
	ReasonBridgeOverloaded
	// ReasonCount is the number of reasons. The value 11 is reserved.
	ReasonCount = 11
)

// String returns the name used in logs and metrics.
func (r Reason) String() string {
	return getName(r, "none", "overloaded", "rate_limited", "no_relay", "no_surplus", "no_answer",
		"no_bridge", "excluded_country", "excluded_network", "prefix_full", "bridge_overloaded")
}

// Refusal is a reason with a retry hint. The zero value is no refusal.
type Refusal struct {
	Reason     Reason
	RetryAfter time.Duration
	// ExpectedWait estimates the time until the client's turn comes, or is 0 if unknown.
	ExpectedWait time.Duration
}

// RefusedError is a broker's refusal. RetryAfter is already jittered and clamped.
type RefusedError Refusal

// Error implements error.
func (e *RefusedError) Error() string {
	return fmt.Sprintf("broker refused the request (%s); retry after %s", e.Reason, e.RetryAfter)
}

func getName[T ~uint8](value T, names ...string) string {
	if int(value) < len(names) {
		return names[value]
	}
	return fmt.Sprintf("unknown_%d", uint8(value))
}
