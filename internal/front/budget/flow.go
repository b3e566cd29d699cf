package budget

import "time"

// MaxUnprovenBytes holds a directory, and a handshake that is repeated several times.
const MaxUnprovenBytes = 96 << 10

// Flow is the account of one carrier. It is unproven until the owner has accepted its path, and a
// newcomer until its session has had a relay.
type Flow struct {
	budget *Budget
	prefix *prefix
	// bucket has the flow's own rate. floor has what its repayments have lacked of its floor.
	bucket, floor bucket
	// input is from the client, and output to it.
	input, output account
	// overheadDebt is for the headers of requests.
	overheadDebt float64
	// floorRank is the flow's position among the debtors of its prefix. sortDebtors sets both fields.
	floorRank     int
	floorPriority floorPriority
	// starvationTime is zero, or since when the flow has lacked its floor.
	starvationTime                        time.Time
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
	return f.budget.GetStage() == StageSpent || !f.isProven && f.unprovenBytes >= MaxUnprovenBytes || f.isOverdrawn()
}

func (f *Flow) getDebt() float64 { return f.input.debt + f.output.debt + f.overheadDebt }

// getQuantum is small without volume, since a new flow would otherwise gain a large one beyond its floor.
func (f *Flow) getQuantum() float64 {
	if f.prefix.volume.tokens < maxQuantum || !f.isEstablished && f.budget.newcomers.tokens < maxQuantum {
		return minQuantum
	}
	return f.budget.getQuantum()
}

// repayShare takes a fair share, which pays for the overhead first.
func (f *Flow) repayShare(byteCount float64) {
	overhead := min(f.overheadDebt, byteCount)
	f.repay(byteCount-overhead, overhead)
	f.floor.tokens = max(f.floor.tokens-(byteCount-overhead), -f.floor.capacity)
}

// repay divides datagramBytes equally between the directions, as far as both have debts.
func (f *Flow) repay(datagramBytes, overheadBytes float64) {
	inputShare := min(f.input.debt, max(datagramBytes/2, datagramBytes-f.output.debt))
	f.input.repay(inputShare)
	f.output.repay(datagramBytes - inputShare)
	f.overheadDebt -= overheadBytes
	f.bucket.tokens -= datagramBytes + overheadBytes
}

// GetAllowance returns how many bytes may be sent to the client now. It is 0 or over 1,136, which is a datagram.
// What the client sends does not reduce it.
func (f *Flow) GetAllowance() int {
	if f.isExhausted() {
		return 0
	}
	return int(f.output.getAllowance(f.getQuantum()))
}

// GetBurstSize returns how many bytes the flow has saved, or 0 unless the front could pass them at once.
func (f *Flow) GetBurstSize(now time.Time) int {
	if !f.isEstablished || now.Sub(f.budget.contentionTime) < contentionMemory {
		return 0
	}
	return int(min(f.refillBucket(now), f.prefix.volume.refill(now)))
}

func (f *Flow) refillBucket(now time.Time) float64 {
	rate := f.budget.getFlowRate()
	f.bucket.rate, f.bucket.capacity = rate, rate*flowBurstDuration.Seconds()
	return f.bucket.refill(now)
}

// TryCharge counts byteCount towards the client and returns true, unless the flow is so far in debt that the
// bytes must wait. It succeeds after a positive GetAllowance.
func (f *Flow) TryCharge(byteCount int) bool { return f.tryChargeWith(f.output.tryCharge, byteCount) }

// TryChargeInput is TryCharge for a datagram from the client.
func (f *Flow) TryChargeInput(byteCount int) bool {
	return f.tryChargeWith(f.input.tryCharge, byteCount)
}

// TryChargeOverhead is TryCharge for the headers of a request, which the front cannot hold back. They never
// take a slowed flow's floor from its datagrams.
func (f *Flow) TryChargeOverhead(byteCount int) bool {
	return f.tryChargeWith(func(byteCount, quantum float64) bool {
		if f.overheadDebt > 2*quantum {
			return false
		}
		f.overheadDebt += byteCount
		return true
	}, byteCount)
}

func (f *Flow) tryChargeWith(tryCharge func(byteCount, quantum float64) bool, byteCount int) bool {
	b := f.budget
	// Anyone can claim a session, and gets no more than a close signal. That must not spend the volume.
	isFree := !f.isProven && !f.isNewSession
	if f.isOverdrawn() {
		f.markDebtor() // Advance starves only debtors.
	}
	if f.isExhausted() || !isFree && !tryCharge(float64(byteCount), f.getQuantum()) {
		return false
	}
	if !f.isProven {
		f.unprovenBytes += byteCount
	}
	if isFree {
		return true
	}
	b.usage.ByteCount += int64(byteCount)
	b.pace.tokens = max(b.pace.tokens-float64(byteCount), 0)
	f.markDebtor()
	return true
}

func (f *Flow) markDebtor() {
	if !f.isDebtor {
		f.isDebtor, f.budget.debtors = true, append(f.budget.debtors, f)
	}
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
