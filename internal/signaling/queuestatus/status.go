// Package queuestatus is the exchange by which a front learns how long the brokers' queue of new sessions is.
package queuestatus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/signaling"
)

// requestPrefix precedes a Report. Brokers answer it only if it has no forwarded address.
const requestPrefix = "pathfrost queue status 1"

// rateScale encodes a rate in thousandths.
const rateScale = 1000

// Report is a front's request.
type Report struct {
	// FrontID is random, and new for each process.
	FrontID uint64
	// DeferredCount is how many clients are following a hint of this front.
	DeferredCount uint32
}

// Marshal returns the body of the request.
func (r Report) Marshal() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(requestPrefix), r.FrontID), r.DeferredCount)
}

// ParseReport is the inverse of Report.Marshal. It ignores later fields.
func ParseReport(body []byte) (_ Report, isReport bool) {
	fields, hasPrefix := bytes.CutPrefix(body, []byte(requestPrefix))
	if !hasPrefix {
		return Report{}, false
	}
	decoder := signaling.NewDecoder(fields)
	return Report{decoder.ReadUint64(), decoder.ReadUint32()}, decoder.IsValid()
}

// Status is a broker's reply. It describes the queue for the largest group of relays.
type Status struct {
	Key signaling.QueueKey
	// WaiterCount is how many clients the brokers list before a new session that arrives now, less the free slots and spares.
	WaiterCount uint32
	// HorizonCount is how many waiters the brokers need. If they have more, the last of those arrived HorizonAge ago.
	HorizonCount uint32
	HorizonAge   time.Duration
	// AdmissionRate is how many waiters get a slot in a second. HintRate is the higher rate from which hints are computed.
	AdmissionRate, HintRate float64
	// DeferredCount is the sum of all fronts' reports.
	DeferredCount uint32
	// IdleGroups have more free slots for new sessions than the brokers list waiters.
	IdleGroups signaling.GroupSet
	// UnheardCells are the other cells of which the broker reaches no node.
	UnheardCells cell.Set
}

// Marshal returns the body of the reply.
func (s Status) Marshal() []byte {
	output := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(s.Key[:], s.WaiterCount), s.HorizonCount)
	output = signaling.AppendDuration(output, s.HorizonAge)
	for _, rate := range [...]float64{s.AdmissionRate, s.HintRate} {
		output = binary.BigEndian.AppendUint32(output, uint32(min(max(math.Round(rate*rateScale), 1), math.MaxUint32)))
	}
	output = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(output, s.DeferredCount), uint16(s.IdleGroups))
	return binary.BigEndian.AppendUint32(output, uint32(s.UnheardCells))
}

// ParseStatus is the inverse of Status.Marshal, and returns positive rates. It ignores later fields.
func ParseStatus(body []byte) (status Status, _ error) {
	decoder := signaling.NewDecoder(body)
	decoder.ReadInto(status.Key[:])
	status.WaiterCount, status.HorizonCount, status.HorizonAge = decoder.ReadUint32(), decoder.ReadUint32(), decoder.ReadDuration()
	status.AdmissionRate, status.HintRate = float64(decoder.ReadUint32())/rateScale, float64(decoder.ReadUint32())/rateScale
	status.DeferredCount = decoder.ReadUint32()
	decoder.BeginOptionalFields()
	status.IdleGroups, status.UnheardCells = decoder.ReadGroupSet(), cell.Set(decoder.ReadUint32())
	if decoder.Require(min(status.AdmissionRate, status.HintRate) > 0); !decoder.IsValid() {
		return Status{}, errors.New("the broker's reply is not a queue status")
	}
	return status, nil
}
