package relay

import (
	"context"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// A bridge is silent once it has ignored a client's datagrams maxUnansweredCount times,
	// unansweredInterval apart. The acknowledgements that end an exchange, which get no
	// reply, all come within one such interval.
	maxUnansweredCount = 3
	unansweredInterval = 2 * time.Second
	// overdueRequestTimeout is just above the time in which a transport gives up one front.
	overdueRequestTimeout = signaling.MaxPollHold + 9*time.Second
)

// bridgeLiveness tells the volunteer whether a match still helps its client. It ends
// no match: that is the client's decision. The zero value has a live bridge.
type bridgeLiveness struct {
	// mutex guards the fields below.
	mutex           sync.Mutex
	lastEventTime   time.Time
	unansweredCount int
}

func (l *bridgeLiveness) recordRequest(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.lastEventTime) >= unansweredInterval {
		l.lastEventTime, l.unansweredCount = now, l.unansweredCount+1
	}
}

func (l *bridgeLiveness) recordReply(now time.Time) (wasSilent bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasSilent = l.unansweredCount >= maxUnansweredCount
	l.lastEventTime, l.unansweredCount = now, 0
	return wasSilent
}

func (l *bridgeLiveness) isSilent() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unansweredCount >= maxUnansweredCount
}

// watchedTransport reports an outage after one request that hangs. Failed requests
// would show it only after several timeouts for each front.
type watchedTransport struct {
	signaling.Transport
	relay *Relay
}

// Post implements signaling.Transport.
func (t watchedTransport) Post(ctx context.Context, path string, body []byte, validate func(reply []byte) error) error {
	start := time.Now()
	defer time.AfterFunc(overdueRequestTimeout, t.reportOutage).Stop()
	err := t.Transport.Post(ctx, path, body, validate)
	if err != nil && ctx.Err() == nil && time.Since(start) > signaling.MaxPollHold {
		t.reportOutage() // The only front has timed out.
	}
	return err
}

func (t watchedTransport) reportOutage() {
	t.relay.setBrokerState(StateBrokerUnreachable)
	// The next request is not held, so a front that works ends the outage at once.
	t.relay.mutex.Lock()
	defer t.relay.mutex.Unlock()
	t.relay.interruptPoll()
}
