package session

import "time"

// Stats is a snapshot of a session. Rates are in bytes per second, averaged
// over about one second.
type Stats struct {
	// Paths lists the open paths in the order in which they were added.
	Paths []PathStats
	// StreamCount is the number of streams that are not yet complete.
	StreamCount int
	// BufferedBytes is the memory of the streams, as charged to Config.Budget.
	BufferedBytes int64
	// NeedsPath is true if every path is suspect or retiring, or there is
	// none. The client should start a rendezvous at once.
	NeedsPath bool
	// ResumeTimeLeft is the time until the session breaks, or zero while it
	// has a verified path that is not suspect.
	ResumeTimeLeft time.Duration
	// IdleDuration is the time since stream data was last sent or received.
	IdleDuration time.Duration
	// Bulk is true while either endpoint has more data than the paths take, so
	// that more capacity would raise throughput. A paced stream or a slow
	// reader does not set it. It holds for 1.5 s after the last report of a
	// backlog. BulkDuration is the time from the first such report to the last.
	Bulk         bool
	BulkDuration time.Duration
	// Interactive is true while a stream exchanges small messages. During a
	// bulk transfer the scheduler then keeps one path free of bulk data.
	Interactive bool
	// SendRate and ReceiveRate are the sums over the open paths.
	SendRate, ReceiveRate float64
	Counters
}

// Counters are totals over the lifetime of a session.
type Counters struct {
	// PayloadBytesSent and PayloadBytesReceived count each stream byte once.
	PayloadBytesSent, PayloadBytesReceived uint64
	// FrameBytesSent and FrameBytesReceived count all bytes on all paths,
	// excluding the overhead of TLS and the carrier.
	FrameBytesSent, FrameBytesReceived uint64
	// ReinjectedBytes were sent again because their path was late or closed.
	ReinjectedBytes uint64
	// DuplicatedBytes were sent on a second path to reduce latency.
	DuplicatedBytes uint64
}

// PathStats is a snapshot of one path.
type PathStats struct {
	Path  *Path
	Group uint64
	Age   time.Duration
	// Verified is true once a full-size probe has passed in each direction.
	Verified bool
	// Suspect is true while the path is silent although a reply is overdue.
	// A lossy path can be suspect for about 3 s and then recover.
	Suspect         bool
	SuspectDuration time.Duration
	// Retiring is true after either endpoint called Retire.
	Retiring bool
	// RTT is smoothed and includes queueing. Both are zero until Verified.
	RTT, MinRTT time.Duration
	// SendRate counts acknowledged bytes and ReceiveRate received bytes.
	SendRate, ReceiveRate    float64
	BytesSent, BytesReceived uint64
	// GapShare is the recent fraction of time in which a download paused. A relay
	// at its bandwidth limit delivers evenly, whereas a carrier that is limited
	// by loss delivers one burst per round trip.
	GapShare float64
	// BytesInFlight is the number of unacknowledged bytes.
	BytesInFlight int
}

// IsHealthy reports whether the path is verified, and neither suspect nor
// retiring.
func (p PathStats) IsHealthy() bool { return p.Verified && !p.Suspect && !p.Retiring }
