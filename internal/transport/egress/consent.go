package egress

import (
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/transport/congestion"
	"pathfrost.org/pathfrost/internal/transport/monotime"
)

const (
	// consentTimeout is how long a reply shows that a destination accepts datagrams, as in RFC 7675.
	consentTimeout = 30 * time.Second
	// ReplyCreditBytes is twice what one acknowledgement covers if the receiver coalesces packets.
	ReplyCreditBytes = 128 << 10
	// maxCreditBytes is 200 Mbit/s for a round trip of 160 ms.
	maxCreditBytes = 4 << 20
	// repliesTimeout spans two replies of a receiver that reports once a second, and a lost one.
	repliesTimeout = 3 * time.Second
)

// Consent records a destination's last reply, and the bytes that its replies have earned. It is safe for concurrent use.
type Consent struct {
	// mutex guards the fields below.
	mutex                        sync.Mutex
	replyTime, previousReplyTime time.Time
	creditBytes                  int
	// uncovered counts the bytes beyond the credit, on a clock that starts at uncoveredEpoch.
	uncovered      congestion.Meter
	uncoveredEpoch time.Time
}

// RecordReply renews the consent, and adds ReplyCreditBytes.
func (c *Consent) RecordReply(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.previousReplyTime, c.replyTime, c.creditBytes = c.replyTime, now, min(c.creditBytes+ReplyCreditBytes, maxCreditBytes)
}

// SpendCredit reports whether the replies so far cover size more bytes, and deducts them if so.
func (c *Consent) SpendCredit(size int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size > c.creditBytes {
		return false
	}
	c.creditBytes -= size
	return true
}

// AddUncoveredBytes records size bytes for which SpendCredit has failed, and returns their recent rate per second.
func (c *Consent) AddUncoveredBytes(now time.Time, size int) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.uncoveredEpoch.IsZero() {
		c.uncoveredEpoch = now
	}
	at := monotime.Time(now.Sub(c.uncoveredEpoch))
	c.uncovered.Add(at, size)
	return c.uncovered.GetRate(at)
}

// KeepsReplying reports whether the destination has replied twice within repliesTimeout.
func (c *Consent) KeepsReplying(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Sub(c.previousReplyTime) < repliesTimeout
}

// IsValid reports whether the destination has replied within consentTimeout.
func (c *Consent) IsValid(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Sub(c.replyTime) < consentTimeout
}
