package policy

import "slices"

// A spare keeps a transfer going only if it can carry a good part of it. The session
// gives relays equal shares of the client's link, so a lasting small share shows a narrow one.

const (
	// The matches after the fastest should carry minStandbyShare of its rate together.
	minStandbyShare = 0.6
	// The third is released once the second carries releaseStandbyShare alone.
	releaseStandbyShare = 0.8
	// maxStandbyMatches are held for that purpose. Beyond them the slowest is replaced.
	maxStandbyMatches = 3
)

// reviewStandby runs after a window in which every healthy match was open throughout. It
// sets standbyCount, the matches that the transfer needs to survive the loss of any one.
func (p *Policy) reviewStandby() {
	c, healthy := &p.capacity, filterItems(p.matches, (*match).isHealthy)
	if len(healthy) < 2 || slices.ContainsFunc(healthy, func(m *match) bool { return m.rate == 0 || p.now.Sub(m.openTime) < 2*p.getWindow() }) {
		return
	}
	slices.SortFunc(healthy, func(a, b *match) int { return int(b.rate - a.rate) })
	fastestRate := healthy[0].rate
	switch {
	case healthy[1].rate >= releaseStandbyShare*fastestRate:
		c.standbyCount, c.standbyFailureCount = 0, 0
	case c.rate-fastestRate >= minStandbyShare*fastestRate || p.current.notice.IsScarce || p.isBridgeSlow():
	case len(healthy) < min(maxStandbyMatches, p.config.MaxMatches):
		c.standbyCount = len(healthy) + 1
	case p.hasPassed(c.nextStandbyTime):
		healthy[len(healthy)-1].isReplaceable = true
		c.nextStandbyTime = p.getTrialTime(2*minReplacementDelay, c.standbyFailureCount)
		c.standbyFailureCount++
	}
}
