package signaling

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
)

// reservedOfferByte is the fixed value of a field that brokers ignore.
const reservedOfferByte = 1

// Offer asks for one match.
type Offer struct {
	// ID must be new for each descriptor. Sending an ID again within a few
	// seconds returns the same answer.
	ID         OfferID
	Kind       Kind
	Class      nat.Class
	Descriptor nat.Descriptor
	// OwnerHint names the bridge that owns the session, if there is one.
	OwnerHint string
	// AvoidDomains lists the domains of the session's other relays, and of a relay
	// that was just lost, with a healthy relay first. A spare is never granted in one of their prefixes; for
	// other kinds they are a preference.
	AvoidDomains []FailureDomain
	// IsExtraSpare marks a KindSpare offer for a session's third or fourth match, which
	// ranks below a first spare.
	IsExtraSpare bool
	// AvoidsOpenRelay marks a KindSpare offer that replaces a match on an open relay. It
	// ranks above a first spare, and is never given an open relay.
	AvoidsOpenRelay bool
	// ProofSecret shows that the address proof in Descriptor is this client's own. It
	// never reaches a relay.
	ProofSecret nat.ProofSecret
	// StandbyRegion is the directory.Front.RegionNumber of the client's standby. Relays there come last.
	StandbyRegion uint8
	// IsReachable, if set, reports whether hole punching for this offer has succeeded.
	// A match that is then overdue says nothing of NAT classes. It is not sent.
	IsReachable func() bool
	// IsUDPSuspect means that no STUN server has answered, and that the client therefore asks for TCP too. It is not sent.
	IsUDPSuspect bool
	// ResumeDeadline is that of the offer's Requests. It is not sent.
	ResumeDeadline time.Time
}

// Answer is a live relay's reply to an Offer.
type Answer struct {
	Match      MatchID
	Descriptor nat.Descriptor
	// RelayClass is the class that the broker believes the relay to have.
	RelayClass nat.Class
	Domain     FailureDomain
	// Method is how the broker expects the pair to connect.
	Method nat.Method

	// rank is that of the offer. Client sets it, and it is not sent.
	rank Rank
}

// ClassHistory is a client's recent experience with one class of relays.
type ClassHistory struct {
	// FailureCount counts connection failures since the last success.
	FailureCount uint8
	HasConnected bool
}

// OfferRequest is the plaintext of a client's request.
type OfferRequest struct {
	Offer
	DirectoryVersion uint64
	// History is indexed by relay class.
	History [nat.ClassCount]ClassHistory
	// FailedPrefixes are the FailureDomain.Prefix values of relays that recently failed this client.
	FailedPrefixes []uint32
	Outcomes       []Outcome
	StageCounts    []StageCount
	// WaitTicket is the one from the last reply to an offer of this rank, if any.
	WaitTicket []byte
	// Age is the time since the client first sent the offer. It counts toward SearchTimeout.
	Age time.Duration
	// QueriedMatch, if not zero, restricts a query to that answer, and to one that is still reposted.
	QueriedMatch MatchID
	// ConsecutiveFailureCount counts the failed and overdue matches, of any class, since one carried data.
	ConsecutiveFailureCount uint8
	// AvoidsTCPRelay marks an offer for UDP that will probably fail. The client asks for relays that accept TCP with another offer.
	AvoidsTCPRelay bool
	// AcceptsSummary lets the reply have the summary of a newer directory in place of that.
	AcceptsSummary bool
}

// OfferReply is the plaintext of the reply to an OfferRequest.
type OfferReply struct {
	Refusal Refusal
	// Answer is set unless the offer is refused.
	Answer Answer
	// Ticket replaces the ticket that the request spent, if any.
	Ticket []byte
	// Directory is the signed directory, if the requester's is older.
	Directory []byte
	// WaitTicket keeps the client's position among those that wait for a slot.
	WaitTicket []byte
	// IsUnassigned means that this copy of the request was refused and given to no relay.
	IsUnassigned bool
	// IsPartitioned means that the node which refused does not reach every other broker.
	IsPartitioned bool
	// IsOwnerUnheard means that such a node has answered a resume, and does not hear its owner. The relay may not reach that either.
	IsOwnerUnheard bool
}

// GetFrontID returns the value of StageCount.Front for a front's URL.
func GetFrontID(frontURL string) uint32 {
	digest := sha256.Sum256([]byte(frontURL))
	return binary.BigEndian.Uint32(digest[:])
}

func (o *Offer) validate() error {
	if o.Kind >= KindCount || !o.Class.IsValid() {
		return fmt.Errorf("offer has an invalid kind (%d) or class (%d)", o.Kind, o.Class)
	}
	if len(o.OwnerHint) > MaxNameLength || len(o.AvoidDomains) > MaxAvoidDomains {
		return fmt.Errorf("offer has an OwnerHint of %d bytes and %d AvoidDomains; the limits are %d and %d",
			len(o.OwnerHint), len(o.AvoidDomains), MaxNameLength, MaxAvoidDomains)
	}
	return o.Descriptor.Validate()
}

