package brokerload

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// A broker can match a session of one generator with a relay of another. The session's generator then
// holds a mirror of the match, on a relay that has no other, and both send each other its changes.

const (
	// maxQueuedUpdates is several seconds of a mass loss. The executor waits beyond it, which shows as generator_lag.
	maxQueuedUpdates = 1 << 16
	// After maxUpdateDelay, an answer that no generator has announced counts as wrong.
	maxUpdateDelay  = 10 * time.Second
	shardRetryDelay = 50 * time.Millisecond
)

type updateKind uint8

const (
	// These come from the relay's generator.
	updateAssigned updateKind = iota
	updateLost
	updateCancelled
	// These come from the session's.
	updateConnected
	updateCarried
	// This comes from either, and is the last.
	updateReleased
)

// matchUpdate is one change of a match.
type matchUpdate struct {
	Kind  updateKind
	Match signaling.MatchID
	// IsSilent belongs to updateLost, and the fields after it to updateAssigned.
	IsSilent   bool
	ShardIndex int
	Offer      signaling.OfferID
	Token      token.Match
	RelayClass nat.Class
	AssignedAt time.Duration
	HasSlot    bool
}

// shardLink takes the updates for one other generator, in order.
type shardLink chan matchUpdate

// linkSessionShards listens for the other generators of sessions, and starts to dial them.
func (g *generator) linkSessionShards() error {
	addresses := g.options.SessionShardAddresses
	if len(addresses) < 2 || !g.hasSessions() {
		return nil
	}
	listener, err := net.Listen("tcp", addresses[g.options.ShardIndex])
	if err != nil {
		return fmt.Errorf("listen for the other shards of sessions: %w", err)
	}
	context.AfterFunc(g.ctx, func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go g.receiveUpdates(conn)
		}
	}()
	for index, address := range addresses {
		if index != g.options.ShardIndex {
			g.shardLinks[index] = make(shardLink, maxQueuedUpdates)
			go g.shardLinks[index].sendUpdates(g.ctx, address)
		}
	}
	return nil
}

// sendUpdates discards them after an error, which follows the end of the other generator's load.
func (l shardLink) sendUpdates(ctx context.Context, address string) {
	conn, err := net.Dial("tcp", address)
	for ; err != nil; conn, err = net.Dial("tcp", address) {
		if backoff.Sleep(ctx, shardRetryDelay) != nil {
			return
		}
	}
	defer conn.Close()
	output := bufio.NewWriter(conn)
	for encoder := gob.NewEncoder(output); ; {
		select {
		case update := <-l:
			if encoder.Encode(update) == nil && len(l) == 0 {
				_ = output.Flush()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (g *generator) receiveUpdates(conn net.Conn) {
	defer conn.Close()
	for decoder := gob.NewDecoder(conn); ; {
		var update matchUpdate
		if decoder.Decode(&update) != nil {
			return
		}
		g.executor.post(func() { g.applyUpdate(update) })
	}
}

// sendUpdate does nothing unless another generator has the other side of m.
func (g *generator) sendUpdate(m *match, update matchUpdate) {
	if update.Match = m.id; m.link != nil {
		select {
		case m.link <- update:
		case <-g.ctx.Done():
		}
	}
}

// waitForAssignment lets the updateAssigned of another generator's answer catch up with that. The executor must not call it.
func (g *generator) waitForAssignment(id signaling.OfferID, answer signaling.Answer) {
	isKnown := readAnnotation(answer.Descriptor).shardIndex == g.options.ShardIndex
	for deadline := g.getTime() + maxUpdateDelay; !isKnown && g.getTime() < deadline; {
		g.executor.call(func() {
			isKnown = slices.ContainsFunc(g.pendingOffers[id], func(m *match) bool { return m.id == answer.Match })
		})
		if !isKnown {
			time.Sleep(shardRetryDelay)
		}
	}
}

func (g *generator) applyUpdate(update matchUpdate) {
	m, isKnown := g.sharedMatches[update.Match]
	switch {
	case update.Kind == updateAssigned:
		m = &match{
			id: update.Match, token: update.Token, assignedAt: update.AssignedAt, hasSlot: update.HasSlot, link: g.shardLinks[update.ShardIndex],
			relay: &relay{class: update.RelayClass, isDead: !update.HasSlot, isMirror: true},
		}
		g.takeSlot(m)
		g.recordOfferAssignment(update.Offer, m)
	case !isKnown: // Both sides have released it.
	case update.Kind == updateLost:
		g.endRelayMatches(m.relay, update.IsSilent)
	case update.Kind == updateCancelled:
		g.cancelMatches(m.relay, []signaling.MatchID{m.id})
	case update.Kind == updateConnected:
		m.isConnected = true
	case update.Kind == updateCarried:
		m.addCarriedOutcome()
	default:
		m.link = nil
		g.releaseSlot(m)
	}
}
