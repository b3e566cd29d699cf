// Package overdns carries a client's signaling requests in DNS queries, through any recursive
// resolver, to a gateway that is authoritative for a zone. docs/protocol/dns.md specifies it.
//
// The client opens a transfer, uploads the request in fragments, and fetches the reply in fragments.
// The gateway chooses the transfer's ID, so no repeated query can make it post a request twice.
package overdns

import (
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// MaxNameLength includes the final dot. Iran's resolvers have dropped longer names.
	MaxNameLength  = 101
	maxLabelLength = 63
	// ReplyFragmentSize keeps a response within 512 bytes under the longest zone.
	ReplyFragmentSize = 288
	// MaxUploadCount fragments hold signaling.MaxRequestSize under the longest zone.
	MaxUploadCount = 320
	maxFetchCount  = signaling.MaxReplySize / ReplyFragmentSize
	// HoldDuration is how long a gateway holds a fetch whose reply is not ready. Unbound drops a client's query after 1.9 s.
	HoldDuration = time.Second

	// queryHeaderSize covers the kind, the attempt, the ID and the index.
	queryHeaderSize = 2 + len(TransferID{}) + 2
	nameAlphabet    = "abcdefghijklmnopqrstuvwxyz234567"
)

// TransferID is random, so that only an observer of a transfer can disturb it.
type TransferID [6]byte

// resumeMarker starts the ID in the KindOpen of a session that is about to break. Nothing proves it.
const resumeMarker = "\x9d\x52"

// IsResume reports whether id, from a KindOpen, has resumeMarker.
func (id TransferID) IsResume() bool { return string(id[:len(resumeMarker)]) == resumeMarker }

// QueryKind is the first byte of a Query.
type QueryKind uint8

// The kinds of query.
const (
	// KindOpen has a random ID, and the number of the request's fragments as its Index.
	KindOpen QueryKind = iota + 1
	// KindUpload has one fragment of the request. Its response has no record.
	KindUpload
	// KindFetch asks for one fragment of the reply.
	KindFetch
)

// Query is the content of the name in a TXT question.
type Query struct {
	Kind QueryKind
	// Attempt differs in each repetition, so that no cache answers it.
	Attempt uint8
	ID      TransferID
	Index   uint16
	// Fragment is empty except in KindUpload.
	Fragment []byte
}

func getNameEncoding() *base32.Encoding {
	return base32.NewEncoding(nameAlphabet).WithPadding(base32.NoPadding)
}

// GetUploadSize returns the largest Query.Fragment under zone, which has at most directory.MaxZoneLength characters.
func GetUploadSize(zone string) int {
	characterCount := MaxNameLength - len("."+zone+".")
	if characterCount > maxLabelLength {
		characterCount-- // The dot between two labels.
	}
	return getNameEncoding().DecodedLen(characterCount) - queryHeaderSize
}

// FormatName returns the name of q under zone, with its final dot.
func (q Query) FormatName(zone string) string {
	header := binary.BigEndian.AppendUint16(append([]byte{uint8(q.Kind), q.Attempt}, q.ID[:]...), q.Index)
	text := getNameEncoding().EncodeToString(append(header, q.Fragment...))
	if len(text) > maxLabelLength {
		text = text[:maxLabelLength] + "." + text[maxLabelLength:]
	}
	return text + "." + zone + "."
}

// ParseName is the inverse of Query.FormatName. It ignores letter case, which resolvers randomize.
func ParseName(name, zone string) (q Query, _ error) {
	labels, isInZone := strings.CutSuffix(directory.NormalizeHostName(name), "."+zone)
	if !isInZone || len(name) > MaxNameLength {
		return Query{}, fmt.Errorf("the name is not below the zone, or has more than %d characters", MaxNameLength)
	}
	decoded, err := getNameEncoding().DecodeString(strings.ReplaceAll(labels, ".", ""))
	if err != nil || len(decoded) < queryHeaderSize {
		return Query{}, fmt.Errorf("the name is not base32 of at least %d bytes", queryHeaderSize)
	}
	q = Query{QueryKind(decoded[0]), decoded[1], TransferID(decoded[2:]), binary.BigEndian.Uint16(decoded[queryHeaderSize-2:]), decoded[queryHeaderSize:]}
	if q.Kind < KindOpen || q.Kind > KindFetch || (q.Kind == KindUpload) != (len(q.Fragment) > 0) {
		return Query{}, fmt.Errorf("no query has kind %d and a fragment of %d bytes", q.Kind, len(q.Fragment))
	}
	return q, nil
}

// Status is the first byte of a Response.
type Status uint8

// The statuses of a response.
const (
	// StatusOpened has the transfer's ID.
	StatusOpened Status = iota + 1
	// StatusBusy refuses a KindOpen.
	StatusBusy
	// StatusPending means that the request is incomplete, or that a broker holds it.
	StatusPending
	// StatusFailed means that the transfer is unknown, or that no broker has replied.
	StatusFailed
	// StatusFragment has one fragment of the reply.
	StatusFragment
)

// Response is the content of a TXT record.
type Response struct {
	Status Status
	ID     TransferID
	// FragmentCount and Fragment belong to StatusFragment.
	FragmentCount uint16
	Fragment      []byte
}

// FormatText returns the strings of the record. They are base64, since Windows converts them to Unicode.
func (r Response) FormatText() (texts []string) {
	const maxStringLength = 255
	encoded := []byte{uint8(r.Status)}
	switch r.Status {
	case StatusOpened:
		encoded = append(encoded, r.ID[:]...)
	case StatusFragment:
		encoded = append(binary.BigEndian.AppendUint16(encoded, r.FragmentCount), r.Fragment...)
	}
	for chunk := range slices.Chunk(base64.RawURLEncoding.AppendEncode(nil, encoded), maxStringLength) {
		texts = append(texts, string(chunk))
	}
	return texts
}

var errMalformedResponse = errors.New("answered with a record that is not a gateway's")

// parseResponse takes the joined strings of one record.
func parseResponse(text string) (r Response, _ error) {
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	input := cryptobyte.String(decoded)
	isValid := err == nil && input.ReadUint8((*uint8)(&r.Status))
	switch r.Status {
	case StatusOpened:
		isValid = input.CopyBytes(r.ID[:])
	case StatusFragment:
		isValid = input.ReadUint16(&r.FragmentCount) && r.FragmentCount <= maxFetchCount && len(input) <= ReplyFragmentSize
		r.Fragment = input
	}
	if !isValid || r.Status < StatusOpened || r.Status > StatusFragment {
		return Response{}, errMalformedResponse
	}
	return r, nil
}
