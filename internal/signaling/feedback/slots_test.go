package feedback

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

func TestEveryCountedReleaseIsServedAndTheLastMatchStays(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 1)), time.Now()
	for range 1000 {
		var slots SessionSlots[int]
		var index ReleaseIndex[*SessionSlots[int]]
		matches := make([]HeldMatch[int], 1+random.IntN(4))
		for handle := range matches {
			matches[handle] = HeldMatch[int]{handle, token.Match{RelayClass: nat.Class(random.IntN(nat.ClassCount)), RelayFamilies: nat.IPv4}, random.Float64()}
		}
		hasOtherThanOpen := slices.ContainsFunc(matches, func(m HeldMatch[int]) bool { return m.Token.RelayClass != nat.Open })
		slots.SetMatches(matches)
		AddSession(&index, &slots, &slots, now)
		for _, kind := range []ReleaseKind{ReleaseFurther, ReleaseSpare} {
			for group := range signaling.RelayGroup(signaling.RelayGroupCount) {
				for index.CountCandidates()[group][kind] > 0 {
					index.ServeRelease(Release{kind, group}, func(s *SessionSlots[int]) bool {
						_, isApplied := s.ApplyRelease(Release{kind, group}, now)
						return isApplied
					})
				}
			}
		}
		if len(slots.matches) != 1 || (hasOtherThanOpen && slots.matches[0].Token.RelayClass == nat.Open) {
			t.Fatalf("matches %+v remain, expected one, on an open relay only if there was no other", slots.matches)
		}
		if _, isApplied := slots.ApplyRelease(Release{ReleaseSpare, slots.matches[0].getGroup()}, now); isApplied {
			t.Fatal("the last healthy match was released")
		}
	}
}

func TestSessionIsAskedToMoveOnceAtATime(t *testing.T) {
	var slots SessionSlots[int]
	now, move := time.Now(), Release{ReleaseByMove, signaling.GetRelayGroup(nat.Open, nat.IPv4)}
	for _, step := range []struct {
		isMovable, expected bool
		delay               time.Duration
	}{{false, false, 0}, {true, true, 0}, {true, false, moveDuration - 1}, {true, true, moveDuration}} {
		slots.SetMatches([]HeldMatch[int]{{Token: token.Match{RelayClass: nat.Open, IsMovable: step.isMovable}}})
		if _, isApplied := slots.ApplyRelease(move, now.Add(step.delay)); isApplied != step.expected || len(slots.matches) != 1 {
			t.Errorf("%+v: applied is %t with %d matches left", step, isApplied, len(slots.matches))
		}
	}
}
