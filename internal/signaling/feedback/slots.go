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
	return signaling.GetProfileGroup(nat.Profile{Class: m.Token.RelayClass, Families: m.Token.RelayFamilies, UsesTCP: m.Token.RelayAcceptsTCP})
}

// getReclaimPriority is highest for the slot that the most clients can use, by class, TCP and
// address family, and lowest for one that is slow to replace. The match that a session keeps must
// not be the only one of use to a waiting client.
func (m *HeldMatch[Handle]) getReclaimPriority() int {
	if m.Token.IsPaced {
		return -1
	}
	relay := m.getGroup().GetProfile()
	classOrder := [nat.ClassCount]int{nat.Symmetric: 0, nat.Unknown: 1, nat.PortRestricted: 2, nat.Open: 3}
	familyOrder := [...]int{nat.IPv6: 0, nat.IPv4: 1, nat.IPv4 | nat.IPv6: 2}
	order := classOrder[relay.Class]
	if relay.UsesTCP {
		order++
	}
	return order*len(familyOrder) + familyOrder[relay.Families]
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
	slices.SortStableFunc(matches, func(a, b HeldMatch[Handle]) int {
		return cmp.Or(a.getReclaimPriority()-b.getReclaimPriority(), cmp.Compare(b.Rate, a.Rate))
	})
	s.matches = matches
}

// getReclaim returns how the match at index could be given up.
func (s *SessionSlots[Handle]) getReclaim(index int, now time.Time) Reclaim {
	reclaim := Reclaim{Group: s.matches[index].getGroup()}
	switch {
	case index > 1:
		reclaim.Kind = ReclaimExtraSpare
	case index == 1:
		reclaim.Kind = ReclaimSpare
	case len(s.matches) == 1 && s.matches[0].Token.IsMovable && !s.IsMoving(now):
		reclaim.Kind = ReclaimByMove
	}
	return reclaim
}

// ApplyReclaim reports whether the session can serve reclaim. Unless that is a move, the
// caller then retires the returned match.
func (s *SessionSlots[Handle]) ApplyReclaim(reclaim Reclaim, now time.Time) (retired Handle, isApplied bool) {
	for index := len(s.matches) - 1; index >= 0; index-- {
		if s.getReclaim(index, now) != reclaim {
			continue
		}
		if reclaim.Kind == ReclaimByMove {
			s.moveDeadline = now.Add(moveDuration)
		} else {
			retired = s.matches[index].Handle
			s.matches = slices.Delete(s.matches, index, index+1)
		}
		return retired, true
	}
	return retired, false
}

// IsMoving reports whether the client is to leave open relays, and has yet to.
func (s *SessionSlots[Handle]) IsMoving(now time.Time) bool {
	return now.Before(s.moveDeadline) && slices.ContainsFunc(s.matches, func(m HeldMatch[Handle]) bool { return m.Token.IsMovable })
}

// HoldsSlotIn reports whether a match may be in one of groups. A token keeps the group at the time of
// the match, and a relay whose class was then unknown may since have joined any other.
func (s *SessionSlots[Handle]) HoldsSlotIn(groups signaling.GroupSet) bool {
	return slices.ContainsFunc(s.matches, func(m HeldMatch[Handle]) bool {
		return groups.Contains(m.getGroup()) || (m.Token.RelayClass == nat.Unknown && groups != 0)
	})
}

// ReclaimIndex lists the sessions that could serve each Reclaim. The zero value is empty.
type ReclaimIndex[Session any] struct {
	candidates [signaling.RelayGroupCount][ReclaimKindCount]reclaimCandidates[Session]
}

// reclaimCandidates divides sessions by how the match in question was made.
type reclaimCandidates[Session any] struct{ ordinary, paced []Session }

// AddSession lists session once for each match that slots could give up. Those added last
// are asked first, but paced matches after all others.
func AddSession[Session, Handle any](index *ReclaimIndex[Session], session Session, slots *SessionSlots[Handle], now time.Time) {
	for matchIndex := range slots.matches {
		reclaim := slots.getReclaim(matchIndex, now)
		candidates := &index.candidates[reclaim.Group][reclaim.Kind]
		switch {
		case reclaim.Kind == ReclaimNone:
		case slots.matches[matchIndex].Token.IsPaced:
			candidates.paced = append(candidates.paced, session)
		default:
			candidates.ordinary = append(candidates.ordinary, session)
		}
	}
}

// CountCandidates returns the counts for a Report.
func (x *ReclaimIndex[Session]) CountCandidates() (counts Reclaimable) {
	for group := range counts {
		for kind := range counts[group] {
			counts[group][kind] = len(x.candidates[group][kind].ordinary) + len(x.candidates[group][kind].paced)
		}
	}
	return counts
}

// ServeReclaim removes the candidates for reclaim until apply reports that one has served it.
func (x *ReclaimIndex[Session]) ServeReclaim(reclaim Reclaim, apply func(Session) bool) {
	candidates := &x.candidates[reclaim.Group][reclaim.Kind]
	for _, sessions := range [...]*[]Session{&candidates.ordinary, &candidates.paced} {
		for len(*sessions) > 0 {
			last := (*sessions)[len(*sessions)-1]
			*sessions = (*sessions)[:len(*sessions)-1]
			if apply(last) {
				return
			}
		}
	}
}
