package broker

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func listSampleMessages() []message {
	descriptor := carriertest.NewDescriptor(netip.MustParseAddrPort("192.0.2.1:4000"))
	offer, match, domain := signaling.OfferID{1}, signaling.MatchID{2}, signaling.Domain{Site: 3, Prefix: 4}
	return []message{
		&heartbeatMessage{timestamp{1, 2}, timestamp{3, 4}, true, nodeStatus{true, true, true, 5, supply{nat.Open: {[rankCount]int{1, 2, 3}, 4, 5, 6, 7, 8, 9, 10}}}},
		offerMessage{1, admittedOffer{&signaling.OfferRequest{Offer: signaling.Offer{ID: offer, Descriptor: descriptor}, IsRetry: true}, 2, 3, 4}},
		resultMessage{1, offerResult{signaling.Refusal{Reason: signaling.ReasonNoRelay, RetryAfter: time.Second}, []byte{1}, 2, time.Second}},
		claimMessage{claim{1, 7, offer, descriptor, "bridge-1", 2, nat.Open, signaling.KindSpare, tier{nat.Symmetric, rankLastResort},
			filter{avoidPrefix, []signaling.Domain{domain}, []relayID{5}, 6, 4, true}}},
		claimResultMessage{1, true, handOutResult{match, 2, domain}},
		answerMessage{1, offer, match, true, 2, []byte{1}, time.Millisecond},
		verdictMessage{1, match, verdictUndelivered},
		returnedMessage{match},
		handedOutMessage{1, 2, offer},
		withdrawalMessage{1, offer},
		outcomeMessage{signaling.Outcome{Match: match, Result: signaling.ResultNoData}, witnessRelay},
	}
}

func TestPeerMessagesRoundTrip(t *testing.T) {
	for _, expected := range listSampleMessages() {
		encoded := expected.appendTo(nil)
		if parsed, err := parseMessage(encoded); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, expected)
		}
		if _, err := parseMessage(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("truncated %T was accepted", expected)
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	for _, sample := range listSampleMessages() {
		f.Add(sample.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, _ := parseMessage(encoded); parsed != nil {
			if again, err := parseMessage(parsed.appendTo(nil)); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Errorf("%+v became %+v with error %v", parsed, again, err)
			}
		}
	})
}
