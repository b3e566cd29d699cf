// Package cell numbers the groups into which a large deployment divides its brokers, and assigns
// requesters to them. The assignment only keeps traffic local: any cell serves any request.
package cell

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"net/netip"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/netutil/splitmix"
)

// MaxCount bounds the cell numbers. A match ID has room for two of them.
const MaxCount = 32

// Number identifies a cell. It is below MaxCount.
type Number uint8

// Set is a set of cells. The zero value is empty.
type Set uint32

// NewSet returns the set of numbers.
func NewSet(numbers ...Number) (s Set) {
	for _, number := range numbers {
		s.Add(number)
	}
	return s
}

// Add inserts number.
func (s *Set) Add(number Number) { *s |= 1 << number }

// Contains reports whether number is in the set.
func (s Set) Contains(number Number) bool { return s&(1<<number) != 0 }

// All yields the cells in ascending order.
func (s Set) All() iter.Seq[Number] {
	return func(yield func(Number) bool) {
		for rest := s; rest != 0 && yield(Number(bits.TrailingZeros32(uint32(rest)))); rest &= rest - 1 {
		}
	}
}

// Select returns the cell of s with the highest rendezvous hash for key, or 0 if s is empty. Removing
// a cell from s moves only the keys of that cell, and spreads them evenly over the others.
func (s Set) Select(key uint64) (selected Number) {
	var highestScore uint64
	for number := range s.All() {
		if score := splitmix.MixBits(splitmix.MixBits(key) + uint64(number)); score >= highestScore {
			selected, highestScore = number, score
		}
	}
	return selected
}

// GetAddressKey returns the argument of Select for a requester. It depends only on the /24 or /48 of
// a public address, so that the limits of a prefix apply in one cell.
func GetAddressKey(address netip.Addr) uint64 {
	if netpolicy.IsPublic(address) {
		address = netpolicy.GetPrefix(netpolicy.Normalize(address)).Addr()
	}
	encoded := address.As16()
	return splitmix.MixBits(binary.BigEndian.Uint64(encoded[:])) ^ binary.BigEndian.Uint64(encoded[8:])
}

// Candidates collects the cells that can take one request. The zero value has none.
type Candidates struct{ all, preferred Set }

// Add inserts number. isPreferred says whether the request prefers the region of that cell.
func (c *Candidates) Add(number Number, isPreferred bool) {
	c.all.Add(number)
	if isPreferred {
		c.preferred.Add(number)
	}
}

// Select is Set.Select among the preferred cells, or among all if there is none.
func (c Candidates) Select(key uint64) Number { return cmp.Or(c.preferred, c.all).Select(key) }
