// Package doctor tests each stage of getting connected and says which one fails.
// Its output is safe to share: it has no address, host name, link or time of day.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// maxAttempts tells a blocked stage from one bad relay, at a small cost in slots.
	maxAttempts = 4
	// maxRetryDelay shortens the broker's hint, because a person is waiting.
	maxRetryDelay = 2 * time.Second
)

// Config selects the operator to test.
type Config struct {
	// Link and StateDirectory are the client's. The directory is only read.
	Link, StateDirectory   string
	AllowPrivateCandidates bool
}

// Run writes one line per check to output, then advice. It returns an error if a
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
	return fmt.Errorf("the %s stage failed", failure.Stage)
}

type doctor struct {
	store  *directory.Store
	output io.Writer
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
	hasFront := d.checkFronts(ctx)
	class := d.checkSTUN(ctx)
	if !hasFront {
		return &rendezvous.Failure{Stage: rendezvous.StageFront}
	}
	dialer := rendezvous.NewDialer(rendezvous.Config{
		Store: d.store, Logger: slog.New(slog.DiscardHandler), Class: class, AllowPrivate: config.AllowPrivateCandidates,
	})
	defer dialer.Close()
	for attemptCount := 1; ; attemptCount++ {
		failure := d.checkRelay(ctx, dialer)
		if failure == nil || ctx.Err() != nil {
			return failure
		}
		d.printCheck(false, failure.Stage, failure.Error())
		isFinal := failure.Stage == rendezvous.StageFront || (failure.IndicatesBlockedUDP() && attemptCount > 1)
		if isFinal || attemptCount == maxAttempts {
			return failure
		}
		select {
		case <-time.After(min(failure.GetRetryAfter(), maxRetryDelay)):
		case <-ctx.Done():
		}
	}
}

// checkFronts opens a TLS connection to each front, and reports whether any works.
func (d *doctor) checkFronts(ctx context.Context) bool {
	current := d.store.Current()
	results := make([]error, len(current.Fronts))
	var checks sync.WaitGroup
	for index := range current.Fronts {
		checks.Go(func() {
			only := &directory.Directory{Fronts: current.Fronts[index : index+1], WebRoot: current.WebRoot}
			front := transport.NewClient(directory.NewStore(&directory.Link{Bootstrap: only}, nil, nil), transport.Options{})
			defer front.Close()
			results[index] = front.Preconnect(ctx)
		})
	}
	checks.Wait()
	for index, err := range results {
		detail := "accepts a TLS connection"
		if err != nil {
			detail = "does not answer"
		}
		if frontErr, hasStage := errors.AsType[*transport.Error](err); hasStage && len(frontErr.Fronts) > 0 {
			detail = "the " + string(frontErr.Fronts[0].Stage) + " failed"
		}
		d.printCheck(err == nil, fmt.Sprintf("front %d of %d", index+1, len(results)), detail)
	}
	return slices.Contains(results, nil)
}

func (d *doctor) checkSTUN(ctx context.Context) nat.Class {
	class, err := discovery.New(discovery.Config{GetServers: func() []string { return d.store.Current().STUNServers }}).Classify(ctx)
	if err != nil && class == nat.Unknown {
		d.printCheck(false, rendezvous.StageSTUN, "the NAT class cannot be measured; a few relays work without it")
	} else {
		d.printCheck(true, rendezvous.StageSTUN, "the NAT class is "+class.String())
	}
	return class
}

// checkRelay takes one match as far as it goes, and prints the stages that pass.
func (d *doctor) checkRelay(ctx context.Context, dialer *rendezvous.Dialer) *rendezvous.Failure {
	match, err := dialer.RequestMatch(ctx, rendezvous.Request{Kind: signaling.KindNew})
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

	ctx, cancel := context.WithTimeout(ctx, rendezvous.StageTimeout)
	defer cancel()
	_, channel, err := mux.Create(ctx, d.store.Current(), nil)
	if err == nil {
		err = waitUntilVerified(ctx, channel)
	}
	if err != nil {
		return &rendezvous.Failure{Stage: rendezvous.StageBridge, Cause: err}
	}
	d.printCheck(true, rendezvous.StageBridge, "full-size packets pass in both directions")
	return nil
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
