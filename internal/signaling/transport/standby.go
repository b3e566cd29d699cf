package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/linkkeys"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// standbyPenaltyDuration is the hint of a front that says that it has no standby, and how long one
// whose standby has failed comes after the others.
const standbyPenaltyDuration = time.Minute

// maxUncheckedIdleDuration covers a connection that signaling has just opened.
const maxUncheckedIdleDuration = 2 * time.Second

// furtherFrontDelay is the longest hint for a session without a relay, while a front remains that it has not asked.
const furtherFrontDelay = 5 * time.Second

// standbyHistory is what a client remembers of one front's standby. It is apart from the order of the
// fronts, since a front whose budget is spent still serves signaling.
type standbyHistory struct {
	// mutex guards the fields below.
	mutex sync.Mutex
	// A front that refuses new sessions, or those with a relay, may take others.
	newSessionRefusal, precautionRefusal, attachRefusal standbyRefusal
	failureTime                                         time.Time
	// failedOwner is set if the failure concerned only that bridge.
	failedOwner string
	// rejectionTime is that of the last refusal or error page for a session without a relay.
	rejectionTime time.Time
}

type standbyRefusal struct {
	startTime, endTime time.Time
	isUnavailable      bool
}

func (h *standbyHistory) getRefusal(owner string) *standbyRefusal {
	if owner == "" {
		return &h.newSessionRefusal
	}
	return &h.attachRefusal
}

// getPenalties returns the zero value for a refusal that has ended, and for a failure that no longer counts.
func (h *standbyHistory) getPenalties(request standby.Request, isPrecaution bool) (refusal standbyRefusal, failureTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if last := *h.getRefusal(request.Owner); time.Now().Before(last.endTime) && last.startTime.After(request.RefusalCutoff) {
		refusal = last
	} else if isPrecaution && time.Now().Before(h.precautionRefusal.endTime) {
		refusal = h.precautionRefusal
	}
	if time.Since(h.failureTime) < standbyPenaltyDuration && slices.Contains([]string{"", request.Owner}, h.failedOwner) {
		failureTime = h.failureTime
	}
	return refusal, failureTime
}

func (h *standbyHistory) recordError(owner string, isPrecaution bool, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	refused, isRefused := errors.AsType[*standby.RefusedError](err)
	if !isPrecaution && owner != "" && (isRefused || errors.Is(err, standby.ErrUnavailable) || errors.Is(err, standby.ErrForeignResponse)) {
		h.rejectionTime = time.Now()
	}
	switch {
	case isRefused && refused.IsOnlyWithRelay:
		h.precautionRefusal = standbyRefusal{endTime: time.Now().Add(refused.RetryAfter)}
	case isRefused:
		*h.getRefusal(owner) = standbyRefusal{startTime: time.Now(), endTime: time.Now().Add(refused.RetryAfter)}
	case errors.Is(err, standby.ErrUnavailable):
		*h.getRefusal(owner) = standbyRefusal{startTime: time.Now(), endTime: time.Now().Add(standbyPenaltyDuration), isUnavailable: true}
	case errors.Is(err, standby.ErrBridgeUnreachable) && owner != "":
		h.failureTime, h.failedOwner = time.Now(), owner
	case errors.Is(err, standby.ErrFrontFailed):
		h.failureTime, h.failedOwner = time.Now(), ""
	}
}

// OpenStandby returns a carrier through a front, on the connections that signaling uses. It does
// not block. A newer directory is in the store before the datagrams that follow it are read.
func (t *Transport) OpenStandby(ctx context.Context, request standby.Request) *standby.Conn {
	keys, selector := linkkeys.DeriveKeys(t.store.GetRootKey()), &standbySelector{transport: t, request: request}
	if avoided, isSet := request.AvoidedFront.(*standbyFront); isSet {
		selector.tried = []*front{avoided.front}
	}
	return standby.Open(ctx, request, standby.Config{
		AccessKey: keys.Access, SelectFront: selector.selectFront,
		GetDirectoryVersion: func() uint64 { return t.store.Current().Version },
		AdoptDirectory: func(sealed []byte) {
			signed, err := keys.Directory.Open(nil, sealed, nil)
			if err == nil {
				_, err = t.store.Update(signed)
			}
			if err != nil {
				t.options.Logger.Debug("standby_directory_failed", "error", err)
			}
		},
	})
}

// standbySelector gives one standby.Conn each front at most once.
type standbySelector struct {
	transport *Transport
	request   standby.Request
	tried     []*front
	hasDialed bool
	// last is the result of the last selectFront, or nil.
	last *standbyFront
	// failureTimes has those of the last candidates at which a standby has recently failed.
	failureTimes map[*front]time.Time
}

