package guess

import (
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
)

// Allocation is how a symmetric NAT chooses the port of a new mapping.
type Allocation uint8

const (
	// Unpredictable means too few samples, or mappings on several public addresses.
	Unpredictable Allocation = iota
	// Sequential takes the next port of a counter, which other subscribers advance too.
	Sequential
	// Block takes a random port of a range of at most maxBlockSpan ports.
	Block
	// Random takes a random port of a larger range.
	Random
)

// String returns the name used in logs.
func (a Allocation) String() string {
	return [...]string{"unpredictable", "sequential", "block", "random"}[a]
}

const (
	// SampleCount is the mappings of one measurement. Random ports are in order once in 40,320.
	SampleCount    = 8
	minSampleCount = 6
	// maxSequentialStep between samples is far above the flows that a NAT can be predicted under.
	maxSequentialStep = 256
	// maxReorderedSpan is the span within which samples are sequential in any order.
	maxReorderedSpan = 4 * SampleCount
	// maxInversionCount pairs of samples within maxSequentialStep may be out of order, because a busy
	// host delays some requests. Random ports pass that once in 363.
	maxInversionCount = 3
	// maxBlockSpan is the largest range in which a prediction still succeeds more often than not.
	maxBlockSpan = 8192
)

// Sample is the mapping of a new socket.
type Sample struct {
	Address netip.AddrPort
	// Time is when its request was sent.
	Time time.Time
}

// model is what samples show of a NAT.
type model struct {
	allocation Allocation
	address    netip.Addr
	// minPort and maxPort bound the ports seen.
	minPort, maxPort int
	// step is the counter's increment, and flowRate the other flows that advance it each
	// second. Both are set for Sequential only.
	step     int
	flowRate float64
}

// fitModel takes samples in the order of their requests.
func fitModel(samples []Sample) model {
	if len(samples) < minSampleCount || slices.ContainsFunc(samples, func(s Sample) bool { return s.Address.Addr() != samples[0].Address.Addr() }) {
		return model{}
	}
	m := model{address: samples[0].Address.Addr(), minPort: 1 << 16}
	isIncreasing := true
	for index, sample := range samples {
		port := int(sample.Address.Port())
		m.minPort, m.maxPort = min(m.minPort, port), max(m.maxPort, port)
		if index > 0 {
			difference := port - int(samples[index-1].Address.Port())
			isIncreasing = isIncreasing && difference > 0 && difference < maxSequentialStep
			m.step = findGreatestCommonDivisor(m.step, max(difference, -difference))
		}
	}
	switch span := m.getSpan(); {
	case m.step == 0:
		return model{} // A NAT that gives every socket one port is answering for the server.
	case isIncreasing || span <= maxReorderedSpan || (span <= maxSequentialStep && countInversions(samples) <= maxInversionCount):
		m.allocation = Sequential
		if duration := samples[len(samples)-1].Time.Sub(samples[0].Time); duration > 0 {
			m.flowRate = float64(max(0, (span-1)/m.step+1-len(samples))) / duration.Seconds()
		}
	case span <= maxBlockSpan:
		m.allocation = Block
	default:
		m.allocation = Random
	}
	return m
}

// countInversions returns the pairs of samples in which the earlier has the higher port.
func countInversions(samples []Sample) (inversionCount int) {
	for index, sample := range samples {
		for _, later := range samples[index+1:] {
			if sample.Address.Port() > later.Address.Port() {
				inversionCount++
			}
		}
	}
	return inversionCount
}

func (m model) getSpan() int { return m.maxPort - m.minPort + 1 }

// estimateRangeSize returns the number of ports from which the samples were probably drawn.
func (m model) estimateRangeSize() float64 {
	return min(float64(m.getSpan())*(SampleCount+1)/(SampleCount-1), nat.GuessPortCount)
}

func findGreatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
