package budget

import (
	"math"
	"time"
)

// A precaution is a flow whose session has a working relay. One that stands in for a spare costs pings, and the traffic after
// each loss of a relay. One beside a spare costs little but a probe in 30 s. As the volume runs short, the front first
// slows the pings, then asks for spares, and only then refuses precautions. journal/standby-budget.md has the measurements.

const (
	// precautionPercent of the monthly volume is for the precautions' own requests and pings.
	precautionPercent = 40
	// pacePercent of it is the most that all flows together can use month after month, short of the reserve.
	pacePercent = 70
	// MaxCheckInterval makes a busy client's pings cost about as much as its probes, instead of 11 times that.
	MaxCheckInterval = 10 * time.Second
	// The check interval grows until a shortage of spareShortage. The rate above which a session should keep
	// a spare then falls from maxSpareRate, which is above the clients' own, to minSpareRate at fullSpareShortage.
	spareShortage, fullSpareShortage = 0.15, 0.45
	maxSpareRate, minSpareRate       = 125_000, 50
	// No precaution is admitted beyond these shortages of the precautions' volume and of the pace.
	maxPrecautionShortage, maxPaceShortage = 0.8, 0.9
	// Beyond these shares of a prefix's limits, its precautions are refused and then ended.
	maxPrefixShareForAdmission, maxPrefixShareForPrecautions = 0.5, 0.75
)

// Advice is what a front asks of the clients that hold precautions. The zero value asks nothing.
type Advice struct {
	// CheckInterval is the least time between their checks of the front.
	CheckInterval time.Duration
	// With NeedsSpare, a session whose rate is at least SpareRate, in bytes per second, should keep a spare.
	NeedsSpare bool
	SpareRate  float64
}

// GetAdvice follows buckets that hold a day's volume, so it changes over hours.
func (b *Budget) GetAdvice(now time.Time) Advice {
	shortage := max(b.precautions.getSpentShare(now), b.pace.getSpentShare(now))
	advice := Advice{CheckInterval: time.Duration(min(shortage/spareShortage, 1) * float64(MaxCheckInterval)), NeedsSpare: shortage > spareShortage}
	if advice.NeedsSpare && shortage < fullSpareShortage {
		advice.SpareRate = maxSpareRate * math.Pow(float64(minSpareRate)/maxSpareRate, (shortage-spareShortage)/(fullSpareShortage-spareShortage))
	}
	return advice
}

// HasRoomForPrecaution reports whether another may be admitted. It turns false well before
// KeepPrecaution does, so that new ones do not displace those that exist.
func (b *Budget) HasRoomForPrecaution(now time.Time) bool {
	hasVolume := b.precautions.getSpentShare(now) < maxPrecautionShortage && b.pace.getSpentShare(now) < maxPaceShortage
	return hasVolume && b.GetStage() == StageOpen && b.flowCount <= b.limits.MaxFlows/2
}

// KeepPrecaution counts byteCount, which the caller charges to the flow too, and reports whether that flow may stay.
func (b *Budget) KeepPrecaution(byteCount int, now time.Time) bool {
	if b.GetStage() != StageOpen || b.isShortOfFlows() || b.precautions.refill(now) < float64(byteCount) {
		return false
	}
	b.precautions.tokens -= float64(byteCount)
	return true
}

// HasPrefixRoomForPrecaution is HasRoomForPrecaution for the limits of one prefix.
func (b *Budget) HasPrefixRoomForPrecaution(key PrefixKey, now time.Time) bool {
	source := b.prefixes[key]
	return source == nil || source.getUsedShare(b.limits.MaxFlows, now) <= maxPrefixShareForAdmission
}

// IsPrefixShort reports whether the flow must end if it is a precaution, to leave its prefix's flows
// and volume to sessions without a relay.
func (f *Flow) IsPrefixShort(now time.Time) bool {
	return f.prefix.getUsedShare(f.budget.limits.MaxFlows, now) > maxPrefixShareForPrecautions
}

// getUsedShare returns that of the prefix's flows or of its daily volume, whichever is higher.
func (p *prefix) getUsedShare(maxFlows int, now time.Time) float64 {
	if !p.isLimited {
		return 0
	}
	return max(float64(p.flowCount)/float64(maxFlows/prefixFlowDivisor+1), p.volume.getSpentShare(now))
}
