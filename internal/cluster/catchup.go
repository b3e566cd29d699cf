package cluster

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// startSyncTimeout bounds the delay that unreachable peers add to a node's start.
	startSyncTimeout = time.Second
	// catchUpTimeout covers a peer's vote and its manifest on a slow link.
	catchUpTimeout = 20 * time.Second
	// catchUpDelayPerNode lengthens the interval between attempts, each of which dials every node.
	catchUpDelayPerNode = 200 * time.Millisecond
	// One attempt in fullCatchUpPeriod dials every node, in case a peer that has caught up cannot dial this one.
	fullCatchUpPeriod = 8
)

// syncAllPeers calls handleResult for each of nodes but this one, concurrently. vote is nil unless the peer gave one.
func (m *Member) syncAllPeers(ctx context.Context, caller Caller, nodes []Node, handleResult func(node Node, vote *Vote, err error)) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		if node.Name != m.Name() {
			calls.Go(func() {
				vote, err := m.SyncPeer(ctx, caller, node)
				mutex.Lock()
				defer mutex.Unlock()
				handleResult(node, vote, err)
			})
		}
	}
	calls.Wait()
}

// syncBeforeStart makes a node with an old disk serve the newest manifest that it can reach.
func (m *Member) syncBeforeStart() {
	ctx, cancel := context.WithTimeout(context.Background(), startSyncTimeout)
	defer cancel()
	m.syncAllPeers(ctx, m.callPeer, m.View().Nodes, func(Node, *Vote, error) {})
}

// CopyFromProcess adopts the revocations of another process of this node, which listens on address, and its
// manifest unless that is older. The process may have been unable to save them.
func (m *Member) CopyFromProcess(ctx context.Context, address string) error {
	view := m.View()
	self := view.Self
	self.LinkAddress = address
	vote, err := Caller(m.callPeer).exchangeVote(ctx, self, voteRequest{})
	if err == nil && vote.Version >= view.Directory.Version && vote.Digest != view.GetDigest() {
		err = m.syncManifest(ctx, m.callPeer, self)
	}
	m.AddRevocations(vote.Revocations)
	return err
}

// IsCaughtUp reports whether this process is known to hold all that the node has voted for. It is false
// after every start, since a node cannot tell that its disk is old.
func (m *Member) IsCaughtUp() bool {
	voterSetID := m.View().complete.GetVoterSetID()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Contains(m.caughtUpSets, voterSetID)
}

// CatchUp copies the manifests and reservations of all peers. IsCaughtUp becomes true if those that answer
// are a quorum, and the voters have not changed meanwhile. It then tells the peers that are not caught up.
// It returns the peers that gave no answer.
func (m *Member) CatchUp(ctx context.Context, caller Caller) (silentPeers []Node) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	view := m.View()
	voterSetID, answerCount := view.complete.GetVoterSetID(), 1
	var unverifiedPeers []Node
	m.syncAllPeers(ctx, caller, view.Nodes, func(node Node, vote *Vote, err error) {
		if vote == nil || err != nil {
			silentPeers = append(silentPeers, node)
			return
		}
		if answerCount++; !slices.Contains(vote.CaughtUpSets, voterSetID) {
			unverifiedPeers = append(unverifiedPeers, node)
		}
		m.adoptReservation(vote.Reservation)
		m.finishCatchUp(voterSetID, answerCount, 1+len(unverifiedPeers))
	})
	if m.finishCatchUp(voterSetID, answerCount, 1+len(unverifiedPeers)) {
		m.syncAllPeers(ctx, caller, unverifiedPeers, func(Node, *Vote, error) {})
	}
	return silentPeers
}

// areAllSilent reports whether there are peers, and none of them answers.
func (m *Member) areAllSilent(ctx context.Context, peers []Node) bool {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	areSilent := len(peers) > 0
	m.syncAllPeers(ctx, m.callPeer, peers, func(_ Node, vote *Vote, err error) {
		if vote != nil && err == nil {
			areSilent = false
			cancel()
		}
	})
	return areSilent
}

func (m *Member) adoptReservation(signed []byte) {
	held := parseReservation(m.identity.RootKey[:], signed)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.raiseReservation(held) // The next vote saves it.
}

// finishCatchUp counts this node in answerCount and unverifiedCount.
func (m *Member) finishCatchUp(voterSetID Key, answerCount, unverifiedCount int) (isCaughtUp bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	manifest := m.View().complete
	if !HasQuorum(len(manifest.Nodes), answerCount, unverifiedCount) || manifest.GetVoterSetID() != voterSetID {
		return false
	}
	m.recordCatchUp(voterSetID)
	return true
}

// requestCatchUp starts the next attempt of repeatCatchUp early.
func (m *Member) requestCatchUp() {
	select {
	case m.catchUpRequests <- struct{}{}:
	default:
	}
}

// repeatCatchUp calls CatchUp whenever IsCaughtUp is false, until ctx ends. While the same peers stay silent
// it mostly dials only those: one of the others that catches up tells this node itself.
func (m *Member) repeatCatchUp(ctx context.Context) {
	var silentPeers []Node
	for lastView, attemptCount := m.View(), 0; ctx.Err() == nil; attemptCount++ {
		view := m.View()
		if view != lastView || attemptCount%fullCatchUpPeriod == 0 {
			lastView, silentPeers = view, nil
		}
		if !m.IsCaughtUp() && !m.IsRevoked() && !m.areAllSilent(ctx, silentPeers) {
			silentPeers = m.CatchUp(ctx, m.callPeer)
		}
		select {
		case <-ctx.Done():
		case <-m.catchUpRequests:
			silentPeers = nil
		case <-time.After(fetchInterval + time.Duration(len(view.Nodes))*catchUpDelayPerNode):
		}
	}
}
