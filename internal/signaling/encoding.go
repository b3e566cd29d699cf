package signaling

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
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
	// isOptional means that input is followed by an unlimited number of zeros.
	isOptional bool
}

// NewDecoder returns a Decoder for input.
func NewDecoder(input []byte) *Decoder { return &Decoder{input: input} }

// IsValid reports whether every read so far succeeded. Trailing bytes are
// padding or fields of a later release.
func (d *Decoder) IsValid() bool { return !d.isInvalid }

// BeginOptionalFields marks the end of the fields that every release sends. From here on the
// input reads as if it were padded with zeros, so zero must mean that a field is absent.
func (d *Decoder) BeginOptionalFields() { d.isOptional = true }

// padInput returns the input, with at least size bytes if the next field is optional.
func (d *Decoder) padInput(size int) *cryptobyte.String {
	if d.isOptional && len(d.input) < size {
		d.input = append(slices.Clip(d.input), make([]byte, size-len(d.input))...)
	}
	return &d.input
}

// Require invalidates the decoder unless condition holds.
func (d *Decoder) Require(condition bool) {
	if !condition {
		d.input, d.isInvalid = nil, true
	}
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() (value uint8) {
	d.Require(d.padInput(1).ReadUint8(&value))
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

// ReadClass reads a NAT class. One of a later release becomes nat.Unknown.
func (d *Decoder) ReadClass() nat.Class {
	if class := nat.Class(d.ReadUint8()); class.IsValid() {
		return class
	}
	return nat.Unknown
}

// ReadMethod reads a method. One of a later release becomes nat.MethodUncertain.
func (d *Decoder) ReadMethod() nat.Method {
	if method := nat.Method(d.ReadUint8()); method < nat.MethodCount {
		return method
	}
	return nat.MethodUncertain
}

// ReadFamilies reads a set of address families, without those of a later release.
func (d *Decoder) ReadFamilies() nat.Families {
	return nat.Families(d.ReadUint8()) & (nat.IPv4 | nat.IPv6)
}

// ReadUint16 reads a big-endian integer.
func (d *Decoder) ReadUint16() (value uint16) {
	d.Require(d.padInput(2).ReadUint16(&value))
	return value
}

// ReadUint32 reads a big-endian integer.
func (d *Decoder) ReadUint32() (value uint32) {
	d.Require(d.padInput(4).ReadUint32(&value))
	return value
}

// ReadUint64 reads a big-endian integer.
func (d *Decoder) ReadUint64() (value uint64) {
	d.Require(d.padInput(8).ReadUint64(&value))
	return value
}

// ReadID reads an OfferID, a MatchID or another 16-byte value.
func (d *Decoder) ReadID() (id [16]byte) {
	d.Require(d.padInput(len(id)).CopyBytes(id[:]))
	return id
}

// ReadInto fills field.
func (d *Decoder) ReadInto(field []byte) { copy(field, d.readBytes(len(field))) }

// ReadShortBytes is the inverse of lengthprefix.AppendShort. An empty field is nil.
func (d *Decoder) ReadShortBytes() []byte { return d.readBytes(int(d.ReadUint8())) }

// ReadLongBytes is the inverse of lengthprefix.AppendLong. An empty field is nil.
func (d *Decoder) ReadLongBytes() []byte {
	length := uint32(d.ReadUint16())
	if length == lengthprefix.EscapeLength {
		length = d.ReadUint32()
		d.Require(length <= MaxReplySize)
	}
	return d.readBytes(int(min(length, MaxReplySize)))
}

func (d *Decoder) readBytes(size int) (field []byte) {
	if size > 0 {
		d.Require(d.padInput(size).ReadBytes(&field, size))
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
func (d *Decoder) ReadDescriptor() nat.Descriptor {
	descriptor, err := nat.ParseDescriptor(d.ReadLongBytes())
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
func (d FailureDomain) AppendTo(output []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(output, d.Site), d.Prefix)
}

// ReadFailureDomain is the inverse of FailureDomain.AppendTo.
func (d *Decoder) ReadFailureDomain() FailureDomain {
	return FailureDomain{d.ReadUint32(), d.ReadUint32()}
}

// AppendTo appends the match ID and the result.
func (o Outcome) AppendTo(output []byte) []byte {
	return append(append(output, o.Match[:]...), uint8(o.Result))
}

// ReadOutcome is the inverse of Outcome.AppendTo.
func (d *Decoder) ReadOutcome() Outcome { return Outcome{d.ReadID(), Result(d.ReadBelow(ResultCount))} }

// readOutcomes reads a list of outcomes, without those whose result is of a later release.
func (d *Decoder) readOutcomes() (known []Outcome) {
	for range d.ReadBelow(MaxOutcomes + 1) {
		if outcome := (Outcome{d.ReadID(), Result(d.ReadUint8())}); outcome.Result < ResultCount {
			known = append(known, outcome)
		}
	}
	return known
}

// AppendTo appends the 16 bytes of the ID.
func (id MatchID) AppendTo(output []byte) []byte { return append(output, id[:]...) }

// ReadMatchID is the inverse of MatchID.AppendTo.
func (d *Decoder) ReadMatchID() MatchID { return d.ReadID() }

// AppendAddress appends the encoding that Decoder.ReadAddress reads. The zero address is an empty field.
func AppendAddress(address netip.Addr, output []byte) []byte {
	return lengthprefix.AppendShort(output, address.AsSlice())
}

// ReadAddress is the inverse of AppendAddress.
func (d *Decoder) ReadAddress() netip.Addr {
	octets := d.ReadShortBytes()
	address, isValid := netip.AddrFromSlice(octets)
	d.Require(isValid || len(octets) == 0)
	return address
}
