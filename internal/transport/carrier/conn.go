// Package carrier defines what both hops of a carrier share: the SDP form
// of a descriptor, the datagram pipe, and its batches and queues.
// docs/protocol/carrier.md specifies them.
//
// The package is linked into the browser relay, so it uses no sockets.
package carrier

import (
	"errors"
	"time"
)

const (
	// MaxDatagramSize leaves room for a SACK in a browser's SCTP packet.
	MaxDatagramSize = 1136
	// MinDatagramSize is the size that a session can always fall back to. A native
	// peer sends it in an IPv4 packet of at most 1,000 bytes.
	MinDatagramSize = 904
	// MaxTokenSize bounds the match token, which is a relay's first WebSocket message.
	MaxTokenSize = 512
	// WebSocketPath follows a bridge's URL in the relay's WebSocket request.
	WebSocketPath = "/v1/carrier"
	// SilenceTimeout is how long client, relay and ingress keep a silent carrier. It covers a
	// session's resume window, since no replacement may be available within that.
	SilenceTimeout = 65 * time.Second
	// EvictionGrace is how long a stalled carrier has to recover once an offer needs its slot. It covers four ICE checks.
	EvictionGrace = 4 * time.Second
)

// ErrProtocol is wrapped by every error that a peer's invalid message causes.
var ErrProtocol = errors.New("hop protocol violation")

// Conn is an unreliable, unordered pipe for datagrams of 1 to MaxDatagramSize bytes.
type Conn interface {
	// ReadDatagrams blocks until it can return at least one datagram. The caller may
	// modify them, and they are valid until the next call. One goroutine at a time
	// may call it. It returns io.EOF after the peer has closed the pipe.
	ReadDatagrams() ([][]byte, error)
	// WriteDatagrams never blocks and does not retain datagrams. It drops what
	// exceeds a short queue, and fails only when the pipe has ended. It is safe for
	// concurrent use.
	WriteDatagrams(datagrams [][]byte) error
	// Close unblocks ReadDatagrams. It sends what is queued if that takes no waiting,
	// and may be called more than once.
	Close() error
}

// Throttler is a Conn with traffic of its own, which it can reduce.
type Throttler interface {
	// SetThrottled tells whether the uplink is too narrow for that traffic. It never blocks.
	SetThrottled(isThrottled bool)
}

// ClientConn is the client's end of the hop to a relay.
type ClientConn interface {
	Conn
	// Exiting is closed when the relay announces that it will stop soon.
	Exiting() <-chan struct{}
	// GetLastReceiveTime returns when the last packet of the relay arrived, a SACK
	// included. A live relay acknowledges a write within a round trip plus
	// MaxAcknowledgementDelay, even if its bridge is silent.
	GetLastReceiveTime() time.Time
	// GetRoundTrip returns the round trip to the relay, as ICE has measured it.
	GetRoundTrip() time.Duration
	// RequestRedial replaces any unfinished request. It never blocks.
	RequestRedial(request RedialRequest)
	// HopStates holds the newest state that its one reader has not seen.
	HopStates() <-chan HopState
}

// GetSetupTimeout bounds opening a data channel, and again a path's handshake. Either takes
// up to five round trips; the rest is for queues and retransmissions.
func GetSetupTimeout(roundTrip time.Duration) time.Duration {
	return min(max(8*time.Second, 10*roundTrip), MaxSetupTimeout)
}

// MaxSetupTimeout covers a round trip of over 4 s.
const MaxSetupTimeout = 45 * time.Second

// MaxAcknowledgementDelay is how long a relay's SCTP may delay a SACK.
const MaxAcknowledgementDelay = 200 * time.Millisecond

// RelayConn is the relay's end of the hop to a client.
type RelayConn interface {
	Conn
	// Err returns nil until the hop has ended. It consumes no datagram.
	Err() error
	// AnnounceExit sends one unreliable notice that closes the client's Exiting.
	AnnounceExit()
	// RedialRequests holds the client's newest request that its one reader has not seen.
	RedialRequests() <-chan RedialRequest
	// ReportHop reliably sends state if it has changed, and acknowledges the requests
	// that were read.
	ReportHop(state HopState)
}
