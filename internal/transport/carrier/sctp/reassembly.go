package sctp

import "pathfrost.org/pathfrost/internal/transport/carrier"

// fragmentWindow is how many consecutive TSNs can wait for reassembly. It bounds
// both the reordering that a fragmented datagram survives and the memory.
const fragmentWindow = 32

type fragment struct {
	number  tsn
	flags   uint8
	payload []byte // empty for a free entry
}

// reassembler joins the fragments that a browser makes of a datagram.
type reassembler struct {
	fragments [fragmentWindow]fragment
	datagram  []byte
}

// addFragment returns the datagram that a non-empty fragment completes, or nil. The
// result is valid until the next call, and exceeds carrier.MaxDatagramSize if the
// message does.
func (r *reassembler) addFragment(number tsn, flags uint8, payload []byte) []byte {
	entry := &r.fragments[number%fragmentWindow]
	*entry = fragment{number, flags, append(entry.payload[:0], payload...)}
	first, hasFirst := r.findFlag(number, ^tsn(0), flagBeginning)
	last, hasLast := r.findFlag(number, 1, flagEnd)
	if !hasFirst || !hasLast {
		return nil
	}
	r.datagram = r.datagram[:0]
	for ; first != last+1 && len(r.datagram) <= carrier.MaxDatagramSize; first++ {
		entry := &r.fragments[first%fragmentWindow]
		r.datagram, entry.payload = append(r.datagram, entry.payload...), entry.payload[:0]
	}
	return r.datagram
}

// findFlag steps through consecutive fragments from number to the first that has flag.
func (r *reassembler) findFlag(number, step tsn, flag uint8) (tsn, bool) {
	for ; ; number += step {
		entry := &r.fragments[number%fragmentWindow]
		if entry.number != number || len(entry.payload) == 0 {
			return 0, false
		}
		if entry.flags&flag != 0 {
			return number, true
		}
	}
}
