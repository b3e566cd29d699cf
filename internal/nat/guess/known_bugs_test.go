package guess_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestPredictionConnectsAfterThreeUnreachableRelays(t *testing.T) {
	const retryInterval = 2400 * time.Millisecond
	r, planner := router{random: rand.New(rand.NewPCG(1, 2)), port: 20000, step: 1, flowRate: 600}, guess.Planner{}
	for range 3 {
		r.reservePlan(&planner)
		r.advanceTime(retryInterval)
		planner.RecordOutcome(r.now, false)
	}
	canConnect := func() bool {
		planner.SetSamples(r.takeSamples())
		plan, isPossible := planner.MakePlan(r.now, guess.Request{IsOutage: true}, 0)
		return isPossible && r.runAttempt(plan, time.Second)
	}
	knownbug.ExpectFailure(t, "unreachable-relays-exhaust-mappings", func() error {
		if !canConnect() {
			return fmt.Errorf("at flowRate %v the fourth attempt does not connect, although its relay is reachable", r.flowRate)
		}
		return nil
	})
	r.advanceTime(guess.MappingLifetime)
	if !canConnect() {
		t.Error("the attempt does not connect after the mappings have expired, expected a connection")
	}
}
