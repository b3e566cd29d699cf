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
	// ExitMessage is the string message on the data channel with which a relay announces its exit.
	ExitMessage = "exit"
	// WebSocketPath follows a bridge's URL in the relay's WebSocket request.
	WebSocketPath = "/v1/carrier"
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

// ClientConn is the client's end of the hop to a relay.
type ClientConn interface {
	Conn
	// Exiting is closed when the relay announces that it will stop soon.
	Exiting() <-chan struct{}
	// GetLastReceiveTime returns when the last packet of the relay arrived, a SACK
	// included. A live relay acknowledges a write within a round trip plus
	// MaxAcknowledgementDelay, even if its bridge is silent.
	GetLastReceiveTime() time.Time
}

// MaxAcknowledgementDelay is how long a relay's SCTP may delay a SACK.
const MaxAcknowledgementDelay = 200 * time.Millisecond

// RelayConn is the relay's end of the hop to a client.
type RelayConn interface {
	Conn
	// AnnounceExit sends one unreliable notice that closes the client's Exiting.
	AnnounceExit()
}
