package history

import "time"

// Stream is one application connection, observed at both ends.
type Stream struct {
	ID     uint64
	Client string
	// Label names the workload that opened the stream.
	Label string
	// Opened is zero if the proxy never accepted the connection.
	Start, Opened, End time.Time
	// Up is the direction from the application to the origin.
	Up, Down Flow
	// Messages holds the round trips of a chat stream.
	Messages []Message
}

// IsComplete reports whether every byte arrived intact in both directions.
func (s *Stream) IsComplete() bool {
	return !s.Opened.IsZero() && s.Up.IsComplete() && s.Down.IsComplete()
}

// IsBroken reports whether an opened stream ended early, other than by cancellation.
func (s *Stream) IsBroken() bool {
	hasOriginSeenFailure := s.Up.Ending == Reset || (s.Up.Ending == CleanEOF && !s.Up.IsComplete())
	return !s.Opened.IsZero() && !s.IsComplete() && (s.Down.Ending != Cancelled || hasOriginSeenFailure)
}

// GetLastProgress returns the time of the last delivery in either direction, or
// Start if there was none.
func (s *Stream) GetLastProgress() time.Time {
	last := s.Start
	for _, deliveries := range [][]Delivery{s.Up.Deliveries, s.Down.Deliveries} {
		if count := len(deliveries); count > 0 && deliveries[count-1].Time.After(last) {
			last = deliveries[count-1].Time
		}
	}
	return last
}

// Ending is how the receiver of a flow saw it end.
type Ending uint8

// The endings of a flow.
const (
	// Cancelled means that the observer stopped first.
	Cancelled Ending = iota
	// CleanEOF means that the receiver read an end of file.
	CleanEOF
	// Reset means that the receiver read an error.
	Reset
	// Mismatched means that the receiver read a wrong byte and stopped.
	Mismatched
)

// Flow is one direction of a stream.
type Flow struct {
	// Size is what the sender had to send. ReceivedBytes counts verified bytes.
	Size, ReceivedBytes int64
	Ending              Ending
	// Displacement is set when Ending is Mismatched and the wrong bytes belong
	// elsewhere in the flow: positive if bytes were skipped, negative if repeated.
	Displacement int64
	// LongestWait is the longest time that bytes were pending and none arrived.
	LongestWait time.Duration
	Deliveries  []Delivery
}

// IsComplete reports whether every byte arrived and nothing else did.
func (f *Flow) IsComplete() bool { return f.ReceivedBytes == f.Size && f.Ending != Mismatched }

// Delivery is the arrival of verified bytes at the receiving application.
type Delivery struct {
	Time      time.Time
	ByteCount int64
}

// Message is one chat round trip. Replied is zero if no reply arrived.
type Message struct{ Sent, Replied time.Time }
