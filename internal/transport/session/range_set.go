package session

import (
	"slices"
	"sort"
)

// byteRange is the half-open interval [start, end).
type byteRange struct{ start, end uint64 }

// rangeSet is a set of integers: all below prefix, and those in ranges, which
// are sorted and not adjacent. The zero value is empty.
type rangeSet struct {
	prefix uint64
	ranges []byteRange
}

// add inserts [start, end).
func (s *rangeSet) add(start, end uint64) {
	if end <= max(start, s.prefix) {
		return
	}
	first := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].end >= start })
	last := first
	for ; last < len(s.ranges) && s.ranges[last].start <= end; last++ {
		start, end = min(start, s.ranges[last].start), max(end, s.ranges[last].end)
	}
	if start > s.prefix {
		s.ranges = slices.Replace(s.ranges, first, last, byteRange{start, end})
		return
	}
	s.prefix = end
	if s.ranges = s.ranges[last:]; len(s.ranges) == 0 {
		s.ranges = nil
	}
}

// findMissing returns the smallest integer at or above start that is not in the set.
func (s *rangeSet) findMissing(start uint64) uint64 {
	start = max(start, s.prefix)
	index := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].end > start })
	if index < len(s.ranges) && s.ranges[index].start <= start {
		return s.ranges[index].end
	}
	return start
}

// getEnd returns one more than the largest member, or zero for an empty set.
func (s *rangeSet) getEnd() uint64 {
	if len(s.ranges) == 0 {
		return s.prefix
	}
	return s.ranges[len(s.ranges)-1].end
}
