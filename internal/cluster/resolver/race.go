package resolver

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// addressDelay separates the attempts at two addresses, as in RFC 8305.
	addressDelay = 300 * time.Millisecond
	// sourceDelay is how long the known addresses may be silent before another source
	// is used. It is above most round trips, so a working address causes no DNS query.
	sourceDelay = time.Second
	// claimDelay is how long an attempt that has called Claim runs alone.
	claimDelay = 3 * time.Second
)

// Source is where a Candidate came from, as a phrase for reports.
type Source string

// The sources, in the order in which Race uses them.
const (
	SourceLiteral Source = "listed address"
	SourceSaved   Source = "last working address"
	SourceSigned  Source = "signed address"
	SourceSystem  Source = "system DNS"
	// SourceProxy has no address, because the proxy resolves the name.
	SourceProxy Source = "proxy"
	SourceDoH   Source = "DNS over HTTPS"
	// The next four are the fallback servers.
	SourcePublicDoH Source = "public DNS over HTTPS"
	SourceSystemTCP Source = "system DNS over TCP"
	SourcePublicTCP Source = "public DNS over TCP"
	SourcePublicUDP Source = "public DNS over UDP"
	// SourceDemoted is an address that was passed to Resolver.Demote.
	SourceDemoted Source = "address that failed before"
)

// ErrFinal, wrapped in an attempt's error, ends the Race: no other address would do better. The address may
// have a new owner, so that holds only for distrustDelay, unless an encrypted name server gave it.
var ErrFinal = errors.New("no other address is tried")

// Candidate is one way to reach a host.
type Candidate struct {
	Source  Source
	Address netip.Addr

	// claims is unbuffered; the race receives from it while no claim is in force.
	claims chan<- int
	index  int
}

