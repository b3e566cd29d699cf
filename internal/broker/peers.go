package broker

import (
	"bufio"
	"context"
	"encoding/binary"
	"hash/fnv"
	"io"
	"net"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// peerProtocol is the link on which one broker sends to another. Each pair
	// has one link in each direction.
	peerProtocol = "pathfrost-broker/1"
	// heartbeatInterval bounds the age of a peer's slot counts.
	heartbeatInterval = 50 * time.Millisecond
	// peerTimeout is how old the last heartbeat that a peer echoed may be. It
	// allows a round trip between continents, and ends a forward to a paused node.
	peerTimeout = 750 * time.Millisecond
	// linkTimeout closes a silent link, so that a new one is not held up by TCP's
	// backoff, and a node that was paused discards what sat in its socket.
	linkTimeout = 2 * time.Second
	// redialDelay bounds how long a restarted node stays out of the pool.
	redialDelay = 100 * time.Millisecond
	// maxOutboundSize bounds the unsent messages to one peer: about 30,000 offers.
	maxOutboundSize = 8 << 20
	// linkReadSize bounds the messages that are handled under one lock.
	linkReadSize = 32 << 10
)

// nodeStatus is what a heartbeat says of its sender.
type nodeStatus struct {
	isDraining bool
	// hasLostPeer means that it has recently moved offers away from their home.
	hasLostPeer bool
	hasRelays   bool
	// onlySite is the site of all its held and just consumed polls, or 0.
	onlySite uint32
	supply   supply
}

// peer is another broker node. Broker.mutex guards it.
type peer struct {
	name     string
	nameHash uint64
	// link is nil unless this node's link to the peer is open.
	link     *outboundLink
	outbound []byte
	// isLive means that the peer echoed a heartbeat within peerTimeout, which
	// shows that both directions work.
	isLive bool
	// echoedAt is when this node sent the last heartbeat that the peer echoed.
	echoedAt instant
	lostAt   instant
	// hasLostThisNode is what the peer's last heartbeat said of this node.
	hasLostThisNode bool
	// lastHeartbeat is the peer's clock in its last heartbeat, for the echo.
	lastHeartbeat timestamp
	// status is lowered by each claim; reportedSlots is not.
	status        nodeStatus
	reportedSlots availableSlots
}

// availableSlots is the part of a supply that a waiting offer depends on.
type availableSlots [nat.ClassCount]struct{ free, returning int }

func (s *supply) listAvailableSlots() (slots availableSlots) {
	for class := range s {
		slots[class].free, slots[class].returning = s[class].freeSlots[rankNormal], s[class].returningSlots
	}
	return slots
}

type outboundLink struct {
	conn net.Conn
	// wake has capacity 1 and tells the writer that peer.outbound is not empty.
	wake chan struct{}
}

func hashName(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // A hash.Hash never fails.
	return hash.Sum64()
}

// getHomeWeight is the rendezvous hash of an offer and a node.
func getHomeWeight(id signaling.OfferID, nameHash uint64) uint64 {
	return mixBits(binary.BigEndian.Uint64(id[8:]) ^ nameHash)
}

// findHome returns the live node with the highest weight for id; nil is this node.
func (b *Broker) findHome(id signaling.OfferID) (home *peer) {
	var highest uint64
	if !b.isDraining.Load() {
		highest = getHomeWeight(id, b.nameHash)
	}
	for _, peer := range b.peers {
		if weight := getHomeWeight(id, peer.nameHash); peer.isLive && !peer.status.isDraining && weight > highest {
			home, highest = peer, weight
		}
	}
	return home
}

// isRecentlyLost reports whether p has recently stopped being live, or is overdue.
func (b *Broker) isRecentlyLost(p *peer) bool {
	return (p.lostAt != 0 && b.now-p.lostAt < offerTimeout) || (p.isLive && b.now-p.echoedAt > peerTimeout)
}

func (b *Broker) hasMissingPeer() bool { return b.countLivePeers() < b.getKeys().brokerCount-1 }

