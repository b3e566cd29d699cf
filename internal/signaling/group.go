package signaling

import (
	"iter"
	"math/bits"

	"pathfrost.org/pathfrost/internal/nat"
)

// RelayGroup numbers the relays that can serve the same clients: those of one NAT class and
// one set of address families. Open relays that accept TCP have groups of their own. Brokers and bridges count slots by group.
type RelayGroup uint8

const (
	familySetCount = int(nat.IPv4 | nat.IPv6)
	// FirstTCPGroup follows the groups of the classes. The groups from it on accept TCP.
	FirstTCPGroup = nat.ClassCount * familySetCount
	// RelayGroupCount is the number of groups, for arrays indexed by RelayGroup.
	RelayGroupCount = FirstTCPGroup + familySetCount
	// TCPGroups are the groups that accept TCP.
	TCPGroups GroupSet = 1<<RelayGroupCount - 1<<FirstTCPGroup
)

// GetRelayGroup returns the group of a relay without TCP. One with no known family counts as IPv4.
func GetRelayGroup(class nat.Class, families nat.Families) RelayGroup {
	return RelayGroup(int(class)*familySetCount + int(max(families, nat.IPv4)) - 1)
}

// GetProfileGroup is the inverse of RelayGroup.GetProfile. It ignores UsesTCP unless the class is open.
func GetProfileGroup(relay nat.Profile) RelayGroup {
	group := GetRelayGroup(relay.Class, relay.Families)
	if relay.UsesTCP && relay.Class == nat.Open {
		return RelayGroup(FirstTCPGroup + int(group)%familySetCount)
	}
	return group
}

// GetProfile returns the profile of the group's relays.
func (g RelayGroup) GetProfile() nat.Profile {
	if TCPGroups.Contains(g) {
		return nat.Profile{Class: nat.Open, Families: nat.Families(int(g)%familySetCount + 1), UsesTCP: true}
	}
	return nat.Profile{Class: nat.Class(int(g) / familySetCount), Families: nat.Families(int(g)%familySetCount + 1)}
}

// ReadRelayGroup reads a group from one byte.
func (d *Decoder) ReadRelayGroup() RelayGroup { return RelayGroup(d.ReadBelow(uint8(RelayGroupCount))) }

// GroupSet is a set of groups. The zero value is empty.
type GroupSet uint16

// Add inserts group.
func (s *GroupSet) Add(group RelayGroup) { *s |= 1 << group }

// Contains reports whether group is in the set.
func (s GroupSet) Contains(group RelayGroup) bool { return s&(1<<group) != 0 }

// All yields the groups in ascending order.
func (s GroupSet) All() iter.Seq[RelayGroup] {
	return func(yield func(RelayGroup) bool) {
		for rest := s; rest != 0 && yield(RelayGroup(bits.TrailingZeros16(uint16(rest)))); rest &= rest - 1 {
		}
	}
}

// ReadGroupSet reads a set from two bytes.
func (d *Decoder) ReadGroupSet() GroupSet {
	set := GroupSet(d.ReadUint16())
	d.Require(set < 1<<RelayGroupCount)
	return set & (1<<RelayGroupCount - 1)
}

// Rank decides the order in which offers get slots; see Compare. Brokers exchange its values.
type Rank uint8

const (
	// RankResume is a session without a healthy path.
	RankResume Rank = iota
	// RankNew is a new session.
	RankNew
	// RankMove is a session that leaves an open relay to a client that needs one.
	RankMove
	// RankSpare is a session's second match.
	RankSpare
	// RankExtraSpare is any match after that.
	RankExtraSpare
	// RankCount is the number of ranks.
	RankCount = 5
)

// Compare is negative if r gets a slot before other. A move precedes new sessions: it gives back
// the slot that it takes, as an open one, for which a session already waits.
func (r Rank) Compare(other Rank) int {
	order := [RankCount]int{RankResume: 0, RankMove: 1, RankNew: 2, RankSpare: 3, RankExtraSpare: 4}
	return order[r] - order[other]
}

// GetRank returns the rank that the offer's kind and flags ask for.
func (o *Offer) GetRank() Rank {
	switch {
	case o.Kind == KindResume:
		return RankResume
	case o.Kind == KindNew:
		return RankNew
	case o.AvoidsOpenRelay:
		return RankMove
	case o.IsExtraSpare:
		return RankExtraSpare
	}
	return RankSpare
}