func (s *standbySelector) selectFront(ctx context.Context) (standby.Front, error) {
	if s.request.Owner != "" && s.last != nil && s.last.isAbandoned.Load() {
		return nil, standby.ErrFrontFailed // The owner may have got the attach signal, and refuses a second copy.
	}
	candidates, err := s.limitDials(s.listCandidates())
	if len(candidates) == 0 {
		return nil, err
	}
	isUrgent, isUsable := s.request.Owner != "" && !s.request.IsPrecaution(), (*connection).isAvailable
	if isUrgent && len(s.failureTimes) > 0 {
		// The censor that has blocked one front may have blocked that of an idle connection too.
		isUsable = func(c *connection) bool {
			return c.isResponsive() && time.Since(*c.lastUseTime.Load()) < maxUncheckedIdleDuration
		}
	}
	selected := candidates[0]
	if !selected.hasConnectionThat(isUsable) {
		s.hasDialed = s.hasDialed || !selected.isConnected()
		if selected, err = s.connectToAny(ctx, candidates, isUrgent); err != nil {
			return nil, fmt.Errorf("%w: %w", standby.ErrFrontFailed, err)
		}
	}
	s.tried = append(s.tried, selected)
	result := &standbyFront{front: selected, request: s.request, isPrecaution: s.request.IsPrecaution()}
	result.ctx, result.cancel = context.WithCancel(context.Background())
	s.last = result
	s.transport.standbyFront.Store(result)
	if isUrgent || s.transport.isLaunching.Load() {
		s.transport.extendStandbyWatch()
	}
	return result, nil
}

// connectToAny dials candidates in turn, so that a blocked one costs no more than for signaling. If they are all blocked,
// the fronts that have refused or failed must not wait for their timeout. The dials outlive the call.
func (s *standbySelector) connectToAny(ctx context.Context, candidates []*front, isUrgent bool) (*front, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if isUrgent && len(candidates) < len(s.transport.getFronts()) {
		defer time.AfterFunc(2*s.transport.roundTrip.getConnectStagger(), cancel).Stop() // A deadline would demote them.
	}
	request := &message{Request: signaling.Request{IsUrgent: isUrgent}, isPreconnect: true}
	err := s.transport.runExchange(ctx, candidates, request)
	return request.winner, err
}

// limitDials takes the results of listCandidates. Once maxConnectedFronts are connected, those come first, and a
// Conn dials one further front, or none as a precaution. Otherwise each refusal by an overloaded front would cost all others a handshake.
// A connected front that has failed does not delay that dial, since its next failure may end the Conn.
func (s *standbySelector) limitDials(candidates []*front, err error) ([]*front, error) {
	if len(candidates) == 0 || len(listConnectedFronts(s.transport.getFronts())) < maxConnectedFronts {
		return candidates, err
	}
	isPrecaution := s.request.IsPrecaution()
	connected, mayDial := slices.DeleteFunc(slices.Clone(candidates), func(f *front) bool { return !f.hasResponsiveConnection() }), !s.hasDialed && !isPrecaution
	if mayDial && (len(connected) == 0 || !s.failureTimes[connected[0]].IsZero()) {
		return candidates, err
	} else if len(connected) > 0 {
		return connected, err
	}
	refused, isRefused := errors.AsType[*standby.RefusedError](err)
	if !isRefused {
		return nil, standby.ErrFrontFailed
	}
	if s.request.Owner != "" && !isPrecaution {
		refused.RetryAfter = min(refused.RetryAfter, furtherFrontDelay)
	}
	return nil, refused
}

// listCandidates returns the untried fronts that have not refused, and the error that applies without one.
func (s *standbySelector) listCandidates() (candidates []*front, err error) {
	fronts := s.transport.getFronts()
	if isNewcomer := s.request.Owner == "" && len(s.request.AvoidedBridges) == 0; isNewcomer {
		if delay := getSurgeDelay(fronts); delay > 0 {
			return nil, &standby.RefusedError{RetryAfter: delay}
		}
		sortBySurgeRefusal(fronts)
	}
	var retryTimes []time.Time
	s.failureTimes = map[*front]time.Time{}
	hasFailure, isPrecaution := false, s.request.IsPrecaution()
	for _, target := range fronts {
		switch refusal, failureTime := target.standby.getPenalties(s.request, isPrecaution); {
		case refusal.isUnavailable:
		case !refusal.endTime.IsZero():
			retryTimes = append(retryTimes, refusal.endTime)
		case slices.Contains(s.tried, target):
			hasFailure = true
		case failureTime.IsZero():
			candidates = append(candidates, target)
		default:
			candidates, s.failureTimes[target] = append(candidates, target), failureTime
		}
	}
	if isPrecaution {
		candidates = s.transport.sortAwayFromBridge(candidates, s.request.Owner)
	}
	if s.request.Owner != "" && !isPrecaution {
		// A session without a relay cannot wait for the dial of a front that may be blocked.
		if index := slices.IndexFunc(candidates, (*front).hasResponsiveConnection); index > 0 {
			candidates = slices.Concat(candidates[index:index+1], candidates[:index], candidates[index+1:])
		}
	}
	slices.SortStableFunc(candidates, func(a, b *front) int { return s.failureTimes[a].Compare(s.failureTimes[b]) })
	switch {
	case hasFailure:
		return candidates, standby.ErrFrontFailed
	case len(retryTimes) > 0:
		return candidates, &standby.RefusedError{RetryAfter: time.Until(slices.MinFunc(retryTimes, time.Time.Compare)), IsOnlyWithRelay: isPrecaution}
	}
	return candidates, standby.ErrUnavailable
}