// AppendTo appends the encoding that ParseOfferRequest reads.
func (r *OfferRequest) AppendTo(output []byte) []byte {
	output = append(append(output, r.ID[:]...), uint8(r.Kind), uint8(r.Class))
	output = binary.BigEndian.AppendUint64(append(output, reservedOfferByte), r.DirectoryVersion)
	output = lengthprefix.AppendShort(lengthprefix.AppendLong(output, r.Descriptor.Marshal()), r.OwnerHint)
	output = append(AppendBool(AppendBool(output, r.IsExtraSpare), r.AvoidsOpenRelay), r.ProofSecret[:]...)
	output = AppendList(output, r.AvoidDomains, FailureDomain.AppendTo)
	for _, history := range r.History {
		output = AppendBool(append(output, history.FailureCount), history.HasConnected)
	}
	output = AppendList(output, r.FailedPrefixes, func(prefix uint32, output []byte) []byte {
		return binary.BigEndian.AppendUint32(output, prefix)
	})
	output = lengthprefix.AppendShort(AppendList(output, r.Outcomes, Outcome.AppendTo), r.WaitTicket)
	output = AppendList(output, r.StageCounts, func(count StageCount, output []byte) []byte {
		return append(binary.BigEndian.AppendUint32(append(output, uint8(count.Stage)), count.Front), count.Successes, count.Failures)
	})
	output = AppendBool(append(r.QueriedMatch.AppendTo(AppendDuration(output, r.Age)), r.ConsecutiveFailureCount), r.AcceptsSummary)
	return append(AppendBool(output, r.AvoidsTCPRelay), r.StandbyRegion)
}

// ParseOfferRequest decodes a request. The result does not alias plaintext.
func ParseOfferRequest(plaintext []byte) (*OfferRequest, error) {
	d := NewDecoder(plaintext)
	r := &OfferRequest{Offer: Offer{ID: d.ReadID(), Kind: Kind(d.ReadBelow(KindCount)), Class: d.ReadClass()}}
	_, r.DirectoryVersion = d.ReadUint8(), d.ReadUint64()
	r.Descriptor, r.OwnerHint = d.ReadDescriptor(), string(d.ReadShortBytes())
	r.IsExtraSpare, r.AvoidsOpenRelay, r.ProofSecret = d.ReadBool(), d.ReadBool(), d.ReadID()
	r.AvoidDomains = ReadList(d, MaxAvoidDomains, (*Decoder).ReadFailureDomain)
	for class := range r.History {
		r.History[class] = ClassHistory{d.ReadUint8(), d.ReadBool()}
	}
	r.FailedPrefixes = ReadList(d, MaxAvoidDomains, (*Decoder).ReadUint32)
	r.Outcomes = d.readOutcomes()
	r.WaitTicket = bytes.Clone(d.ReadShortBytes())
	r.StageCounts = ReadList(d, MaxStageCounts, func(d *Decoder) StageCount {
		return StageCount{CountedStage(d.ReadUint8()), d.ReadUint32(), d.ReadUint8(), d.ReadUint8()}
	})
	d.BeginOptionalFields()
	r.Age, r.QueriedMatch, r.ConsecutiveFailureCount = d.ReadDuration(), d.ReadMatchID(), d.ReadUint8()
	r.AcceptsSummary, r.AvoidsTCPRelay, r.StandbyRegion = d.ReadBool(), d.ReadBool(), d.ReadUint8()
	if !d.IsValid() {
		return nil, errors.New("offer request is truncated or has a field out of range")
	}
	if err := r.ProofSecret.CheckOffer(r.Descriptor); err != nil {
		return nil, err
	}
	return r, nil
}

// AppendTo appends the encoding that Decoder.ReadAnswer reads.
func (a *Answer) AppendTo(output []byte) []byte {
	output = a.Domain.AppendTo(append(a.Match.AppendTo(output), uint8(a.RelayClass), uint8(a.Method)))
	return lengthprefix.AppendLong(output, a.Descriptor.Marshal())
}

// ReadAnswer is the inverse of Answer.AppendTo.
func (d *Decoder) ReadAnswer() Answer {
	return Answer{Match: d.ReadID(), RelayClass: d.ReadClass(), Method: d.ReadMethod(), Domain: d.ReadFailureDomain(), Descriptor: d.ReadDescriptor()}
}

// AppendHeader appends every field but Answer. Unless the offer is refused, the
// output of Answer.AppendTo follows; brokers pass that on without decoding it.
func (r *OfferReply) AppendHeader(output []byte) []byte {
	output = lengthprefix.AppendLong(lengthprefix.AppendShort(r.Refusal.AppendTo(output), r.Ticket), r.Directory)
	output = append(lengthprefix.AppendShort(output, r.WaitTicket), 0, 0, 0) // These bytes are reserved.
	output = AppendBool(AppendBool(output, r.IsOwnerUnheard), r.IsUnassigned)
	if r.Refusal.Reason != ReasonNone {
		output = AppendBool(output, r.IsPartitioned)
	}
	return output
}

// ParseOfferReply decodes a reply. Its byte slices alias plaintext.
func ParseOfferReply(plaintext []byte) (*OfferReply, error) {
	d := NewDecoder(plaintext)
	r := &OfferReply{Refusal: d.ReadRefusal(), Ticket: d.ReadShortBytes(), Directory: d.ReadLongBytes(), WaitTicket: d.ReadShortBytes()}
	r.IsOwnerUnheard, r.IsUnassigned = d.ReadUint32() == 1, d.ReadBool()
	if r.Refusal.Reason == ReasonNone {
		r.Answer = d.ReadAnswer()
	} else {
		d.BeginOptionalFields()
		r.IsPartitioned = d.ReadBool()
	}
	if !d.IsValid() {
		return nil, errors.New("offer reply is truncated or has a field out of range")
	}
	return r, nil
}
