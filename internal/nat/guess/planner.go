// Package guess connects a client behind a symmetric NAT to a port-restricted relay.
// The client opens mappings towards the relay, and the relay guesses their ports.
// docs/protocol/nat.md specifies it, and journal/port-guessing.md has the measurements.
package guess

import (
	"math"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// A sequential NAT gets a guess every minStride ports or more, so that one of the first
	// expectedGuessCount guesses is right after a second of signaling.
	minStride, maxStride = 6, maxPredictionMappingCount / coveredGuessCount
	expectedGuessCount   = 12
	// coveredGuessCount guesses lie within a burst, since other flows may take their ports.
	coveredGuessCount = 3
	// blockMappingShare of the sampled span is an eighth of the block, since eight samples
	// cover seven ninths of it. Nine connections of ten then need at most 17 guesses.
	blockMappingShare = 1.0 / 6
	minMappingCount   = 16
	// maxPredictionMappingCount is a common limit of mappings for one subscriber.
	maxPredictionMappingCount = 256
	// birthdayMappingCount makes 92% of attempts succeed over all ports.
	birthdayMappingCount = 1024
	birthdayMappingShare = 1.0 / 16

	// mappingLifetime is how long routers commonly keep a mapping that got no reply.
	mappingLifetime = 30 * time.Second
	// maxLiveBurstCount bounds the bursts within mappingLifetime, and with that the
	// mappings: a connection and a spare with a retry each, or one birthday retry.
	maxLiveBurstCount, maxLiveBirthdayCount = 4, 2

	// Each failure doubles the mappings of a prediction, up to maxScale times the estimate,
	// and each success takes a fifth off again.
	maxScale   = 4
	scaleDecay = 0.8
	// After maxFailureCount failures in a row, one attempt is made per suspensionPeriod.
	maxFailureCount  = 4
	suspensionPeriod = time.Minute
)

// Plan is one attempt.
type Plan struct {
	Allocation Allocation
	// Guesses has no AddressProof.
	Guesses      carrier.Guesses
	MappingCount int
	// ExpectedDuration covers the guesses that nine connections of ten need.
	ExpectedDuration time.Duration
}

// GetMaxDuration returns the time that a relay takes for all the guesses.
func (p Plan) GetMaxDuration() time.Duration { return getGuessDuration(int(p.Guesses.Count)) }

func getGuessDuration(guessCount int) time.Duration {
	return nat.GuessDelay + time.Duration(guessCount)*nat.GuessInterval
}

// Planner decides what to guess and how many mappings to open. It is a pure state
// machine, and its zero value plans nothing.
type Planner struct {
	model  model
	latest Sample
	// extraScale is the factor that outcomes have put on the estimate, less one.
	extraScale      float64
	failureCount    int
	lastFailureTime time.Time
	burstTimes      []time.Time
}

// SetSamples replaces the measurement. It takes samples in the order of their requests.
func (p *Planner) SetSamples(samples []Sample) {
	p.model = fitModel(samples)
	for _, sample := range samples {
		p.AddSample(sample)
	}
}

// AddSample records a later mapping. It returns false if that contradicts the
// measurement, which should then be repeated.
func (p *Planner) AddSample(sample Sample) (isConsistent bool) {
	if !sample.Time.Before(p.latest.Time) {
		p.latest = sample
	}
	m, port := &p.model, int(sample.Address.Port())
	if m.allocation == Unpredictable {
		return true
	}
	// A port within one span of the known ones is the rest of the same block.
	if span := m.getSpan(); sample.Address.Addr() != m.address || (m.allocation == Block && (port < m.minPort-span || port > m.maxPort+span)) {
		*m = model{}
		return false
	}
	return true
}

// GetAllocation returns the result of the measurement.
func (p *Planner) GetAllocation() Allocation { return p.model.allocation }

