package signaling

import "time"

// HintRange bounds the retry hints of one kind of request.
type HintRange struct{ Min, Max time.Duration }

// GetRetryHint returns the hint for a requester that can be served in about backlogDuration:
// Min more than that, at most Max, less up to half so that requesters which were refused
// together return apart. jitter is a uniform random value from 0 to 1.
func (r HintRange) GetRetryHint(backlogDuration time.Duration, jitter float64) time.Duration {
	bound := min(r.Min+backlogDuration, r.Max)
	return bound - time.Duration(jitter*float64(bound/2))
}

// HintSchedule spreads refused requesters over time, so that they return at a rate that the
// server can bear. The zero value has no backlog. It is not safe for concurrent use.
type HintSchedule struct{ backlogEnd time.Time }

// AddRefusal returns the hint for one more refused requester, which is to return interval
// after the one before it.
func (s *HintSchedule) AddRefusal(now time.Time, limits HintRange, interval time.Duration, jitter float64) time.Duration {
	backlogDuration := min(max(s.backlogEnd.Sub(now), 0)+interval, limits.Max-limits.Min)
	s.backlogEnd = now.Add(backlogDuration)
	return limits.GetRetryHint(backlogDuration, jitter)
}
