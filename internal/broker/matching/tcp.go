package matching

import (
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// tcpReserveDivisor is 1 over the share of the slots with TCP that a client with UDP takes only
// after every other fast choice, and never for a spare.
const tcpReserveDivisor = 2

// reserveTCPSlots keeps the slots with TCP for the clients that have no UDP, if the client's other
// fast choices have at least as many. It then comes after those clients, and leaves a share free.
// An offer that lacksSTUN does so in any pool: its UDP is probably blocked, and it would hold a slot in vain.
func reserveTCPSlots(choices []choice, total *supply, lacksSTUN bool) {
	var otherGroups signaling.GroupSet
	for _, c := range choices {
		if c.penalty < minSkippedPenalty && c.cost < costPaced {
			otherGroups.Add(c.group)
		}
	}
	tcp, others := total.sumGroups(signaling.TCPGroups), total.sumGroups(otherGroups&^signaling.TCPGroups)
	if tcp.capacity == 0 || (others.capacity < tcp.capacity && !lacksSTUN) {
		return
	}
	isReserved := tcp.countUsableSlots(signaling.RankSpare) <= int(tcp.capacity)/tcpReserveDivisor
	for index := range choices {
		if c := &choices[index]; signaling.TCPGroups.Contains(c.group) {
			c.isFallback = true
			if isReserved {
				c.cost = max(c.cost, costReservedTCPRelay)
			}
		}
	}
}

// TCPStats describes one node's relays that accept TCP.
type TCPStats struct {
	RelayCount, Capacity, FreeSlots int
	// WaiterCount is the new and resuming sessions that wait for a slot over TCP, in the whole cluster.
	WaiterCount int
}

func (e *Engine) getTCPStats() (stats TCPStats) {
	for group := range signaling.TCPGroups.All() {
		counts := e.pool.GetCounts(group)
		stats.RelayCount += counts.RelayCount
		stats.Capacity += counts.Capacity
		for _, count := range counts.FreeSlots {
			stats.FreeSlots += count
		}
	}
	// Every client waits for relays with both families, and one with UDP also for those without TCP.
	profile := nat.Profile{Class: nat.Open, Families: nat.IPv4 | nat.IPv6, UsesTCP: true}
	udpCount := e.waitlist.countUrgent(signaling.GetRelayGroup(profile.Class, profile.Families))
	stats.WaiterCount = max(e.waitlist.countUrgent(signaling.GetProfileGroup(profile))-udpCount, 0)
	return stats
}
