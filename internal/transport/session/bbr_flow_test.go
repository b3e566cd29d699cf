package session

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// bbrFlow is a competing TCP sender that always has data, with the rules of BBR version 1: a
// startup, the cycle of pacing gains, a window of two bandwidth-delay products, and ProbeRTT.
type bbrFlow struct {
	route                     []*link
	simulator                 *simulator
	deliveredBytes            int
	sentCount, expectedNumber int
	// roundRates holds the highest delivery rate of each recent round, in packets per second.
	roundRates                                    [10]float64
	roundCount, roundEndNumber, flatRoundCount    int
	deliveredCount                                int
	minRTT                                        time.Duration
	minRTTAt, probeEndsAt, nextSendAt, progressAt monotime.Time
}

func (s *simulator) startBBRFlow(route ...*link) *bbrFlow {
	f := &bbrFlow{route: route, simulator: s, minRTT: time.Second, minRTTAt: s.now, progressAt: s.now, nextSendAt: s.now}
	f.sendPackets()
	return f
}

// getLimits returns packets per second, and packets in flight.
func (f *bbrFlow) getLimits() (rate, window float64) {
	const startupGain, minWindow = 2.89, 4
	now, rate := f.simulator.now, max(slices.Max(f.roundRates[:]), 50)
	bdp := rate * f.minRTT.Seconds()
	switch {
	case now < f.probeEndsAt:
		return rate, minWindow
	case f.flatRoundCount < 3:
		return startupGain * rate, startupGain * bdp
	}
	return [8]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}[now.Sub(0)/f.minRTT%8] * rate, 2*bdp + minWindow
}

func (f *bbrFlow) sendPackets() {
	s := f.simulator
	if s.now.Sub(f.progressAt) > 2*time.Second {
		f.expectedNumber, f.progressAt = f.sentCount, s.now
	}
	rate, window := f.getLimits()
	for f.nextSendAt = max(f.nextSendAt, s.now.Add(-millisecond)); f.nextSendAt <= s.now && float64(f.sentCount-f.expectedNumber) < window; f.sentCount++ {
		number, sentAt, deliveredCount := f.sentCount, s.now, f.deliveredCount
		sendOver(f.route, 1500, func() { f.handleAck(number, s.now.Sub(sentAt), deliveredCount) })
		f.nextSendAt = f.nextSendAt.Add(monotime.ConvertSeconds(1 / rate))
	}
	s.scheduleAfter(millisecond, f.sendPackets)
}

func (f *bbrFlow) handleAck(number int, rtt time.Duration, earlierDeliveredCount int) {
	now := f.simulator.now
	f.expectedNumber, f.progressAt = max(f.expectedNumber, number+1), now
	f.deliveredCount, f.deliveredBytes = f.deliveredCount+1, f.deliveredBytes+1448
	if number >= f.roundEndNumber {
		last := f.roundCount % len(f.roundRates)
		if f.roundRates[last] < 1.25*f.roundRates[(last+len(f.roundRates)-1)%len(f.roundRates)] && f.roundCount > 3 {
			f.flatRoundCount++
		}
		f.roundCount, f.roundEndNumber = f.roundCount+1, f.sentCount
		f.roundRates[f.roundCount%len(f.roundRates)] = 0
	}
	peak := &f.roundRates[f.roundCount%len(f.roundRates)]
	*peak = max(*peak, float64(f.deliveredCount-earlierDeliveredCount)/rtt.Seconds())
	isExpired := now.Sub(f.minRTTAt) > 10*time.Second
	if isExpired {
		f.probeEndsAt = now.Add(rtt + 200*millisecond)
	}
	if isExpired || rtt < f.minRTT {
		f.minRTT, f.minRTTAt = rtt, now
	}
}
