package signaling

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// withdrawalSecret hashes to the tag of one offer. Only the offer's client has it, so a
// broker verifies a withdrawal with one hash and no state, and neither a front nor a relay
// that was given the offer can forge one.
type withdrawalSecret [16]byte

func (s withdrawalSecret) getTag() OfferTag {
	digest := sha256.Sum256(append([]byte("pathfrost withdrawal"), s[:]...))
	return OfferTag(binary.BigEndian.Uint64(digest[:]))
}

// deriveWithdrawalSecret depends only on the part of id that follows the tag.
func (c *Client) deriveWithdrawalSecret(id OfferID) withdrawalSecret {
	mac := hmac.New(sha256.New, c.withdrawalKey[:])
	mac.Write(id[offerTagSize:])
	return withdrawalSecret(mac.Sum(nil))
}

// NewOfferID returns a random ID for an offer that c can withdraw.
func (c *Client) NewOfferID() OfferID {
	id := NewOfferID()
	binary.BigEndian.PutUint64(id[:], uint64(c.deriveWithdrawalSecret(id).getTag()))
	return id
}

// EndResumeWait reports that the session has a path again. If its last resume was refused, it
// withdraws that offer, so that the brokers keep no slot for the client.
func (c *Client) EndResumeWait(ctx context.Context) error {
	c.refusals.resetRun()
	c.mutex.Lock()
	refused := [...]OfferID{c.udpWait.endResume(), c.tcpWait.endResume()}
	c.mutex.Unlock()
	var err error
	for _, id := range refused {
		if id != (OfferID{}) {
			err = errors.Join(err, c.postWithdrawal(ctx, id))
		}
	}
	return err
}

// endResume returns the refused resume, or zero.
func (w *waitState) endResume() (refused OfferID) {
	refused, w.refusedResume, w.tickets[RankResume] = w.refusedResume, OfferID{}, nil
	return refused
}

func (c *Client) postWithdrawal(ctx context.Context, id OfferID) error {
	body, replyKey := makeWithdrawal(GetKeyID(c.store.Current().BrokerKey), c.deriveWithdrawalSecret(id))
	if _, _, err := c.exchange(ctx, Request{Path: ClientPath, Body: body}, replyKey, unsealedRetryAfterStep, nil); !errors.Is(err, errUnanswered) {
		return err
	}
	return nil
}

// makeWithdrawal returns a request of an offer's size whose payload starts with secret.
func makeWithdrawal(keyID KeyID, secret withdrawalSecret) ([]byte, ReplyKey) {
	payload := makeRandomPayload()
	copy(payload, secret[:])
	return append(makeHeader(TypeWithdrawal, keyID, make([]byte, TicketSize)), payload...), ReplyKey{requestTag: secret, requestType: TypeWithdrawal}
}

// GetWithdrawnTag returns the tag of the offer that a request of TypeWithdrawal withdraws.
func (e *Envelope) GetWithdrawnTag() OfferTag { return withdrawalSecret(e.payload).getTag() }
