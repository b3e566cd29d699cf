// Package relay is the core of a volunteer relay: it polls the broker, answers
// offers and forwards carriers between clients and bridges.
//
// The same code runs natively (relay/native) and in web pages (relay/wasm), so it
// reaches the network only through Platform and signaling.Transport.
package relay

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// Config configures a Relay.
type Config struct {
	Store     *directory.Store
	Transport signaling.Transport
	Platform  Platform
	// Site is the relay's failure domain; empty for a relay that fails alone.
	Site   string
	Limits Limits
	// Usage is the last saved Status.Usage.
	Usage Usage
	// AllowPrivateCandidates permits ICE packets to loopback and private ranges.
	AllowPrivateCandidates bool
	// ListInterfacePrefixes, if set, returns each address of the host with the length of its subnet.
	// A router's candidates do not show its LAN, to which no client may direct checks.
	ListInterfacePrefixes func() []netip.Prefix
	// NATClass, unless Unknown, replaces the prober's measurement until a match fails
	// to connect.
	NATClass nat.Class
	// OnEvent, if set, receives debug events with alternating attribute keys and
	// values, which are strings or ints. It must not block or call the Relay.
	OnEvent func(name string, attributes ...any)
	// OnChange, if set, is called when Status may have changed in more than its byte counts,
	// and after each hundredth of the daily limit. It must not block or call the Relay.
	OnChange func()
	// OnDemotion, if set, is called when a prober or a broker no longer finds the relay open.
	// It must not block or call the Relay.
	OnDemotion func()
}

// signaler is the part of signaling.Relay that tests replace.
type signaler interface {
	SetClass(class nat.Class, proof []byte)
	ResetIdentity()
	ObserveDescriptor(own nat.Descriptor)
	Register(ctx context.Context) error
	Poll(ctx context.Context, poll signaling.Poll) (signaling.PollResult, error)
	PostAnswers(ctx context.Context, answers []signaling.RelayAnswer, outcomes []signaling.Outcome) ([]signaling.MatchID, error)
}

// Relay is one relay. Its methods are safe for concurrent use.
type Relay struct {
	config    Config
	signaler  signaler
	bandwidth *bandwidthLimiter
	// lifetime is the parent of every match's context. Close ends it.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// matchGroup has one goroutine per slot in use.
	matchGroup sync.WaitGroup
	guesses    guessState
	isIPv6Only atomic.Bool // of the latest answer with a candidate
	retest     chan struct{}
	// pollStepStarted wakes a measurement that waits for the end of a pause.
	pollStepStarted                chan struct{}
	addressRetests, failureRetests *rate.Limiter
	emptyAnswerRetests             *rate.Limiter
	// signalSetupFailure closes setupFailed, at the first match that does not connect.
	setupFailed        <-chan struct{}
	signalSetupFailure func()

	// mutex guards the fields below and each match's shared fields.
	mutex  sync.Mutex
	limits Limits
	// matches are the slots in use, oldest first. Only acquireSlot adds one, and
	// only that match's own goroutine removes it, once.
	matches []*match
	// redialLimiters are those of the free slots, the longest unused first.
	redialLimiters []*rate.Limiter
	// outcomes wait for the next poll.
	outcomes []signaling.Outcome
	// interruptPoll ends the poll or the delay in progress.
	interruptPoll context.CancelFunc
	// isPollIdle is true unless the broker may be holding a poll with free slots.
	isPollIdle         bool
	brokerState        State // StateStarting, StateWaiting or the reason for not polling
	natClass           nat.Class
	acceptsTCP         bool // by the last proof
	openState          openState
	provenAddress      netip.Addr
	isUDPBlocked       bool
	bridgeFailureCount int // consecutive carriers that reached no bridge
	brokerLacksBridges bool
	// unansweredDialTime is when the first dial since the last successful one started, or zero.
	unansweredDialTime time.Time
	// lastDialDuration is how long the last successful first dial or check took.
	lastDialDuration time.Duration
	isDraining       bool
	isEvicting       bool
	usage            Usage
	relayedBytes     int64
	servedCount      int
}

// New returns a Relay that does nothing until Run.
func New(config Config) (*Relay, error) {
	if err := config.Limits.Validate(); err != nil {
		return nil, err
	}
	if config.OnEvent == nil {
		config.OnEvent = func(string, ...any) {}
	}
	if config.OnChange == nil {
		config.OnChange = func() {}
	}
	if config.OnDemotion == nil {
		config.OnDemotion = func() {}
	}
	r := &Relay{
		config:             config,
		bandwidth:          newBandwidthLimiter(config.Limits.BitsPerSecond),
		guesses:            newGuessState(),
		retest:             make(chan struct{}, 1),
		pollStepStarted:    make(chan struct{}, 1),
		failureRetests:     rate.NewLimiter(rate.Every(nat.RetestInterval), 1),
		addressRetests:     rate.NewLimiter(rate.Every(addressRetestInterval), 1),
		emptyAnswerRetests: rate.NewLimiter(rate.Every(emptyAnswerRetestInterval), 1),
		limits:             config.Limits,
		interruptPoll:      func() {},
		brokerState:        StateStarting,
		usage:              config.Usage,
	}
	for range MaxCapacity {
		r.redialLimiters = append(r.redialLimiters, rate.NewLimiter(rate.Every(redialInterval), redialBurst))
	}
	r.signaler = observedSignaler{signaling.NewRelay(watchedTransport{config.Transport, r}, config.Store, config.Site), r}
	setupFailed := make(chan struct{})
	r.setupFailed, r.signalSetupFailure = setupFailed, sync.OnceFunc(func() { close(setupFailed) })
	r.lifetime, r.endLifetime = context.WithCancelCause(context.Background())
	return r, nil
}

