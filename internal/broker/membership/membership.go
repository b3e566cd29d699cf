// Package membership is one broker node's view of the others: which are live, how their
// clocks relate to its own, and which node coordinates an offer. It is a pure state machine.
//
// Each node votes, for every offer, for the eligible node that ranks highest by rendezvous
// hash. Heartbeats carry the votes with their ages, and a vote is believed for LeaseDuration.
// Two majorities share a voter, so a node whose majority is older than LeaseDuration knows
// that no other node has had one since.
//
// A peer whose heartbeats are late but still arrive keeps this node's vote. Otherwise a
// shortage of CPU would restart every tenure, and refusals would stop being final.
package membership

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/splitmix"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// HeartbeatInterval bounds the age of what a node knows of a peer.
	HeartbeatInterval = 50 * time.Millisecond
	// LeaseDuration is how old the last heartbeat that a peer echoed may be. It
	// allows a round trip between continents, and ends a forward to a paused node.
	LeaseDuration = 750 * time.Millisecond
	// MaxEchoAge is how old that heartbeat may be in a live peer. No node may assign an offer
	// with a shorter tenure than this, so such a peer's votes still prove a refusal.
	MaxEchoAge = 2 * LeaseDuration
	// MaxNodeCount bounds the brokers of one deployment.
	MaxNodeCount = 254
)

// Node is a broker in the manifest, this one included.
type Node struct {
	Name string
	// Index is the node's position in Membership.ListNodes.
	Index int
	// IsLive means that the node is a peer that keeps echoing newer heartbeats, which
	// shows that both directions work.
	IsLive bool

	nameHash uint64
	// vote is this node's opinion of the node.
	vote vote
	// echoedAt is when this node sent the last heartbeat that the peer echoed, and
	// progressAt when the first echo of it arrived.
	echoedAt, progressAt, lostAt timing.Instant
	// lastHeartbeat is the peer's clock in its last heartbeat, for the echo.
	lastHeartbeat Timestamp
	backlog       backlog
	// votes are the peer's opinions, by node index. They are empty unless it has this node's list.
	votes []vote
}

// vote says whether a node may coordinate offers, and since when without a break.
type vote struct {
	isEligible bool
	since      timing.Instant
}

func (v *vote) update(isEligible bool, now timing.Instant) {
	if isEligible != v.isEligible {
		*v = vote{isEligible, now}
	}
}

// Membership is not safe for concurrent use.
type Membership struct {
	boot BootID
	self *Node
	// nodes is sorted by name, and listDigest identifies it.
	nodes      []*Node
	listDigest uint64
	ownVotes   []vote
	clocks     timing.ExpiringMap[BootID, clockOffset]
}

// New returns the view of a node that knows only itself.
func New(name string, boot BootID) *Membership {
	m := &Membership{boot: boot, clocks: timing.NewExpiringMap[BootID, clockOffset](clockTTL, maxKnownClocks)}
	m.self = &Node{Name: name, nameHash: hashName(name), vote: vote{isEligible: true}}
	m.SetNodes(nil, 0)
	return m
}

func hashName(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // A hash.Hash never fails.
	return hash.Sum64()
}

