// Package standby is the carrier that needs no relay: a client exchanges one path's datagrams
// with a front in complete POST requests, and the front passes them to a bridge. It has the
// messages, and the client's end. docs/protocol/standby.md specifies both.
package standby

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// Path is where a front takes the requests.
	Path = "/v1/standby"
	// MaxRequestSize is that of a signaling request, which every front and CDN passes.
	MaxRequestSize = 8 << 10
	// MaxRequestBatchSize leaves room for an Opening with names of 63 bytes.
	MaxRequestBatchSize = 7800
	// MaxResponseBatchSize keeps a response within one TLS record, so that a signaling reply on
	// the same connection waits for little.
	MaxResponseBatchSize = 15 << 10
	// MaxAvoidedBridges bounds Opening.AvoidedBridges.
	MaxAvoidedBridges = 4
	// MaxHoldDuration is below the 15 s for which the least tolerant CDN waits for a response.
	MaxHoldDuration = 12 * time.Second
	// LongHoldDuration spans two of a session's probes of an unused path, so an idle carrier needs no other request.
	LongHoldDuration = 70 * time.Second
	// MaxSpacing bounds ResponseMessage.Spacing.
	MaxSpacing = time.Second
	// MaxResponseDelay is how long a front may leave all requests held after one that NeedsResponse.
	MaxResponseDelay = 200 * time.Millisecond
	// MaxHeldRequests is how many requests of one carrier a front holds.
	MaxHeldRequests = 6

	version            = 1
	responseHeaderSize = 33

	flagOpening        = 1
	flagClosing        = 2
	flagNeedsResponse  = 4
	flagHasRelay       = 8
	flagAllowsLongHold = 16

	// These are the flags of a response.
	flagAcceptsPings = 1
	flagNeedsSpare   = 2
)

// CarrierID is random, and is a secret of the client and the front.
type CarrierID [16]byte

// AccessKey is derived from the link. It keeps a scanner from recognizing or using the standby.
type AccessKey [32]byte

// GetProof returns the RequestMessage.Proof for id.
func (k AccessKey) GetProof(id CarrierID) [16]byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(id[:])
	return [16]byte(mac.Sum(nil))
}

// Opening is repeated in each request until a response arrives, since requests may be reordered.
type Opening struct {
	DirectoryVersion uint64
	// Owner names the session's bridge, and is empty for a new session.
	Owner string
	// PreferredBridge may be set for a new session.
	PreferredBridge string
	AvoidedBridges  []string
}

// RequestMessage is the body of a request.
type RequestMessage struct {
	CarrierID CarrierID
	Proof     [16]byte
	// Number is the same only in the repetitions of a request, which all get the same response.
	Number uint32
	// Opening may be nil.
	Opening                  *Opening
	IsClosing, NeedsResponse bool
	// HasRelay means that the carrier is only a precaution at present.
	HasRelay bool
	// AllowsLongHold replaces MaxHoldDuration with LongHoldDuration.
	AllowsLongHold bool
	// PingCount counts the pings since the last request, which the front charges to its budget.
	PingCount uint8
	// RoundTrip is the client's estimate, by which the front spaces its responses.
	RoundTrip time.Duration
	Datagrams [][]byte
}

// Status is a front's result for a carrier. All but StatusOpen end it.
type Status uint8

const (
	// StatusOpen means that the front has the carrier.
	StatusOpen Status = iota
	// StatusClosed follows the last datagram of the path.
	StatusClosed
	// StatusUnknownCarrier is also the status of any later value.
	StatusUnknownCarrier
	// StatusRefused comes with ResponseMessage.RetryAfter.
	StatusRefused
	// StatusUnavailable means that the standby is off, or that the front has no route to the bridge.
	StatusUnavailable
	// StatusBridgeUnreachable means that the front has lost the bridge, or does not list it.
	StatusBridgeUnreachable
	// StatusNotNeeded is a StatusRefused that applies only while the session has a relay.
	StatusNotNeeded
)

