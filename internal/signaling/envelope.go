package signaling

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
)

// A request is a clear header, which is also the associated data, and a payload:
//
//	version (1) | type (1) | key ID (4) | claim length (1) | claim | payload
//
// In an offer or a query the claim is a resume ticket or random bytes, and then the
// OfferTag. It is empty in a registration, and the credential in a poll. The payload
// is an HPKE encapsulated key and ciphertext, or in a poll a Cipher message.
//
// A reply is version (1) | type (1) | request tag (16) | payload. The request
// tag is the first 16 bytes of the request's payload, which are random.
const (
	fixedHeaderSize     = 7
	requestTagSize      = 16
	replyHeaderSize     = 2 + requestTagSize
	encapsulatedKeySize = 32
	exporterContext     = "symmetric key"

	// clientPaddingUnit hides the candidate count, and whether a reply is a match.
	clientPaddingUnit = 512
	// maxRandomPadding keeps a client's messages from having one size that a
	// censor can see through TLS.
	maxRandomPadding = 256
	// relayPaddingUnit is smaller, because only the front observes relays.
	relayPaddingUnit = 128
)

// HPKEInfo is the info parameter of every HPKE context.
const HPKEInfo = "pathfrost signaling v1"

// RequestType selects the plaintext of a request.
type RequestType uint8

// The request types.
const (
	TypeOffer RequestType = iota + 1
	TypeRegistration
	TypePoll
	// TypeQuery has the plaintext of an offer, and only asks whether a relay has answered it.
	TypeQuery
	// TypeWithdrawal is not sealed. Its payload starts with a withdrawalSecret.
	TypeWithdrawal
)

// IsFromRelay reports whether relays send requests of type t.
func (t RequestType) IsFromRelay() bool { return t == TypeRegistration || t == TypePoll }

// The reply types. Only replySealed is authenticated; a broker sends the others
// when it cannot or will not open the request.
const (
	replySealed = iota + 1
	// replyRefused has a Refusal as its payload.
	replyRefused
	// replyWrongKey has the broker's signed directory as its payload.
	replyWrongKey
	// replyUnanswered has no payload. It is the reply to a withdrawal, and to a query for
	// which there is no answer.
	replyUnanswered
)

// KeyID names a broker key by its first bytes.
type KeyID [4]byte

// GetKeyID returns the ID of a broker's public key.
func GetKeyID(publicKey [32]byte) KeyID { return KeyID(publicKey[:]) }

// Envelope is a request whose header is parsed and whose payload is still sealed.
type Envelope struct {
	Type  RequestType
	KeyID KeyID
	// Claim is checked before any public-key work. It aliases the request.
	Claim []byte

	header, payload []byte
}

// ParseEnvelope splits a request without any cryptography.
func ParseEnvelope(request []byte) (Envelope, error) {
	if len(request) < fixedHeaderSize || len(request) > MaxRequestSize {
		return Envelope{}, fmt.Errorf("request has %d bytes, expected %d to %d", len(request), fixedHeaderSize, MaxRequestSize)
	}
	if request[0] != ProtocolVersion {
		return Envelope{}, fmt.Errorf("request has protocol version %d, expected %d", request[0], ProtocolVersion)
	}
	requestType, headerSize := RequestType(request[1]), fixedHeaderSize+int(request[6])
	if requestType < TypeOffer || requestType > TypeWithdrawal {
		return Envelope{}, fmt.Errorf("request has unknown type %d", requestType)
	}
	if len(request) < headerSize+max(CipherOverhead, encapsulatedKeySize) {
		return Envelope{}, fmt.Errorf("request is truncated at %d bytes", len(request))
	}
	return Envelope{requestType, KeyID(request[2:]), request[fixedHeaderSize:headerSize], request[:headerSize], request[headerSize:]}, nil
}

// Clone returns a copy that does not alias the request.
func (e *Envelope) Clone() Envelope {
	request, headerSize := slices.Concat(e.header, e.payload), len(e.header)
	return Envelope{e.Type, e.KeyID, request[fixedHeaderSize:headerSize], request[:headerSize], request[headerSize:]}
}

// ReplyKey seals and opens the replies to one request.
type ReplyKey struct {
	// Key is the HPKE exporter's output. A relay keeps that of its registration
	// as the key of its polls.
	Key         Key
	requestTag  [requestTagSize]byte
	requestType RequestType
}

// OpenWithPrivateKey opens an offer or a registration.
func (e *Envelope) OpenWithPrivateKey(privateKey hpke.PrivateKey) ([]byte, ReplyKey, error) {
	recipient, err := hpke.NewRecipient(e.payload[:encapsulatedKeySize], privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(HPKEInfo))
	if err != nil {
		return nil, ReplyKey{}, ErrAuthentication
	}
	plaintext, err := recipient.Open(e.header, e.payload[encapsulatedKeySize:])
	if err != nil {
		return nil, ReplyKey{}, ErrAuthentication
	}
	key, err := recipient.Export(exporterContext, len(Key{}))
	if err != nil {
		return nil, ReplyKey{}, err
	}
	return plaintext, ReplyKey{Key(key), [requestTagSize]byte(e.payload), e.Type}, nil
}

// OpenWithKey opens a poll.
func (e *Envelope) OpenWithKey(key Key) ([]byte, ReplyKey, error) {
	plaintext, err := NewCipher(key).Open(nil, e.payload, e.header)
	return plaintext, ReplyKey{key, [requestTagSize]byte(e.payload), e.Type}, err
}

// GetTicket returns the unverified resume ticket of an offer or a query, or nil if its
// claim has another size.
func (e *Envelope) GetTicket() []byte {
	if len(e.Claim) != TicketSize+offerTagSize {
		return nil
	}
	return e.Claim[:TicketSize]
}

