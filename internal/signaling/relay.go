package signaling

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/clock"
)

const (
	// maxRelayRetryAfter is the longest hint that a relay follows.
	maxRelayRetryAfter = time.Hour
	// maxRelayAttempts allows one more request after a key rotation.
	maxRelayAttempts = 2
)

// PollResult is the reply to a poll.
type PollResult struct {
	// Offers has at most Poll.FreeSlots entries. Each needs a RelayAnswer.
	Offers []RelayOffer
	// Discarded are offers that came beyond FreeSlots or after MaxPollAge. A relay
	// ignores them; a checker counts them.
	Discarded []RelayOffer
	// Cancelled lists posted answers that lost. Release their slots at once.
	Cancelled []MatchID
	// Age is the time from sending the poll to its reply. Offers is empty if it
	// exceeds MaxPollAge.
	Age time.Duration
	// Class is the class that the broker believes the relay to have.
	Class nat.Class
	// LacksBridges is that of RelayReply.
	LacksBridges bool
}

// Relay is a relay's end of signaling. It registers when it needs to, starts no
// goroutines or timers, and is safe for concurrent use.
type Relay struct {
	requester

	// mutex guards the fields below.
	mutex        sync.Mutex
	registration Registration
	// state is nil until the current registration is accepted.
	state     *relayState
	sequence  uint32
	families  nat.Families
	addresses []netip.Addr
}

// relayState is the result of one registration.
type relayState struct {
	keyID KeyID
	key   Key
	// credential is guarded by Relay.mutex.
	credential []byte
}

// NewRelay returns a Relay of class Unknown that applies directory updates to
// store. The site is its failure domain, such as the embedding page's origin, and
// is empty for a relay that fails alone.
func NewRelay(transport Transport, store *directory.Store, site string) *Relay {
	relay := &Relay{requester: requester{transport: transport, store: store, encapsulate: encapsulateKey}}
	relay.registration.Site = site[:min(len(site), MaxNameLength)]
	relay.ResetIdentity()
	return relay
}

// SetClass sets the class of later polls, with the prober's encoded nat.Proof or
// nil. A change costs one registration.
func (r *Relay) SetClass(class nat.Class, proof []byte) {
	if len(proof) > nat.MaxProofSize {
		proof = nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if class != r.registration.Class || !bytes.Equal(proof, r.registration.Proof) {
		r.registration.Class, r.registration.Proof, r.state = class, bytes.Clone(proof), nil
	}
}

// ResetIdentity makes the relay a new one to the brokers, with no record of failures.
// Its answers to earlier offers become invalid.
func (r *Relay) ResetIdentity() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _ = rand.Read(r.registration.Secret[:]) // crypto/rand.Read never fails.
	r.state = nil
}

// ObserveDescriptor tells the broker, from the next poll on, which addresses and families the
// relay has. Call it with the answer to a prober; answers to clients are observed anyway.
func (r *Relay) ObserveDescriptor(own nat.Descriptor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addresses := ListPublicAddresses(own)
	r.families, r.addresses = nat.GetFamilies(own), addresses[:min(len(addresses), MaxPollAddresses)]
}

// Register registers unless the relay already has. Poll does that too; call
// Register to get the directory, or learn of an exclusion, before the first poll.
func (r *Relay) Register(ctx context.Context) error {
	_, err := r.getState(ctx)
	if errors.Is(err, errKeyChanged) {
		_, err = r.getState(ctx)
	}
	return err
}

// Poll delivers poll and waits up to MaxPollHold for offers. An empty result may
// come at any time; poll again at once. Keep at most one Poll outstanding. A full
// relay polls with FreeSlots 0, and cancels ctx to poll anew when a slot is freed.
// A refusal is a *RefusedError, which may come with Cancelled set.
func (r *Relay) Poll(ctx context.Context, poll Poll) (PollResult, error) {
	if poll.Capacity < 1 {
		return PollResult{}, fmt.Errorf("poll has Capacity %d, expected 1 to %d", poll.Capacity, MaxSlots)
	}
	return r.send(ctx, poll)
}

