package signaling

import (
	"fmt"
	"sync"
	"time"
)

const (
	// Refusals move a resume to the next front after resumeRefusalTimeout, and a new session after
	// newRefusalTimeout. Each move doubles that, because a full pool refuses at every front.
	resumeRefusalTimeout, newRefusalTimeout = 3 * time.Second, 15 * time.Second
	maxRefusalTimeoutShift                  = 3
	// A resume first tries each front without doubling. maxResumeRoundTimeout bounds the sum of those
	// timeouts, and leaves the rest of the resume window for retry hints, dials and the match.
	maxResumeRoundTimeout = 12 * time.Second
)

// ErrRefusingBrokers is ErrSuspectFront for a front that works. The next request returns to it if one
// other front does not connect, because brokers keep a client's slot for only 4 s after its hint.
var ErrRefusingBrokers = fmt.Errorf("%w, sealed by its brokers", ErrSuspectFront)

// refusalRun is a client's consecutive refusals by brokers that may be cut off from those
// that hold the relays. An answer counts as one if they may be cut off from the session's owner.
type refusalRun struct {
	mutex sync.Mutex
	// startTime is the first refusal of the run or since its last move, or zero.
	startTime time.Time
	moveCount int
}

// recordReply returns ErrRefusingBrokers if the next offer should go to another front.
func (r *refusalRun) recordReply(kind Kind, reply *OfferReply, frontCount int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case !reply.IsPartitioned && !reply.IsOwnerUnheard:
		r.startTime, r.moveCount = time.Time{}, 0
	case kind == KindSpare:
	case r.startTime.IsZero():
		r.startTime = time.Now()
	case time.Since(r.startTime) >= r.getTimeout(kind, frontCount):
		r.startTime, r.moveCount = time.Time{}, r.moveCount+1
		return ErrRefusingBrokers
	}
	return nil
}

// resetRun starts the next run with the shortest timeout.
func (r *refusalRun) resetRun() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startTime, r.moveCount = time.Time{}, 0
}

// getTimeout needs mutex.
func (r *refusalRun) getTimeout(kind Kind, frontCount int) time.Duration {
	otherCount := max(frontCount-1, 1)
	switch {
	case kind != KindResume:
		return newRefusalTimeout << min(r.moveCount, maxRefusalTimeoutShift)
	case r.moveCount < otherCount:
		return min(resumeRefusalTimeout, maxResumeRoundTimeout/time.Duration(otherCount))
	}
	return resumeRefusalTimeout << min(r.moveCount-otherCount+1, maxRefusalTimeoutShift)
}
