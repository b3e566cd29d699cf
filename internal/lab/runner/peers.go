package runner

import (
	"math"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// peerMemory is the time constant of a peerMeter: a few round trips.
const peerMemory = time.Second

// peerMeter tells, from packets alone, which relays carry a client's traffic. It
// keeps an exponentially decaying count of UDP bytes for each remote address.
type peerMeter struct {
	// mutex guards counts.
	mutex  sync.Mutex
	counts map[netip.Addr]decayingCount
}

type decayingCount struct {
	value   float64
	updated time.Time
}

func (c decayingCount) getValue(now time.Time) float64 {
	return c.value * math.Exp(-max(0, now.Sub(c.updated).Seconds())/peerMemory.Seconds())
}

func newPeerMeter() *peerMeter { return &peerMeter{counts: map[netip.Addr]decayingCount{}} }

func (m *peerMeter) observePacket(packet *network.Packet) bool {
	if packet.Protocol == network.UDP {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		address := packet.GetRemote().Addr()
		m.counts[address] = decayingCount{m.counts[address].getValue(packet.Time) + float64(len(packet.Data)), packet.Time}
	}
	return true
}

// getShare returns the fraction of recent bytes that were exchanged with addresses.
func (m *peerMeter) getShare(addresses []netip.Addr) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The floor makes the share of a long-silent client tend to 0.
	now, selected, total := time.Now(), 0.0, 1.0
	for _, count := range m.counts {
		total += count.getValue(now)
	}
	for _, address := range addresses {
		selected += m.counts[address].getValue(now)
	}
	return selected / total
}

// getSharesLocked returns the relay's share of each client's traffic, where that is not 0.
func (l *lab) getSharesLocked(relay *node) map[string]float64 {
	shares, addresses := map[string]float64{}, relay.host.ListAddresses()
	for _, client := range l.nodes {
		if client.role == scenario.Client {
			if share := client.peers.getShare(addresses); share > 0 {
				shares[client.record.Name] = share
			}
		}
	}
	return shares
}

func (l *lab) isCarryingLocked(n *node) bool {
	if n.role == scenario.Relay {
		for _, share := range l.getSharesLocked(n) {
			if share >= analysis.MinCarryingShare {
				return true
			}
		}
	}
	return false
}