// SetNodes sets the brokers in the manifest, and reports whether they have changed. In
// that case every vote starts anew, and no peer is live until its next heartbeat.
func (m *Membership) SetNodes(names []string, now timing.Instant) bool {
	names = slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(names), m.self.Name))))
	if slices.EqualFunc(names, m.nodes, func(name string, node *Node) bool { return name == node.Name }) {
		return false
	}
	m.nodes, m.listDigest = nil, 0
	for index, name := range names {
		node := m.self
		if name != node.Name {
			node = &Node{Name: name, nameHash: hashName(name), lostAt: now - 1}
		}
		node.Index, node.vote.since = index, now
		m.nodes, m.listDigest = append(m.nodes, node), splitmix.MixBits(m.listDigest^node.nameHash)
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

// StartDrain makes this node ineligible as a coordinator, for good.
func (m *Membership) StartDrain(now timing.Instant) { m.self.vote.update(false, now) }

// IsExpired reports whether the peer is live but must be marked as lost.
func (n *Node) IsExpired(now timing.Instant) bool {
	return n.IsLive && (now.Sub(n.progressAt) >= LeaseDuration || now.Sub(n.echoedAt) >= MaxEchoAge)
}

// MarkLost ends a peer's liveness until it echoes a later heartbeat.
func (n *Node) MarkLost(now timing.Instant) {
	n.IsLive, n.lostAt, n.votes = false, now, n.votes[:0]
	n.vote.update(false, now)
}

func (n *Node) getWeight(tag signaling.OfferTag) uint64 {
	return splitmix.MixBits(uint64(tag) ^ n.nameHash)
}

// FindCoordinator returns the node that this one votes for, or itself if none is eligible.
func (m *Membership) FindCoordinator(tag signaling.OfferTag) *Node {
	coordinator, highest := m.self, uint64(0)
	for _, node := range m.nodes {
		if weight := node.getWeight(tag); node.vote.isEligible && weight >= highest {
			coordinator, highest = node, weight
		}
	}
	return coordinator
}

// GetTenure returns for how long a majority that includes this node has voted for it as
// the coordinator of tag. It reports false if none does.
func (m *Membership) GetTenure(tag signaling.OfferTag, now timing.Instant) (time.Duration, bool) {
	return m.getTenure(tag, now, LeaseDuration)
}

// getTenure believes the votes of the peers whose echo is younger than maxEchoAge.
func (m *Membership) getTenure(tag signaling.OfferTag, now timing.Instant, maxEchoAge time.Duration) (time.Duration, bool) {
	ownStart, isElected := m.getVoteStart(m.listOwnVotes(), tag)
	if !isElected {
		return 0, false
	}
	starts := append(make([]timing.Instant, 0, 8), ownStart)
	for _, peer := range m.nodes {
		if len(peer.votes) == 0 || peer.IsExpired(now) || now.Sub(peer.echoedAt) >= maxEchoAge {
			continue
		}
		if start, isElected := m.getVoteStart(peer.votes, tag); isElected {
			starts = append(starts, start)
		}
	}
	if len(starts) <= len(m.nodes)/2 {
		return 0, false
	}
	slices.Sort(starts)
	return now.Sub(max(ownStart, starts[len(m.nodes)/2])), true
}

// GetExclusiveDuration returns for how long no other node can have had a tenure of tag
// beyond MaxEchoAge. It is 0 unless a majority of live nodes votes for this one.
func (m *Membership) GetExclusiveDuration(tag signaling.OfferTag, now timing.Instant) time.Duration {
	tenure, _ := m.getTenure(tag, now, MaxEchoAge)
	if len(m.nodes) > 1 {
		tenure -= LeaseDuration // The previous coordinator believed its last votes for this long.
	}
	return max(tenure, 0)
}

// getVoteStart reports whether one voter's votes elect this node for tag, and since when.
func (m *Membership) getVoteStart(votes []vote, tag signaling.OfferTag) (start timing.Instant, isElected bool) {
	ownWeight := m.self.getWeight(tag)
	for index, node := range m.nodes {
		if node != m.self && node.getWeight(tag) < ownWeight {
			continue
		}
		if votes[index].isEligible != (node == m.self) {
			return 0, false
		}
		start = max(start, votes[index].since)
	}
	return start, true
}

func (m *Membership) listOwnVotes() []vote {
	m.ownVotes = m.ownVotes[:0]
	for _, node := range m.nodes {
		m.ownVotes = append(m.ownVotes, node.vote)
	}
	return m.ownVotes
}

// GetStableDuration returns for how long no vote has changed, here or on a live peer. A peer
// whose heartbeats are overdue counts as a change.
func (m *Membership) GetStableDuration(now timing.Instant) time.Duration {
	var lastChange timing.Instant
	for _, node := range m.nodes {
		if lastChange = max(lastChange, node.vote.since); node.IsLive && now.Sub(node.echoedAt) >= LeaseDuration {
			return 0
		}
		for _, peerVote := range node.votes {
			lastChange = max(lastChange, peerVote.since)
		}
	}
	return now.Sub(lastChange)
}

// FindPreferredNode returns the one of names that coordinates tag while all are eligible.
func FindPreferredNode(names []string, tag signaling.OfferTag) string {
	getWeight := func(name string) uint64 { return (&Node{nameHash: hashName(name)}).getWeight(tag) }
	return slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(getWeight(a), getWeight(b)) })
}
