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

func TestEveryCountedReclaimIsServedAndTheLastMatchStays(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 1)), time.Now()
	for range 1000 {
		var slots SessionSlots[int]
		var index ReclaimIndex[*SessionSlots[int]]
		matches := make([]HeldMatch[int], 1+random.IntN(4))
		for handle := range matches {
			matches[handle] = HeldMatch[int]{handle, token.Match{RelayClass: nat.Class(random.IntN(nat.ClassCount)), RelayFamilies: nat.IPv4}, random.Float64()}
		}
		hasOtherThanOpen := slices.ContainsFunc(matches, func(m HeldMatch[int]) bool { return m.Token.RelayClass != nat.Open })
		slots.SetMatches(matches)
		AddSession(&index, &slots, &slots, now)
		for _, kind := range []ReclaimKind{ReclaimExtraSpare, ReclaimSpare} {
			for group := range signaling.RelayGroup(signaling.RelayGroupCount) {
				for index.CountCandidates()[group][kind] > 0 {
					index.ServeReclaim(Reclaim{kind, group}, func(s *SessionSlots[int]) bool {
						_, isApplied := s.ApplyReclaim(Reclaim{kind, group}, now)
						return isApplied
					})
				}
			}
		}
		if len(slots.matches) != 1 || (hasOtherThanOpen && slots.matches[0].Token.RelayClass == nat.Open) {
			t.Fatalf("matches %+v remain, expected one, on an open relay only if there was no other", slots.matches)
		}
		if _, isApplied := slots.ApplyReclaim(Reclaim{ReclaimSpare, slots.matches[0].getGroup()}, now); isApplied {
			t.Fatal("the last healthy match was released")
		}
	}
}

func TestSessionIsAskedToMoveOnceAtATime(t *testing.T) {
	var slots SessionSlots[int]
	now, move := time.Now(), Reclaim{ReclaimByMove, signaling.GetRelayGroup(nat.Open, nat.IPv4)}
	for _, step := range []struct {
		isMovable, expected bool
		delay               time.Duration
	}{{false, false, 0}, {true, true, 0}, {true, false, moveDuration - 1}, {true, true, moveDuration}} {
		slots.SetMatches([]HeldMatch[int]{{Token: token.Match{RelayClass: nat.Open, IsMovable: step.isMovable}}})
		if _, isApplied := slots.ApplyReclaim(move, now.Add(step.delay)); isApplied != step.expected || len(slots.matches) != 1 {
			t.Errorf("%+v: applied is %t with %d matches left", step, isApplied, len(slots.matches))
		}
	}
}

func TestPacedSparesAreTakenBackLast(t *testing.T) {
	now, reclaim := time.Now(), Reclaim{ReclaimSpare, signaling.GetRelayGroup(nat.PortRestricted, nat.IPv4)}
	newMatch := func(handle string, isPaced bool, rate float64) HeldMatch[string] {
		return HeldMatch[string]{handle, token.Match{RelayClass: nat.PortRestricted, IsPaced: isPaced}, rate}
	}
	var index ReclaimIndex[*SessionSlots[string]]
	for _, matches := range [][]HeldMatch[string]{
		{newMatch("ordinary", false, 2), newMatch("kept", true, 1)},
		{newMatch("kept", true, 2), newMatch("paced", true, 1)},
	} {
		slots := new(SessionSlots[string])
		slots.SetMatches(matches)
		AddSession(&index, slots, slots, now)
	}
	var retired []string
	for range 3 {
		index.ServeReclaim(reclaim, func(slots *SessionSlots[string]) bool {
			handle, isApplied := slots.ApplyReclaim(reclaim, now)
			retired = append(retired, handle)
			return isApplied
		})
	}
	if expected := []string{"ordinary", "paced"}; !slices.Equal(retired, expected) {
		t.Errorf("retired matches are %v, expected %v", retired, expected)
	}
}

func TestSpareIsTheMatchThatMoreClientsCanUse(t *testing.T) {
	ascending := []token.Match{
		{RelayClass: nat.Symmetric, RelayFamilies: nat.IPv4}, {RelayClass: nat.Unknown, RelayFamilies: nat.IPv4},
		{RelayClass: nat.PortRestricted, RelayFamilies: nat.IPv6}, {RelayClass: nat.PortRestricted, RelayFamilies: nat.IPv4},
		{RelayClass: nat.PortRestricted, RelayFamilies: nat.IPv4 | nat.IPv6}, {RelayClass: nat.Open, RelayFamilies: nat.IPv4},
	}
	for index, spare := range ascending {
		for _, kept := range ascending[:index] {
			var slots SessionSlots[string]
			slots.SetMatches([]HeldMatch[string]{{"older and faster", spare, 2}, {"kept", kept, 1}})
			if retired, _ := slots.ApplyReclaim(Reclaim{ReclaimSpare, signaling.GetRelayGroup(spare.RelayClass, spare.RelayFamilies)}, time.Now()); retired != "older and faster" {
				t.Errorf("a session that also has %+v retired %q, expected %+v", kept, retired, spare)
			}
		}
	}
}

func TestMoveEndsWithTheMatchOnTheOpenRelay(t *testing.T) {
	var slots SessionSlots[int]
	now := time.Now()
	slots.SetMatches([]HeldMatch[int]{{Token: token.Match{RelayClass: nat.Open, IsMovable: true}}})
	slots.ApplyReclaim(Reclaim{ReclaimByMove, signaling.GetRelayGroup(nat.Open, nat.IPv4)}, now)
	wasMoving := slots.IsMoving(now)
	slots.SetMatches([]HeldMatch[int]{{Token: token.Match{RelayClass: nat.PortRestricted}}})
	if !wasMoving || slots.IsMoving(now) {
		t.Errorf("IsMoving is %t before the move and %t after it", wasMoving, slots.IsMoving(now))
	}
}

func TestMatchOfUnknownClassCountsInEveryScarceGroup(t *testing.T) {
	var unknown, measured SessionSlots[int]
	unknown.SetMatches([]HeldMatch[int]{{Token: token.Match{RelayClass: nat.Unknown}}})
	measured.SetMatches([]HeldMatch[int]{{Token: token.Match{RelayClass: nat.Open, RelayFamilies: nat.IPv4}}})
	if unknown.HoldsSlotIn(0) {
		t.Error("HoldsSlotIn is true for an empty set")
	}
	for group := range signaling.RelayGroup(signaling.RelayGroupCount) {
		if !unknown.HoldsSlotIn(1 << group) {
			t.Errorf("a match of unknown class does not count in %+v", group.GetProfile())
		}
		if expected := group == signaling.GetRelayGroup(nat.Open, nat.IPv4); measured.HoldsSlotIn(1<<group) != expected {
			t.Errorf("HoldsSlotIn(%+v) is %t for an open IPv4 relay", group.GetProfile(), !expected)
		}
	}
}
