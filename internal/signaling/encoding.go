package signaling

import (
	"encoding/binary"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// AppendBool appends 1 for true and 0 for false.
func AppendBool(output []byte, value bool) []byte {
	if value {
		return append(output, 1)
	}
	return append(output, 0)
}

// AppendList appends items after a one-byte count.
func AppendList[T any](output []byte, items []T, appendItem func(T, []byte) []byte) []byte {
	output = append(output, uint8(len(items)))
	for _, item := range items {
		output = appendItem(item, output)
	}
	return output
}

// Decoder reads fields in order. After the first truncated or out-of-range field
// every read returns zero and IsValid is false. Byte slices alias the input.
type Decoder struct {
	input     cryptobyte.String
	isInvalid bool
}

// NewDecoder returns a Decoder for input.
func NewDecoder(input []byte) *Decoder { return &Decoder{input: input} }

// IsValid reports whether every read so far succeeded. Trailing bytes are
// padding or fields of a later release.
func (d *Decoder) IsValid() bool { return !d.isInvalid }

// Require invalidates the decoder unless condition holds.
func (d *Decoder) Require(condition bool) {
	if !condition {
		d.input, d.isInvalid = nil, true
	}
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() (value uint8) {
	d.Require(d.input.ReadUint8(&value))
	return value
}

// ReadBelow reads one byte that must be less than limit.
func (d *Decoder) ReadBelow(limit uint8) uint8 {
	value := d.ReadUint8()
	if value >= limit {
		d.Require(false)
		return 0
	}
	return value
}

// ReadBool is the inverse of AppendBool.
func (d *Decoder) ReadBool() bool { return d.ReadBelow(2) == 1 }

// ReadClass reads a NAT class.
func (d *Decoder) ReadClass() nat.Class { return nat.Class(d.ReadBelow(nat.ClassCount)) }

// ReadFamilies reads a set of address families.
func (d *Decoder) ReadFamilies() nat.Families {
	return nat.Families(d.ReadBelow(uint8(nat.IPv4|nat.IPv6) + 1))
}

// ReadUint16 reads a big-endian integer.
func (d *Decoder) ReadUint16() (value uint16) {
	d.Require(d.input.ReadUint16(&value))
	return value
}

// ReadUint32 reads a big-endian integer.
func (d *Decoder) ReadUint32() (value uint32) {
	d.Require(d.input.ReadUint32(&value))
	return value
}

// ReadUint64 reads a big-endian integer.
func (d *Decoder) ReadUint64() (value uint64) {
	d.Require(d.input.ReadUint64(&value))
	return value
}

// ReadID reads an OfferID, a MatchID or another 16-byte value.
func (d *Decoder) ReadID() (id [16]byte) {
	d.Require(d.input.CopyBytes(id[:]))
	return id
}

// ReadShortBytes is the inverse of lengthprefix.AppendShort. An empty field is nil.
func (d *Decoder) ReadShortBytes() []byte { return d.readBytes(int(d.ReadUint8())) }

// ReadLongBytes is the inverse of lengthprefix.AppendLong. An empty field is nil.
func (d *Decoder) ReadLongBytes() []byte { return d.readBytes(int(d.ReadUint16())) }

func (d *Decoder) readBytes(size int) (field []byte) {
	if size > 0 {
		d.Require(d.input.ReadBytes(&field, size))
	}
	return field
}

// ReadList is the inverse of AppendList, for at most maxCount items.
func ReadList[T any](d *Decoder, maxCount uint8, readItem func(*Decoder) T) []T {
	count := d.ReadBelow(maxCount + 1)
	if count == 0 {
		return nil
	}
	items := make([]T, count)
	for index := range items {
		items[index] = readItem(d)
	}
	return items
}

// ReadDescriptor reads and validates a descriptor after a two-byte length.
func (d *Decoder) ReadDescriptor() carrier.Descriptor {
	descriptor, err := carrier.ParseDescriptor(d.ReadLongBytes())
	d.Require(err == nil)
	return descriptor
}

// AppendDuration appends a non-negative duration as 32 bits of milliseconds, rounded down.
func AppendDuration(output []byte, duration time.Duration) []byte {
	return binary.BigEndian.AppendUint32(output, uint32(min(max(duration.Milliseconds(), 0), math.MaxUint32)))
}

// ReadDuration is the inverse of AppendDuration.
func (d *Decoder) ReadDuration() time.Duration {
	return time.Duration(d.ReadUint32()) * time.Millisecond
}

// AppendTo appends the reason, the hint and the expected wait.
func (r Refusal) AppendTo(output []byte) []byte {
	return AppendDuration(AppendDuration(append(output, uint8(r.Reason)), r.RetryAfter), r.ExpectedWait)
}

// ReadRefusal is the inverse of Refusal.AppendTo. It accepts reasons of a later release.
func (d *Decoder) ReadRefusal() Refusal {
	return Refusal{Reason(d.ReadUint8()), d.ReadDuration(), d.ReadDuration()}
}

// AppendTo appends the site and the prefix.
func (d Domain) AppendTo(output []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(output, d.Site), d.Prefix)
}

// ReadDomain is the inverse of Domain.AppendTo.
func (d *Decoder) ReadDomain() Domain { return Domain{d.ReadUint32(), d.ReadUint32()} }

// AppendTo appends the match ID and the result.
func (o Outcome) AppendTo(output []byte) []byte {
	return append(append(output, o.Match[:]...), uint8(o.Result))
}

// ReadOutcome is the inverse of Outcome.AppendTo.
func (d *Decoder) ReadOutcome() Outcome { return Outcome{d.ReadID(), Result(d.ReadBelow(ResultCount))} }

// AppendTo appends the 16 bytes of the ID.
func (id MatchID) AppendTo(output []byte) []byte { return append(output, id[:]...) }

// ReadMatchID is the inverse of MatchID.AppendTo.
func (d *Decoder) ReadMatchID() MatchID { return d.ReadID() }
