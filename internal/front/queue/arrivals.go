package queue

import (
	"cmp"
	"slices"
)

// maxDeferredCount bounds the lists of arrivalCounts to about 40 MB. A client beyond it keeps
// its position, but lengthens nobody's hint.
const maxDeferredCount = 1 << 22

// arrivalBucket counts the deferred clients that arrived in one second.
type arrivalBucket struct {
	second int64
	// earlierCount is the sum over the buckets before this one, at the last call of expireClients.
	count, earlierCount int
}

// arrivalCounts counts each deferred client until its hint ends. By then it has come back, to
// any front, or has left. It keeps no identifier. Times are in Unix seconds. The zero value is ready.
type arrivalCounts struct {
	// buckets is sorted by second.
	buckets []arrivalBucket
	// arrivalsByDueSecond lists the arrival second of each client.
	arrivalsByDueSecond map[int64][]uint32
	totalCount          int
}

func (a *arrivalCounts) findBucket(second int64) (index int, found bool) {
	return slices.BinarySearchFunc(a.buckets, second, func(bucket arrivalBucket, second int64) int { return cmp.Compare(bucket.second, second) })
}

// countAhead returns the clients of earlier seconds, and half of those of arrivalSecond.
func (a *arrivalCounts) countAhead(arrivalSecond int64) int {
	switch index, found := a.findBucket(arrivalSecond); {
	case index == len(a.buckets):
		return a.totalCount
	case found:
		return a.buckets[index].earlierCount + a.buckets[index].count/2
	default:
		return a.buckets[index].earlierCount
	}
}

func (a *arrivalCounts) addClient(arrivalSecond, dueSecond int64) {
	if a.totalCount >= maxDeferredCount {
		return
	}
	index, found := a.findBucket(arrivalSecond)
	if !found {
		a.buckets = slices.Insert(a.buckets, index, arrivalBucket{second: arrivalSecond, earlierCount: a.countAhead(arrivalSecond)})
	}
	if a.arrivalsByDueSecond == nil {
		a.arrivalsByDueSecond = map[int64][]uint32{}
	}
	a.buckets[index].count++
	a.totalCount++
	a.arrivalsByDueSecond[dueSecond] = append(a.arrivalsByDueSecond[dueSecond], uint32(arrivalSecond))
}

func (a *arrivalCounts) expireClients(nowSecond int64) {
	for dueSecond, arrivals := range a.arrivalsByDueSecond {
		if dueSecond > nowSecond {
			continue
		}
		for _, arrivalSecond := range arrivals {
			index, _ := a.findBucket(int64(arrivalSecond))
			a.buckets[index].count--
		}
		delete(a.arrivalsByDueSecond, dueSecond)
	}
	a.buckets, a.totalCount = slices.DeleteFunc(a.buckets, func(bucket arrivalBucket) bool { return bucket.count == 0 }), 0
	for index := range a.buckets {
		a.buckets[index].earlierCount = a.totalCount
		a.totalCount += a.buckets[index].count
	}
}

// ticketTableBits makes a ticketTable 2 MB.
const ticketTableBits = 18

// ticketTable remembers until when a ticket is counted, so that a client which returns before its hint has ended
// counts once. A ticket that loses its entry to another is counted again. The zero value is ready.
type ticketTable struct {
	// entries is nil until a surge.
	entries []ticketEntry
}

type ticketEntry struct{ fingerprint, dueSecond uint32 }

// addTicket reports false if id, whose low 48 bits are random, is still counted at nowSecond.
func (t *ticketTable) addTicket(id uint64, nowSecond, dueSecond int64) bool {
	if t.entries == nil {
		t.entries = make([]ticketEntry, 1<<ticketTableBits)
	}
	entry, fingerprint := &t.entries[id>>1%(1<<ticketTableBits)], uint32(id>>(ticketTableBits+1))
	if entry.fingerprint == fingerprint && int64(entry.dueSecond) > nowSecond {
		return false
	}
	*entry = ticketEntry{fingerprint, uint32(dueSecond)}
	return true
}
