package broker

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
	"pathfrost.org/pathfrost/internal/signaling"
)

// Brokers exchange messages as length (2) | type (1) | fields. A receiver ignores
// unknown types and trailing bytes, so that a rolling upgrade can add both.
const (
	typeHeartbeat = iota + 1
	typeOffer
	typeResult
	typeClaim
	typeClaimResult
	typeAnswer
	typeVerdict
	typeReturned
	typeOutcome
	typeWithdrawal
	typeHandedOut
)

// maxFilterDomains covers a client's two lists and the relays already tried.
const maxFilterDomains = 2*signaling.MaxAvoidDomains + maxAttempts

// message is one message between brokers.
type message interface {
	appendTo(output []byte) []byte
	// apply runs on the receiver, with Broker.mutex held.
	apply(b *Broker, sender *peer)
}

// heartbeatMessage carries the sender's clock and slot counts, and echoes the
// last clock reading that it got from the receiver.
type heartbeatMessage struct {
	sentAt, echo    timestamp
	hasLostReceiver bool
	status          nodeStatus
}

func (m *heartbeatMessage) appendTo(output []byte) []byte {
	output = signaling.AppendBool(m.echo.appendTo(m.sentAt.appendTo(append(output, typeHeartbeat))), m.hasLostReceiver)
	output = signaling.AppendBool(signaling.AppendBool(output, m.status.isDraining), m.status.hasLostPeer)
	output = binary.BigEndian.AppendUint32(signaling.AppendBool(output, m.status.hasRelays), m.status.onlySite)
	for class := range m.status.supply {
		for _, field := range m.status.supply[class].listFields() {
			output = binary.BigEndian.AppendUint32(output, uint32(*field))
		}
	}
	return output
}

func readHeartbeat(d *signaling.Decoder) *heartbeatMessage {
	m := &heartbeatMessage{readTimestamp(d), readTimestamp(d), d.ReadBool(), nodeStatus{isDraining: d.ReadBool(), hasLostPeer: d.ReadBool(), hasRelays: d.ReadBool(), onlySite: d.ReadUint32()}}
	for class := range m.status.supply {
		for _, field := range m.status.supply[class].listFields() {
			*field = int(d.ReadUint32())
		}
	}
	return m
}

func (m *heartbeatMessage) apply(b *Broker, sender *peer) { b.applyHeartbeat(sender, m) }

// offerMessage takes an offer to its home, which replies with a resultMessage.
type offerMessage struct {
	key   uint64
	offer admittedOffer
}

func (m offerMessage) appendTo(output []byte) []byte {
	output = binary.BigEndian.AppendUint16(appendKey(output, typeOffer, m.key), m.offer.clientTag)
	output = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(output, m.offer.subsetKey), m.offer.claimTag), 0, 0)
	start := len(output)
	output = m.offer.request.AppendTo(output)
	binary.BigEndian.PutUint16(output[start-2:], uint16(len(output)-start))
	return output
}

func readOffer(d *signaling.Decoder) offerMessage {
	m := offerMessage{d.ReadUint64(), admittedOffer{clientTag: d.ReadUint16(), subsetKey: d.ReadUint64(), claimTag: d.ReadUint64()}}
	var err error
	m.offer.request, err = signaling.ParseOfferRequest(d.ReadLongBytes())
	d.Require(err == nil)
	return m
}

func (m offerMessage) apply(b *Broker, sender *peer) {
	b.submitOffer(m.offer, resultSink{peer: sender, key: m.key})
}

// withdrawalMessage tells a slow home that the offerMessage with this key has moved
// on, so that it gives the offer to no further relay.
type withdrawalMessage struct {
	key   uint64
	offer signaling.OfferID
}

func (m withdrawalMessage) appendTo(output []byte) []byte {
	return append(appendKey(output, typeWithdrawal, m.key), m.offer[:]...)
}

func (m withdrawalMessage) apply(b *Broker, sender *peer) {
	if o := b.offers[m.offer]; o != nil {
		if o.sinks = slices.DeleteFunc(o.sinks, func(sink resultSink) bool { return sink == resultSink{peer: sender, key: m.key} }); len(o.sinks) == 0 {
			b.removeOffer(o)
		}
	}
}

type resultMessage struct {
	key    uint64
	result offerResult
}

