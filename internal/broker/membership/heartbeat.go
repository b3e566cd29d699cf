package membership

import (
	"encoding/binary"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
)

// Heartbeat carries the sender's clock and votes, and echoes the last clock reading that it
// got from the receiver.
type Heartbeat struct {
	SentAt, Echo Timestamp
	// ListDigest identifies the list of nodes that Votes is indexed by.
	ListDigest uint64
	IsDraining bool
	Votes      []Vote
}

// Vote says whether the sender finds a node eligible as a coordinator, and for how long it has.
type Vote struct {
	IsEligible bool
	Age        time.Duration
}

// MakeHeartbeat returns the next heartbeat for peer.
func (m *Membership) MakeHeartbeat(peer *Node, now timing.Instant) Heartbeat {
	heartbeat := Heartbeat{m.GetTimestamp(now), peer.lastHeartbeat, m.listDigest, !m.self.vote.isEligible, make([]Vote, len(m.nodes))}
	for index, node := range m.nodes {
		heartbeat.Votes[index] = Vote{node.vote.isEligible, now.Sub(node.vote.since)}
	}
	return heartbeat
}

// IsFromNewProcess reports whether heartbeat is the first of a run of the peer. The caller
// then marks the peer as lost before it applies the heartbeat.
func (n *Node) IsFromNewProcess(heartbeat *Heartbeat) bool {
	return n.lastHeartbeat.Boot != heartbeat.SentAt.Boot
}

// ApplyHeartbeat may make peer live.
func (m *Membership) ApplyHeartbeat(peer *Node, heartbeat *Heartbeat, now timing.Instant) {
	if peer.IsFromNewProcess(heartbeat) {
		peer.backlog = backlog{}
	}
	peer.backlog.addHeartbeat(heartbeat.SentAt.At, now)
	if peer.lastHeartbeat = heartbeat.SentAt; heartbeat.Echo.Boot != m.boot {
		return
	}
	m.observeClock(heartbeat.SentAt, heartbeat.Echo.At, now)
	if heartbeat.Echo.At < peer.lostAt || (!peer.IsLive && now.Sub(heartbeat.Echo.At) >= LeaseDuration) {
		return
	}
	if !peer.IsLive || heartbeat.Echo.At > peer.echoedAt {
		peer.progressAt = now
	}
	peer.IsLive, peer.echoedAt, peer.votes = true, heartbeat.Echo.At, peer.votes[:0]
	peer.vote.update(!heartbeat.IsDraining, now)
	if heartbeat.ListDigest == m.listDigest && len(heartbeat.Votes) == len(m.nodes) {
		for _, received := range heartbeat.Votes {
			// The time in transit makes a vote look younger than it is, which is safe.
			peer.votes = append(peer.votes, vote{received.IsEligible, now.Add(-received.Age)})
		}
	}
}

// AppendTo appends the encoding that ReadHeartbeat reads.
func (h *Heartbeat) AppendTo(output []byte) []byte {
	output = binary.BigEndian.AppendUint64(h.Echo.AppendTo(h.SentAt.AppendTo(output)), h.ListDigest)
	return signaling.AppendList(signaling.AppendBool(output, h.IsDraining), h.Votes, func(v Vote, output []byte) []byte {
		return signaling.AppendDuration(signaling.AppendBool(output, v.IsEligible), v.Age)
	})
}

// ReadHeartbeat is the inverse of Heartbeat.AppendTo.
func ReadHeartbeat(d *signaling.Decoder) Heartbeat {
	return Heartbeat{
		ReadTimestamp(d), ReadTimestamp(d), d.ReadUint64(), d.ReadBool(),
		signaling.ReadList(d, MaxNodeCount, func(d *signaling.Decoder) Vote { return Vote{d.ReadBool(), d.ReadDuration()} }),
	}
}
