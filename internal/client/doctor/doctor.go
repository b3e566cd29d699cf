// Package doctor tests each stage of getting connected and says which one fails.
// Its output is safe to share: it has no address, host name, link or time of day.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/overdns"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// maxAttempts tells a blocked stage from one bad relay, at a small cost in slots.
	maxAttempts = 4
	// retryDelay replaces the broker's hint, because a person is waiting. It puts the last attempt
	// after the brokers have noticed bridges that had just stopped, so that they name the cause.
	retryDelay = 3 * time.Second
)

// Config selects the operator to test.
type Config struct {
	// Link and StateDirectory are the client's. The directory is only read.
	Link, StateDirectory   string
	AllowPrivateCandidates bool
	// These are those of rendezvous.Config, for a check that must bypass a VPN.
	Network     stunsocket.Network
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	Resolver    *net.Resolver
}

// StageError reports the check that shows why a client would not connect.
type StageError struct {
	Stage   rendezvous.Stage
	Problem rendezvous.Problem
}

func (e *StageError) Error() string { return fmt.Sprintf("the %s stage failed", e.Stage) }

// Run writes one line per check to output, then advice. It returns a *StageError if a
// client would not connect.
func Run(ctx context.Context, config Config, output io.Writer) error {
	stored, err := state.OpenReadOnly(config.StateDirectory, config.Link)
	if err != nil {
		return err
	}
	d := &doctor{store: stored.Store, output: output}
	d.printLine("This report holds no addresses, names or links, and is safe to share.\n")
	failure := d.runChecks(ctx, config)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if failure == nil {
		d.printLine("\nPathfrost works on this network.")
		return nil
	}
	d.printLine("\nProblem: %v.\nWhat to try: %s", failure, failure.GetAdvice())
	if d.hasStandby {
		d.printLine("Meanwhile your traffic takes the standby, which is slower.")
	}
	return &StageError{Stage: failure.Stage, Problem: failure.GetProblem()}
}

type doctor struct {
	store  *directory.Store
	output io.Writer
	// hasStandby is set if no relay works and the standby does.
	hasStandby bool
}

func (d *doctor) printLine(format string, arguments ...any) {
	_, _ = fmt.Fprintf(d.output, format+"\n", arguments...)
}

func (d *doctor) printCheck(isPassed bool, name any, detail string) {
	result := "FAILED"
	if isPassed {
		result = "ok"
	}
	d.printLine("%-7s %-16s %s", result, name, detail)
}

func (d *doctor) runChecks(ctx context.Context, config Config) *rendezvous.Failure {
	fronts := transport.NewClient(d.store, transport.Options{
		StateDirectory: config.StateDirectory, IsReadOnly: true, AllowPrivate: config.AllowPrivateCandidates,
		DialContext: config.DialContext, Resolver: config.Resolver,
	})
	defer fronts.Close()
	reports := fronts.CheckFronts(ctx)
	for index, report := range reports {
		d.printCheck(report.IsWorking, fmt.Sprintf("front %d of %d", index+1, len(reports)), report.Detail)
	}
	hasWorkingFront := slices.ContainsFunc(reports, func(report transport.FrontReport) bool { return report.IsWorking })
	brokers := d.selectTransport(ctx, fronts, hasWorkingFront)
	class := d.checkSTUN(ctx, fronts, config.Network)
	dialer := rendezvous.NewDialer(rendezvous.Config{
		Store: d.store, Logger: slog.New(slog.DiscardHandler), Class: class, AllowPrivate: config.AllowPrivateCandidates, Transport: brokers,
		StateDirectory: config.StateDirectory, IsReadOnly: true, Network: config.Network, DialContext: config.DialContext, Resolver: config.Resolver,
	})
	defer dialer.Close()
	failure := d.checkRelays(ctx, dialer)
	if failure != nil && hasWorkingFront && !d.store.Current().Switches.DisableStandby {
		d.checkStandby(ctx, fronts)
	}
	return failure
}

// checkStandby shows whether a client without a relay is connected all the same.
func (d *doctor) checkStandby(ctx context.Context, fronts *transport.Transport) {
	mux := path.NewMux(fronts.OpenStandby(context.WithoutCancel(ctx), standby.Request{}))
	defer mux.Close()
	mux.SetPathTraits(session.PathTraits{IsFallback: true, IsReliable: true})
	d.hasStandby = d.checkPath(ctx, mux, fronts.GetRoundTrip()) == nil
	if d.hasStandby {
		d.printCheck(true, "standby", "traffic passes through a front")
	} else {
		d.printCheck(false, "standby", "no front passes traffic")
	}
}

// checkRelays tries UDP, and then TCP where a client would.
func (d *doctor) checkRelays(ctx context.Context, dialer *rendezvous.Dialer) *rendezvous.Failure {
	failure := d.checkUDPRelays(ctx, dialer)
	if failure == nil || ctx.Err() != nil || failure.IndicatesNoBroker() || failure.Stage == rendezvous.StageBroker && !failure.IndicatesBlockedUDP() {
		return failure
	}
	d.printLine("Trying a relay that accepts TCP, as a client would now.")
	tcpFailure := d.checkRelay(ctx, dialer, rendezvous.Request{Kind: signaling.KindNew, CarrierKind: rendezvous.CarrierTCP})
	if tcpFailure == nil {
		return nil
	}
	d.printCheck(false, tcpFailure.Stage, tcpFailure.Error())
	return failure
}

