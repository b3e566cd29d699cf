package cluster

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// voteProtocol: the dialer sends a voteRequest in JSON, and the peer replies with a Vote.
	voteProtocol = "pathfrost-vote/1"
	// reservationContext is that of an empty signed document, whose version is the one to reserve.
	reservationContext = "pathfrost reservation v1\x00"
	// maxCaughtUpSets covers the voter sets of a confirmed manifest and of the unfinished publishes after it.
	maxCaughtUpSets = 16
)

// errNoVote is also what a peer's timeout looks like.
var errNoVote = errors.New("node does not accept this key")

// reservation is the operator's signed claim to a version. A node that holds one no longer confirms a
// lower version, so the operator's reading of that node stays valid until it has signed its manifest.
type reservation struct {
	version uint64
	signed  []byte
}

// parseReservation returns the zero value unless signed is a reservation under rootKey.
func parseReservation(rootKey ed25519.PublicKey, signed []byte) reservation {
	document, err := directory.Verify(rootKey, reservationContext, signed)
	if err != nil {
		return reservation{}
	}
	return reservation{document.Version, signed}
}

// SignReservation returns a VoteRequest.Reservation for the given sequence number.
func SignReservation(signer directory.Signer, sequence uint32) []byte {
	return signer.Sign(reservationContext, sequence, nil)
}

// VoteRequest is what the operator asks of a node. The zero value only reads its state.
type VoteRequest struct {
	// Reservation is granted if its version exceeds that of every earlier one.
	Reservation []byte `json:",omitempty"`
	// Witness says that the process with that Vote.Incarnation has taken part in the quorum for the manifest
	// with that digest. It has then missed nothing, so it counts as caught up if it has the manifest.
	Witness struct{ Incarnation, Digest Key } `json:",omitzero"`
}

// voteRequest is the message of the operator and of peers.
type voteRequest struct {
	VoteRequest
	// Revocations is a peer's Member.GetRevocations.
	Revocations []byte `json:",omitempty"`
	// KeyProof admits a signing key with a higher serial than the manifest's.
	KeyProof []byte `json:",omitempty"`
	// IsCaughtUp tells a peer which is not that another attempt may succeed.
	IsCaughtUp bool `json:",omitempty"`
}

// Vote is a node's state after a request. A dialer that is not a member gets only the Revocations that name it.
type Vote struct {
	// Incarnation is random for each process. Two votes with the same one show that the node has lost nothing between them.
	Incarnation Key `json:",omitzero"`
	// Version and Digest are those of the node's manifest, or of the member list that revokes it.
	Version uint64 `json:",omitempty"`
	Digest  Key    `json:",omitzero"`
	// Reservation is the highest that the node holds, and IsGranted is set if the request has raised it.
	Reservation []byte `json:",omitempty"`
	IsGranted   bool   `json:",omitempty"`
	Revocations []byte `json:",omitempty"`
	// CaughtUpSets has the GetVoterSetID of each manifest for which the process has caught up.
	CaughtUpSets []Key `json:",omitempty"`
	// SaveError is the reason why this state is not on disk, or empty. Only the operator gets it.
	SaveError string `json:",omitempty"`
	// IsApplied means that the node is a member, and that its settings are in force. Only the operator gets it.
	IsApplied bool `json:",omitempty"`
}

// GetReservedVersion returns 0 unless Reservation is signed under rootKey.
func (v *Vote) GetReservedVersion(rootKey ed25519.PublicKey) uint64 {
	return parseReservation(rootKey, v.Reservation).version
}

// ListRevokedKeys returns the HashKey of each node that signingKey has revoked in Revocations.
func (v *Vote) ListRevokedKeys(rootKey, signingKey ed25519.PublicKey) []Key {
	return parseRevocations(rootKey, v.Revocations).selectSigningKey(signingKey).listKeys()
}

// RequestVote asks node as the holder of signer, whose key is also that of c.
func (c Caller) RequestVote(ctx context.Context, signer directory.Signer, node Node, request VoteRequest) (*Vote, error) {
	vote, err := c.exchangeVote(ctx, node, voteRequest{VoteRequest: request, KeyProof: signKeyProof(signer)})
	switch {
	case err != nil:
		return nil, err
	case vote.SaveError != "":
		return vote, fmt.Errorf("node reports: %q", vote.SaveError)
	}
	return vote, nil
}

// exchangeVote returns a Vote with only Revocations beside errNoVote, and an empty one beside another error.
func (c Caller) exchangeVote(ctx context.Context, node Node, request voteRequest) (*Vote, error) {
	encoded, err := json.Marshal(request)
	if err == nil {
		encoded, err = c(ctx, node, voteProtocol, encoded)
	}
	if err != nil {
		return &Vote{}, err
	}
	vote := &Vote{}
	if json.Unmarshal(encoded, vote) != nil || vote.Incarnation == (Key{}) {
		return vote, errNoVote
	}
	return vote, nil
}

func (m *Member) handleVote(peerKey ed25519.PublicKey, encoded []byte) []byte {
	var request voteRequest
	if json.Unmarshal(encoded, &request) != nil {
		return nil
	}
	m.AddRevocations(request.Revocations)
	var vote Vote
	switch peer, isMember := m.View().findPeer(peerKey); {
	case peer.Role == RoleOperator, m.isNewerSigningKey(peerKey, request.KeyProof):
		vote = m.castVote(request.VoteRequest)
		vote.IsApplied = m.getSettingsError() == nil && !m.IsRevoked()
		if err := m.saveState(); err != nil {
			vote.SaveError = err.Error()
		}
	case isMember:
		vote = m.castVote(VoteRequest{})
		if request.IsCaughtUp {
			m.requestCatchUp()
		}
	default:
		vote.Revocations = m.View().revocations.selectNode(peerKey).encode()
	}
	reply, _ := json.Marshal(vote) // Every field can be encoded.
	return reply
}

// castVote applies request and reads the state in one step, so that no manifest is adopted between them.
func (m *Member) castVote(request VoteRequest) Vote {
	requested := parseReservation(m.identity.RootKey[:], request.Reservation)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := m.View()
	vote := Vote{
		Incarnation: m.incarnation, Version: view.Directory.Version, Digest: view.GetDigest(),
		IsGranted: m.raiseReservation(requested), Revocations: view.revocations.encode(),
	}
	if list := m.getRevocation(); list != nil {
		vote.Version, vote.Digest = list.Version, list.Digest
	}
	if request.Witness.Incarnation == m.incarnation && request.Witness.Digest == vote.Digest {
		m.recordCatchUp(view.complete.GetVoterSetID())
	}
	vote.Reservation, vote.CaughtUpSets = m.reservation.Load().signed, slices.Clone(m.caughtUpSets)
	return vote
}

// raiseReservation needs the mutex.
func (m *Member) raiseReservation(requested reservation) (isRaised bool) {
	if requested.version <= m.reservation.Load().version {
		return false
	}
	m.reservation.Store(&requested)
	return true
}

// recordCatchUp needs the mutex.
func (m *Member) recordCatchUp(voterSetID Key) {
	if !slices.Contains(m.caughtUpSets, voterSetID) {
		m.caughtUpSets = append(m.caughtUpSets[max(0, len(m.caughtUpSets)+1-maxCaughtUpSets):], voterSetID)
	}
}
