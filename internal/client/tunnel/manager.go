// Package tunnel keeps a client connected. It holds the client's sessions, and
// decides when to request and release the matches and carriers under them.
//
// One goroutine reconciles what exists with what is needed, whenever something
// changes. Each carrier has a goroutine that connects it and reports back.
package tunnel

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// DefaultIdleTimeout is how long a client without streams keeps its relay.
	DefaultIdleTimeout = 3 * time.Minute
	// busyInterval is the reconciliation period while connecting or measuring rates,
	// and quietInterval the period otherwise.
	busyInterval, quietInterval = 100 * time.Millisecond, time.Second
	// maxTunnels bounds the sessions that forged refusals can make a client hold.
	maxTunnels = 4
	// maxOpenAttempts bounds the sessions on which one stream is tried.
	maxOpenAttempts = 8
)

// Config configures a Manager. Every field is required.
type Config struct {
	Dialer *rendezvous.Dialer
	Store  *directory.Store
	Logger *slog.Logger
	// MaxMatches bounds a session's matches, apart from those being replaced.
	MaxMatches int
	// Metered turns off spares and duplicated frames.
	Metered     bool
	IdleTimeout time.Duration
}

// Manager is safe for concurrent use.
type Manager struct {
	config  Config
	dialer  *rendezvous.Dialer
	store   *directory.Store
	logger  *slog.Logger
	wakeups chan struct{}
	workers sync.WaitGroup

	// mutex guards the fields below, and the state of every tunnel and match.
	mutex sync.Mutex
	// current takes new streams, and is nil while idle. The other tunnels only
	// finish the streams that they have.
	current *tunnel
	tunnels []*tunnel
	// lastUseTime is zero until the first connection, so that launch never idles.
	lastUseTime   time.Time
	backoff       backoff
	setupDuration time.Duration
	isClosed      bool
	status        Status
	// changed is closed when status changes.
	changed chan struct{}
}

// Start returns a Manager that has begun to connect.
func Start(config Config) *Manager {
	m := &Manager{
		config: config, dialer: config.Dialer, store: config.Store, logger: config.Logger,
		wakeups: make(chan struct{}, 1), setupDuration: initialSetupDuration,
		status: Status{State: StateConnecting}, changed: make(chan struct{}),
	}
	m.startTunnel(nil)
	m.workers.Go(m.run)
	return m
}

// Close breaks every stream, releases every relay and waits for its goroutines.
func (m *Manager) Close() {
	m.update(func() { m.isClosed = true })
	m.workers.Wait()
}

// RetryNow forgets past failures and restarts attempts in progress. Call it after
// the network or the link has changed.
func (m *Manager) RetryNow() {
	m.update(func() {
		m.backoff = backoff{}
		for _, t := range m.tunnels {
			t.spareBackoff = spareBackoff{}
			for _, pending := range t.takeCensus().pending {
				pending.isReleased = true
				pending.cancel()
			}
		}
	})
}

// OpenStream returns once the exit has connected to destination. An open that no
// bridge has answered carries no application data, so it moves to a new session if
// its own breaks, drains or becomes unreachable.
func (m *Manager) OpenStream(ctx context.Context, destination string) (*session.Stream, error) {
	for attemptCount := 1; ; attemptCount++ {
		stream, canMove, err := m.openOnce(ctx, destination)
		if !canMove || ctx.Err() != nil || attemptCount == maxOpenAttempts {
			return stream, err
		}
	}
}

// openOnce opens a stream on the current session. canMove reports a failure that
// another session may not have.
func (m *Manager) openOnce(ctx context.Context, destination string) (stream *session.Stream, canMove bool, err error) {
	var t *tunnel
	var replaced context.Context
	m.update(func() {
		if m.isClosed {
			err = net.ErrClosed
			return
		}
		m.replaceCurrent()
		t, replaced = m.current, m.current.replaced
		m.lastUseTime, t.lastStreamTime = time.Now(), time.Now()
		if stream, err = t.session.StartStream(destination); err == nil {
			t.pendingOpenCount++
		}
	})
	if err != nil {
		return nil, errors.Is(err, session.ErrBroken), err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(replaced, cancel)()
	err = stream.WaitAccepted(ctx)
	openErr, isRejected := errors.AsType[*session.OpenError](err)
	isDraining := isRejected && openErr.Code == session.CodeDraining
	m.update(func() {
		t.pendingOpenCount--
		t.isDraining = t.isDraining || isDraining
	})
	if err == nil {
		return stream, false, nil
	}
	stream.Reset(session.CodeAborted)
	return nil, isDraining || errors.Is(err, session.ErrBroken) || (!isRejected && replaced.Err() != nil), err
}

// update runs change under the mutex and schedules a reconciliation.
func (m *Manager) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	m.wake()
}

func (m *Manager) wake() {
	select {
	case m.wakeups <- struct{}{}:
	default:
	}
}

