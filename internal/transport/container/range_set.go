package container

import (
	"slices"
	"sort"
)

// Range is the half-open interval [Start, End).
type Range[T ~uint64] struct{ Start, End T }

// RangeSet is a set of integers: all below Prefix, and those in Ranges, which
// are sorted and not adjacent. The zero value is empty.
type RangeSet[T ~uint64] struct {
	Prefix T
	Ranges []Range[T]
}

// InsertRange adds [start, end) to ranges, which stay sorted and not adjacent.
func InsertRange[T ~uint64](ranges []Range[T], start, end T) []Range[T] {
	first := sort.Search(len(ranges), func(i int) bool { return ranges[i].End >= start })
	last := first
	for ; last < len(ranges) && ranges[last].Start <= end; last++ {
		start, end = min(start, ranges[last].Start), max(end, ranges[last].End)
	}
	return slices.Replace(ranges, first, last, Range[T]{start, end})
}

// Add inserts [start, end).
func (s *RangeSet[T]) Add(start, end T) {
	if start > s.Prefix {
		if start < end {
			s.Ranges = InsertRange(s.Ranges, start, end)
		}
		return
	}
	s.Prefix = max(s.Prefix, end)
	for ; len(s.Ranges) > 0 && s.Ranges[0].Start <= s.Prefix; s.Ranges = s.Ranges[1:] {
		s.Prefix = max(s.Prefix, s.Ranges[0].End)
	}
	if len(s.Ranges) == 0 {
		s.Ranges = nil
	}
}

// FindGap returns the first interval of [start, end) that is not in the set. It
// is empty, with Start >= End, if there is none.
func (s *RangeSet[T]) FindGap(start, end T) Range[T] {
	start = max(start, s.Prefix)
	index := sort.Search(len(s.Ranges), func(i int) bool { return s.Ranges[i].End > start })
	if index < len(s.Ranges) && s.Ranges[index].Start <= start {
		start = s.Ranges[index].End
		index++
	}
	if index < len(s.Ranges) {
		end = min(end, s.Ranges[index].Start)
	}
	return Range[T]{start, end}
}

// Contains reports whether value is in the set.
func (s *RangeSet[T]) Contains(value T) bool { return s.FindGap(value, value+1).Start != value }

// GetEnd returns one more than the largest member, or zero for an empty set.
func (s *RangeSet[T]) GetEnd() T {
	if len(s.Ranges) == 0 {
		return s.Prefix
	}
	return s.Ranges[len(s.Ranges)-1].End
}
