package health

import "time"

const (
	// A measurement is bad at any of these limits, and good below goodSeverity of all of them.
	// maxRoundTrip exceeds that between any two data centres, and at maxLossShare a relay's
	// TCP connection carries only about 1 Mbit/s.
	maxRoundTrip = 500 * time.Millisecond
	maxLossShare = 0.04
	maxNameDelay = 1500 * time.Millisecond
	goodSeverity = 0.5

	// confirmationCount ticks of a bad measurement, and as many good reports of one peer, make a
	// bridge impaired. A fault that all bridges share ends their good reports sooner.
	confirmationCount = 4
	// recoveryTickCount keeps an intermittent fault from moving users back and forth.
	recoveryTickCount = int(10 * time.Second / tickInterval)
)

// Fault is why a bridge is impaired.
type Fault string

// The values of Fault.
const (
	NoFault        Fault = ""
	FaultDelay     Fault = "delay"
	FaultLoss      Fault = "loss"
	FaultNameDelay Fault = "name_servers"
)

// measurement describes this bridge at one tick.
type measurement struct {
	roundTrip time.Duration
	lossShare float64
	// nameDelay is how long the name servers have answered no query in time.
	nameDelay time.Duration
}

// findWorst returns the value that is highest relative to its limit, and that ratio.
func (m measurement) findWorst() (fault Fault, severity float64) {
	for candidate, ratio := range map[Fault]float64{
		FaultDelay:     float64(m.roundTrip) / float64(maxRoundTrip),
		FaultLoss:      m.lossShare / maxLossShare,
		FaultNameDelay: float64(m.nameDelay) / float64(maxNameDelay),
	} {
		if ratio > severity {
			fault, severity = candidate, ratio
		}
	}
	return fault, severity
}

func (m measurement) isGood() bool {
	_, severity := m.findWorst()
	return severity < goodSeverity
}

func (m measurement) isBad() bool {
	_, severity := m.findWorst()
	return severity >= 1
}

// noGoodPeer is the report count while no other bridge says that it is good.
const noGoodPeer = -1

// judge compares this bridge with its peers. The zero value is not impaired.
type judge struct {
	fault Fault
	// contraryTickCount counts the consecutive ticks that contradict fault.
	contraryTickCount int
}

// addTick reports whether fault has changed. peerReportCount is the most good reports that one
// peer has sent in a row since current became bad, or noGoodPeer.
func (j *judge) addTick(current measurement, peerReportCount int) (hasChanged bool) {
	var next Fault
	var isContrary, isConfirmed bool
	j.contraryTickCount++
	if j.fault == NoFault {
		next, _ = current.findWorst()
		isContrary, isConfirmed = current.isBad(), min(j.contraryTickCount, peerReportCount) >= confirmationCount
	} else {
		isContrary, isConfirmed = current.isGood() || peerReportCount == noGoodPeer, j.contraryTickCount >= recoveryTickCount
	}
	switch {
	case !isContrary:
		j.contraryTickCount = 0
	case isConfirmed:
		*j = judge{fault: next}
		return true
	}
	return false
}
