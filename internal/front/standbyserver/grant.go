package standbyserver

import (
	"context"
	"errors"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

const (
	// grantInterval bounds how long the front keeps a removed bridge, or a standby that was turned off.
	grantInterval = 5 * time.Second
	// minGrantInterval applies after a failure, and when a client or a bridge shows that the grant is outdated.
	minGrantInterval = 250 * time.Millisecond
	// An older directory version is that of a broker which lags, unless no newer one has come for versionTimeout.
	versionTimeout = 30 * time.Second
)

// ErrGrantRefused is returned by Options.FetchGrant if a broker has answered, and gives no grant.
var ErrGrantRefused = errors.New("the broker gives this front no grant")

func (s *Server) requestGrant() {
	select {
	case s.needsGrant <- struct{}{}:
	default:
	}
}

// refreshGrant keeps the last grant while no broker answers, so the standby outlasts their outage.
func (s *Server) refreshGrant(ctx context.Context) {
	defer s.savedGrant.saver.Flush()
	var adoptionTime time.Time
	for ctx.Err() == nil {
		grant, err := s.fetchGrant(ctx)
		s.isGrantRefused.Store(errors.Is(err, ErrGrantRefused))
		current := s.grant.Load()
		if err != nil && !errors.Is(err, ErrGrantRefused) {
			if s.requestGrant(); current == nil && s.savedGrant.grant != nil {
				s.adoptGrant(ctx, *s.savedGrant.grant)
			}
		}
		if err == nil && (current == nil || grant.DirectoryVersion >= current.DirectoryVersion || time.Since(adoptionTime) > versionTimeout) {
			adoptionTime = time.Now()
			s.adoptGrant(ctx, grant)
			if err := s.savedGrant.updateGrant(grant); err != nil {
				s.options.Logger.Warn("the standby's grant is not saved yet; retrying", "error", err)
			}
		}
		_ = backoff.Sleep(ctx, minGrantInterval) // The loop's condition sees the error.
		select {
		case <-ctx.Done():
		case <-s.needsGrant:
		case <-time.After(grantInterval - minGrantInterval):
		}
	}
}

func (s *Server) fetchGrant(ctx context.Context) (frontgrant.Grant, error) {
	ctx, cancel := context.WithTimeout(ctx, grantInterval)
	defer cancel()
	body, err := s.options.FetchGrant(ctx, frontgrant.MarshalRequest(cluster.GetPublicKey(s.savedGrant.privateKey)))
	if err != nil {
		return frontgrant.Grant{}, err
	}
	return frontgrant.Parse(body)
}

func (s *Server) adoptGrant(ctx context.Context, grant frontgrant.Grant) {
	s.mutex.Lock()
	defer s.unlockAndRespond()
	if !grant.IsEnabled || s.options.MonthlyGB == 0 {
		grant.IsEnabled, grant.Bridges = false, nil
		s.endCarriers(ending{status: standby.StatusUnavailable})
	}
	s.grant.Store(&grant)
	s.updateBridges(ctx, grant.Bridges)
}
