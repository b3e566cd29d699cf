package path

// replayWindowSize is how far a packet may be overtaken and still be accepted:
// 180 ms at 100 Mbit/s.
const replayWindowSize = 2048

// replayWindow remembers which recent numbers were accepted (RFC 4303, section
// 3.4.3). The zero value has accepted none. It is not safe for concurrent use.
type replayWindow struct {
	// next is one more than the highest accepted number.
	next uint64
	// bits is a ring, indexed by number.
	bits [replayWindowSize / 64]uint64
}

func (w *replayWindow) locateBit(number uint64) (word *uint64, mask uint64) {
	return &w.bits[number%replayWindowSize/64], 1 << (number % 64)
}

// isFresh reports whether number was never accepted and is not too old to tell.
func (w *replayWindow) isFresh(number uint64) bool {
	word, mask := w.locateBit(number)
	return number >= w.next || (w.next-number <= replayWindowSize && *word&mask == 0)
}

// acceptNumber records a fresh number below 2^63, after its message was authenticated.
func (w *replayWindow) acceptNumber(number uint64) {
	for skipped := w.next; skipped < min(number, w.next+replayWindowSize); skipped++ {
		word, mask := w.locateBit(skipped)
		*word &^= mask
	}
	word, mask := w.locateBit(number)
	*word |= mask
	w.next = max(w.next, number+1)
}
