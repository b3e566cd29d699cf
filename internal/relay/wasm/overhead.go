//go:build js && wasm

package wasm

import (
	"fmt"
	"syscall/js"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	overheadCheckInterval = 2 * time.Second
	// messageOverheadBytes covers a message's DTLS and SCTP headers, a second fragment's, and two acknowledgements.
	messageOverheadBytes = 320
	// idleBytesPerCheck covers the handshakes, and the heartbeats and ICE checks of an honest peer.
	idleBytesPerCheck = 16 << 10
	// burstBytes covers the fragments of messages that never arrive whole.
	burstBytes = 256 << 10
)

var errExcessOverhead = fmt.Errorf("%w: the connection's traffic far exceeds its messages", carrier.ErrProtocol)

// limitOverhead ends a connection with traffic that the core never sees, and so cannot count towards
// the volunteer's limits: the browser echoes SCTP heartbeats, and drops messages on other streams.
func (p *peer) limitOverhead() {
	// earlierBytes are those of the connections before counted.
	var wireBytes, earlierBytes int64
	counted := p.connection
	for idleBytes := int64(burstBytes); backoff.Sleep(p.hop.closed, overheadCheckInterval) == nil; idleBytes += idleBytesPerCheck {
		// wireBytes is one interval old, so its messages have been delivered.
		if wireBytes > idleBytes+p.hop.explainedBytes.Load() {
			p.hop.setClosed(errExcessOverhead)
			return
		}
		if p.connection != counted {
			counted, earlierBytes = p.connection, wireBytes
		}
		if report, err := awaitCall(counted.lifetime, counted.value, "getStats"); err == nil {
			wireBytes = earlierBytes + sumWireBytes(report)
		}
	}
}

// sumWireBytes adds up both directions of the candidate pairs in an RTCStatsReport.
func sumWireBytes(report js.Value) (byteCount int64) {
	for _, pair := range listCandidatePairs(report) {
		for _, name := range []string{"bytesSent", "bytesReceived"} {
			if value := pair.Get(name); value.Truthy() {
				byteCount += int64(value.Float())
			}
		}
	}
	return byteCount
}
