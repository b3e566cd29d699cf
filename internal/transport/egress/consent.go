package egress

import (
	"sync"
	"time"
)

const (
	// consentTimeout is how long a reply shows that a destination accepts datagrams, as in RFC 7675.
	consentTimeout = 30 * time.Second
	// ReplyCreditBytes is twice what one acknowledgement covers if the receiver coalesces packets.
	ReplyCreditBytes = 128 << 10
	// maxCreditBytes is 200 Mbit/s for a round trip of 160 ms.
	maxCreditBytes = 4 << 20
)

// Consent records a destination's last reply, and the bytes that its replies have earned. It is safe for concurrent use.
type Consent struct {
	// mutex guards the fields below.
	mutex       sync.Mutex
	replyTime   time.Time
	creditBytes int
}

// RecordReply renews the consent, and adds ReplyCreditBytes.
func (c *Consent) RecordReply(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replyTime, c.creditBytes = now, min(c.creditBytes+ReplyCreditBytes, maxCreditBytes)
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

// IsValid reports whether the destination has replied within consentTimeout.
func (c *Consent) IsValid(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Sub(c.replyTime) < consentTimeout
}