func (b *Broker) hasLostPeer() bool { return slices.ContainsFunc(b.peers, b.isRecentlyLost) }

// mayBeReplaced reports whether other nodes may have taken over this node's offers:
// a peer says that it lost this node, or this node has just lost every peer.
func (b *Broker) mayBeReplaced() bool {
	return slices.ContainsFunc(b.peers, func(p *peer) bool { return p.isLive && p.hasLostThisNode }) ||
		(b.hasLostPeer() && !slices.ContainsFunc(b.peers, func(p *peer) bool { return p.isLive && !b.isRecentlyLost(p) }))
}

// isMembershipStable reports whether every offer in progress has had only one home.
func (b *Broker) isMembershipStable() bool {
	return !b.hasLostPeer() && !slices.ContainsFunc(b.peers, func(p *peer) bool { return p.isLive && p.status.hasLostPeer })
}

// isClusterWhole reports whether every node has had the same view of the homes for
// as long as a relay posts an answer. Half of peerTimeout ends it here before a peer
// can have lost this node.
func (b *Broker) isClusterWhole() bool {
	return !b.hasMissingPeer() && (b.unstableAt == 0 || b.now-b.unstableAt > answerMemory) &&
		b.isMembershipStable() && !slices.ContainsFunc(b.peers, func(p *peer) bool { return p.isLive && b.now-p.echoedAt > peerTimeout/2 })
}

func (b *Broker) getPeer(name string) *peer {
	index := slices.IndexFunc(b.peers, func(p *peer) bool { return p.name == name })
	if index < 0 {
		index, b.peers = len(b.peers), append(b.peers, &peer{name: name, nameHash: hashName(name)})
	}
	return b.peers[index]
}

// losePeer moves on everything that waits for a reply from p.
func (b *Broker) losePeer(p *peer) {
	if !p.isLive {
		return
	}
	p.isLive, p.lostAt, b.hasSupplyChanged, b.isStatusUrgent = false, b.now, true, true
	b.logger.Warn("broker peer is unreachable", "node", p.name)
	b.admission.startFailover(b.now)
	b.rerouteOffers(p)
	for _, held := range b.pollsAwaitingVerdict {
		if held.awaitedVerdictCount > 0 {
			b.completePoll(held) // Its relay posts the answer again at once.
		}
	}
	for key, o := range b.claims {
		if o.search.claimPeer == p {
			// The peer may have handed the offer out, and that relay may still answer.
			o.refuseAfter = b.now + answerTimeout
			b.applyClaimResult(claimResultMessage{key: key})
		}
	}
}

func (b *Broker) applyHeartbeat(p *peer, heartbeat *heartbeatMessage) {
	isNewClock := p.lastHeartbeat.boot != heartbeat.sentAt.boot
	if isNewClock {
		b.losePeer(p)
	}
	// A denied claim brings a heartbeat. If that woke the waiting offers, they would claim again without end.
	b.hasSupplyChanged = b.hasSupplyChanged || heartbeat.status.supply.listAvailableSlots() != p.reportedSlots
	p.lastHeartbeat, p.status, p.hasLostThisNode = heartbeat.sentAt, heartbeat.status, heartbeat.hasLostReceiver
	p.reportedSlots = p.status.supply.listAvailableSlots()
	b.isStatusUrgent = b.isStatusUrgent || isNewClock
	if heartbeat.echo.boot != b.boot {
		return
	}
	p.echoedAt = heartbeat.echo.at
	b.observeClock(heartbeat.sentAt, heartbeat.echo.at)
	if !p.isLive && p.link != nil && b.now-p.echoedAt < peerTimeout {
		p.isLive, b.isStatusUrgent, b.hasSupplyChanged = true, true, true
		b.logger.Info("broker peer is reachable", "node", p.name)
	}
}