// GetMethod returns the method that the NAT needs, or nat.MethodNone.
func (p *Planner) GetMethod() nat.Method {
	return [...]nat.Method{Unpredictable: nat.MethodNone, Sequential: nat.MethodPrediction, Block: nat.MethodPrediction, Random: nat.MethodBirthday}[p.model.allocation]
}

// MakePlan returns false if the NAT cannot be guessed, too many mappings are live, or
// attempts keep failing. fraction is random in [0, 1), so that attempts try other ports.
func (p *Planner) MakePlan(now time.Time, fraction float64) (_ Plan, isPossible bool) {
	if p.model.allocation == Unpredictable || !p.canBurst(now) || (p.failureCount >= maxFailureCount && now.Sub(p.lastFailureTime) < suspensionPeriod) {
		return Plan{}, false
	}
	scale := 1 + p.extraScale
	switch span := float64(p.model.getSpan()); p.model.allocation {
	case Sequential:
		stride := min(int(max(p.model.flowRate/expectedGuessCount, minStride)*scale), maxStride)
		portStride := stride * p.model.step
		firstPort := max(int(p.latest.Address.Port())+portStride, carrier.MinGuessPort)
		return Plan{
			Allocation: Sequential,
			Guesses: carrier.Guesses{
				FirstPort: uint16(carrier.MinGuessPort + (firstPort-carrier.MinGuessPort)%carrier.GuessPortCount), Stride: uint16(portStride), Count: nat.MaxPredictionGuessCount,
			},
			MappingCount: coveredGuessCount * stride, ExpectedDuration: getGuessDuration(expectedGuessCount),
		}, true
	case Block:
		// Four live bursts leave at least a fifth of the block to other flows.
		mappingCount := min(span*blockMappingShare*scale, span/4, maxPredictionMappingCount)
		return p.planRange(nat.MaxPredictionGuessCount, max(int(mappingCount), minMappingCount), fraction), true
	default:
		return p.planRange(carrier.MaxGuessCount, int(min(span*birthdayMappingShare, birthdayMappingCount)), fraction), true
	}
}

// planRange spreads the guesses over the ports seen, all of which the NAT uses.
func (p *Planner) planRange(guessCount, mappingCount int, fraction float64) Plan {
	firstPort := max(p.model.minPort, carrier.MinGuessPort)
	span := max(p.model.maxPort-firstPort+1, 1)
	guessCount = min(guessCount, span)
	stride := span / guessCount
	// Each guess is right with probability mappingCount / rangeSize.
	rangeSize := min(float64(span)*(SampleCount+1)/(SampleCount-1), carrier.GuessPortCount)
	return Plan{
		Allocation:       p.model.allocation,
		Guesses:          carrier.Guesses{FirstPort: uint16(firstPort + int(fraction*float64(stride))), Stride: uint16(stride), Count: uint8(guessCount)},
		MappingCount:     mappingCount,
		ExpectedDuration: getGuessDuration(min(int(math.Ln10*rangeSize/float64(mappingCount)), guessCount*3/4)),
	}
}

func (p *Planner) canBurst(now time.Time) bool {
	p.burstTimes = slices.DeleteFunc(p.burstTimes, func(start time.Time) bool { return now.Sub(start) >= mappingLifetime })
	if p.model.allocation == Random {
		return len(p.burstTimes) < maxLiveBirthdayCount
	}
	return len(p.burstTimes) < maxLiveBurstCount
}

// StartBurst reports whether the mappings of a plan may be opened, and counts them. Only
// offers that were planned at the same time can find the budget spent.
func (p *Planner) StartBurst(now time.Time) bool {
	if !p.canBurst(now) {
		return false
	}
	p.burstTimes = append(p.burstTimes, now)
	return true
}

// RecordOutcome corrects later plans.
func (p *Planner) RecordOutcome(now time.Time, isConnected bool) {
	if isConnected {
		p.failureCount, p.extraScale = 0, max(0, (1+p.extraScale)*scaleDecay-1)
		return
	}
	p.failureCount++
	p.lastFailureTime, p.extraScale = now, min(2*(1+p.extraScale), maxScale)-1
}