func (m resultMessage) appendTo(output []byte) []byte {
	output = append(m.result.refusal.AppendTo(appendKey(output, typeResult, m.key)), m.result.disclosedCount)
	return appendDuration(lengthprefix.AppendLong(output, m.result.encodedAnswer), m.result.relayWait)
}

func readResult(d *signaling.Decoder) resultMessage {
	m := resultMessage{d.ReadUint64(), offerResult{refusal: d.ReadRefusal(), disclosedCount: d.ReadUint8(), encodedAnswer: d.ReadLongBytes(), relayWait: readDuration(d)}}
	d.Require(m.result.refusal.Reason <= signaling.ReasonNoBridge)
	return m
}

func (m resultMessage) apply(b *Broker, _ *peer) { b.applyResult(m) }

// claimMessage asks a peer for a slot. It replies with a claimResultMessage.
type claimMessage struct{ claim claim }

func (m claimMessage) appendTo(output []byte) []byte {
	c := &m.claim
	output = lengthprefix.AppendLong(append(binary.BigEndian.AppendUint64(appendKey(output, typeClaim, c.key), c.claimTag), c.offer[:]...), c.descriptor.Marshal())
	output = binary.BigEndian.AppendUint16(lengthprefix.AppendShort(output, c.bridge), c.clientTag)
	output = append(output, uint8(c.clientClass), uint8(c.kind), uint8(c.tier.class), uint8(c.tier.rank))
	output = signaling.AppendList(append(output, uint8(c.filter.strictness)), c.filter.avoidDomains, signaling.Domain.AppendTo)
	output = signaling.AppendList(output, c.filter.excludedRelays, func(relay relayID, output []byte) []byte {
		return binary.BigEndian.AppendUint64(output, uint64(relay))
	})
	return signaling.AppendBool(append(binary.BigEndian.AppendUint64(output, c.filter.subsetKey), c.filter.subsetInverse), c.filter.needsIPv6)
}

func readClaim(d *signaling.Decoder) claimMessage {
	m := claimMessage{claim{
		d.ReadUint64(), d.ReadUint64(), d.ReadID(), d.ReadDescriptor(), string(d.ReadShortBytes()), d.ReadUint16(), d.ReadClass(), signaling.Kind(d.ReadBelow(signaling.KindCount)),
		tier{d.ReadClass(), rank(d.ReadBelow(rankCount))},
		filter{
			strictness(d.ReadBelow(strictnessCount)), signaling.ReadList(d, maxFilterDomains, (*signaling.Decoder).ReadDomain),
			signaling.ReadList(d, maxAttempts, func(d *signaling.Decoder) relayID { return relayID(d.ReadUint64()) }),
			d.ReadUint64(), d.ReadBelow(disclosureSubsetInverse + 1), d.ReadBool(),
		},
	}}
	d.Require(bits.OnesCount8(m.claim.filter.subsetInverse) == 1)
	return m
}

func (m claimMessage) apply(b *Broker, sender *peer) {
	result, isGranted := b.handOut(&m.claim)
	if !isGranted {
		// The sender decides its next step from these counts.
		b.isStatusUrgent = true
		b.sendUrgentStatus()
	}
	b.send(sender, claimResultMessage{m.claim.key, isGranted, result})
}

type claimResultMessage struct {
	key       uint64
	isGranted bool
	result    handOutResult
}

func (m claimResultMessage) appendTo(output []byte) []byte {
	output = m.result.match.AppendTo(signaling.AppendBool(appendKey(output, typeClaimResult, m.key), m.isGranted))
	return m.result.domain.AppendTo(binary.BigEndian.AppendUint64(output, uint64(m.result.relay)))
}

func (m claimResultMessage) apply(b *Broker, _ *peer) { b.applyClaimResult(m) }

// handedOutMessage tells every node that a relay has the offer. A repeat of its
// request is then admitted, and a second home waits for that answer instead of refusing.
type handedOutMessage struct {
	claimKey, claimTag uint64
	offer              signaling.OfferID
}

func (m handedOutMessage) appendTo(output []byte) []byte {
	return append(binary.BigEndian.AppendUint64(appendKey(output, typeHandedOut, m.claimKey), m.claimTag), m.offer[:]...)
}

func (m handedOutMessage) apply(b *Broker, _ *peer) {
	b.admission.recordHandOut(m.claimTag, m.offer, b.now)
	b.slowRefusals.remove(m.offer)
	if o := b.offers[m.offer]; o != nil && o.search.lastClaimKey != m.claimKey {
		o.refuseAfter = b.now + answerTimeout
	}
}

