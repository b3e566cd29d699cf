package matching

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// summaryTTL is how long the waiters of a silent cell count.
	summaryTTL = membership.PeerTimeout
	// summaryReplacementAge is the age from which any node of a cell replaces another's summary.
	summaryReplacementAge = (summaryTicks + 1) * membership.HeartbeatInterval
	// admissionCountScale keeps rounding out of the rate that turnover derives from two counts.
	admissionCountScale = 16
	// maxQueueCount is one for each rank, group and value of choice.isFallback.
	maxQueueCount = uint8(signaling.RankCount * signaling.RelayGroupCount * 2)
)

// queueSummary describes the waiters of one cell and rank for one group. Its size grows with the
// logarithm of their count. The position that it gives is exact at the head of the queue, and
// elsewhere within a factor of two.
type queueSummary struct {
	rank  signaling.Rank
	group signaling.RelayGroup
	// fallbackIndex is the first index of groupCounts.
	fallbackIndex uint8
	count         int32
	// leaves has the arrivalTree leaf of the waiter at each getSamplePosition.
	leaves []int64
}

func countSamples(waiterCount int32) int { return bits.Len32(uint32(waiterCount-1)) + 1 }

// getSamplePosition returns 0, 1, 3, 7 and so on, and at last the position of the newest waiter.
func (q *queueSummary) getSamplePosition(sampleIndex int) int64 {
	return min(1<<sampleIndex, int64(q.count)) - 1
}

// countBefore is arrivalTree.countBefore, with linear interpolation between the samples.
func (q *queueSummary) countBefore(arrivalTime int64) int32 {
	leaf := arrivalTime >> leafShift
	index, _ := slices.BinarySearch(q.leaves, leaf)
	switch index {
	case 0:
		return 0
	case len(q.leaves):
		return q.count
	}
	minCount, maxCount := q.getSamplePosition(index-1)+1, q.getSamplePosition(index)
	return int32(minCount + (maxCount-minCount)*(leaf-q.leaves[index-1])/(q.leaves[index]-q.leaves[index-1]))
}

// findLeaf returns the span of the leaf that has the waiter at position, which is below q.count.
func (t *arrivalTree) findLeaf(q *queueSummary, position int32) int64 {
	for _, child := range t.children {
		count := child.counts[q.fallbackIndex][q.group]
		if position < count {
			return child.findLeaf(q, position)
		}
		position -= count
	}
	return t.span
}

// waitlistSummary is the message that describes a cell's waitlist to the other cells.
type waitlistSummary struct {
	rankCounts [signaling.RankCount]int32
	// admissionCounts is waitlist.admissions, in units of 1/admissionCountScale.
	admissionCounts [signaling.RankCount][signaling.RelayGroupCount]uint32
	queues          []queueSummary
}

func (l *waitlist) summarize(now timing.Instant) *waitlistSummary {
	summary := &waitlistSummary{}
	for rank := range signaling.Rank(signaling.RankCount) {
		tree := &l.trees[rank]
		summary.rankCounts[rank] = tree.waiterCount
		for group := range allGroups.All() {
			summary.admissionCounts[rank][group] = uint32(l.admissions[rank][group].GetCount(now) * admissionCountScale)
			for fallbackIndex := range uint8(len(tree.counts)) {
				q := queueSummary{rank: rank, group: group, fallbackIndex: fallbackIndex, count: tree.counts[fallbackIndex][group]}
				if q.count == 0 {
					continue
				}
				for sampleIndex := range countSamples(q.count) {
					q.leaves = append(q.leaves, tree.findLeaf(&q, int32(q.getSamplePosition(sampleIndex))))
				}
				summary.queues = append(summary.queues, q)
			}
		}
	}
	return summary
}

func (m *waitlistSummary) countWaiters() (count int32) {
	for _, rankCount := range m.rankCounts {
		count += rankCount
	}
	return count
}

func (m *waitlistSummary) isEmpty() bool {
	return len(m.queues) == 0 && m.admissionCounts == waitlistSummary{}.admissionCounts
}

// AppendTo omits the admission counts that are 0, and encodes each leaf as its distance from the previous one.
func (m *waitlistSummary) AppendTo(output []byte) []byte {
	output = append(output, typeWaitlistSummary)
	for rank, count := range m.rankCounts {
		var groups signaling.GroupSet
		for group := range allGroups.All() {
			if m.admissionCounts[rank][group] > 0 {
				groups.Add(group)
			}
		}
		output = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(output, uint32(count)), uint16(groups))
		for group := range groups.All() {
			output = binary.BigEndian.AppendUint32(output, m.admissionCounts[rank][group])
		}
	}
	return signaling.AppendList(output, m.queues, func(q queueSummary, output []byte) []byte {
		output = binary.BigEndian.AppendUint32(append(output, uint8(q.rank), uint8(q.group), q.fallbackIndex), uint32(q.count))
		output = binary.BigEndian.AppendUint64(output, uint64(q.leaves[0]))
		for index, leaf := range q.leaves[1:] {
			output = binary.BigEndian.AppendUint32(output, uint32(min(leaf-q.leaves[index], math.MaxUint32)))
		}
		return output
	})
}

