package congestion

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// sustainedShare of the session's peak rate should outlast a relay that is lost, or that slows down. What a fallback
// path adds is part of the next peak, so its use halves with each peakRoundCount rounds. journal/standby-shortfall.md has the measurements.
const sustainedShare = 0.5

// shortfallGain is the growth of a fallback path towards that in a round trip, and its pacing gain meanwhile.
const shortfallGain = 1.5

// maxShortfall fits the queue of a front that has rate to spare.
const maxShortfall = 200 * PacketSize

// relayPeakPeriod bounds that use at twice its length, also if the fallback path sustains the session's peak by itself.
const relayPeakPeriod = 8 * time.Second

// A relay behind a full queue is late every few seconds. Meanwhile a fallback path gets lateRelayGain times
// the relays' peak rate, since its own rate would spend more of the front's volume than the relay carries.
const lateRelayGain, minLateRelayWindow = 2, 10 * PacketSize

// relayPeak is the highest rate that relays have delivered, in the current and the last relayPeakPeriod.
type relayPeak struct {
	meter    Meter
	rates    [2]float64
	periodAt monotime.Time
}

func (r *relayPeak) addDelivery(now monotime.Time, size int) {
	r.meter.Add(now, size)
	r.advancePeriod(now)
	r.rates[0] = max(r.rates[0], r.meter.GetRate(now))
}

func (r *relayPeak) getRate(now monotime.Time) float64 {
	r.advancePeriod(now)
	return max(r.rates[0], r.rates[1])
}

func (r *relayPeak) advancePeriod(now monotime.Time) {
	switch age := now.Sub(r.periodAt); {
	case age >= 2*relayPeakPeriod:
		r.rates, r.periodAt = [2]float64{}, now
	case age >= relayPeakPeriod:
		r.rates, r.periodAt = [2]float64{0, r.rates[0]}, r.periodAt.Add(relayPeakPeriod)
	}
}

// getProvenRate returns the bytes per second that the path's relay can be expected to carry. Unless
// the relay is congested, a fall below the recent peak is the access link's.
func (p *PathLimit) getProvenRate(now monotime.Time) float64 {
	switch {
	case p.deliveredBytes < minWindow:
		return p.GetRate()
	case p.IsCongested(now):
		return min(p.GetRate(), p.peakRate)
	}
	return float64(slices.Max(p.roundRates[:]))
}

// RelayRates sums the bytes per second that relays can carry, by their kind.
type RelayRates [carrierKindCount]float64

// AddPath includes path.
func (r *RelayRates) AddPath(now monotime.Time, path *PathLimit) {
	r[path.kind] += path.getProvenRate(now)
}

// GetShortfall returns the bytes in flight that a fallback path must add to relays with rates, as far as
// a policer passes those. It is negative if they need none.
func (c *Controller) GetShortfall(now monotime.Time, rates RelayRates) int {
	missingRate := sustainedShare * min(c.peakRate, c.relayPeak.getRate(now))
	for kind, rate := range rates {
		missingRate -= min(rate, c.carriers[kind].bound.rate)
	}
	return int(missingRate * c.emptyRTT.Seconds())
}

// GetLateRelayWindow returns the most bytes in flight on a fallback path, whose round trip is rtt, while it replaces relays that are only late.
func (c *Controller) GetLateRelayWindow(now monotime.Time, rtt time.Duration) int {
	return int(max(lateRelayGain*c.relayPeak.getRate(now)*rtt.Seconds(), minLateRelayWindow))
}

// SetShortfall makes size the least window of a fallback path, while the front drops no packets. The
// spacing of a front's responses follows the path's rate, and so shows neither a capacity nor a queue.
func (p *PathLimit) SetShortfall(size int) {
	if shortfall := float64(min(max(size, 0), maxShortfall)); shortfall != p.shortfall {
		p.shortfall = shortfall
		p.updateWindow()
	}
}

func (p *PathLimit) getShortfallWindow() float64 {
	if p.lossShare > overflowLossShare {
		return 0
	}
	// What exceeds the requests of one round trip waits at the front, ahead of retransmissions and of the answer to an offer.
	return min(p.shortfall, max(shortfallGain*p.peakRate*p.delay.baseRTT.Seconds(), maxTakeoverWindow))
}
