package signaling

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// testOperator publishes directories and holds the current broker key.
type testOperator struct {
	rootKey    ed25519.PublicKey
	signer     directory.Signer
	privateKey hpke.PrivateKey
	current    *directory.Directory
}

func newTestOperator() *testOperator {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	o := &testOperator{rootKey: publicKey, signer: directory.Signer{Delegation: directory.NewDelegation(privateKey, 1, publicKey), PrivateKey: privateKey}}
	o.rotateKey(1)
	return o
}

func (o *testOperator) rotateKey(sequence uint32) {
	o.privateKey, _ = hpke.DHKEM(ecdh.X25519()).GenerateKey()
	signed, _ := (&directory.Directory{BrokerKey: [32]byte(o.privateKey.PublicKey().Bytes())}).Sign(o.signer, sequence)
	o.current, _ = directory.Parse(o.rootKey, signed)
}

func (o *testOperator) newStore() *directory.Store {
	return directory.NewStore(directory.NewLink(o.rootKey, o.current), o.current.Signed, nil)
}

// transportFunc is a front that maps a request to a reply, or to nil for a failure.
type transportFunc func(request []byte) []byte

func (f transportFunc) Post(_ context.Context, request Request) (PostResult, error) {
	return PostResult{CopyCount: 1}, request.Validate(f(request.Body))
}

// openRequest does the broker's part for an offer or a registration.
func openRequest(operator *testOperator, request []byte) (Envelope, []byte, ReplyKey, error) {
	envelope, err := ParseEnvelope(request)
	if err != nil {
		return Envelope{}, nil, ReplyKey{}, err
	}
	plaintext, replyKey, err := envelope.OpenWithPrivateKey(operator.privateKey)
	return envelope, plaintext, replyKey, err
}

func newTestOffer(kind Kind) Offer {
	return Offer{ID: NewOfferID(), Kind: kind, Descriptor: newTestDescriptor()}
}

func TestFrontCanNeitherReadNorChangeMessages(t *testing.T) {
	operator, offer := newTestOperator(), newTestOffer(KindNew)
	plaintext := (&OfferRequest{Offer: offer}).AppendTo(nil)
	sizes := map[int]bool{}
	var request []byte
	var clientKey ReplyKey
	for range 10 {
		request, clientKey, _ = SealToBroker(TypeOffer, operator.current.BrokerKey, make([]byte, TicketSize), bytes.Clone(plaintext))
		sizes[len(request)] = true
	}
	if len(request) < clientPaddingUnit || len(sizes) < 2 || bytes.Contains(request, []byte(offer.Descriptor.Password)) {
		t.Errorf("requests have sizes %v or show the ICE password", sizes)
	}
	_, opened, brokerKey, err := openRequest(operator, request)
	if err != nil || !bytes.HasPrefix(opened, plaintext) {
		t.Fatalf("open: %v", err)
	}
	reply := brokerKey.AppendReply(nil, []byte("answer"))
	for index := range max(len(request), len(reply)) {
		changedRequest, changedReply := bytes.Clone(request), bytes.Clone(reply)
		changedRequest[index%len(request)] ^= 1
		changedReply[index%len(reply)] ^= 1
		if _, _, _, err := openRequest(operator, changedRequest); err == nil {
			t.Errorf("request with a change at byte %d was accepted", index)
		}
		if _, _, err := clientKey.openReply(changedReply); err == nil {
			t.Errorf("reply with a change at byte %d was accepted", index)
		}
	}
}

func TestClientRetriesPastBadRepliesWithSameOffer(t *testing.T) {
	operator, expected := newTestOperator(), MatchID{7}
	var requests []*OfferRequest
	var firstReply []byte
	client := NewClient(transportFunc(func(request []byte) []byte {
		_, plaintext, replyKey, _ := openRequest(operator, request)
		parsed, _ := ParseOfferRequest(plaintext)
		reply := replyKey.AppendReply(nil, encodeOfferReply(&OfferReply{Answer: Answer{Match: expected, Descriptor: newTestDescriptor()}}, nil))
		switch requests = append(requests, parsed); len(requests) {
		case 1:
			firstReply = reply
			return []byte("<html>This page is blocked by your provider.</html>")
		case 2:
			return firstReply // A cache.
		}
		return reply
	}), operator.newStore())
	answer, err := client.SendOffer(t.Context(), newTestOffer(KindNew))
	if err != nil || answer.Match != expected || len(requests) != 3 {
		t.Fatalf("got %v after %d requests, expected a match after 3", err, len(requests))
	}
	if requests[0].Age != 0 || requests[2].Age < 2*offerRetryDelay || requests[0].ID != requests[2].ID {
		t.Errorf("first request is %+v and the last %+v", requests[0], requests[2])
	}
}

