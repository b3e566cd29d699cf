package container

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRangeSetMatchesABitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const size = 64
		var set RangeSet[uint64]
		var expected [size + 1]bool
		for range rapid.IntRange(1, 20).Draw(t, "count") {
			start := rapid.Uint64Max(size-1).Draw(t, "start")
			end := min(start+rapid.Uint64Max(6).Draw(t, "length"), size)
			set.Add(start, end)
			for value := start; value < end; value++ {
				expected[value] = true
			}
		}
		for start := range uint64(size) {
			gapStart := start + uint64(slices.Index(expected[start:], false))
			gapEnd := uint64(size + 1)
			if length := slices.Index(expected[gapStart:], true); length >= 0 {
				gapEnd = gapStart + uint64(length)
			}
			if gap := set.FindGap(start, size+1); gap != (Range[uint64]{gapStart, gapEnd}) || set.Contains(start) != expected[start] {
				t.Fatalf("the gap of %+v from %d is %v, expected %d to %d", set, start, gap, gapStart, gapEnd)
			}
		}
	})
}

func TestQueueMatchesASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		var expected []int
		for value, operation := range rapid.SliceOf(rapid.IntRange(0, 4)).Draw(t, "operations") {
			switch {
			case operation == 0 && len(expected) > 0:
				queue.Pop()
				expected = expected[1:]
			case operation == 1 && len(expected) > 0:
				queue.PopNewest()
				expected = expected[:len(expected)-1]
			default:
				queue.Push(value)
				expected = append(expected, value)
			}
			for index := range max(queue.Len(), len(expected)) {
				if *queue.At(index) != expected[index] {
					t.Fatalf("item %d is %d, expected %d", index, *queue.At(index), expected[index])
				}
			}
		}
	})
}
