package rendezvous

import (
	"fmt"
	"testing"
	"testing/synctest"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestPacedAttemptSendsNoOrdinaryCheckBeforeTheFirstGuess(t *testing.T) {
	var extraSourceCount int
	synctest.Test(t, func(t *testing.T) {
		reply, plan := newSilentRelayReply(nat.PortRestricted), newPlan(guess.Block)
		reply.Answer.Method, plan.Guesses.IsPaced = nat.MethodPaced, true
		plan.MappingCount = 1
		extraSourceCount = recordReplyChecks(t, plan, reply).countSources(1, nat.GuessDelay) - plan.MappingCount
	})
	knownbug.ExpectFailure(t, "paced-guess-collides-with-check", func() error {
		if extraSourceCount > 0 {
			return fmt.Errorf("%d sockets outside the burst sent checks before GuessDelay, expected 0", extraSourceCount)
		}
		return nil
	})
}