func (f *front) hasConnection() bool { return f.hasConnectionThat((*connection).isAvailable) }

func (f *front) hasResponsiveConnection() bool {
	return f.hasConnectionThat((*connection).isResponsive)
}

// standbyFront implements standby.Front.
type standbyFront struct {
	front   *front
	request standby.Request
	// ctx ends once the Conn has left the front, or must do so.
	ctx            context.Context
	cancel         context.CancelFunc
	isPrecaution   bool
	lastConnection atomic.Pointer[connection]
	// hasErrorStatus means that the last request to end got a response with another status than 200.
	hasErrorStatus atomic.Bool
	// isAbandoned is set by Transport.abandonFront.
	isAbandoned atomic.Bool
}

func (s *standbyFront) Post(ctx context.Context, body []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	request, err := s.front.newRequest(standby.Path, body)
	if err != nil {
		return nil, newFrontError(StageRequest, err)
	}
	// Each request in flight would need its own handshake, and a censor can recognize a burst of those.
	isUnusable := func(c *connection) bool { return c.http2 == nil && request.URL.Scheme == "https" }
	conn, _, frontError := s.front.getConnection(ctx, dialWait{}, func(c *connection) bool { return isUnusable(c) || c.reserveRequest() })
	if frontError != nil && (ctx.Err() == nil || s.ctx.Err() != nil) {
		return nil, fmt.Errorf("%w: %w", standby.ErrFrontFailed, frontError) // Each repetition would be another handshake.
	} else if frontError != nil {
		return nil, frontError
	}
	if isUnusable(conn) {
		return nil, standby.ErrUnavailable
	}
	s.lastConnection.Store(conn)
	reply, frontError := fetchReply(conn, request.WithContext(ctx), signaling.MaxReplySize)
	s.hasErrorStatus.Store(frontError != nil && frontError.Stage == StageStatus)
	if frontError == nil {
		return reply, nil
	}
	if s.ctx.Err() != nil {
		return nil, standby.ErrFrontFailed
	}
	if status, hasStatus := errors.AsType[StatusError](frontError); hasStatus && !status.isTemporary() {
		return nil, standby.ErrForeignResponse
	}
	return nil, frontError
}

// Ping implements standby.Pinger. HTTP/1.1 has none.
func (s *standbyFront) Ping() error {
	conn, t := s.lastConnection.Load(), s.front.transport
	if conn.http2 != nil && !conn.checkLiveness(t.lifetime, &t.roundTrip) {
		return standby.ErrFrontFailed
	}
	return nil
}

func (s *standbyFront) GetRoundTrip() time.Duration { return s.front.transport.GetRoundTrip() }

// HasRejectedRecently implements standby.RejectingFront.
func (s *standbyFront) HasRejectedRecently() bool {
	history := &s.front.standby
	history.mutex.Lock()
	defer history.mutex.Unlock()
	return time.Since(history.rejectionTime) < standbyPenaltyDuration
}

// ReportError also keeps later requests off a silent connection, until that answers a PING.
func (s *standbyFront) ReportError(err error) {
	if !errors.Is(err, standby.ErrBridgeUnreachable) { // That one need not end the Conn.
		s.cancel()
	}
	s.front.standby.recordError(s.request.Owner, s.isPrecaution, err)
	conn, t := s.lastConnection.Load(), s.front.transport
	isSilent := errors.Is(err, standby.ErrFrontFailed) && !errors.Is(err, standby.ErrCarrierLost) && !errors.Is(err, standby.ErrForeignResponse)
	if isSilent && !s.hasErrorStatus.Load() && conn != nil && conn.http2 != nil {
		conn.isPingLate.Store(true)
		go conn.checkLiveness(t.lifetime, &t.roundTrip)
	}
}

// isTemporary reports whether the right server sends the status when it, or the one behind it, is overloaded or down.
func (e StatusError) isTemporary() bool {
	return e == http.StatusTooManyRequests || e >= http.StatusInternalServerError
}
