package signaling

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func newTestDescriptor() nat.Descriptor {
	return carriertest.NewDescriptor(netip.MustParseAddrPort("192.0.2.1:4000"))
}

func encodeOfferReply(reply *OfferReply, output []byte) []byte {
	output = reply.AppendHeader(output)
	if reply.Refusal.Reason == ReasonNone {
		output = reply.Answer.AppendTo(output)
	}
	return output
}

// fuzzMessage checks that sample round-trips, that a truncation of it is rejected unless it
// is within the last optionalSize bytes, and that whatever parses encodes to an equal value.
func fuzzMessage[M any](f *testing.F, optionalSize int, sample *M, encode func(*M, []byte) []byte, parse func([]byte) (*M, error)) {
	encoded := encode(sample, nil)
	if parsed, err := parse(encoded); err != nil || !reflect.DeepEqual(parsed, sample) {
		f.Fatalf("parsed %+v with error %v, expected %+v", parsed, err, sample)
	}
	if parsed, err := parse(append(encode(sample, nil), "fields of a later release"...)); err != nil || !reflect.DeepEqual(parsed, sample) {
		f.Fatalf("with unknown fields, parsed %+v with error %v, expected %+v", parsed, err, sample)
	}
	for size := range encoded {
		if _, err := parse(encoded[:size]); (err == nil) != (size >= len(encoded)-optionalSize) {
			f.Fatalf("the first %d of %d bytes parsed with error %v", size, len(encoded), err)
		}
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, input []byte) {
		if parsed, err := parse(input); err == nil {
			if again, err := parse(encode(parsed, nil)); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Errorf("%+v became %+v with error %v", parsed, again, err)
			}
		}
	})
}

func FuzzParseOfferRequest(f *testing.F) {
	fuzzMessage(f, 24, &OfferRequest{
		Offer{ID: OfferID{1}, Kind: KindSpare, Class: nat.Symmetric, Descriptor: newTestDescriptor(), OwnerHint: "bridge-1", IsExtraSpare: true, AvoidDomains: []FailureDomain{{2, 3}}, StandbyRegion: 14}, 4,
		[nat.ClassCount]ClassHistory{nat.Open: {5, true}}, []uint32{6}, []Outcome{{MatchID{7}, ResultNoData}}, []StageCount{{StageFront, 8, 9, 10}}, []byte{11}, time.Second, MatchID{12}, 13, true, true,
	}, (*OfferRequest).AppendTo, ParseOfferRequest)
}

func FuzzParseOfferReply(f *testing.F) {
	fuzzMessage(f, 0, &OfferReply{Refusal{}, Answer{MatchID{1}, newTestDescriptor(), nat.Open, FailureDomain{2, 3}, nat.MethodDirect, 0}, []byte{4}, []byte{5}, []byte{6}, true, false, true}, encodeOfferReply, ParseOfferReply)
}

func FuzzParseRegistration(f *testing.F) {
	fuzzMessage(f, 0, &Registration{[16]byte{1}, 2, nat.Open, "site.example", []byte{3}}, (*Registration).AppendTo, ParseRegistration)
}

func FuzzParsePollRequest(f *testing.F) {
	answers := []RelayAnswer{{OfferID{1}, MatchID{2}, false, newTestDescriptor()}, {Offer: OfferID{3}, IsDeclined: true}}
	fuzzMessage(f, 20, &PollRequest{Poll{1, 4, true, true, answers, []Outcome{{MatchID{4}, ResultNoConnection}}}, 5, 6, nat.IPv6, []netip.Addr{netip.MustParseAddr("2001:db8::1")}}, (*PollRequest).AppendTo, ParsePollRequest)
}

func FuzzParseRelayReply(f *testing.F) {
	offers := []RelayOffer{{OfferID{1}, MatchID{2}, newTestDescriptor(), "bridge-1", []byte{3}}}
	fuzzMessage(f, 1, &RelayReply{Refusal{Reason: ReasonPrefixFull, RetryAfter: time.Second}, []byte{4}, nat.Open, offers, []MatchID{{5}}, []byte{6}, true}, (*RelayReply).AppendTo, ParseRelayReply)
}

func FuzzEnvelope(f *testing.F) {
	request, replyKey := SealPoll(KeyID{}, Key{1}, []byte("credential"), []byte("poll"))
	f.Add(request)
	f.Add(replyKey.AppendReply(nil, []byte("reply")))
	f.Add(append([]byte{ProtocolVersion + 1}, MakeVersionReply(request)[1:]...))
	f.Fuzz(func(t *testing.T, input []byte) {
		if envelope, err := ParseEnvelope(input); err == nil {
			if _, _, err := envelope.OpenWithKey(Key{2}); err == nil {
				t.Error("a request opened with the wrong key")
			}
			envelope.MakeRefusal(Refusal{})
			envelope.GetWithdrawnTag()
		}
		if checkVersion(request, input) != nil && string(input[1:replyHeaderSize]) != string(MakeVersionReply(request)[1:]) {
			t.Error("a reply that does not name the request was taken for another version's")
		}
		_, _, _ = replyKey.openReply(input)
	})
}
