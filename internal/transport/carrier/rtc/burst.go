package rtc

import (
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
)

// ScheduleBurst makes Connect open mappings for the relay's guesses.
func (o *Offer) ScheduleBurst(burst ice.Burst) { o.agent.ScheduleBurst(burst) }

// GetBurstDuration returns the time that the relay may take for its guesses, or 0.
func (o *Offer) GetBurstDuration() time.Duration { return o.agent.GetBurstDuration() }

// SendGuess checks address, unless it returns false because ICE has connected or ended.
func (a *Answer) SendGuess(address netip.AddrPort) bool { return a.agent.SendGuess(address) }
