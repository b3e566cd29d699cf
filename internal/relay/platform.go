package relay

import (
	"context"
	"fmt"
	"net/netip"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Platform is the network stack under the core: pion and net/http natively, the
// browser's in a page. Each context bounds only its own call.
type Platform interface {
	// NewAnswer gathers the local candidates, and then starts connectivity checks
	// towards the candidates that options.FilterOffer returns.
	NewAnswer(ctx context.Context, offer nat.Descriptor, options AnswerOptions) (Answer, error)
	// DialBridge opens the WebSocket to a bridge of the signed directory.
	DialBridge(ctx context.Context, bridge directory.Endpoint) (BridgeConn, error)
	// PostToProbe returns the body of a successful response from a NAT prober.
	// Any other response is a StatusError.
	PostToProbe(ctx context.Context, probe directory.Endpoint, path string, body []byte) ([]byte, error)
}

// AnswerOptions are the parameters of Platform.NewAnswer.
type AnswerOptions struct {
	// IsMeasurement is set for a prober's offer. No client waits for that answer, so
	// earlier failures must not shorten its gathering.
	IsMeasurement bool
	// FilterOffer returns the offer without the candidates that a relay with the
	// descriptor local must not send to.
	FilterOffer func(local nat.Descriptor) nat.Descriptor
}

// Answer is the relay's end of one peer connection.
type Answer interface {
	Descriptor() nat.Descriptor
	// SendGuess checks one more address, unless it returns false because ICE has
	// connected or ended.
	SendGuess(address netip.AddrPort) bool
	// IsReachable reports whether ICE has connected.
	IsReachable() bool
	// IsStalled reports whether the client has been silent for so long that an offer may evict its carrier.
	IsStalled() bool
	// Connect waits until the data channel is open.
	Connect(ctx context.Context) (carrier.RelayConn, error)
	// Close ends the peer connection and its data channel.
	Close() error
}

// BridgeConn is the WebSocket to a bridge.
type BridgeConn interface {
	carrier.Conn
	// WriteToken sends the match token, before any datagram.
	WriteToken(token []byte) error
}

// StatusError is an HTTP status other than 200.
type StatusError int

// Error implements error.
func (e StatusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }
