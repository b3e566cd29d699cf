package generation

import (
	"encoding/json"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

const (
	// ReportProtocol is dialed by each old generation at the newest, which answers every
	// Report with a Directive. Both are JSON.
	ReportProtocol = "pathfrost-generation/1"
	// UpgradeProtocol asks the newest generation for an upgrade. It sends an UpgradeResult in JSON.
	UpgradeProtocol = "pathfrost-upgrade/1"
)

// Usage is what one or more generations hold.
type Usage struct {
	ProcessCount, OverloadedCount                      int64
	SessionCount, StreamCount, CarrierCount, PathCount int64
	MemoryBytes, BufferBytes, SpoolBytes               int64
}

// Add returns the sum of u and other.
func (u Usage) Add(other Usage) Usage {
	return Usage{
		u.ProcessCount + other.ProcessCount, u.OverloadedCount + other.OverloadedCount,
		u.SessionCount + other.SessionCount, u.StreamCount + other.StreamCount, u.CarrierCount + other.CarrierCount, u.PathCount + other.PathCount,
		u.MemoryBytes + other.MemoryBytes, u.BufferBytes + other.BufferBytes, u.SpoolBytes + other.SpoolBytes,
	}
}

// Report is an old generation's message.
type Report struct {
	Usage           Usage
	ManifestVersion uint64
	// Increases have not been reported before, to any generation.
	Increases []CounterIncrease
	// Reclaimable and ConfirmedMatches are passed on to the brokers.
	Reclaimable      feedback.Reclaimable
	ConfirmedMatches []signaling.MatchID
	// AcceptsRevocationProof means that the sender stops serving on Directive.RevocationProof.
	AcceptsRevocationProof bool
}

// CounterIncrease is the growth of one Prometheus counter.
type CounterIncrease struct {
	Name   string
	Labels map[string]string
	Value  float64
}

// Directive is the newest generation's reply.
type Directive struct {
	// OtherUsage is the sum over all generations but the receiver.
	OtherUsage Usage
	// Manifest is set if it is newer than the Report's.
	Manifest []byte `json:",omitempty"`
	// RevocationProof is set while the node is revoked.
	RevocationProof []byte `json:",omitempty"`
	// Revocations has the signed revocation records, which may name this node or others.
	Revocations []byte `json:",omitempty"`
	// Settings, in the first Directive of a link, holds the sender's bridge.SharedSettings.
	Settings json.RawMessage `json:",omitempty"`
	// DrainDeadline is set once the whole node stops, or is revoked while the Report lacks AcceptsRevocationProof.
	DrainDeadline *time.Time `json:",omitempty"`
	// ScarceGroups and Reclaims come from the brokers.
	ScarceGroups signaling.GroupSet
	Reclaims     []feedback.Reclaim
	// LacksBrokerLink means that the sender has not reported to any broker recently.
	LacksBrokerLink bool `json:",omitempty"`
}

// UpgradeResult has the new process's PID, or why there is none.
type UpgradeResult struct {
	PID   int
	Error string
}
