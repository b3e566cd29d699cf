package guess

import "time"

// StepWallClock makes g act as if the wall clock had moved by step.
func (g *Guesser) StepWallClock(step time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.proofTime.Wall = g.proofTime.Wall.Add(-step)
}
