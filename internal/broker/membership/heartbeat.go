package membership

import (
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
)

// Heartbeat carries the sender's clock, and echoes the last clock reading that it got from
// the receiver.
type Heartbeat struct{ SentAt, Echo Timestamp }

// MakeHeartbeat returns the next heartbeat for peer.
func (m *Membership) MakeHeartbeat(peer *Node, now timing.Instant) Heartbeat {
	return Heartbeat{m.GetTimestamp(now), peer.lastHeartbeat}
}

// IsFromNewProcess reports whether heartbeat is the first of a run of the peer. The caller
// then marks the peer as lost before it applies the heartbeat.
func (n *Node) IsFromNewProcess(heartbeat *Heartbeat) bool {
	return n.lastHeartbeat.Boot != heartbeat.SentAt.Boot
}

// ApplyHeartbeat may make peer live.
func (m *Membership) ApplyHeartbeat(peer *Node, heartbeat *Heartbeat, now timing.Instant) {
	peer.lastHeartbeat = heartbeat.SentAt
	if heartbeat.Echo.Boot != m.boot {
		return
	}
	m.observeClock(heartbeat.SentAt, heartbeat.Echo.At, now)
	if heartbeat.Echo.At < peer.lostAt || (!peer.IsLive && now.Sub(heartbeat.Echo.At) >= PeerTimeout) {
		return
	}
	if !peer.IsLive || heartbeat.Echo.At > peer.echoedAt {
		peer.progressAt = now
	}
	peer.IsLive, peer.echoedAt = true, heartbeat.Echo.At
}

// reservedSize zeros end an encoded Heartbeat. Fields follow it, so they can go only with the link's version.
const reservedSize = 10

// AppendTo appends the encoding that ReadHeartbeat reads.
func (h *Heartbeat) AppendTo(output []byte) []byte {
	return append(h.Echo.AppendTo(h.SentAt.AppendTo(output)), make([]byte, reservedSize)...)
}

// ReadHeartbeat is the inverse of Heartbeat.AppendTo.
func ReadHeartbeat(d *signaling.Decoder) Heartbeat {
	heartbeat := Heartbeat{ReadTimestamp(d), ReadTimestamp(d)}
	d.ReadInto(make([]byte, reservedSize))
	return heartbeat
}