// answerMessage takes a relay's answer to the offer's home.
type answerMessage struct {
	// verdictKey, unless 0, asks for a verdictMessage.
	verdictKey uint64
	offer      signaling.OfferID
	match      signaling.MatchID
	// isBroadcast means that the home is passing the answer to every node.
	isBroadcast bool
	// postCount is signaling.RelayAnswer.PostCount.
	postCount uint8
	// encoded is a signaling.Answer; nil if the relay declined.
	encoded []byte
	// queueDelay is how long the answer was on the node that received it.
	queueDelay time.Duration
}

func (m answerMessage) appendTo(output []byte) []byte {
	output = m.match.AppendTo(append(appendKey(output, typeAnswer, m.verdictKey), m.offer[:]...))
	return appendDuration(lengthprefix.AppendLong(append(signaling.AppendBool(output, m.isBroadcast), m.postCount), m.encoded), m.queueDelay)
}

func (m answerMessage) apply(b *Broker, sender *peer) {
	if v := b.acceptAnswer(m); m.verdictKey != 0 {
		b.send(sender, verdictMessage{m.verdictKey, m.match, v})
	}
}

type verdictMessage struct {
	key     uint64
	match   signaling.MatchID
	verdict verdict
}

func (m verdictMessage) appendTo(output []byte) []byte {
	return append(m.match.AppendTo(appendKey(output, typeVerdict, m.key)), uint8(m.verdict))
}

func (m verdictMessage) apply(b *Broker, _ *peer) { b.applyVerdict(m) }

// returnedMessage tells the node that handed out match that its relay is back.
type returnedMessage struct{ match signaling.MatchID }

func (m returnedMessage) appendTo(output []byte) []byte {
	return m.match.AppendTo(append(output, typeReturned))
}

func (m returnedMessage) apply(b *Broker, _ *peer) { b.endReturn(m.match) }

// outcomeMessage shares an outcome that the sender has checked.
type outcomeMessage struct {
	outcome signaling.Outcome
	by      witness
}

func (m outcomeMessage) appendTo(output []byte) []byte {
	return append(m.outcome.AppendTo(append(output, typeOutcome)), uint8(m.by))
}

func (m outcomeMessage) apply(b *Broker, _ *peer) {
	if match, isValid := b.getKeys().decodeMatchID(m.outcome.Match); isValid {
		b.applyOutcome(match, m.outcome.Result, m.by)
	}
}

func appendKey(output []byte, messageType uint8, key uint64) []byte {
	return binary.BigEndian.AppendUint64(append(output, messageType), key)
}

func appendDuration(output []byte, duration time.Duration) []byte {
	return binary.BigEndian.AppendUint32(output, uint32(duration.Microseconds()))
}

func readDuration(d *signaling.Decoder) time.Duration {
	return time.Duration(d.ReadUint32()) * time.Microsecond
}

// parseMessage returns nil for an unknown type. The result aliases encoded.
func parseMessage(encoded []byte) (m message, err error) {
	d := signaling.NewDecoder(encoded)
	switch d.ReadUint8() {
	case typeHeartbeat:
		m = readHeartbeat(d)
	case typeOffer:
		m = readOffer(d)
	case typeWithdrawal:
		m = withdrawalMessage{d.ReadUint64(), d.ReadID()}
	case typeHandedOut:
		m = handedOutMessage{d.ReadUint64(), d.ReadUint64(), d.ReadID()}
	case typeResult:
		m = readResult(d)
	case typeClaim:
		m = readClaim(d)
	case typeClaimResult:
		m = claimResultMessage{d.ReadUint64(), d.ReadBool(), handOutResult{d.ReadID(), relayID(d.ReadUint64()), d.ReadDomain()}}
	case typeAnswer:
		m = answerMessage{d.ReadUint64(), d.ReadID(), d.ReadID(), d.ReadBool(), d.ReadUint8(), d.ReadLongBytes(), readDuration(d)}
	case typeVerdict:
		m = verdictMessage{d.ReadUint64(), d.ReadID(), verdict(d.ReadBelow(verdictCount))}
	case typeReturned:
		m = returnedMessage{d.ReadID()}
	case typeOutcome:
		m = outcomeMessage{d.ReadOutcome(), witness(d.ReadBelow(witnessCount))}
	}
	if !d.IsValid() {
		return nil, errors.New("message from a broker peer is truncated or has a field out of range")
	}
	return m, nil
}