// send queues a message. It is dropped if the link is closed; a peer that does
// not keep up loses its link.
func (b *Broker) send(p *peer, m message) {
	if p.link == nil {
		return
	}
	if len(p.outbound) > maxOutboundSize {
		_ = p.link.conn.Close()
		return
	}
	start := len(p.outbound)
	p.outbound = m.appendTo(append(p.outbound, 0, 0))
	binary.BigEndian.PutUint16(p.outbound[start:], uint16(len(p.outbound)-start-2))
	if start == 0 {
		select {
		case p.link.wake <- struct{}{}:
		default:
		}
	}
}

func (b *Broker) broadcast(m message) {
	for _, peer := range b.peers {
		b.send(peer, m)
	}
}

// sendUrgentStatus sends a heartbeat if the peers' view would now mislead them.
func (b *Broker) sendUrgentStatus() {
	if !b.isStatusUrgent {
		return
	}
	b.isStatusUrgent = false
	if len(b.peers) == 0 {
		return
	}
	heartbeat := &heartbeatMessage{sentAt: timestamp{b.boot, b.now}, status: b.getStatus()}
	for _, peer := range b.peers {
		heartbeat.echo, heartbeat.hasLostReceiver = peer.lastHeartbeat, b.isRecentlyLost(peer)
		b.send(peer, heartbeat)
	}
}

// writeToPeer sends the messages for the named node on conn until either fails.
func (b *Broker) writeToPeer(ctx context.Context, name string, conn net.Conn) {
	link := &outboundLink{conn, make(chan struct{}, 1)}
	b.lock()
	p := b.getPeer(name)
	p.link, p.outbound, b.isStatusUrgent = link, nil, true
	b.unlock()
	defer func() {
		b.lock()
		defer b.unlock()
		p.link, p.outbound = nil, nil
		b.losePeer(p)
	}()
	var batch []byte
	for {
		select {
		case <-link.wake:
		case <-ctx.Done():
			return
		}
		b.mutex.Lock()
		batch, p.outbound = p.outbound, batch[:0]
		b.mutex.Unlock()
		if conn.SetWriteDeadline(time.Now().Add(linkTimeout)) != nil {
			return
		}
		if _, err := conn.Write(batch); err != nil {
			return
		}
	}
}

// readFromPeer handles the messages of the named node until conn fails or is
// silent. It then closes the other direction too, so that both nodes start anew.
func (b *Broker) readFromPeer(name string, conn net.Conn) {
	reader := bufio.NewReaderSize(conn, linkReadSize)
	var messages []message
	var err error
	for err == nil {
		deadline := time.Now().Add(linkTimeout)
		if err = conn.SetReadDeadline(deadline); err == nil {
			messages, err = readMessages(reader, messages)
		}
		if time.Now().After(deadline) {
			break
		}
		b.lock()
		p := b.getPeer(name)
		for _, m := range messages {
			m.apply(b, p)
		}
		b.unlock()
		clear(messages)
		messages = messages[:0]
	}
	b.lock()
	defer b.unlock()
	p := b.getPeer(name)
	if p.link != nil && b.now-p.echoedAt > peerTimeout {
		_ = p.link.conn.Close()
	}
	b.losePeer(p)
}

// readMessages blocks for one message, and adds those that are already buffered.
func readMessages(reader *bufio.Reader, messages []message) ([]message, error) {
	for len(messages) == 0 || reader.Buffered() >= 2 {
		header, err := reader.Peek(2)
		if err != nil {
			return messages, err
		}
		size := 2 + int(binary.BigEndian.Uint16(header))
		if len(messages) > 0 && reader.Buffered() < size {
			break
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(reader, frame); err != nil {
			return messages, err
		}
		parsed, err := parseMessage(frame[2:])
		if err != nil {
			return messages, err
		}
		if parsed != nil {
			messages = append(messages, parsed)
		}
	}
	return messages, nil
}

// peerConn closes the socket directly: closing TLS would write to a peer that may not read.
type peerConn struct{ *cluster.Conn }

func (c peerConn) Close() error { return c.NetConn().Close() }
