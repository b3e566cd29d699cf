package wire

import (
	"encoding/binary"
	"time"

	"pathfrost.org/pathfrost/internal/transport/container"
	"pathfrost.org/pathfrost/internal/transport/monotime"
)

const (
	// MaxAckRanges and MaxReceiveTimes bound an acknowledgement.
	MaxAckRanges    = 32
	MaxReceiveTimes = 16
	// TimeUnit is the resolution of its times. One byte holds 32 ms.
	TimeUnit = 250 * time.Microsecond
	// maxTimeUnits is over two years, and keeps times from overflowing.
	maxTimeUnits = 1<<38 - 1
)

// PacketRange is an interval of packet numbers.
type PacketRange = container.Range[PacketNumber]

// Ack acknowledges the packets of one path. Its fields on the wire are:
//
//	path ID, if IsForeign
//	largest packet number, delay, number of ranges
//	length of the first range; then for each other, the gap before it and its length
//	number of receive times; the first; then for each other, how much earlier it is
type Ack struct {
	// IsForeign is set if the acknowledgement travels on another path than Path.
	IsForeign bool
	Path      PathID
	// Ranges is not empty, and descends.
	Ranges []PacketRange
	// Delay is the time from the arrival of the largest packet to this frame.
	Delay time.Duration
	// ReceiveTimes holds, on the receiver's clock, the arrival of the largest packet
	// and of those numbered directly below it. No time is above the one before it.
	ReceiveTimes []monotime.Time
}

// GetLargest returns the largest acknowledged number.
func (a *Ack) GetLargest() PacketNumber { return a.Ranges[0].End - 1 }

// Append appends the frame.
func (a *Ack) Append(packet []byte) []byte {
	if a.IsForeign {
		packet = binary.AppendUvarint(append(packet, byte(flagForeign)<<4|byte(TypeAck)), uint64(a.Path))
	} else {
		packet = append(packet, byte(TypeAck))
	}
	packet = binary.AppendUvarint(packet, uint64(a.GetLargest()))
	packet = binary.AppendUvarint(packet, uint64(a.Delay/TimeUnit))
	packet = append(packet, byte(len(a.Ranges)))
	for index, interval := range a.Ranges {
		if index > 0 {
			packet = binary.AppendUvarint(packet, uint64(a.Ranges[index-1].Start-interval.End))
		}
		packet = binary.AppendUvarint(packet, uint64(interval.End-interval.Start))
	}
	packet = append(packet, byte(len(a.ReceiveTimes)))
	for index, receivedAt := range a.ReceiveTimes {
		units := receivedAt.Sub(0) / TimeUnit
		if index > 0 {
			units = a.ReceiveTimes[index-1].Sub(0)/TimeUnit - units
		}
		packet = binary.AppendUvarint(packet, uint64(units))
	}
	return packet
}

func (p *Parser) parseAck() {
	a := &p.Ack
	*a = Ack{IsForeign: p.Frame.Flags&flagForeign != 0, Ranges: a.Ranges[:0], ReceiveTimes: a.ReceiveTimes[:0]}
	if a.IsForeign {
		a.Path = PathID(p.readField())
	}
	end := PacketNumber(p.readField()) + 1
	a.Delay = p.readDuration()
	for index := range p.readCount("range", 1, MaxAckRanges) {
		var gap PacketNumber
		if index > 0 {
			gap = PacketNumber(p.readField())
		}
		length := PacketNumber(p.readField())
		if length == 0 || gap+length > end {
			p.fail("acknowledged range %d is empty or reaches below packet 0", index)
			return
		}
		a.Ranges = append(a.Ranges, PacketRange{Start: end - gap - length, End: end - gap})
		end -= gap + length
	}
	for index := range p.readCount("receive time", 0, MaxReceiveTimes) {
		if index == 0 {
			a.ReceiveTimes = append(a.ReceiveTimes, monotime.Time(p.readDuration()))
		} else {
			a.ReceiveTimes = append(a.ReceiveTimes, a.ReceiveTimes[index-1].Add(-p.readDuration()))
		}
	}
}

func (p *Parser) readDuration() time.Duration {
	return time.Duration(min(p.readField(), maxTimeUnits)) * TimeUnit
}

func (p *Parser) readCount(name string, least, most uint64) int {
	count := p.readField()
	if count < least || count > most {
		p.fail("%s count %d is not between %d and %d", name, count, least, most)
		return 0
	}
	return int(count)
}
