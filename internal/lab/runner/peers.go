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

// peerTimeConstant is the decay time of a peerMeter: a few round trips.
const peerTimeConstant = time.Second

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
	return c.value * math.Exp(-max(0, now.Sub(c.updated).Seconds())/peerTimeConstant.Seconds())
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

// getRate returns the recent bytes per second that were exchanged with addresses,
// and their fraction of all.
func (m *peerMeter) getRate(addresses []netip.Addr) (rate, share float64) {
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
	return selected / peerTimeConstant.Seconds(), selected / total
}

// describeLossLocked returns the traffic that losing the relay now would affect.
func (l *lab) describeLossLocked(relay *node) analysis.Loss {
	loss := analysis.Loss{Time: time.Now(), Relay: &relay.record, Rates: map[string]float64{}, Shares: map[string]float64{}}
	addresses := relay.host.ListAddresses()
	for _, client := range l.nodes {
		if client.role == scenario.Client {
			if rate, share := client.peers.getRate(addresses); share > 0 {
				loss.Rates[client.record.Name], loss.Shares[client.record.Name] = rate, share
			}
		}
	}
	return loss
}

func (l *lab) isCarryingLocked(n *node) bool {
	if n.role == scenario.Relay {
		for _, share := range l.describeLossLocked(n).Shares {
			if share >= analysis.MinCarryingShare {
				return true
			}
		}
	}
	return false
}