func (m *Manager) run() {
	timer := time.NewTimer(quietInterval)
	defer timer.Stop()
	for {
		directoryChanged := m.store.Changed()
		interval, isClosed := m.reconcile()
		if isClosed {
			return
		}
		if timer.Stop(); interval > 0 {
			timer.Reset(interval)
		}
		select {
		case <-timer.C:
		case <-m.wakeups:
		case <-directoryChanged:
		}
	}
}

// reconcile returns the time until it should run again, or 0 if only on an event.
func (m *Manager) reconcile() (interval time.Duration, isClosed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer m.publishStatus()
	now := time.Now()
	for _, t := range m.tunnels {
		t.syncWithDirectory()
		t.refreshStats(now)
		t.checkBridgeSilence(now)
		t.checkOwner(now)
		if t.stats.StreamCount > 0 || (t.hasConnected && m.lastUseTime.IsZero()) {
			m.lastUseTime = now
		}
	}
	if m.isClosed || (!m.lastUseTime.IsZero() && now.Sub(m.lastUseTime) > m.config.IdleTimeout) {
		m.current = nil
	} else {
		m.replaceCurrent()
	}
	m.moveOpens()
	m.tunnels = slices.DeleteFunc(m.tunnels, func(t *tunnel) bool {
		err := t.session.Err()
		if err != nil && t.hasConnected {
			m.logBrokenSession(t, err)
		}
		isFinished := err != nil || m.isClosed || (t != m.current && t.session.Stats().StreamCount == 0)
		if isFinished {
			t.close()
		}
		return isFinished
	})
	if len(m.tunnels) == 1 && m.tunnels[0].hasHealthyPath {
		// An old path may have recovered, which ends an outage without a new match.
		m.backoff.recordSuccess(!m.backoff.worksWithoutSTUN)
	}
	for _, t := range m.tunnels {
		if t.reconcileMatches(now) {
			interval = busyInterval
		} else if interval == 0 {
			interval = quietInterval
		}
	}
	return interval, m.isClosed
}

func (m *Manager) countStreams() (count int) {
	for _, t := range m.tunnels {
		count += t.stats.StreamCount
	}
	return count
}

// replaceCurrent selects the session for new streams: the oldest that works, so that
// a needless second one ends, or a new one if the current one can take none.
func (m *Manager) replaceCurrent() {
	previous := m.current
	if previous == nil {
		m.startTunnel(nil)
		return
	}
	index := slices.IndexFunc(m.tunnels, func(t *tunnel) bool { return t.hasHealthyPath && !t.isDraining && t.session.Err() == nil })
	isBroken, hasLostOwner := previous.session.Err() != nil, previous.isDraining || previous.isOwnerSuspect
	switch {
	case index >= 0 && m.tunnels[index] == previous:
		return
	case index >= 0:
		m.setCurrent(m.tunnels[index])
	case isBroken || (hasLostOwner && len(m.tunnels) < maxTunnels):
		var avoidedOwners []string
		if !previous.hasConnected {
			avoidedOwners = slices.Clone(previous.avoidedOwners[max(len(previous.avoidedOwners)-maxTunnels, 0):])
		}
		if hasLostOwner && previous.identity != nil {
			avoidedOwners = append(avoidedOwners, previous.identity.Owner)
		}
		m.startTunnel(avoidedOwners)
		m.current.isSuccessor, m.current.roundTrip = hasLostOwner, previous.roundTrip
	default:
		return
	}
	if !previous.hasConnected {
		previous.markReplaced()
	}
}

// moveOpens gives up the unanswered opens of sessions without a path, but only once
// the current one works: each may already have been dialed.
func (m *Manager) moveOpens() {
	if m.current == nil || !m.current.hasHealthyPath {
		return
	}
	for _, t := range m.tunnels {
		if !t.hasHealthyPath {
			t.markReplaced()
		}
	}
}

func (m *Manager) startTunnel(avoidedOwners []string) {
	t := newTunnel(m, avoidedOwners)
	m.tunnels = append(m.tunnels, t)
	m.setCurrent(t)
}

func (m *Manager) setCurrent(t *tunnel) {
	m.current = t
	if t.replaced == nil || t.replaced.Err() != nil {
		t.replaced, t.markReplaced = context.WithCancel(context.Background())
	}
	m.wake()
}

func (m *Manager) logBrokenSession(t *tunnel, err error) {
	reason := "the bridge ended the session"
	if errors.Is(err, session.ErrResumeTimeout) {
		reason = "no relay carried the session for " + session.ResumeWindow.String()
	}
	m.logger.Debug("session_broken", "owner", t.identity.Owner, "reason", reason)
	if t.lastStreamTime.After(t.statsTime.Add(-2 * quietInterval)) {
		m.logger.Warn("Open connections were reset because " + reason + ". New connections use a new session.")
	}
}