// ResponseMessage is the body of a response.
type ResponseMessage struct {
	// CarrierTag is the start of the CarrierID, which a block page or a cached response lacks.
	CarrierTag [4]byte
	Status     Status
	// AcceptsPings means that the front itself ends the connection. A CDN may take pings for a flood.
	AcceptsPings bool
	// SilenceChangeCount is odd while the bridge is silent. The highest value counts.
	SilenceChangeCount uint32
	// HoldDuration is how long the front held the request.
	HoldDuration, RetryAfter time.Duration
	// Spacing is the mean time between requests with datagrams (see Spacer), while the front is short of CPU time.
	Spacing time.Duration
	// CheckInterval is the least time between the client's checks of the front, while that is short of CPU time or volume.
	CheckInterval time.Duration
	// NeedsSpare asks a session to keep a spare relay while its rate is at least SpareRate, in bytes per second.
	NeedsSpare bool
	SpareRate  uint32
	// SealedDirectory is in the first response to a new session whose directory is outdated.
	SealedDirectory []byte
	Datagrams       [][]byte
}

// GetHoldDuration returns how long a front may hold the request.
func (m RequestMessage) GetHoldDuration() time.Duration {
	if m.AllowsLongHold {
		return LongHoldDuration
	}
	return MaxHoldDuration
}

// Marshal needs at most MaxAvoidedBridges names, of up to 255 bytes each.
func (m RequestMessage) Marshal() []byte {
	var builder cryptobyte.Builder
	builder.AddUint8(version)
	builder.AddUint8(encodeFlag(m.Opening != nil, flagOpening) | encodeFlag(m.IsClosing, flagClosing) | encodeFlag(m.NeedsResponse, flagNeedsResponse) |
		encodeFlag(m.HasRelay, flagHasRelay) | encodeFlag(m.AllowsLongHold, flagAllowsLongHold))
	builder.AddBytes(m.CarrierID[:])
	builder.AddBytes(m.Proof[:])
	builder.AddUint32(m.Number)
	addDuration(&builder, m.RoundTrip)
	builder.AddUint8(m.PingCount)
	if m.Opening != nil {
		builder.AddUint64(m.Opening.DirectoryVersion)
		addName(&builder, m.Opening.Owner)
		addName(&builder, m.Opening.PreferredBridge)
		builder.AddUint8(uint8(len(m.Opening.AvoidedBridges)))
		for _, name := range m.Opening.AvoidedBridges {
			addName(&builder, name)
		}
	}
	return appendDatagrams(builder.BytesOrPanic(), m.Datagrams)
}

// ParseRequest returns a message whose datagrams alias body. Its error wraps carrier.ErrProtocol.
func ParseRequest(body []byte) (m RequestMessage, err error) {
	var flags uint8
	input := cryptobyte.String(body)
	hasCarrier := readVersion(&input) && input.ReadUint8(&flags) && input.CopyBytes(m.CarrierID[:]) && input.CopyBytes(m.Proof[:])
	isValid := hasCarrier && input.ReadUint32(&m.Number) && readDuration(&input, &m.RoundTrip) && input.ReadUint8(&m.PingCount)
	if isValid && flags&flagOpening != 0 {
		m.Opening = &Opening{}
		isValid = m.Opening.readFields(&input)
	}
	if !isValid {
		return RequestMessage{}, fmt.Errorf("%w: expected a standby request of version %d", carrier.ErrProtocol, version)
	}
	m.IsClosing, m.NeedsResponse, m.HasRelay = flags&flagClosing != 0, flags&flagNeedsResponse != 0, flags&flagHasRelay != 0
	m.AllowsLongHold = flags&flagAllowsLongHold != 0
	m.Datagrams, err = parseDatagrams(input)
	return m, err
}

func (o *Opening) readFields(input *cryptobyte.String) bool {
	var avoidedCount uint8
	isValid := input.ReadUint64(&o.DirectoryVersion) && readName(input, &o.Owner) && readName(input, &o.PreferredBridge) && input.ReadUint8(&avoidedCount)
	if !isValid || avoidedCount > MaxAvoidedBridges {
		return false
	}
	for range avoidedCount {
		var name string
		if !readName(input, &name) {
			return false
		}
		o.AvoidedBridges = append(o.AvoidedBridges, name)
	}
	return true
}

