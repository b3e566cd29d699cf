package matching

import (
	"cmp"
	"encoding/binary"
	"slices"

	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/signaling"
)

// A client that keeps failing gets its first choice by one weighted draw. Each group starts with the
// same weight, which these causes halve. Every weight has a floor, so bad luck cannot lock a client out.
const (
	// Each failure with the group's class halves its weight, up to maxPenaltyHalvings times.
	maxPenaltyHalvings = 7
	// A group without a free slot is as unattractive as one that has failed fullGroupHalvings times.
	fullGroupHalvings = minSkippedPenalty
	// A group at its reserve is halved maxReserveHalvings times, and once less for each further failure.
	// A national filter fails many clients at once, and they must not all take the scarce relays.
	minReserveHalvings, maxReserveHalvings = 3, 6
	initialWeight                          = 1 << (maxPenaltyHalvings + maxReserveHalvings)
)

// minSkippedSparePenalty is minSkippedPenalty for a spare, which no user waits for.
const minSkippedSparePenalty = 2

// hasRepeatedFailures reports whether the cause of the client's failures is more likely its own
// network or a whole group than single relays.
func hasRepeatedFailures(request *signaling.OfferRequest) bool {
	return request.ConsecutiveFailureCount >= establishedFailureLimit
}

func (s *search) hasFreeSlot(c choice) bool {
	return c.surplus > 0 && s.total[c.group].freeSlots[pool.GradeNormal] > 0
}

// avoidFailures draws a choice if the client keeps failing, and puts it before the others with a free slot.
// It removes the other choices that keep failing, if there is one that does not, so that the client
// waits for that one. A spare gets no draw.
func (s *search) avoidFailures() {
	o, minPenalty := s.offer, uint8(minSkippedPenalty)
	var drawnGroups signaling.GroupSet
	if freeIndex := slices.IndexFunc(s.choices, s.hasFreeSlot); o.Request.Kind == signaling.KindSpare {
		minPenalty = minSkippedSparePenalty
	} else if freeIndex >= 0 && (hasRepeatedFailures(o.Request) || s.choices[freeIndex].penalty >= minPenalty) {
		drawnIndex := s.drawChoice(freeIndex)
		drawn := s.choices[drawnIndex]
		drawnGroups.Add(drawn.group)
		s.choices = slices.Insert(slices.Delete(s.choices, drawnIndex, drawnIndex+1), min(drawnIndex, freeIndex), drawn)
	}
	o.search.skippedPenalty = 0
	if !slices.ContainsFunc(s.choices, func(c choice) bool { return c.penalty == 0 && s.total[c.group].capacity > 0 }) {
		return
	}
	s.choices = slices.DeleteFunc(s.choices, func(c choice) bool {
		isSkipped := c.penalty >= minPenalty && !drawnGroups.Contains(c.group)
		if isSkipped && c.surplus > 0 && o.Request.Kind != signaling.KindSpare {
			o.search.skippedPenalty = cmp.Or(o.search.skippedPenalty, c.penalty)
		}
		return isSkipped
	})
}

// drawChoice draws by the offer's ID, so that searching again does not repeat the draw. freeIndex
// is that of the first choice with a free slot.
func (s *search) drawChoice(freeIndex int) (index int) {
	var bounds [signaling.RelayGroupCount]int
	totalWeight := 0
	for index := range s.choices {
		totalWeight += s.getWeight(index, freeIndex)
		bounds[index] = totalWeight
	}
	id := s.offer.Request.ID
	index, _ = slices.BinarySearch(bounds[:len(s.choices)], int(binary.BigEndian.Uint16(id[len(id)-2:]))*totalWeight>>16+1)
	return index
}

func (s *search) getWeight(index, freeIndex int) int {
	c, request := s.choices[index], s.offer.Request
	capacity, weight := int(s.total[c.group].capacity), initialWeight>>min(c.penalty, maxPenaltyHalvings)
	isAtReserve := c.cost >= costReservedOpenRelay || c.surplus+s.bridges.countSpares(c.group) <= capacity/getOpenReserveDivisor(request.Kind)
	switch {
	case index == freeIndex:
		return weight
	case index < freeIndex && capacity > 0:
		return weight >> fullGroupHalvings
	case !s.hasFreeSlot(c), c.cost >= costPaced:
		return 0
	case isAtReserve:
		furtherCount := max(int(request.ConsecutiveFailureCount)-establishedFailureLimit, 0)
		return weight >> max(maxReserveHalvings-furtherCount, minReserveHalvings)
	}
	return weight
}
