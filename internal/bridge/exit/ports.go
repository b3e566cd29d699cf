package exit

import (
	"fmt"
	"os"
	"sync"
)

const (
	// Each value is the percentage of the host's ephemeral ports from which a UDP socket is refused.
	// extraPortThreshold applies to a portHolder that has fairPortCount ports already.
	extraPortThreshold  = 70
	flowPortThreshold   = 90
	lookupPortThreshold = 98
	fairPortCount       = 64
	// dynamicPortCount is the size of the range of RFC 6335, which systems other than Linux use.
	dynamicPortCount = 16384
)

// portBudget counts UDP sockets. Unlike a TCP socket, each takes an ephemeral port for
// all destinations, and the resolver needs such ports too.
type portBudget struct {
	limit int

	// mutex guards the fields below.
	mutex         sync.Mutex
	usedCount     int
	countByHolder map[portHolder]int
}

// portHolder is the flows or the lookups of one session.
type portHolder struct {
	session  SessionKey
	isLookup bool
}

func newPortBudget(limit int) *portBudget {
	return &portBudget{limit: limit, countByHolder: map[portHolder]int{}}
}

func countEphemeralPorts() int {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	var first, last int
	if _, err := fmt.Sscan(string(text), &first, &last); err != nil {
		return dynamicPortCount
	}
	return last - first + 1
}

func (b *portBudget) acquirePort(holder portHolder) (release func(), isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	threshold := flowPortThreshold
	if b.countByHolder[holder] >= fairPortCount {
		threshold = extraPortThreshold
	} else if holder.isLookup {
		threshold = lookupPortThreshold
	}
	if 100*b.usedCount >= threshold*b.limit {
		return nil, false
	}
	b.usedCount++
	b.countByHolder[holder]++
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.usedCount--
		if b.countByHolder[holder]--; b.countByHolder[holder] == 0 {
			delete(b.countByHolder, holder)
		}
	}, true
}

// AcquireFlowPort reserves the source port of one flow. If isAdmitted, release must follow ServeFlow.
func (e *Exit) AcquireFlowPort(session SessionKey) (release func(), isAdmitted bool) {
	return e.ports.acquirePort(portHolder{session: session})
}
