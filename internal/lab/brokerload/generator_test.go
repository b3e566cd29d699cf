package brokerload

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// faultyBroker answers a relay's first poll with offers, and each offer with reply.
type faultyBroker struct {
	snowflakeClient
	snowflakeRelay
	pollDelay  time.Duration
	offerCount int
	// answerDelay is that of the relay.
	answerDelay time.Duration
	hasReplied  atomic.Bool
	reply       func(offer signaling.Offer) (signaling.Answer, error)
}

func (b *faultyBroker) Poll(ctx context.Context, _ signaling.Poll) (result signaling.PollResult, _ error) {
	if b.hasReplied.Swap(true) {
		<-ctx.Done()
		return result, ctx.Err()
	}
	time.Sleep(b.pollDelay)
	for index := range b.offerCount {
		descriptor := annotation{nanoseconds: time.Now().UnixNano()}.makeDescriptor(makeAddress(firstClientPrefix, 1))
		result.Offers = append(result.Offers, signaling.RelayOffer{Offer: signaling.OfferID{1}, Match: signaling.MatchID{byte(index)}, Descriptor: descriptor})
	}
	return result, nil
}

func (b *faultyBroker) PostAnswers(context.Context, []signaling.RelayAnswer, []signaling.Outcome) ([]signaling.MatchID, error) {
	return nil, nil
}

func (b *faultyBroker) SendOffer(_ context.Context, offer signaling.Offer) (signaling.Answer, error) {
	return b.reply(offer)
}

func refuseAfter(delay, hint time.Duration) func(signaling.Offer) (signaling.Answer, error) {
	return refuseWithReason(signaling.ReasonNoRelay, delay, hint)
}

func refuseWithReason(reason signaling.Reason, delay, hint time.Duration) func(signaling.Offer) (signaling.Answer, error) {
	return func(signaling.Offer) (signaling.Answer, error) {
		time.Sleep(delay)
		return signaling.Answer{}, &signaling.RefusedError{Reason: reason, RetryAfter: hint}
	}
}

// Each check must be able to fail: a broker that breaks one promise is reported.
func TestGeneratorDetectsEachBrokenPromise(t *testing.T) {
	for name, testCase := range map[string]struct {
		broker *faultyBroker
		events []Event
		figure string
	}{
		"none":           {&faultyBroker{offerCount: 4, pollDelay: 29 * time.Second, reply: refuseAfter(0, time.Second)}, nil, ""},
		"too many":       {&faultyBroker{offerCount: 5, reply: refuseAfter(0, time.Second)}, nil, "violations.P4.count"},
		"stale poll":     {&faultyBroker{offerCount: 1, pollDelay: 31 * time.Second, reply: refuseAfter(0, time.Second)}, nil, "violations.P5.count"},
		"no hint":        {&faultyBroker{reply: refuseAfter(0, 0)}, nil, "violations.P6.count"},
		"slow refusal":   {&faultyBroker{reply: refuseAfter(11*time.Second, time.Second)}, nil, "violations.P6.count"},
		"lost match":     {&faultyBroker{offerCount: 1, pollDelay: time.Second, reply: refuseAfter(2*time.Second, time.Second)}, []Event{{Target: "broker-1", action: scenario.Kill, At: time.Second}}, "violations.P7.count"},
		"early timeout":  {&faultyBroker{offerCount: 1, pollDelay: time.Second, reply: refuseWithReason(signaling.ReasonNoAnswer, 1050*time.Millisecond, time.Second)}, []Event{{Target: "broker-1", action: scenario.Kill, At: time.Second}}, "violations.P7.count"},
		"slow relay":     {&faultyBroker{offerCount: 1, pollDelay: time.Second, answerDelay: slowAnswerDelay, reply: refuseAfter(2*time.Second, time.Second)}, []Event{{Target: "broker-1", action: scenario.Kill, At: time.Second}}, "violations.P7.count"},
		"late hand-out":  {&faultyBroker{offerCount: 1, pollDelay: 3 * time.Second, reply: refuseAfter(2*time.Second, time.Second)}, []Event{{Target: "broker-1", action: scenario.Kill, At: time.Second}}, "violations.P7.count"},
		"foreign answer": {&faultyBroker{reply: func(signaling.Offer) (signaling.Answer, error) { return signaling.Answer{}, nil }}, nil, "wrong_answers"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				g := newGenerator(ctx, &Scenario{Duration: time.Minute, Relays: Relays{Capacity: 4}, Timeline: testCase.events}, GeneratorOptions{StartTime: time.Now().Add(-time.Millisecond)})
				r := &relay{generator: g, protocol: testCase.broker, address: makeAddress(firstRelayPrefix, 1), answerDelay: testCase.broker.answerDelay}
				r.ctx, r.disconnect = context.WithCancel(ctx)
				g.executor.call(func() {
					g.startOffer(&session{protocol: testCase.broker, class: nat.Open, waitIndex: -1}, signaling.Offer{ID: signaling.OfferID{1}}, nat.MethodNone, func(offerResult) {})
				})
				go r.run()
				time.Sleep(time.Minute)
				var totals map[string]float64
				g.executor.call(func() { totals = g.summarizeRecords().Totals })
				if count := totals["violations.count"] + totals["wrong_answers"]; count != totals[testCase.figure] || (count == 0) != (testCase.figure == "") {
					t.Errorf("expected only %q, got %v", testCase.figure, totals)
				}
			})
		})
	}
}

func TestMergedHistogramQuantilesAreWithinOnePercent(t *testing.T) {
	parts := []*Result{newResult(), newResult()}
	for value := 1; value <= 1000; value++ {
		parts[value%2].getHistogram("latency").addSample(time.Duration(value) * time.Millisecond)
	}
	figures := MergeResults(parts...).computeFigures(&Scenario{})
	for name, expected := range map[string]float64{"latency.count": 1000, "latency.p50_ms": 500, "latency.p99_ms": 990, "latency.max_ms": 1000} {
		if figures[name] < expected || figures[name] > expected*bucketRatio {
			t.Errorf("%s: got %v, expected %v", name, figures[name], expected)
		}
	}
}

func TestServableResumeTimeOmitsOnlyTheOpenSlotDeficit(t *testing.T) {
	phase := Phase{Phase: scenario.Phase{Name: "loss"}, End: time.Minute}
	g := newGenerator(t.Context(), &Scenario{Duration: time.Minute}, GeneratorOptions{})
	g.waits = []waitRecord{{0, 9 * time.Second, nat.Symmetric, true, true}, {0, 3 * time.Second, nat.Symmetric, true, true}, {0, 2 * time.Second, nat.Open, true, false}}
	g.result.addPeak("loss.open_slot_deficit", 1)
	g.summarizeWaits(phase)
	figures := g.result.computeFigures(g.scenario)
	if figures["loss.resume_time.count"] != 3 || figures["loss.servable_resume_time.count"] != 2 || int(figures["loss.servable_resume_time.max_ms"]/1000) != 3 {
		t.Errorf("expected all but the wait of 9 s to be servable, got %v", figures)
	}
}
