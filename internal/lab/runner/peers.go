package runner

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// peerTimeConstant is the decay time of a peerMeter: a few round trips.
const peerTimeConstant = time.Second

// maxPeerSilence covers the 10 s between the probes of an idle session, and a late one.
const maxPeerSilence = 15 * time.Second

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

// getLastShare returns the fraction that addresses had of the bytes exchanged with relays, at the time of the
// last such packet. Unlike getRate, it does not fall between idle probes. It is 0 after maxPeerSilence.
func (m *peerMeter) getLastShare(addresses []netip.Addr, isRelay func(netip.Addr) bool) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, selected, total := time.Now(), 0.0, 0.0
	for address, count := range m.counts {
		if isRelay(address) && now.Sub(count.updated) <= maxPeerSilence {
			total += count.getValue(now)
			if slices.Contains(addresses, address) {
				selected += count.getValue(now)
			}
		}
	}
	return selected / cmp.Or(total, 1)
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
	isRelay := func(address netip.Addr) bool {
		peer := l.findNode(address)
		return peer != nil && peer.role == scenario.Relay
	}
	return n.role == scenario.Relay && slices.ContainsFunc(l.nodes, func(client *node) bool {
		return client.role == scenario.Client && client.peers.getLastShare(n.host.ListAddresses(), isRelay) >= analysis.MinCarryingShare
	})
}
