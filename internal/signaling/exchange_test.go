package signaling

import (
	"testing"
	"time"
)

const testRoundTrip = 200 * time.Millisecond

// runExchange gives offerReplies to the offer requests and queryResult to every query. It
// returns the time of each query after the end of the first offer request.
func runExchange(t *testing.T, offerReplies []ExchangeReply, queryResult RequestResult) (queryOffsets []time.Duration) {
	t.Helper()
	startTime := time.Now()
	exchange := StartOfferExchange(startTime)
	for index := 0; !exchange.GetStep().IsDone; index++ {
		step, reply := exchange.GetStep(), ExchangeReply{Result: queryResult}
		switch {
		case (step.Type == TypeOffer) != (index < len(offerReplies)):
			t.Fatalf("request %d has type %d", index, step.Type)
		case step.Type == TypeOffer:
			reply = offerReplies[index]
		default:
			queryOffsets = append(queryOffsets, step.SendTime.Sub(startTime)-testRoundTrip)
		}
		exchange.HandleReply(step.SendTime.Add(testRoundTrip), reply)
	}
	return queryOffsets
}

func TestOfferEndsAtOnceOnlyIfEveryRequestWasUnassigned(t *testing.T) {
	unassigned, unsent := ExchangeReply{Result: RequestRefused, IsUnassigned: true}, ExchangeReply{IsUnassigned: true}
	for name, test := range map[string]struct {
		replies []ExchangeReply
		// lastQueryOffset is 0 if no query is expected.
		lastQueryOffset time.Duration
	}{
		"answer":                        {[]ExchangeReply{{Result: RequestAnswered}}, 0},
		"unassigned":                    {[]ExchangeReply{unassigned}, 0},
		"never sent":                    {[]ExchangeReply{unsent, unsent, unsent}, 0},
		"assigned and refused":          {[]ExchangeReply{{Result: RequestRefused}}, QueryWindow},
		"unassigned after a lost reply": {[]ExchangeReply{{}, unassigned}, QueryWindow},
		"one of two copies refused":     {[]ExchangeReply{{Result: RequestRefused, IsDuplicated: true}}, SearchTimeout + QueryWindow},
		"no reply":                      {[]ExchangeReply{{}, {}, {}}, 2*(offerRetryDelay+testRoundTrip) + QueryWindow},
	} {
		t.Run(name, func(t *testing.T) {
			offsets := append([]time.Duration{0}, runExchange(t, test.replies, RequestUnanswered)...)
			for index := range offsets[1:] {
				if offsets[index+1]-offsets[index] > queryInterval {
					t.Errorf("queries were sent at %v, expected one at least every %s", offsets[1:], queryInterval)
				}
			}
			if last := offsets[len(offsets)-1]; last != test.lastQueryOffset {
				t.Errorf("the last query was sent at %s, expected %s", last, test.lastQueryOffset)
			}
		})
	}
}

func TestQueriesThatReachNoBrokerBackOffAndEnd(t *testing.T) {
	for _, result := range []RequestResult{RequestFailed, RequestRefused} {
		offsets := runExchange(t, []ExchangeReply{{Result: RequestRefused}}, result)
		if last := offsets[len(offsets)-1]; len(offsets) > 7 || last < MinAnswerLifetime || last > maxQueryDuration {
			t.Errorf("queries were sent at %v, expected at most 7, the last between %s and %s", offsets, MinAnswerLifetime, maxQueryDuration)
		}
	}
}

func TestRelayGroupsAreDistinct(t *testing.T) {
	var groups GroupSet
	for group := range RelayGroup(RelayGroupCount) {
		groups.Add(GetProfileGroup(group.GetProfile()))
	}
	if groups != 1<<RelayGroupCount-1 {
		t.Errorf("the groups' profiles map to %b", groups)
	}
}
