// Package membership is one broker node's view of the others: which are live, and how their
// clocks relate to its own. It is a pure state machine. Nodes need not agree: liveness only
// selects the peers that a node asks for slots.
package membership

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
)

const (
	// HeartbeatInterval bounds the age of what a node knows of a peer.
	HeartbeatInterval = 125 * time.Millisecond
	// PeerTimeout is how long a live peer may take to echo a newer heartbeat. It allows
	// a round trip between continents.
	PeerTimeout = 750 * time.Millisecond
	// maxEchoAge is how old that heartbeat may be, so that a node which is short of CPU
	// stays in the pool.
	maxEchoAge = 2 * PeerTimeout
)

// Node is a broker in the manifest, this one included.
type Node struct {
	Name string
	// Index is the node's position in Membership.ListNodes.
	Index int
	// IsLive means that the node is a peer that keeps echoing newer heartbeats, which
	// shows that both directions work.
	IsLive bool

	// echoedAt is when this node sent the last heartbeat that the peer echoed, and
	// progressAt when the first echo of it arrived.
	echoedAt, progressAt, lostAt timing.Instant
	// lastHeartbeat is the peer's clock in its last heartbeat, for the echo.
	lastHeartbeat Timestamp
}

// Membership is not safe for concurrent use.
type Membership struct {
	boot BootID
	self *Node
	// nodes is sorted by name.
	nodes  []*Node
	clocks timing.ExpiringMap[BootID, clockOffset]
}

// New returns the view of a node that knows only itself.
func New(name string, boot BootID) *Membership {
	m := &Membership{boot: boot, clocks: timing.NewExpiringMap[BootID, clockOffset](clockTTL, maxKnownClocks)}
	m.self = &Node{Name: name}
	m.SetNodes(nil, 0)
	return m
}

// SetNodes sets the brokers in the manifest, and reports whether they have changed. In
// that case no peer is live until its next heartbeat.
func (m *Membership) SetNodes(names []string, now timing.Instant) bool {
	names = slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(names), m.self.Name))))
	if slices.EqualFunc(names, m.nodes, func(name string, node *Node) bool { return name == node.Name }) {
		return false
	}
	m.nodes = nil
	for index, name := range names {
		node := m.self
		if name != node.Name {
			node = &Node{Name: name, lostAt: now - 1}
		}
		node.Index, m.nodes = index, append(m.nodes, node)
	}
	return true
}

// ListNodes returns every node. The caller must not change the slice.
func (m *Membership) ListNodes() []*Node { return m.nodes }

// GetSelf returns this node.
func (m *Membership) GetSelf() *Node { return m.self }

// FindPeer returns the other node with the given name, or nil.
func (m *Membership) FindPeer(name string) *Node {
	if index := slices.IndexFunc(m.nodes, func(node *Node) bool { return node.Name == name && node != m.self }); index >= 0 {
		return m.nodes[index]
	}
	return nil
}

// CountLivePeers returns the number of nodes whose IsLive is set.
func (m *Membership) CountLivePeers() (count int) {
	for _, node := range m.nodes {
		if node.IsLive {
			count++
		}
	}
	return count
}

// IsExpired reports whether the peer is live but must be marked as lost.
func (n *Node) IsExpired(now timing.Instant) bool {
	return n.IsLive && (now.Sub(n.progressAt) >= PeerTimeout || now.Sub(n.echoedAt) >= maxEchoAge)
}

// MarkLost ends a peer's liveness until it echoes a later heartbeat.
func (n *Node) MarkLost(now timing.Instant) {
	n.IsLive, n.lostAt = false, now
}