// Run relays until ctx ends. It then stops polling, announces its exit to every
// client and returns once they have left, after DrainTimeout at most. Call it once.
func (r *Relay) Run(ctx context.Context) {
	defer r.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()
	r.config.OnEvent("relay_started", "capacity", r.config.Limits.Capacity)
	r.config.OnChange() // The relay may start paused.

	var classifier sync.WaitGroup
	r.runPollLoop(ctx, sync.OnceFunc(func() { r.startClassifier(ctx, &classifier) }))

	r.mutex.Lock()
	r.isDraining = true
	r.drainMatchesFrom(0)
	r.mutex.Unlock()
	r.config.OnChange()
	r.matchGroup.Wait()
	classifier.Wait()
}

// Close ends every connection at once and makes Run return. It is idempotent.
func (r *Relay) Close() {
	r.endLifetime(endStopped)
	r.config.OnChange()
}

// SetLimits applies new limits. Matches beyond a lowered capacity are drained.
func (r *Relay) SetLimits(limits Limits) error {
	if err := limits.Validate(); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if limits == r.limits {
		return nil
	}
	r.limits = limits
	r.bandwidth.setRate(limits.BitsPerSecond)
	r.drainMatchesFrom(limits.Capacity)
	r.usage.advanceTo(time.Now())
	r.enforceLimits()
	r.interruptPoll()
	r.config.OnChange()
	return nil
}

// HandleNetworkChange polls anew and measures the NAT class again.
func (r *Relay) HandleNetworkChange() {
	r.requestRetest()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.interruptPoll()
}

// acquireSlot returns nil if the relay cannot take offer. This is the one place
// that decides P4, whatever the broker sends.
func (r *Relay) acquireSlot(offer signaling.RelayOffer) *match {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.countFreeSlots() == 0 {
		if r.countAdvertisedSlots() > 0 {
			r.startEviction()
		}
		return nil
	}
	acquired := newMatch(r, offer)
	acquired.redialLimiter, r.redialLimiters = r.redialLimiters[0], r.redialLimiters[1:]
	r.matches = append(r.matches, acquired)
	return acquired
}

func (r *Relay) releaseSlot(released *match) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.matches = slices.DeleteFunc(r.matches, func(m *match) bool { return m == released })
	r.redialLimiters = append(r.redialLimiters, released.redialLimiter)
	r.interruptIdlePoll()
	r.config.OnChange()
}

// interruptIdlePoll leaves a poll with free slots alone, since an offer may be on its way. It needs mutex.
func (r *Relay) interruptIdlePoll() {
	if r.isPollIdle && r.brokerState == StateWaiting {
		r.interruptPoll()
	}
}

// countFreeSlots needs mutex.
func (r *Relay) countFreeSlots() int {
	if r.findPauseReason() != "" {
		return 0
	}
	return max(0, r.limits.Capacity-len(r.matches))
}

// findPauseReason returns the local reason not to take offers, if any. It needs mutex.
func (r *Relay) findPauseReason() State {
	r.usage.advanceTo(time.Now())
	switch exceeded := r.limits.findExceededLimit(r.usage, time.Now()); {
	case exceeded != "":
		return exceeded
	case r.isUDPBlocked:
		return StateUDPBlocked
	case r.bridgeFailureCount >= unreachableFailureCount:
		return StateBridgeUnreachable
	case r.brokerLacksBridges && !r.unansweredDialTime.IsZero() && time.Since(r.unansweredDialTime) >= secondDialDelay:
		return StateBridgeUnreachable // Either alone may be the fault of one broker or one bridge.
	}
	return ""
}

// drainMatchesFrom drains the matches from index on. It needs mutex.
func (r *Relay) drainMatchesFrom(index int) {
	for _, m := range r.matches[min(index, len(r.matches)):] {
		m.startDrain()
	}
}

// enforceLimits needs mutex.
func (r *Relay) enforceLimits() {
	if r.limits.findExceededLimit(r.usage, time.Now()) != "" {
		r.drainMatchesFrom(0)
		r.interruptPoll()
	}
}

// addUsage counts byteCount more relayed bytes, and cost towards the daily limit, unless
// that would exceed it.
func (r *Relay) addUsage(byteCount, cost int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.enforceLimits()
	r.usage.advanceTo(time.Now())
	if r.limits.DailyBytes > 0 && r.usage.Bytes+cost > r.limits.DailyBytes {
		r.usage.Bytes = max(r.usage.Bytes, r.limits.DailyBytes)
		return endDailyLimit
	}
	if step := r.limits.getUsageStep(); step > 0 && r.usage.Bytes/step != (r.usage.Bytes+cost)/step {
		r.config.OnChange()
	}
	r.usage.Bytes += cost
	r.relayedBytes += byteCount
	return nil
}

// addOutcome queues a report for the broker, and drops the oldest if none is being delivered.
func (r *Relay) addOutcome(id signaling.MatchID, result signaling.Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outcomes = append(r.outcomes, signaling.Outcome{Match: id, Result: result})
	r.outcomes = r.outcomes[max(0, len(r.outcomes)-signaling.MaxOutcomes):]
}
