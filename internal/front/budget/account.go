package budget

// The credit of an account passes one datagram, and holds two.
const minCredit, maxCredit = minQuantum / 2, minQuantum

// account is one direction of a Flow. All fields are in bytes.
type account struct {
	debt float64
	// credit is a part of the repayments since the last charges. It lets a flow whose share has fallen
	// go on datagram by datagram, while it repays a debt from before.
	credit float64
}

// getAllowance returns 0 or at least minCredit.
func (a *account) getAllowance(quantum float64) float64 {
	switch {
	case a.debt <= quantum/2:
		return quantum - a.debt
	case a.credit >= minCredit:
		return a.credit
	}
	return 0
}

// tryCharge succeeds after a positive getAllowance.
func (a *account) tryCharge(byteCount, quantum float64) bool {
	switch {
	case a.debt <= 2*quantum:
		a.credit = max(a.credit-byteCount, 0)
	case a.credit >= minCredit:
		a.credit -= byteCount
	default:
		return false
	}
	a.debt += byteCount
	return true
}

// repay gives credit only at maxFloorRate, so that a fast flow still sends whole quanta.
func (a *account) repay(byteCount float64) {
	a.debt -= byteCount
	a.credit = min(a.credit+min(byteCount, maxFloorRate*TickInterval.Seconds()), maxCredit)
}
