package tunnel

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/tunnel/policy"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/path"
)

// match is one relay slot, from the offer until its carrier closes. The Manager's
// mutex guards the fields after cancel.
type match struct {
	ctx    context.Context
	cancel context.CancelFunc

	// grant is set when a relay has answered, and carrier and mux when it has connected.
	grant   *rendezvous.Match
	carrier carrier.ClientConn
	mux     *path.Mux
	// failure is why no carrier opened.
	failure *rendezvous.Failure
	// hasEnded is set once the policy knows it. The policy may still report the match.
	hasEnded bool
}

func (m *Manager) startMatch(action policy.RequestMatch) {
	started := &match{}
	started.ctx, started.cancel = context.WithCancel(context.Background())
	m.matches[action.Match] = started
	request := rendezvous.Request{
		Kind: action.Kind, OwnerHint: action.OwnerHint, AvoidDomains: action.AvoidDomains, RequiresMapping: action.RequiresMapping,
		IsFurther: action.IsFurther, AvoidsOpenRelay: action.AvoidsOpenRelays,
	}
	if len(action.AvoidedBridges) > 0 {
		request.OwnerHint = m.chooseOtherBridge(action.AvoidedBridges)
	}
	m.workers.Go(func() {
		defer started.cancel()
		err := m.runMatch(action.Match, started, request)
		m.update(func() {
			started.hasEnded = true
			started.failure, _ = errors.AsType[*rendezvous.Failure](err)
			m.handle(policy.MatchEnded{Match: action.Match, Failure: convertFailure(started.failure)})
		})
	})
}

// runMatch returns a *rendezvous.Failure, or nil after the carrier has closed.
func (m *Manager) runMatch(id policy.MatchID, running *match, request rendezvous.Request) error {
	grant, err := m.config.Dialer.RequestMatch(running.ctx, request)
	if err != nil {
		return err
	}
	m.update(func() {
		running.grant = grant
		m.handle(policy.MatchGranted{
			Match: id, Domain: grant.Domain, HasMapping: grant.HasMapping, IsOpenRelay: grant.RelayClass == nat.Open, ExtraSetupTime: grant.ExtraSetupTime,
		})
	})
	conn, err := grant.Connect(running.ctx)
	if err != nil {
		return err
	}
	mux := path.NewMux(conn)
	defer context.AfterFunc(running.ctx, func() { _ = mux.Close() })()
	m.update(func() {
		running.carrier, running.mux = conn, mux
		m.handle(policy.CarrierOpened{Match: id})
	})
	select {
	case <-conn.Exiting():
		m.update(func() { m.handle(policy.RelayExiting{Match: id}) })
		<-mux.Done()
	case <-mux.Done():
	}
	return nil
}

func (m *Manager) forgetEndedMatches() {
	maps.DeleteFunc(m.matches, func(_ policy.MatchID, held *match) bool {
		if held.hasEnded && held.grant != nil {
			m.config.Logger.Debug("match_ended", "match", held.grant.ID.String())
		}
		return held.hasEnded
	})
}

func (m *Manager) reportMatch(reported *match, outcome policy.Outcome) {
	switch outcome {
	case policy.OutcomeCarriedData:
		reported.grant.ReportSuccess()
	case policy.OutcomeCut:
		reported.grant.ReportCut()
	case policy.OutcomeFailed, policy.OutcomeBridgeFailure:
		failure := reported.failure
		if failure == nil {
			failure = &rendezvous.Failure{Stage: rendezvous.StageBridge}
		}
		m.config.Logger.Debug("match_failed", "match", reported.grant.ID.String(), "stage", failure.Stage)
		if outcome == policy.OutcomeFailed {
			reported.grant.ReportFailure(failure)
		}
	}
}

func convertFailure(failure *rendezvous.Failure) *policy.Failure {
	if failure == nil {
		return nil
	}
	stage := map[rendezvous.Stage]policy.AttemptStage{
		rendezvous.StageSTUN: policy.StageSTUN, rendezvous.StageFront: policy.StageSignaling, rendezvous.StageBroker: policy.StageSignaling,
		rendezvous.StageHolePunching: policy.StageHolePunching, rendezvous.StageHandshake: policy.StageHandshake,
	}[failure.Stage]
	return &policy.Failure{
		Stage: stage, LacksMapping: failure.LacksMapping, RetryAfter: failure.GetRetryAfter(), IsShortOfRelays: failure.IsShortOfRelays(), Cause: failure,
	}
}

// chooseOtherBridge returns a route hint that is none of avoided, or "" if there is none.
func (m *Manager) chooseOtherBridge(avoided []string) string {
	others := slices.DeleteFunc(slices.Clone(m.config.Store.Current().Bridges), func(bridge directory.Endpoint) bool {
		return slices.Contains(avoided, bridge.Name)
	})
	if len(others) == 0 {
		return ""
	}
	return others[rand.N(len(others))].Name
}
