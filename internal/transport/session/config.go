package session

import "cmp"

// Config configures one endpoint of a session. Callbacks run on their own
// goroutines with no lock held, and may call any method of the package.
type Config struct {
	// IsClient selects the endpoint that opens streams.
	IsClient bool
	// HandleStream is called on a new goroutine, once for each stream that the
	// client opens. It must call Accept or Reject, and finally Close or Reset.
	// If it is nil, streams are rejected with CodeDenied.
	HandleStream func(*Stream)
	// HandleControl receives the peer's control messages, in order and one at
	// a time. It owns the slice.
	HandleControl func(message []byte)
	// OnChange is called after a path is added, closed or changes state, after
	// Stats.Bulk, Stats.Interactive or the presence of streams changes, and
	// when the session ends. Calls are sequential and coalesced.
	OnChange func()
	// Metered disables the duplication of interactive frames. Setting it on
	// one endpoint applies it to both directions.
	Metered bool
	// Limits bounds the resources of this session.
	Limits Limits
	// Budget bounds the buffers of all sessions that share it. If it is nil,
	// only Limits applies.
	Budget *MemoryBudget
}

// Limits bounds one session. A zero field selects its default.
type Limits struct {
	// MaxStreams is the number of concurrent streams. The default is 1,024.
	MaxStreams int
	// MaxPaths is the number of concurrent paths. The default is 32.
	MaxPaths int
	// StreamBufferBytes bounds one stream's buffer in each direction. The
	// default is 16 MiB; the minimum is InitialWindow.
	StreamBufferBytes int
	// SessionBufferBytes bounds, in each direction, the sum of what streams
	// buffer beyond InitialWindow. The default is 32 MiB.
	SessionBufferBytes int
}

const (
	// A browser opens a few hundred connections at most.
	defaultMaxStreams = 1024
	// Four matches with four carriers each, twice over during replacement.
	defaultMaxPaths = 32
	// Twice the bandwidth-delay product of 100 Mbit/s at 500 ms, rounded up.
	defaultStreamBufferBytes  = 16 << 20
	defaultSessionBufferBytes = 2 * defaultStreamBufferBytes
)

func (l Limits) withDefaults() Limits {
	return Limits{
		MaxStreams:         cmp.Or(l.MaxStreams, defaultMaxStreams),
		MaxPaths:           cmp.Or(l.MaxPaths, defaultMaxPaths),
		StreamBufferBytes:  max(cmp.Or(l.StreamBufferBytes, defaultStreamBufferBytes), InitialWindow),
		SessionBufferBytes: cmp.Or(l.SessionBufferBytes, defaultSessionBufferBytes),
	}
}

// PathOptions describes a path to the scheduler.
type PathOptions struct {
	// Group is equal for paths that share a relay (the carriers of one match),
	// which share its bandwidth and fail together. Zero means no group.
	Group uint64
}
