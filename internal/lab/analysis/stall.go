package analysis

import (
	"math"
	"slices"
	"sort"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
)

const (
	// referenceWindow is the period before a loss that sets the normal rate or latency.
	referenceWindow = 10 * time.Second
	// stalledFraction of the normal rate, or less, is a stall.
	stalledFraction = 0.25
	// attributionWindow is how long after a loss a stall may begin and still be
	// its effect. It covers deep queues and a relay that drains before it exits.
	attributionWindow = 10 * time.Second
	// maxStallLength bounds the search; a session breaks well before it.
	maxStallLength = 3 * time.Minute
)

// stall is the effect of one loss on one kind of traffic, in seconds.
type stall struct {
	length float64
	// gap is the longest time with no byte at all.
	gap float64
}

// measureTransfers returns the stall of the flows that getFlow selects, taken
// together, or false if none of them was active at the loss. Stalls that begin
// after horizon belong to another cause.
func measureTransfers(streams []*history.Stream, getFlow func(*history.Stream) *history.Flow, loss, horizon time.Time) (stall, bool) {
	// The busy period is the run of overlapping flows that contains the loss.
	var start, end time.Time
	var deliveries []history.Delivery
	for _, stream := range streams {
		flow := getFlow(stream)
		if flow == nil {
			continue
		}
		if stream.Start.After(end) {
			if stream.Start.After(loss) {
				break
			}
			start, deliveries = stream.Start, nil
		}
		flowEnd := stream.End
		if flow.IsComplete() {
			flowEnd = flow.Deliveries[len(flow.Deliveries)-1].Time
		}
		if flowEnd.After(end) {
			end = flowEnd
		}
		deliveries = append(deliveries, sliceDeliveries(flow.Deliveries, loss.Add(-referenceWindow), loss.Add(maxStallLength))...)
	}
	if !end.After(loss) {
		return stall{}, false
	}
	slices.SortFunc(deliveries, func(a, b history.Delivery) int { return a.Time.Compare(b.Time) })
	earlier := sliceDeliveries(deliveries, time.Time{}, loss)
	var earlierBytes int64
	for _, delivery := range earlier {
		earlierBytes += delivery.ByteCount
	}
	rate := float64(earlierBytes) / max(min(loss.Sub(start), referenceWindow), time.Millisecond).Seconds()
	later, end := deliveries[len(earlier):], getEarliest(end, loss.Add(maxStallLength))
	return stall{findLongestInterval(later, loss, horizon, end, rate*stalledFraction), findLongestInterval(later, loss, horizon, end, 0)}, true
}

// sliceDeliveries returns the deliveries at or after start and before end.
func sliceDeliveries(deliveries []history.Delivery, start, end time.Time) []history.Delivery {
	find := func(at time.Time) int {
		return sort.Search(len(deliveries), func(index int) bool { return !deliveries[index].Time.Before(at) })
	}
	return deliveries[find(start):find(end)]
}

// findLongestInterval returns the length in seconds of the longest interval that
// begins between start and horizon, ends by end, and whose mean rate is at most maxRate.
func findLongestInterval(deliveries []history.Delivery, start, horizon, end time.Time, maxRate float64) float64 {
	// With surplus(t) = bytes(t) - maxRate*t, an interval qualifies if the surplus
	// just before its end is no more than the surplus just after its beginning.
	count := len(deliveries) + 2
	times, before, after := make([]float64, count), make([]float64, count), make([]float64, count)
	var totalBytes float64
	for index, delivery := range append(slices.Clip(deliveries), history.Delivery{Time: end}) {
		times[index+1] = delivery.Time.Sub(start).Seconds()
		before[index+1] = totalBytes - maxRate*times[index+1]
		totalBytes += float64(delivery.ByteCount)
		after[index+1] = totalBytes - maxRate*times[index+1]
	}
	for index := count - 2; index > 0; index-- {
		before[index] = min(before[index], before[index+1])
	}
	longest := 0.0
	for first := 0; first < count-1 && times[first] <= horizon.Sub(start).Seconds(); first++ {
		length := sort.Search(count-1-first, func(offset int) bool { return before[first+1+offset] > after[first] })
		longest = max(longest, times[first+length]-times[first])
	}
	return longest
}

// getLatency returns a message's round trip in seconds, or its wait so far if the
// stream ended without a reply.
func getLatency(stream *history.Stream, message history.Message) float64 {
	return getEarliest(message.Replied, stream.End).Sub(message.Sent).Seconds()
}

// measureChat returns the worst latency after the loss, less the median before
// it, or false if no message was in flight.
func measureChat(stream *history.Stream, loss, horizon time.Time) (stall, bool) {
	var earlier []float64
	worst, isPending := math.Inf(-1), false
	for _, message := range stream.Messages {
		switch replied := getEarliest(message.Replied, stream.End); {
		case message.Sent.After(horizon) || replied.Before(loss.Add(-referenceWindow)):
		case replied.Before(loss):
			earlier = append(earlier, getLatency(stream, message))
		default:
			worst, isPending = max(worst, getLatency(stream, message)), isPending || !message.Sent.After(loss)
		}
	}
	if slices.Sort(earlier); len(earlier) > 0 {
		worst -= earlier[len(earlier)/2]
	}
	return stall{length: max(worst, 0)}, isPending
}
