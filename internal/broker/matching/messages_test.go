package matching

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func listSampleMessages() []Message {
	descriptor := carriertest.NewDescriptor(netip.MustParseAddrPort("192.0.2.1:4000"))
	offer, match, domain, stamp := signaling.OfferID{1}, signaling.MatchID{2}, signaling.FailureDomain{Site: 3, Prefix: 4}, membership.Timestamp{Boot: 1, At: 2}
	return []Message{
		&heartbeatMessage{
			membership.Heartbeat{SentAt: stamp, Echo: membership.Timestamp{Boot: 3, At: 4}},
			nodeStatus{sites: pool.SiteSummary{HasRelays: true, OnlySite: 5}, supply: supply{3: {[pool.GradeCount]int32{1, 2, 3}, 4, 5, 6}}},
		},
		&claimMessage{1, stamp, claim{signaling.RelayOffer{Offer: offer, Descriptor: descriptor, Bridge: "bridge-1"}, 2, nat.Open, nat.MethodDirect, true, true, true, pool.Query{
			Tier: pool.Tier{Group: 11, Grade: pool.GradeLastResort}, ClientClass: nat.Symmetric, PrefersNewPoll: true, Strictness: pool.AvoidPrefix,
			AvoidDomains: []signaling.FailureDomain{domain}, ExcludedRelays: []pool.RelayID{5}, SubsetKey: 6, SubsetDivisor: 4,
		}, token.SourceTag{17: 7}}},
		claimResultMessage{1, true, assignment{match: match, relay: 2, domain: domain}},
		answerMessage{Answer{offer, match, []byte{1}}},
		answerMessage{Answer{offer, match, nil}},
		outcomeMessage{signaling.Outcome{Match: match, Result: signaling.ResultNoData}},
		waiterMessage{1, 2, signaling.RankMove, demand{0b11, 0b100}, time.Second},
		admissionMessage{1},
		withdrawalMessage{1},
		cancellationMessage{match},
		&waitlistSummary{
			rankCounts: [signaling.RankCount]int32{1, 3}, admissionCounts: [signaling.RankCount][signaling.RelayGroupCount]uint32{1: {2: 7}},
			queues: []queueSummary{{count: 1, leaves: []int64{5}}, {rank: 1, group: 2, fallbackIndex: 1, count: 3, leaves: []int64{4, 4, 9}}},
		},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range listSampleMessages() {
		encoded := expected.AppendTo(nil)
		if actual, err := ParseMessage(append(encoded, 0xff)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%+v became %+v with error %v", expected, actual, err)
		}
		if sent, isClaim := expected.(*claimMessage); isClaim {
			encoded, sent.claim.source = encoded[:len(encoded)-len(sent.claim.source)], token.SourceTag{}
			if actual, err := ParseMessage(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("a claim without its optional source became %+v with error %v", actual, err)
			}
		}
		encoded = encoded[:len(encoded)-getTCPFieldsSize(expected)]
		if actual, err := ParseMessage(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%+v without its optional TCP groups became %+v with error %v", expected, actual, err)
		}
		if _, err := ParseMessage(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("truncated %T was accepted", expected)
		}
	}
}

// A message that parses must not crash the engine that gets it.
func FuzzParseMessage(f *testing.F) {
	for _, sample := range listSampleMessages() {
		f.Add(sample.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := ParseMessage(encoded)
		if err != nil || message == nil {
			return
		}
		if again, err := ParseMessage(message.AppendTo(nil)); err != nil || !reflect.DeepEqual(again, message) {
			t.Errorf("%+v became %+v with error %v", message, again, err)
		}
		for cellSize := 1; cellSize <= 2; cellSize++ {
			engine := newTestEngine("broker-1", 1, "broker-1", "broker-2")
			engine.SetCluster(groupIntoCells(engine.cluster, cellSize))
			engine.ReceiveMessage("broker-2", message)
			engine.waitlist.countAhead(signaling.RankNew, WaitTicket{ID: 1, ArrivalTime: 200})
			engine.Flush(&Output{})
		}
	})
}