// checkUDPRelays returns nil at the first relay that works, or else the last failure.
func (d *doctor) checkUDPRelays(ctx context.Context, dialer *rendezvous.Dialer) *rendezvous.Failure {
	for attemptCount := 1; ; attemptCount++ {
		failure := d.checkRelay(ctx, dialer, rendezvous.Request{Kind: signaling.KindNew})
		if failure == nil || ctx.Err() != nil {
			return failure
		}
		d.printCheck(false, failure.Stage, failure.Error())
		isFinal := failure.Stage == rendezvous.StageFront || (failure.IndicatesBlockedUDP() && attemptCount > 1)
		if isFinal || attemptCount == maxAttempts {
			return failure
		}
		if backoff.Sleep(ctx, retryDelay) != nil {
			return failure
		}
	}
}

// selectTransport returns the one that a client would use. It tests the gateways only if it needs them, since that can be seen.
func (d *doctor) selectTransport(ctx context.Context, fronts *transport.Transport, hasWorkingFront bool) signaling.Transport {
	const name = "DNS signaling"
	if len(d.store.Current().GatewayZones) == 0 {
		return fronts
	} else if hasWorkingFront {
		d.printLine("%-7s %-16s %s", "unused", name, "a front works")
		return fronts
	}
	gateways, request := overdns.NewTransport(d.store, fronts.GetResolver()), signaling.Request{Path: signaling.ClientPath}
	request.Body, request.Validate = signaling.NewDirectoryRequest(d.store)
	if _, err := gateways.Post(ctx, request); err != nil {
		d.printCheck(false, name, err.Error())
		return fronts
	}
	d.printCheck(true, name, fmt.Sprintf("%s: a broker answers", gateways.GetLastServer().Source))
	return gateways
}

func (d *doctor) checkSTUN(ctx context.Context, fronts *transport.Transport, network stunsocket.Network) nat.Class {
	class, err := discovery.New(discovery.Config{
		GetServers: func() []string { return d.store.Current().STUNServers }, Resolver: fronts.GetResolver(), Network: network,
	}).Classify(ctx)
	if err != nil && class == nat.Unknown {
		d.printCheck(false, rendezvous.StageSTUN, "the NAT class cannot be measured; a few relays work without it")
	} else {
		d.printCheck(true, rendezvous.StageSTUN, "the NAT class is "+class.String())
	}
	return class
}

// checkRelay takes one match as far as it goes, and prints the stages that pass.
func (d *doctor) checkRelay(ctx context.Context, dialer *rendezvous.Dialer, request rendezvous.Request) *rendezvous.Failure {
	match, err := dialer.RequestMatch(ctx, request)
	if failure, isFailure := errors.AsType[*rendezvous.Failure](err); isFailure {
		return failure
	}
	d.printCheck(true, rendezvous.StageBroker, "offered a relay")
	failure := d.checkMatch(ctx, match)
	if failure != nil {
		match.ReportFailure(failure)
	}
	return failure
}

func (d *doctor) checkMatch(ctx context.Context, match *rendezvous.Match) *rendezvous.Failure {
	conn, err := match.Connect(ctx)
	if failure, isFailure := errors.AsType[*rendezvous.Failure](err); isFailure {
		return failure
	}
	mux := path.NewMux(conn)
	defer mux.Close()
	d.printCheck(true, rendezvous.StageHolePunching, "a data channel to the relay is open")
	if err := d.checkPath(ctx, mux, conn.GetRoundTrip()); err != nil {
		return &rendezvous.Failure{Stage: rendezvous.StageBridge, Cause: err}
	}
	d.printCheck(true, rendezvous.StageBridge, "full-size packets pass in both directions")
	return nil
}

// checkPath creates a session over mux.
func (d *doctor) checkPath(ctx context.Context, mux *path.Mux, roundTrip time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, carrier.GetSetupTimeout(roundTrip))
	defer cancel()
	_, channel, err := mux.Create(ctx, d.store.Current, nil)
	if err != nil {
		return err
	}
	return waitUntilVerified(ctx, channel)
}

// waitUntilVerified runs a session over channel until its full-size probes have passed.
func waitUntilVerified(ctx context.Context, channel *path.Channel) error {
	changes := make(chan struct{}, 1)
	probe := session.New(session.Config{IsClient: true, OnChange: func() {
		select {
		case changes <- struct{}{}:
		default:
		}
	}})
	defer probe.Close()
	added, err := channel.Join(probe)
	if err != nil {
		return err
	}
	for !slices.ContainsFunc(probe.Stats().Paths, session.PathStats.IsHealthy) {
		select {
		case <-changes:
		case <-added.Done():
			return added.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