// PostAnswers delivers answers and outcomes without polling, and returns the
// answers that lost. It may run beside a Poll. Post each answer again every
// AnswerRepostInterval until ICE connects.
func (r *Relay) PostAnswers(ctx context.Context, answers []RelayAnswer, outcomes []Outcome) ([]MatchID, error) {
	result, err := r.send(ctx, Poll{Answers: answers, Outcomes: outcomes})
	return result.Cancelled, err
}

func (r *Relay) send(ctx context.Context, poll Poll) (result PollResult, err error) {
	if err := poll.validate(); err != nil {
		return PollResult{}, err
	}
	for _, answer := range poll.Answers {
		if !answer.IsDeclined {
			r.ObserveDescriptor(answer.Descriptor)
		}
	}
	for range maxRelayAttempts {
		if result, err = r.sendOnce(ctx, poll); !errors.Is(err, errKeyChanged) {
			break
		}
	}
	return result, err
}

func (r *Relay) sendOnce(ctx context.Context, poll Poll) (PollResult, error) {
	state, err := r.getState(ctx)
	if err != nil {
		return PollResult{}, err
	}
	r.mutex.Lock()
	r.sequence++
	request := PollRequest{Poll: poll, Sequence: r.sequence, DirectoryVersion: r.store.Current().Version, Families: r.families, Addresses: r.addresses}
	credential := state.credential
	r.mutex.Unlock()

	sealed, replyKey := SealPoll(state.keyID, state.key, credential, request.AppendTo(make([]byte, 0, 2*relayPaddingUnit)))
	sentAt := clock.Now()
	reply, err := r.exchangeReply(ctx, sealed, replyKey)
	if err != nil {
		return PollResult{}, err
	}
	r.mutex.Lock()
	state.credential = bytes.Clone(reply.Credential)
	r.mutex.Unlock()

	result := PollResult{
		Cancelled: reply.Cancelled, Class: reply.Class, LacksBridges: reply.LacksBridges,
		Age: sentAt.GetAge(),
	}
	acceptedCount := min(len(reply.Offers), poll.FreeSlots)
	if result.Age > MaxPollAge {
		acceptedCount = 0
	}
	result.Offers, result.Discarded = reply.Offers[:acceptedCount], reply.Offers[acceptedCount:]
	return result, r.applyReply(reply.Directory, reply.Refusal, maxRelayRetryAfter)
}

// getState returns the current registration, and makes one if there is none for
// the directory's broker key.
func (r *Relay) getState(ctx context.Context) (*relayState, error) {
	current := r.store.Current()
	r.mutex.Lock()
	state, registration := r.state, r.registration
	r.mutex.Unlock()
	if state != nil && state.keyID == GetKeyID(current.BrokerKey) {
		return state, nil
	}
	registration.DirectoryVersion = current.Version
	sealed, replyKey, err := r.encapsulate.sealRequest(TypeRegistration, current.BrokerKey, nil, registration.AppendTo(nil))
	if err != nil {
		return nil, err
	}
	reply, err := r.exchangeReply(ctx, sealed, replyKey)
	if err != nil {
		return nil, err
	}
	if err := r.applyReply(reply.Directory, reply.Refusal, maxRelayRetryAfter); err != nil {
		return nil, err
	}
	state = &relayState{keyID: GetKeyID(current.BrokerKey), key: replyKey.Key, credential: bytes.Clone(reply.Credential)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if registration.Secret == r.registration.Secret && registration.Class == r.registration.Class && bytes.Equal(registration.Proof, r.registration.Proof) {
		r.state = state
	}
	return state, nil
}

func (r *Relay) exchangeReply(ctx context.Context, request []byte, replyKey ReplyKey) (*RelayReply, error) {
	plaintext, _, err := r.exchange(ctx, Request{Path: RelayPath, Body: request}, replyKey, unsealedRetryAfterStep, nil)
	if err != nil {
		return nil, err
	}
	return ParseRelayReply(plaintext)
}