// GetOfferTag returns the tag of an offer or a query. If its claim has none, that is
// random bytes of the payload.
func (e *Envelope) GetOfferTag() OfferTag {
	if e.GetTicket() == nil {
		return OfferTag(binary.BigEndian.Uint64(e.payload))
	}
	return OfferTag(binary.BigEndian.Uint64(e.Claim[TicketSize:]))
}

// MakeOfferClaim returns the claim of the requests for one offer.
func MakeOfferClaim(ticket [TicketSize]byte, id OfferID) []byte {
	return append(ticket[:], id[:offerTagSize]...)
}

// MakeRefusal returns the unauthenticated reply that costs no cryptography. It implies
// OfferReply.IsUnassigned.
func (e *Envelope) MakeRefusal(refusal Refusal) []byte {
	return refusal.AppendTo(e.makeReplyHeader(replyRefused))
}

// MakeUnansweredReply returns the reply to a withdrawal, or to a query for which the node has no answer.
func (e *Envelope) MakeUnansweredReply() []byte { return e.makeReplyHeader(replyUnanswered) }

func (e *Envelope) makeReplyHeader(replyType uint8) []byte {
	return append(append(make([]byte, 0, 2*replyHeaderSize), ProtocolVersion, replyType), e.payload[:requestTagSize]...)
}

// MakeWrongKeyReply returns the reply to a request that was sealed to another broker key.
func (e *Envelope) MakeWrongKeyReply(signedDirectory []byte) []byte {
	return append(e.makeReplyHeader(replyWrongKey), signedDirectory...)
}

// AppendReply appends the reply that holds plaintext, whose spare capacity it may
// overwrite with padding.
func (k *ReplyKey) AppendReply(output, plaintext []byte) []byte {
	start := len(output)
	output = append(append(output, ProtocolVersion, replySealed), k.requestTag[:]...)
	return NewCipher(k.Key).Seal(output, addPadding(plaintext, k.requestType), output[start:])
}

// openReply returns the type of reply and its payload, which is decrypted for replySealed.
func (k *ReplyKey) openReply(reply []byte) (replyType uint8, payload []byte, err error) {
	if len(reply) < replyHeaderSize || reply[0] != ProtocolVersion || reply[1] < replySealed || reply[1] > replyUnanswered {
		return 0, nil, fmt.Errorf("reply of %d bytes is not a broker's reply", len(reply))
	}
	if [requestTagSize]byte(reply[2:]) != k.requestTag {
		return 0, nil, errors.New("reply belongs to another request")
	}
	payload = reply[replyHeaderSize:]
	if reply[1] == replySealed {
		payload, err = NewCipher(k.Key).Open(nil, payload, reply[:replyHeaderSize])
	}
	return reply[1], payload, err
}

func makeHeader(requestType RequestType, keyID KeyID, claim []byte) []byte {
	return lengthprefix.AppendShort(append([]byte{ProtocolVersion, uint8(requestType)}, keyID[:]...), claim)
}

// Sender is the HPKE context that seals one request.
type Sender interface {
	Seal(associatedData, plaintext []byte) ([]byte, error)
	Export(exporterContext string, length int) ([]byte, error)
}

// Encapsulator does the public-key work of one request.
type Encapsulator func(brokerKey [32]byte) (encapsulatedKey []byte, sender Sender, err error)

func encapsulateKey(brokerKey [32]byte) ([]byte, Sender, error) {
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(brokerKey[:])
	if err != nil {
		return nil, nil, err
	}
	return hpke.NewSender(publicKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(HPKEInfo))
}

// SealToBroker returns an offer or a registration, and the key of its replies.
func SealToBroker(requestType RequestType, brokerKey [32]byte, claim, plaintext []byte) ([]byte, ReplyKey, error) {
	return Encapsulator(encapsulateKey).sealRequest(requestType, brokerKey, claim, plaintext)
}

func (encapsulate Encapsulator) sealRequest(requestType RequestType, brokerKey [32]byte, claim, plaintext []byte) ([]byte, ReplyKey, error) {
	encapsulatedKey, sender, err := encapsulate(brokerKey)
	if err != nil {
		return nil, ReplyKey{}, fmt.Errorf("broker key: %w", err)
	}
	header := makeHeader(requestType, GetKeyID(brokerKey), claim)
	ciphertext, err := sender.Seal(header, addPadding(plaintext, requestType))
	if err != nil {
		return nil, ReplyKey{}, err
	}
	key, err := sender.Export(exporterContext, len(Key{}))
	if err != nil {
		return nil, ReplyKey{}, err
	}
	return slices.Concat(header, encapsulatedKey, ciphertext), ReplyKey{Key(key), [requestTagSize]byte(encapsulatedKey), requestType}, nil
}

// SealPoll returns a registered relay's request, and the key of its replies.
func SealPoll(keyID KeyID, key Key, credential, plaintext []byte) ([]byte, ReplyKey) {
	header := makeHeader(TypePoll, keyID, credential)
	request := NewCipher(key).Seal(header, addPadding(plaintext, TypePoll), header)
	return request, ReplyKey{key, [requestTagSize]byte(request[len(header):]), TypePoll}
}

// addPadding appends zeros, which decoders ignore.
func addPadding(plaintext []byte, requestType RequestType) []byte {
	unit, randomSize := relayPaddingUnit, 0
	if requestType == TypeOffer || requestType == TypeQuery {
		unit, randomSize = clientPaddingUnit, rand.IntN(maxRandomPadding)
	}
	return append(plaintext, make([]byte, unit-1-(len(plaintext)+unit-1)%unit+randomSize)...)
}
