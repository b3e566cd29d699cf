package cluster

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// fetchProtocol: the dialer sends the version and the digest of its manifest. The peer sends its
	// manifest if that differs and is not older, or its version if it is older, then closes. A dialer
	// that is not a member gets the member list, and a revoked peer sends the one that revoked it.
	fetchProtocol   = "pathfrost-fetch/1"
	versionSize     = 8
	fetchHeaderSize = versionSize + len(Key{})
	// fetchInterval is how often a node asks one random peer. A publication that
	// reached one of 25 nodes reaches all in about six intervals.
	fetchInterval = 2 * time.Second
	// maxConcurrentPolls lets the polls keep their interval while each dial takes its whole handshakeTimeout.
	maxConcurrentPolls = 3
)

// pollPeers keeps the manifest and the revocations current, and the node able to vote, until ctx ends.
func (m *Member) pollPeers(ctx context.Context) {
	defer m.storage.saver.Flush()
	var catchUp sync.WaitGroup
	defer catchUp.Wait()
	catchUp.Go(func() { m.repeatCatchUp(ctx) })
	var polls errgroup.Group
	defer func() { _ = polls.Wait() }() // No poll returns an error.
	polls.SetLimit(maxConcurrentPolls)
	ticker := time.NewTicker(fetchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		m.requestSave()
		nodes := m.View().Nodes
		polls.TryGo(func() error {
			// An unreachable peer is no error: the next interval asks another.
			m.syncAllPeers(ctx, m.callPeer, []Node{nodes[rand.IntN(len(nodes))]}, func(Node, *Vote, error) {})
			return nil
		})
	}
}

// SyncPeer merges the revocations of this node and node, and gives the newer manifest to the one that has the
// older. The error is nil if both then have the same manifest. The vote is nil unless node gave one.
func (m *Member) SyncPeer(ctx context.Context, caller Caller, node Node) (*Vote, error) {
	vote, err := caller.exchangeVote(ctx, node, voteRequest{Revocations: m.GetRevocations(), IsCaughtUp: m.IsCaughtUp()})
	m.AddRevocations(vote.Revocations)
	if err != nil {
		return nil, m.syncManifest(ctx, caller, node)
	}
	if vote.Digest != m.View().GetDigest() {
		err = m.syncManifest(ctx, caller, node)
		m.AddRevocations(vote.Revocations) // The manifest may have brought their signing key.
	}
	if err == nil && m.View().Directory.Version < vote.Version {
		err = fmt.Errorf("it did not send version %d", vote.Version)
	}
	return vote, err
}

// syncManifest also sends, since a peer that does not know this node or its address could never fetch.
func (m *Member) syncManifest(ctx context.Context, caller Caller, node Node) error {
	view := m.View()
	digest := view.GetDigest()
	reply, err := caller(ctx, node, fetchProtocol, append(binary.BigEndian.AppendUint64(nil, view.Directory.Version), digest[:]...))
	if err != nil {
		return err
	}
	switch list := parseMemberList(m.identity.RootKey[:], reply); {
	case len(reply) == 0:
	case len(reply) == versionSize, list != nil && list.Version < view.Directory.Version:
		if err = caller.Publish(ctx, node, view.Manifest); errors.Is(err, ErrNotApplied) {
			return nil
		}
	case list != nil:
		m.recordRevocation(list)
		return fmt.Errorf("it answers with the member list of version %d", list.Version)
	default:
		err = m.AdoptManifest(reply)
	}
	if err != nil {
		m.logger.Warn("a peer keeps another manifest", "peer", node.Name, "error", err)
	}
	return err
}

func (m *Member) handleFetch(peerKey ed25519.PublicKey, request []byte) []byte {
	if len(request) < fetchHeaderSize {
		return nil
	}
	view, peerVersion := m.View(), binary.BigEndian.Uint64(request)
	_, isMember := view.findPeer(peerKey)
	switch revocation := m.getRevocation(); {
	case revocation != nil:
		return revocation.signed
	case !isMember && !m.isNewerSigningKey(peerKey, request[fetchHeaderSize:]):
		return view.signedMemberList
	case view.Directory.Version < peerVersion:
		return binary.BigEndian.AppendUint64(nil, view.Directory.Version)
	case view.GetDigest() != Key(request[versionSize:]):
		return view.Signed
	}
	return nil
}
