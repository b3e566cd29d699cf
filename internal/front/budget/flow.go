package budget

import "time"

// MaxUnprovenBytes holds a directory, and a handshake that is repeated several times.
const MaxUnprovenBytes = 96 << 10

// Flow is the account of one carrier. It is unproven until the owner has accepted its path, and a
// newcomer until its session has had a relay.
type Flow struct {
	budget *Budget
	prefix *prefix
	bucket bucket
	// debt is in bytes.
	debt                                  float64
	unprovenBytes                         int
	isNewSession, isProven, isEstablished bool
	isReplacement, isDebtor, isClosed     bool
	nextReplacementTime                   time.Time
}

// MarkProven ends the limit of MaxUnprovenBytes.
func (f *Flow) MarkProven() {
	if !f.isProven {
		f.isProven = true
		f.budget.unprovenCount--
		f.prefix.unprovenCount--
	}
}

// MarkEstablished puts the flow before the newcomers. It implies MarkProven.
func (f *Flow) MarkEstablished() {
	f.MarkProven()
	f.isEstablished = true
}

// IsProven reports whether MarkProven was called.
func (f *Flow) IsProven() bool { return f.isProven }

func (f *Flow) isExhausted() bool {
	return f.budget.GetStage() == StageSpent || !f.isProven && f.unprovenBytes >= MaxUnprovenBytes
}

// GetAllowance returns how many bytes may be sent to the client now. It is 0 or over 1,136, which is a datagram.
func (f *Flow) GetAllowance() int {
	if quantum := f.budget.getQuantum(); f.debt <= quantum/2 && !f.isExhausted() {
		return int(quantum - f.debt)
	}
	return 0
}

// TryCharge counts byteCount and returns true, unless the flow is so far in debt that the bytes must
// be dropped. It succeeds after a positive GetAllowance, and leaves room for a download's acknowledgements.
func (f *Flow) TryCharge(byteCount int) bool {
	b := f.budget
	if f.debt > 2*b.getQuantum() || f.isExhausted() {
		return false
	}
	if !f.isProven {
		f.unprovenBytes += byteCount
		// Anyone can claim a session, and gets no more than a close signal. That must not spend the volume.
		if !f.isNewSession {
			return true
		}
	}
	f.debt += float64(byteCount)
	b.usage.ByteCount += int64(byteCount)
	b.pace.tokens = max(b.pace.tokens-float64(byteCount), 0)
	if !f.isDebtor {
		f.isDebtor, b.debtors = true, append(b.debtors, f)
	}
	return true
}

// Close must be the last call. The flow keeps its slot until its debt is repaid, so reopening gains nothing.
func (f *Flow) Close() {
	f.MarkProven()
	if f.isClosed = true; !f.isDebtor {
		f.releaseSlot()
	}
}

func (f *Flow) releaseSlot() {
	f.budget.flowCount--
	f.prefix.flowCount--
}