// Claim tells the race that the address answers. It returns once the attempt may do
// the expensive rest, such as a TLS handshake, and holds other attempts back meanwhile.
func (c Candidate) Claim(ctx context.Context) error {
	select {
	case c.claims <- c.index:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Request describes one Race.
type Request[T any] struct {
	// Host is a name or an IP address.
	Host string
	// Attempt uses one candidate. It runs concurrently, and must return once ctx ends.
	Attempt func(ctx context.Context, candidate Candidate) (T, error)
	// Discard, if set, releases the value of a successful attempt that did not win.
	Discard func(T)
	// HasProxy adds a candidate with SourceProxy.
	HasProxy bool
	// SkipsDoH is for reaching a DNS over HTTPS server itself.
	SkipsDoH bool
	// DistrustsFailedAddresses ends the trust in the saved and signed addresses once Host has failed for distrustDelay,
	// in which no such Race succeeded and ClearFailures was not called. Its name then reaches the fallback servers.
	DistrustsFailedAddresses bool
}

// Result is the attempt that succeeded first.
type Result[T any] struct {
	Value     T
	Candidate Candidate
}

// Failure is one lookup or attempt that failed, or was silent when the Race ended.
type Failure struct {
	Source Source
	// IsLookup means that the source gave no usable address.
	IsLookup bool
	Err      error
}

// step is a lookup if its key has a host, and otherwise an attempt.
type step struct {
	source  Source
	address netip.Addr
	key     lookupKey
	// server is the one that gave address, or zero.
	server NameServer
	// isRunning is set from the step's start until its outcome. abandonTime is set for a fallback lookup in progress.
	isRunning   bool
	abandonTime time.Time
}

func (s step) isLookup() bool { return s.key.host != "" }

// outcome ends the started step with the given index.
type outcome[T any] struct {
	index     int
	value     T
	addresses []netip.Addr
	err       error
}

// race starts the next step when the newest one fails or has had its delay. Earlier
// steps keep running.
type race[T any] struct {
	resolver *Resolver
	request  Request[T]
	queue    []step
	started  []step
	// trusted holds the saved and the signed addresses. It is empty if isExhaustive, which a persistent failure sets.
	isExhaustive bool
	trusted      []netip.Addr
	// seen holds the addresses that are queued or started.
	seen         []netip.Addr
	runningCount int
	outcomes     chan outcome[T]
	claims       chan int
	// claimIndex is the attempt whose claim is in force, or -1.
	claimIndex int
	nextStart  *time.Timer
}

// Race returns the first attempt that succeeds, or nil, and the failures before it.
// Every attempt has returned when Race does.
func Race[T any](ctx context.Context, resolver *Resolver, request Request[T]) (result *Result[T], failures []Failure) {
	r := &race[T]{
		resolver: resolver, request: request, outcomes: make(chan outcome[T]), claims: make(chan int),
		claimIndex: -1, nextStart: time.NewTimer(sourceDelay), isExhaustive: resolver.hasPersistentFailure(request.Host),
	}
	defer r.nextStart.Stop()
	if request.DistrustsFailedAddresses {
		defer func(startTime time.Time) {
			if result == nil {
				resolver.recordFailure(request.Host, startTime)
			} else if result.Candidate.Source != SourceDemoted {
				resolver.recordSuccess(request.Host)
			}
		}(time.Now())
	}
	r.queueSteps()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isDecided := false
	for r.startNextStep(ctx); r.runningCount > 0; {
		if r.hasOnlyOverdueFallbacks() {
			cancel()
		}
		claims := r.claims
		if r.claimIndex >= 0 || isDecided {
			claims = nil
		}
		select {
		case <-r.nextStart.C:
			r.claimIndex = -1
			r.startNextStep(ctx)
		case r.claimIndex = <-claims:
			r.nextStart.Reset(claimDelay)
		case ended := <-r.outcomes:
			r.runningCount--
			r.started[ended.index].isRunning = false
			endedStep := r.started[ended.index]
			switch isWinner := ended.err == nil && !endedStep.isLookup(); {
			case isWinner && result == nil:
				result, isDecided = &Result[T]{ended.value, Candidate{Source: endedStep.source, Address: endedStep.address}}, true
				resolver.setWorkingServer(endedStep.server)
			case isWinner && request.Discard != nil:
				request.Discard(ended.value)
			case ended.err != nil && !isDecided:
				failures = append(failures, Failure{endedStep.source, endedStep.isLookup(), ended.err})
				isDecided = errors.Is(ended.err, ErrFinal) && (!r.isExhaustive || endedStep.server.IsEncrypted() || endedStep.source == SourceLiteral)
			}
			if isDecided {
				cancel()
			}
			r.continueAfter(ctx, ended)
		}
	}
	return result, failures
}

func (r *race[T]) continueAfter(ctx context.Context, ended outcome[T]) {
	endedStep := r.started[ended.index]
	answerSteps := r.makeSteps(endedStep.source, ended.addresses)
	for index := range answerSteps {
		answerSteps[index].server = endedStep.key.server
	}
	if r.isAuthentic(endedStep.key.server, ended.addresses) {
		r.queue = slices.DeleteFunc(r.queue, func(queued step) bool { return queued.isLookup() && queued.key.server.isFallback() })
	}
	r.queue = append(answerSteps, r.queue...)
	if r.claimIndex == ended.index || r.claimIndex < 0 && (len(answerSteps) > 0 || ended.index == len(r.started)-1 || r.runningCount == 0) {
		r.claimIndex = -1
		r.startNextStep(ctx)
	}
}

// isAuthentic reports whether an answer is evidently not forged. If its addresses fail, then no further name server would help.
func (r *race[T]) isAuthentic(server NameServer, addresses []netip.Addr) bool {
	return slices.ContainsFunc(addresses, func(address netip.Addr) bool { return server.IsEncrypted() || slices.Contains(r.trusted, address) })
}

// hasOnlyOverdueFallbacks reports whether the race should fail now. A blocked fallback server would otherwise
// keep the caller from a server that has only restarted. A late answer serves the next race.
func (r *race[T]) hasOnlyOverdueFallbacks() bool {
	return len(r.queue) == 0 && !slices.ContainsFunc(r.started, func(started step) bool {
		return started.isRunning && (started.abandonTime.IsZero() || time.Now().Before(started.abandonTime))
	})
}

func (r *race[T]) queueSteps() {
	var proxySteps []step
	if r.request.HasProxy {
		proxySteps = []step{{source: SourceProxy}}
	}
	if address, err := netip.ParseAddr(r.request.Host); err == nil {
		r.queue = append([]step{{source: SourceLiteral, address: address}}, proxySteps...)
		return
	}
	host, current := directory.NormalizeHostName(r.request.Host), r.resolver.config.Store.Current()
	saved, demoted := r.resolver.listAddresses(host)
	demotedSteps := r.makeSteps(SourceDemoted, demoted)
	if !r.isExhaustive {
		r.trusted = slices.Concat(saved, current.FindAddresses(host))
	}
	lookups := r.resolver.listLookupSteps(host, r.request.SkipsDoH)
	r.queue = slices.Concat(r.makeSteps(SourceSaved, saved), r.makeSteps(SourceSigned, interleaveFamilies(current.FindAddresses(host))),
		lookups[:1], proxySteps, lookups[1:], demotedSteps)
}

// makeSteps returns an attempt for each address that has none yet.
func (r *race[T]) makeSteps(source Source, addresses []netip.Addr) (steps []step) {
	for _, address := range addresses {
		if !slices.Contains(r.seen, address) {
			r.seen, steps = append(r.seen, address), append(steps, step{source: source, address: address})
		}
	}
	return steps
}

func (r *race[T]) startNextStep(ctx context.Context) {
	if len(r.queue) == 0 || ctx.Err() != nil && len(r.started) > 0 {
		return
	}
	next, index := r.queue[0], len(r.started)
	r.queue, r.started = r.queue[1:], append(r.started, next)
	r.runningCount++
	r.started[index].isRunning = true
	if next.isLookup() {
		pending := r.resolver.startLookup(next.key)
		select {
		case <-pending.done:
			r.nextStart.Stop()
		default:
			r.nextStart.Reset(time.Until(pending.overdueTime))
			if next.key.server.isFallback() {
				r.started[index].abandonTime = pending.overdueTime
			}
		}
		go func() {
			select {
			case <-pending.done:
				r.outcomes <- outcome[T]{index: index, addresses: pending.addresses, err: pending.err}
			case <-ctx.Done():
				r.outcomes <- outcome[T]{index: index, err: ErrNoAnswer}
			}
		}()
		return
	}
	if len(r.queue) > 0 && r.queue[0].address.IsValid() && r.queue[0].source != SourceDemoted {
		r.nextStart.Reset(addressDelay)
	} else {
		r.nextStart.Reset(sourceDelay)
	}
	go func() {
		value, err := r.request.Attempt(ctx, Candidate{Source: next.source, Address: next.address, claims: r.claims, index: index})
		r.outcomes <- outcome[T]{index: index, value: value, err: err}
	}()
}
