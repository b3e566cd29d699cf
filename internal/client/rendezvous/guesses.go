package rendezvous

import (
	"context"
	"errors"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// relayCheckInterval separates the queries of a paced attempt. Each costs a broker as much as
// an offer, and a typical attempt sends two.
const relayCheckInterval = 8 * time.Second

var (
	errPacedAttemptRunning = errors.New("another paced attempt is in progress")
	errRelayLeft           = errors.New("the relay has stopped posting its answer")
)

// awaitPacedAttempt returns once no paced attempt is in progress, or ctx has ended.
func (d *Dialer) awaitPacedAttempt(ctx context.Context) {
	select {
	case d.pacedAttempt <- struct{}{}:
		<-d.pacedAttempt
	case <-ctx.Done():
	}
}

// prepareGuesses returns nil unless the client is symmetric and its ports can be guessed.
func (d *Dialer) prepareGuesses(ctx context.Context, offer *gatheredOffer, request Request) *guess.Attempt {
	if d.GetClass() != nat.Symmetric {
		return nil
	}
	methods, isSpare := nat.GetGuessPolicy(d.config.Store.Current()), request.Kind == signaling.KindSpare
	methods.EnablesBirthday = methods.EnablesBirthday && !isSpare
	if len(d.pacedAttempt) > 0 || (isSpare && !request.IsPaced && d.hasReportedPacing.Load() && d.guesser.NeedsPacing()) {
		methods.DisablesPaced = true
	}
	mapped, _ := offer.GetMappings()
	return d.guesser.Prepare(ctx, guess.Sample{Address: mapped, Time: offer.gatherTime},
		guess.Request{Methods: methods, IsOutage: request.Kind == signaling.KindResume, IsExtraSpare: request.IsExtraSpare})
}

// scheduleBurst makes Connect open the mappings of attempt, if the relay will guess them.
func (m *Match) scheduleBurst(client, relay nat.Profile, attempt *guess.Attempt) {
	d := m.dialer
	m.NeedsPacing = client.Class == nat.Symmetric && m.answer.Method != nat.MethodIPv6 && d.guesser.NeedsPacing()
	d.hasReportedPacing.Store(m.NeedsPacing)
	if attempt == nil {
		return
	}
	m.IsPaced = attempt.Guesses.IsPaced && m.answer.Method == nat.MethodPaced
	if !m.IsPaced && (attempt.Guesses.IsPaced || !nat.ShouldGuess(client, relay)) {
		return
	}
	m.ExtraSetupTime = attempt.ExpectedDuration
	burst := ice.Burst{
		OpenSocket: d.rtcConfig.Discovery.OpenSocket, ReserveMapping: func() time.Duration { return d.guesser.ReserveMapping(attempt.Plan) },
		MappingCount: attempt.MappingCount, ResendDelay: attempt.ExpectedDuration, LateResendCount: attempt.LateResendCount, Duration: attempt.GetMaxDuration(),
	}
	if m.IsPaced {
		burst.PacedLifetime = guess.MappingLifetime
	}
	// A relay of unknown class may be open, and among random ports a guess rarely meets an ordinary check.
	// A paced attempt would delay the checks until its end, although they reach an open relay with the wrong class.
	if relay.Class == nat.PortRestricted && attempt.Allocation != guess.Random && !m.IsPaced {
		burst.CheckDelay = attempt.ExpectedDuration
	}
	m.offer.ScheduleBurst(burst)
	d.config.Logger.Debug("burst_started", "match", m.ID.String(), "allocation", attempt.Allocation.String(), "mappings", attempt.MappingCount,
		"method", client.GuessMethod.String())
}

// connectPaced is connectOffer for a paced match. A second attempt would only share the first
// one's mappings, and hold another slot.
func (m *Match) connectPaced(ctx context.Context) (carrier.ClientConn, error) {
	d := m.dialer
	select {
	case d.pacedAttempt <- struct{}{}:
		defer func() { <-d.pacedAttempt }()
	default:
		m.call.startWithdrawal()
		return nil, errors.Join(errPacedAttemptRunning, m.offer.Close())
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() { m.watchRelay(ctx, cancel) })
	startTime := time.Now()
	conn, err := m.connectOffer(ctx, 0)
	if ctx.Err() == nil {
		d.guesser.RecordOutcome(!errors.Is(err, rtc.ErrHolePunching) || errors.Is(err, rtc.ErrHandshake))
	}
	d.config.Logger.Debug("paced_attempt_ended", "match", m.ID.String(), "connected", err == nil,
		"relay_left", errors.Is(err, errRelayLeft), "duration_ms", time.Since(startTime).Milliseconds())
	return conn, err
}

// watchRelay calls cancel if the relay leaves before ctx ends. No packet passes between client
// and relay until a guess is right, so only the brokers can tell.
func (m *Match) watchRelay(ctx context.Context, cancel context.CancelCauseFunc) {
	for backoff.Sleep(ctx, relayCheckInterval) == nil {
		isHeld, err := m.call.IsAnswerHeld(ctx, m.ID)
		if err == nil && !isHeld && !m.offer.IsReachable() {
			cancel(errRelayLeft)
		}
	}
}

func (m *Match) recordBurstOutcome(isConnected bool) {
	if m.ExtraSetupTime > 0 {
		m.dialer.guesser.RecordOutcome(isConnected)
	}
}
