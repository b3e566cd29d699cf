package overload

import (
	"testing"
	"time"
)

// A node with 3% of a core has 120 ms of CPU time in 4 s, which 80 handshakes would take.
func TestGateLeavesAStarvedNodeMostOfItsCPUTime(t *testing.T) {
	const coreCount, duration = 0.03, 4 * time.Second
	var gate ConnectionGate
	admittedCount := 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		if gate.AdmitConnection(time.Unix(0, 0).Add(elapsed), time.Duration(coreCount*float64(elapsed)), 1) {
			admittedCount++
		}
	}
	// The burst, 10 for the CPU time, 4 for the elapsed time and 1 for the session without a path.
	if expected := connectionBurst + 15; admittedCount != expected {
		t.Errorf("%d connections were admitted in %v, expected %d", admittedCount, duration, expected)
	}
}
