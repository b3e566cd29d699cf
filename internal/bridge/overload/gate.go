package overload

import "time"

const (
	// connectionCost is the CPU time of a relay's TLS handshake, upgrade and first path.
	connectionCost = 1500 * time.Microsecond
	// A starved node spends 1/connectionShareDivisor of its CPU time on new connections.
	connectionShareDivisor = 8
	// It also takes one in each minConnectionInterval, and connectionBurst at first.
	minConnectionInterval = time.Second
	connectionBurst       = 16
	// It takes one more in each resumeInterval for every session that has no path, since a
	// client has few attempts before its session breaks. Those get 1/resumeShareDivisor of the CPU time at most,
	// or the gate would open further as the node falls behind.
	resumeInterval     = 3 * time.Second
	resumeShareDivisor = 4
)

// ConnectionGate keeps a starved node's CPU for its sessions. Their clients take its
// silence for the loss of their relays and all get new ones, whose handshakes would prolong
// that silence for good. The zero value is ready. It is not safe for concurrent use.
type ConnectionGate struct {
	// spentCount is the part of connectionBurst that was in use at updatedAt.
	spentCount float64
	updatedAt  time.Time
	cpuTime    time.Duration
}

// AdmitConnection reports whether a starved node, whose process has used cpuTime since
// its start and which has pathlessCount sessions without a path, may take a connection now.
func (g *ConnectionGate) AdmitConnection(now time.Time, cpuTime time.Duration, pathlessCount int) bool {
	elapsed, affordableCount := float64(now.Sub(g.updatedAt)), float64(cpuTime-g.cpuTime)/float64(connectionCost)
	refillCount := elapsed/float64(minConnectionInterval) + affordableCount/connectionShareDivisor
	refillCount += min(float64(pathlessCount)*elapsed/float64(resumeInterval), affordableCount/resumeShareDivisor)
	g.spentCount, g.updatedAt, g.cpuTime = max(g.spentCount-refillCount, 0), now, cpuTime
	if g.spentCount+1 > connectionBurst {
		return false
	}
	g.spentCount++
	return true
}