// GetPayloadSize returns the size of the directory and of the batch.
func (m ResponseMessage) GetPayloadSize() int {
	size := len(m.SealedDirectory)
	for _, datagram := range m.Datagrams {
		size += carrier.BatchOverhead + len(datagram)
	}
	return size
}

// Marshal needs a SealedDirectory of at most 65,535 bytes.
func (m ResponseMessage) Marshal() []byte {
	builder := *cryptobyte.NewBuilder(make([]byte, 0, responseHeaderSize+m.GetPayloadSize()))
	builder.AddUint8(version)
	builder.AddBytes(m.CarrierTag[:])
	builder.AddUint8(uint8(m.Status))
	builder.AddUint8(encodeFlag(m.AcceptsPings, flagAcceptsPings) | encodeFlag(m.NeedsSpare, flagNeedsSpare))
	builder.AddUint32(m.SilenceChangeCount)
	addDuration(&builder, m.HoldDuration)
	addDuration(&builder, m.RetryAfter)
	addDuration(&builder, m.Spacing)
	addDuration(&builder, m.CheckInterval)
	builder.AddUint32(m.SpareRate)
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(m.SealedDirectory) })
	return appendDatagrams(builder.BytesOrPanic(), m.Datagrams)
}

// ParseResponse returns a message whose slices alias body. Its error wraps carrier.ErrProtocol.
func ParseResponse(body []byte) (m ResponseMessage, err error) {
	var flags uint8
	input := cryptobyte.String(body)
	hasState := readVersion(&input) && input.CopyBytes(m.CarrierTag[:]) && input.ReadUint8((*uint8)(&m.Status)) && input.ReadUint8(&flags)
	m.AcceptsPings, m.NeedsSpare = flags&flagAcceptsPings != 0, flags&flagNeedsSpare != 0
	hasDurations := hasState && input.ReadUint32(&m.SilenceChangeCount)
	for _, field := range [...]*time.Duration{&m.HoldDuration, &m.RetryAfter, &m.Spacing, &m.CheckInterval} {
		hasDurations = hasDurations && readDuration(&input, field)
	}
	if !hasDurations || !input.ReadUint32(&m.SpareRate) || !input.ReadUint16LengthPrefixed((*cryptobyte.String)(&m.SealedDirectory)) {
		return ResponseMessage{}, fmt.Errorf("%w: expected a standby response of version %d", carrier.ErrProtocol, version)
	}
	m.Datagrams, err = parseDatagrams(input)
	return m, err
}

// GetTag returns the ResponseMessage.CarrierTag for id.
func (id CarrierID) GetTag() [4]byte { return [4]byte(id[:]) }

func encodeFlag(isSet bool, flag uint8) uint8 {
	if isSet {
		return flag
	}
	return 0
}

func readVersion(input *cryptobyte.String) bool {
	var received uint8
	return input.ReadUint8(&received) && received == version
}

// addDuration writes milliseconds.
func addDuration(builder *cryptobyte.Builder, duration time.Duration) {
	builder.AddUint32(uint32(min(max(duration.Milliseconds(), 0), math.MaxUint32)))
}

func readDuration(input *cryptobyte.String, duration *time.Duration) bool {
	var milliseconds uint32
	isValid := input.ReadUint32(&milliseconds)
	*duration = time.Duration(milliseconds) * time.Millisecond
	return isValid
}

func addName(builder *cryptobyte.Builder, name string) {
	builder.AddUint8LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes([]byte(name)) })
}

func readName(input *cryptobyte.String, name *string) bool {
	var field cryptobyte.String
	isValid := input.ReadUint8LengthPrefixed(&field)
	*name = string(field)
	return isValid
}

func appendDatagrams(output []byte, datagrams [][]byte) []byte {
	for _, datagram := range datagrams {
		output = carrier.AppendToBatch(output, datagram)
	}
	return output
}

func parseDatagrams(batch []byte) ([][]byte, error) {
	if len(batch) == 0 {
		return nil, nil
	}
	return carrier.ParseBatch(nil, batch)
}