func TestForgedRefusalsAreClampedAndCannotKeepClient(t *testing.T) {
	reason, rejectedCount := ReasonOverloaded, 0
	var lastClaim []byte
	client := NewClient(validatingTransport{&rejectedCount, func(request []byte) []byte {
		envelope, _ := ParseEnvelope(request)
		lastClaim = envelope.GetTicket()
		return envelope.MakeRefusal(Refusal{Reason: reason, RetryAfter: time.Hour})
	}}, newTestOperator().newStore())
	ticket := bytes.Repeat([]byte{1}, TicketSize)
	client.SetTickets([][]byte{ticket})
	for range unsealedRefusalsPerFront {
		_, err := client.SendOffer(t.Context(), newTestOffer(KindResume))
		if refusal, _ := errors.AsType[*RefusedError](err); refusal == nil || refusal.RetryAfter > unsealedRetryAfterStep || !bytes.Equal(lastClaim, ticket) {
			t.Fatalf("error is %v, expected a clamped refusal that leaves the ticket unspent", err)
		}
	}
	if rejectedCount != 1 {
		t.Errorf("the front failed %d times, expected 1", rejectedCount)
	}
	_, err := client.SendOffer(t.Context(), newTestOffer(KindNew))
	if refusal, _ := errors.AsType[*RefusedError](err); refusal == nil || refusal.RetryAfter <= 2*unsealedRetryAfterStep || refusal.RetryAfter > maxUnsealedOfferRetryAfter {
		t.Errorf("error is %v, expected a new session to follow a longer hint after several refusals", err)
	}
	reason = ReasonExcludedCountry
	if _, err := client.SendOffer(t.Context(), newTestOffer(KindSpare)); errors.As(err, new(*RefusedError)) || bytes.HasPrefix(lastClaim, ticket[:8]) {
		t.Errorf("error is %v; expected no forged exclusion, and the last ticket to stay unused by a spare", err)
	}
}

// validatingTransport counts the replies that validate rejects.
type validatingTransport struct {
	rejectedCount *int
	front         transportFunc
}

func (v validatingTransport) Post(ctx context.Context, request Request) (PostResult, error) {
	result, err := v.front.Post(ctx, request)
	if err != nil {
		*v.rejectedCount++
	}
	return result, err
}

func TestWrongKeyReplyNeedsNewerSignedDirectory(t *testing.T) {
	operator, other := newTestOperator(), newTestOperator()
	old := operator.current
	operator.rotateKey(2)
	store := operator.newStore()
	for _, signed := range [][]byte{old.Signed, other.current.Signed, nil} {
		err := NewRelay(transportFunc(func(request []byte) []byte {
			envelope, _ := ParseEnvelope(request)
			return envelope.MakeWrongKeyReply(signed)
		}), store, "").Register(t.Context())
		if err == nil || store.Current().BrokerKey != operator.current.BrokerKey {
			t.Errorf("Register returned %v, expected an error and an unchanged key", err)
		}
	}
}

func TestRelayDiscardsExcessAndLateOffers(t *testing.T) {
	operator := newTestOperator()
	synctest.Test(t, func(t *testing.T) {
		var key Key
		var delay time.Duration
		relay := NewRelay(transportFunc(func(request []byte) []byte {
			envelope, _, replyKey, err := openRequest(operator, request)
			if err == nil {
				key = replyKey.Key
				return replyKey.AppendReply(nil, (&RelayReply{}).AppendTo(nil))
			}
			_, replyKey, _ = envelope.OpenWithKey(key)
			time.Sleep(delay)
			offer := RelayOffer{Descriptor: newTestDescriptor()}
			return replyKey.AppendReply(nil, (&RelayReply{Offers: []RelayOffer{offer, offer, offer}}).AppendTo(nil))
		}), operator.newStore(), "")
		for age, expected := range map[time.Duration]int{MaxPollAge: 2, MaxPollAge + time.Millisecond: 0} {
			delay = age
			if result, err := relay.Poll(t.Context(), Poll{FreeSlots: 2, Capacity: 4}); err != nil || len(result.Offers) != expected || len(result.Discarded) != 3-expected {
				t.Errorf("poll of age %s kept %d offers with error %v, expected %d", age, len(result.Offers), err, expected)
			}
		}
	})
}

func TestRecoveryWithdrawsOnlyAClosedOffer(t *testing.T) {
	for _, isUnassigned := range []bool{true, false} {
		operator, isWithdrawn := newTestOperator(), false
		client := NewClient(transportFunc(func(request []byte) []byte {
			envelope, _, replyKey, _ := openRequest(operator, request)
			if envelope.Type == TypeWithdrawal {
				isWithdrawn = true
				return envelope.MakeUnansweredReply()
			}
			reply := &OfferReply{Refusal: Refusal{Reason: ReasonNoAnswer, RetryAfter: time.Second}, WaitTicket: []byte{1}, IsUnassigned: isUnassigned}
			return replyKey.AppendReply(nil, encodeOfferReply(reply, nil))
		}), operator.newStore())
		call := client.NewOfferCall(newTestOffer(KindResume))
		_, refusal := call.Send(t.Context())
		if err := client.EndResumeWait(t.Context()); err != nil || call.IsOpen() == isUnassigned || isWithdrawn != isUnassigned {
			t.Errorf("unassigned %v (%v): open %v, withdrawn %v, error %v", isUnassigned, refusal, call.IsOpen(), isWithdrawn, err)
		}
	}
}
