package egress

import (
	"sync"
	"time"
)

// consentTimeout is how long a reply shows that a destination accepts datagrams,
// as in RFC 7675. Until then only congestion control limits them.
const consentTimeout = 30 * time.Second

// Consent records a destination's last reply. It is safe for concurrent use.
type Consent struct {
	// mutex guards replyTime.
	mutex     sync.Mutex
	replyTime time.Time
}

func (c *Consent) recordReply(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replyTime = now
}

// IsValid reports whether the destination has replied within consentTimeout.
func (c *Consent) IsValid(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Sub(c.replyTime) < consentTimeout
}
