package relay

import (
	"context"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// overdueRequestTimeout is just above the time in which a transport gives up one front.
const overdueRequestTimeout = signaling.MaxPollHold + 9*time.Second

// watchedTransport reports an outage after one request that hangs. Failed requests
// would show it only after several timeouts for each front.
type watchedTransport struct {
	signaling.Transport
	relay *Relay
}

// Post implements signaling.Transport.
func (t watchedTransport) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	start := time.Now()
	defer time.AfterFunc(overdueRequestTimeout, t.reportOutage).Stop()
	result, err := t.Transport.Post(ctx, request)
	if err != nil && ctx.Err() == nil && time.Since(start) > signaling.MaxPollHold {
		t.reportOutage() // The only front has timed out.
	}
	return result, err
}

func (t watchedTransport) reportOutage() {
	t.relay.setBrokerState(StateBrokerUnreachable)
	// The next request is not held, so a front that works ends the outage at once.
	t.relay.mutex.Lock()
	defer t.relay.mutex.Unlock()
	t.relay.interruptPoll()
}

// observedSignaler shows the relay what the brokers say of its class and of the bridges.
type observedSignaler struct {
	signaler
	relay *Relay
}

func (s observedSignaler) Poll(ctx context.Context, poll signaling.Poll) (signaling.PollResult, error) {
	result, err := s.signaler.Poll(ctx, poll)
	if err != nil {
		return result, err
	}
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkDemotion(result.Class)
	if r.brokerLacksBridges != result.LacksBridges {
		r.brokerLacksBridges = result.LacksBridges
		r.config.OnChange()
	}
	return result, nil
}
