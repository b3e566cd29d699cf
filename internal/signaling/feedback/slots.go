package feedback

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// moveDuration is how long a session is asked to leave open relays. It covers a few refused
// or failed matches, and one that could not move is asked again only after it.
const moveDuration = 20 * time.Second

// HeldMatch is a healthy match of a session. Others are left to the session, which closes
// them if they do not recover.
type HeldMatch[Handle any] struct {
	Handle Handle
	Token  token.Match
	// Rate is the match's recent throughput, in any unit.
	Rate float64
}

func (m *HeldMatch[Handle]) getGroup() signaling.RelayGroup {
	return signaling.GetRelayGroup(m.Token.RelayClass, m.Token.RelayFamilies)
}

// SessionSlots is the owner's slot policy for one session, as a pure state machine. It never
// gives up the session's last healthy match.
type SessionSlots[Handle any] struct {
	// matches has the one to keep longest first.
	matches      []HeldMatch[Handle]
	moveDeadline time.Time
}

// SetMatches takes the session's healthy matches, the oldest first, and keeps the slice.
func (s *SessionSlots[Handle]) SetMatches(matches []HeldMatch[Handle]) {
	isOpen := func(m HeldMatch[Handle]) int {
		if m.Token.RelayClass == nat.Open {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(matches, func(a, b HeldMatch[Handle]) int { return cmp.Or(isOpen(a)-isOpen(b), cmp.Compare(b.Rate, a.Rate)) })
	s.matches = matches
}

// getRelease returns how the match at index could be given up.
func (s *SessionSlots[Handle]) getRelease(index int, now time.Time) Release {
	release := Release{Group: s.matches[index].getGroup()}
	switch {
	case index > 1:
		release.Kind = ReleaseFurther
	case index == 1:
		release.Kind = ReleaseSpare
	case len(s.matches) == 1 && s.matches[0].Token.IsMovable && !s.IsMoving(now):
		release.Kind = ReleaseByMove
	}
	return release
}

// ApplyRelease reports whether the session can serve release. Unless that is a move, the
// caller then retires the returned match.
func (s *SessionSlots[Handle]) ApplyRelease(release Release, now time.Time) (retired Handle, isApplied bool) {
	for index := len(s.matches) - 1; index >= 0; index-- {
		if s.getRelease(index, now) != release {
			continue
		}
		if release.Kind == ReleaseByMove {
			s.moveDeadline = now.Add(moveDuration)
		} else {
			retired = s.matches[index].Handle
			s.matches = slices.Delete(s.matches, index, index+1)
		}
		return retired, true
	}
	return retired, false
}

// IsMoving reports whether the client is to leave open relays.
func (s *SessionSlots[Handle]) IsMoving(now time.Time) bool { return now.Before(s.moveDeadline) }

// HoldsSlotIn reports whether a match is in one of groups.
func (s *SessionSlots[Handle]) HoldsSlotIn(groups signaling.GroupSet) bool {
	return slices.ContainsFunc(s.matches, func(m HeldMatch[Handle]) bool { return groups.Contains(m.getGroup()) })
}

// ReleaseIndex lists the sessions that could serve each Release. The zero value is empty.
type ReleaseIndex[Session any] struct {
	candidates [signaling.RelayGroupCount][ReleaseKindCount][]Session
}

// AddSession lists session once for each match that slots could give up. Those added last
// are asked first.
func AddSession[Session, Handle any](index *ReleaseIndex[Session], session Session, slots *SessionSlots[Handle], now time.Time) {
	for matchIndex := range slots.matches {
		if release := slots.getRelease(matchIndex, now); release.Kind != ReleaseNone {
			candidates := &index.candidates[release.Group][release.Kind]
			*candidates = append(*candidates, session)
		}
	}
}

// CountCandidates returns the counts for a Report.
func (x *ReleaseIndex[Session]) CountCandidates() (counts Releasable) {
	for group := range counts {
		for kind := range counts[group] {
			counts[group][kind] = len(x.candidates[group][kind])
		}
	}
	return counts
}

// ServeRelease removes the candidates for release until apply reports that one has served it.
func (x *ReleaseIndex[Session]) ServeRelease(release Release, apply func(Session) bool) {
	for candidates := &x.candidates[release.Group][release.Kind]; len(*candidates) > 0; {
		last := (*candidates)[len(*candidates)-1]
		if *candidates = (*candidates)[:len(*candidates)-1]; apply(last) {
			return
		}
	}
}
