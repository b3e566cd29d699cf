package signaling

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// The delay between two refreshes is uniform from minRefreshDelay to three times
	// that, so that neither a censor nor a front sees a period.
	minRefreshDelay = 10 * time.Minute
	// refreshTimeout lets the transport try several fronts.
	refreshTimeout = time.Minute
	// knownVersionOffset follows the scarcityMarker in the claim of a directory request.
	knownVersionOffset = 1
)

// IsRefusalReply reports whether reply is an unsealed refusal. It reads only the clear header.
func IsRefusalReply(reply []byte) bool {
	return len(reply) >= replyHeaderSize && reply[0] == ProtocolVersion && reply[1] == replyRefused
}

// IsDirectoryRequest reports whether the envelope came from NewDirectoryRequest.
func (e *Envelope) IsDirectoryRequest() bool { return e.KeyID == KeyID{} }

// HasDirectory reports whether the envelope is a directory request from a holder of the complete directory with that version.
func (e *Envelope) HasDirectory(version uint64) bool {
	return e.IsDirectoryRequest() && len(e.Claim) == TicketSize && binary.BigEndian.Uint64(e.Claim[knownVersionOffset:]) == version
}

// describeDirectory sets the fields by which a broker selects the reply's directory. A summary does for a
// client that has no session yet. After a failed match it may not, since a bridge can lack its credential.
func (r *OfferRequest) describeDirectory(current *directory.Directory) {
	r.AcceptsSummary = r.Kind == KindNew && r.ConsecutiveFailureCount == 0
	r.DirectoryVersion = current.GetCompleteVersion()
	if r.AcceptsSummary {
		r.DirectoryVersion = current.Version
	}
}

// NewDirectoryRequest returns the Body and Validate of a Request to ClientPath that
// updates store. The request is random bytes with an offer's size under key ID zero,
// which a broker answers with its signed directory, at no cost in relays or cryptography.
func NewDirectoryRequest(store *directory.Store) (body []byte, validate func(reply []byte) error) {
	return newDirectoryRequest(store, [TicketSize]byte{}, func(Scarcity) {})
}

// newDirectoryRequest calls onReply for each valid reply.
func newDirectoryRequest(store *directory.Store, claim [TicketSize]byte, onReply func(Scarcity)) (body []byte, validate func(reply []byte) error) {
	binary.BigEndian.PutUint64(claim[knownVersionOffset:], store.Current().GetCompleteVersion())
	payload := makeRandomPayload()
	replyKey := ReplyKey{requestTag: [requestTagSize]byte(payload), requestType: TypeOffer}
	body = append(makeHeader(TypeOffer, KeyID{}, claim[:]), payload...)
	return body, func(reply []byte) error {
		if err := checkVersion(body, reply); err != nil {
			return err
		}
		replyType, replyPayload, err := replyKey.openReply(reply)
		if err != nil {
			return err
		}
		if replyType != replyWrongKey {
			return errors.New("the broker refused the directory request")
		}
		scarcity, signed := cutScarcity(replyPayload)
		// A directory that was adopted but not saved still shows that the front works.
		if isChanged, err := store.Update(signed); err != nil && !isChanged {
			return fmt.Errorf("the broker's directory is not accepted: %w", err)
		}
		onReply(scarcity)
		return nil
	}
}

// makeRandomPayload returns random bytes with the size of an offer's payload.
func makeRandomPayload() []byte {
	payload := addPadding(make([]byte, encapsulatedKeySize), TypeOffer)
	_, _ = rand.Read(payload) // crypto/rand.Read never fails.
	return payload
}

// RunDirectoryRefresh keeps an idle client's directory current until ctx ends.
func (c *Client) RunDirectoryRefresh(ctx context.Context) {
	for backoff.Sleep(ctx, minRefreshDelay+mathrand.N(2*minRefreshDelay)) == nil {
		_ = c.RefreshDirectory(ctx) // The transport logs a failure.
	}
}

// RefreshDirectory asks the brokers for a newer directory once.
func (c *Client) RefreshDirectory(ctx context.Context) error {
	body, validate := NewDirectoryRequest(c.store)
	return c.postDirectoryRequest(ctx, Request{Path: ClientPath, Body: body, Validate: validate})
}

// FetchScarcity is RefreshDirectory that also asks whether sessions wait for slots. It uses no session,
// so its success shows that a client could get a relay after releasing all of its own.
func (c *Client) FetchScarcity(ctx context.Context) (Scarcity, error) {
	var result atomic.Pointer[Scarcity] // Several fronts may reply.
	result.Store(&Scarcity{})
	body, validate := newDirectoryRequest(c.store, [TicketSize]byte{scarcityMarker}, func(scarcity Scarcity) { result.Store(&scarcity) })
	err := c.postDirectoryRequest(ctx, Request{Path: ClientPath, Body: body, Validate: validate, ExcludesSession: true})
	return *result.Load(), err
}

func (c *Client) postDirectoryRequest(ctx context.Context, request Request) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, err := c.transport.Post(ctx, request)
	return err
}
