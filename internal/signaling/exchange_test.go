package signaling

import (
	"testing"
	"time"
)

func TestOfferEndsAtOnceOnlyOnARefusalThatProvesItUnassigned(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	certain, noQuorum := ExchangeReply{Reason: ReasonNoRelay, ExclusiveDuration: time.Minute}, ExchangeReply{Reason: ReasonNoQuorum}
	fromFront := ExchangeReply{Reason: ReasonOverloaded, CoversOneCopy: true}
	for name, test := range map[string]struct {
		// replies are those to the offer requests.
		replies        []ExchangeReply
		expectsQueries bool
	}{
		"answer":                     {[]ExchangeReply{{HasAnswer: true}}, false},
		"certain refusal":            {[]ExchangeReply{certain}, false},
		"certain after a lost reply": {[]ExchangeReply{{}, certain}, false},
		"no reply":                   {[]ExchangeReply{{}, {}, {}}, false},
		"front's refusal":            {[]ExchangeReply{fromFront}, false},
		"front's after a lost reply": {[]ExchangeReply{{}, fromFront}, true},
		"coordinator is too new":     {[]ExchangeReply{{Reason: ReasonNoRelay, ExclusiveDuration: roundTrip}}, true},
		"any node was allowed":       {[]ExchangeReply{noQuorum, certain}, true},
	} {
		now := time.Now()
		exchange, step := StartOfferExchange(now)
		var lastOfferTime, lastQueryTime time.Time
		for index := 0; !step.IsDone; index++ {
			var reply ExchangeReply
			if now = now.Add(step.Delay); (step.Type == TypeOffer) != (index < len(test.replies)) {
				t.Fatalf("%s: request %d has type %d", name, index, step.Type)
			} else if step.Type == TypeOffer {
				reply, lastOfferTime = test.replies[index], now
			} else {
				lastQueryTime = now
			}
			now = now.Add(roundTrip)
			step = exchange.HandleReply(now, reply)
		}
		if elapsed := lastQueryTime.Sub(lastOfferTime); test.expectsQueries != (elapsed >= RecoveryTimeout) || elapsed > RecoveryTimeout+roundTrip {
			t.Errorf("%s: the last query followed the last offer request by %s", name, elapsed)
		}
	}
}

func TestRelayGroupsAreDistinct(t *testing.T) {
	var groups GroupSet
	for group := range RelayGroup(RelayGroupCount) {
		profile := group.GetProfile()
		groups.Add(GetRelayGroup(profile.Class, profile.Families))
	}
	if groups != 1<<RelayGroupCount-1 {
		t.Errorf("the groups' profiles map to %b", groups)
	}
}
