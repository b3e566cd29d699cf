package scale

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// udpBlock is a period in which a censor drops all UDP of a user.
type udpBlock struct {
	// end is zero if the block lasts.
	start, end time.Time
}

// isUDPBlock reports whether event is the one censor rule that this package applies.
func isUDPBlock(event scenario.Event) bool {
	isNarrowed := slices.Contains([]bool{event.Rate.IsSet(), event.MaxPacketSize.IsSet(), event.MaxFlowSize.IsSet(), event.StockFingerprints}, true)
	return hasOnly(event.Action, scenario.Censor) && event.Target == scenario.TargetAll && event.Protocol == "udp" && !isNarrowed
}

// drawUDPBlocks returns the blocks that the timeline has for u. Each user is drawn by itself, so
// that every host agrees, and so client_share holds only on average.
func (h *host) drawUDPBlocks(u *user) (blocks []udpBlock) {
	for index, event := range h.plan.Timeline {
		if !isUDPBlock(event) || !slices.Contains([]string{"", string(scenario.Client), u.cohort.Name, u.name}, event.Clients) {
			continue
		}
		random := h.newRandom(fmt.Sprint("event ", index))
		if h.newRandom(fmt.Sprint("event ", index, " ", u.name)).Float64() < event.ClientShare.Draw(random, 1) {
			blocks = append(blocks, h.drawPeriod(event, random))
		}
	}
	return blocks
}

func (h *host) drawPeriod(event scenario.Event, random *rand.Rand) udpBlock {
	block := udpBlock{start: h.Start.Add(scenario.DrawDuration(event.At, random, 0))}
	if event.For.IsSet() {
		block.end = block.start.Add(scenario.DrawDuration(event.For, random, 0))
	}
	return block
}

// dropsUDP reports whether a datagram is lost now, in either direction.
func (n *peerNetwork) dropsUDP() bool {
	return n.isBlackholed.Load() || n.lacksUDP || slices.ContainsFunc(n.udpBlocks, func(block udpBlock) bool {
		now := time.Now()
		return !now.Before(block.start) && (block.end.IsZero() || now.Before(block.end))
	})
}

// addUDPBlocks declares the blocks of users to the checker.
func addUDPBlocks(record *analysis.Record, users []*user) {
	for _, u := range users {
		for _, block := range u.network.udpBlocks {
			record.History.Faults = append(record.History.Faults, history.Fault{Kind: history.Disconnection, Client: u.name, Start: block.start, End: block.end})
		}
	}
}

// addBlockLosses records a loss at the start of each block of u if relay then has its oldest match,
// so that a user with spares gives one stall sample.
func addBlockLosses(record *analysis.Record, u *user, relay *analysis.Node) {
	for _, block := range u.network.udpBlocks {
		attached := listAttachedMatches(u.log.listEvents(), block.start)
		if len(attached) > 0 && slices.ContainsFunc(relay.Events, func(event analysis.Event) bool { return event.Match == attached[0] }) {
			record.Losses = append(record.Losses, analysis.Loss{
				Time: block.start, End: block.end, Relay: relay, Kind: scenario.Censor, Clients: []string{u.name}, Shares: map[string]float64{u.name: 1},
			})
		}
	}
}