func readWaitlistSummary(d *signaling.Decoder) *waitlistSummary {
	m := &waitlistSummary{}
	readCount := func() int32 {
		count := d.ReadUint32()
		d.Require(count <= maxWaiters)
		return int32(min(count, maxWaiters))
	}
	for rank := range m.rankCounts {
		m.rankCounts[rank] = readCount()
		for group := range d.ReadGroupSet().All() {
			m.admissionCounts[rank][group] = d.ReadUint32()
		}
	}
	m.queues = signaling.ReadList(d, maxQueueCount, func(d *signaling.Decoder) queueSummary {
		q := queueSummary{rank: signaling.Rank(d.ReadBelow(signaling.RankCount)), group: d.ReadRelayGroup(), fallbackIndex: d.ReadBelow(2), count: readCount()}
		q.leaves = []int64{int64(d.ReadUint64())}
		d.Require(q.count > 0 && q.leaves[0] == q.leaves[0]<<leafShift>>leafShift)
		for len(q.leaves) < countSamples(q.count) && d.IsValid() {
			q.leaves = append(q.leaves, q.leaves[len(q.leaves)-1]+int64(d.ReadUint32()))
		}
		return q
	})
	return m
}

// apply ignores a sender that is not live, since the waiters of its cell may be unable to claim a slot here.
func (m *waitlistSummary) apply(e *Engine, sender *membership.Node) {
	if sender.IsLive && e.cells.isRemote(sender) && e.waitlist.remote.putSummary(e.cells.numbers[sender.Index], receivedSummary{m, sender.Name, e.now}) {
		e.hasSupplyChanged = true
	}
}

type receivedSummary struct {
	*waitlistSummary
	sender     string
	receivedAt timing.Instant
}

// remoteWaitlists holds one summary of each other cell. The zero value has none.
type remoteWaitlists struct {
	summaries [cell.MaxCount]receivedSummary
	// cells have a summary, and the following fields are sums over them.
	cells      cell.Set
	counts     [signaling.RankCount]groupCounts
	rankCounts [signaling.RankCount]int
}

// putSummary keeps the node of a cell that knows of the most waiters, since one that has just
// started knows of few. It reports whether there are fewer waiters than before.
func (r *remoteWaitlists) putSummary(number cell.Number, received receivedSummary) (hasShrunk bool) {
	if previous := r.summaries[number]; r.cells.Contains(number) {
		hasShrunk = received.countWaiters() < previous.countWaiters()
		if hasShrunk && received.sender != previous.sender && received.receivedAt.Sub(previous.receivedAt) < summaryReplacementAge {
			return false
		}
		r.addCounts(previous.waitlistSummary, -1)
	}
	r.summaries[number] = received
	r.cells.Add(number)
	r.addCounts(received.waitlistSummary, 1)
	return hasShrunk
}

func (r *remoteWaitlists) addCounts(summary *waitlistSummary, sign int32) {
	for rank, count := range summary.rankCounts {
		r.rankCounts[rank] += int(sign * count)
	}
	for _, q := range summary.queues {
		r.counts[q.rank][q.fallbackIndex][q.group] += sign * q.count
	}
}

func (r *remoteWaitlists) expireSummaries(now timing.Instant) {
	for number := range r.cells.All() {
		if now.Sub(r.summaries[number].receivedAt) >= summaryTTL {
			r.addCounts(r.summaries[number].waitlistSummary, -1)
			r.summaries[number], r.cells = receivedSummary{}, r.cells&^cell.NewSet(number)
		}
	}
}

// addEarlierCounts adds to counts the waiters of rank that arrived before arrivalTime.
func (r *remoteWaitlists) addEarlierCounts(counts *groupCounts, rank signaling.Rank, arrivalTime int64) {
	for number := range r.cells.All() {
		queues := r.summaries[number].queues
		for index := range queues {
			if q := &queues[index]; q.rank == rank {
				counts[q.fallbackIndex][q.group] += q.countBefore(arrivalTime)
			}
		}
	}
}

func (r *remoteWaitlists) countAdmissions(rank signaling.Rank, group signaling.RelayGroup) (count float64) {
	for number := range r.cells.All() {
		count += float64(r.summaries[number].admissionCounts[rank][group])
	}
	return count / admissionCountScale
}
