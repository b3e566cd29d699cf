package demo

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"pathfrost.org/pathfrost/internal/lab/process"
)

const (
	// freezeDuration outlasts the client's detection of a silent relay.
	freezeDuration = 6 * time.Second
	// minRelayInterval limits restarts of a relay that exits at once.
	minRelayInterval = time.Second
)

// maintainRelay keeps one relay running until ctx ends, replacing it whenever it
// exits. With a positive halfLife it also ends each relay at a random time.
func maintainRelay(ctx context.Context, cluster *Cluster, console *console, relay *process.Process, halfLife time.Duration) error {
	for {
		nextStart := time.After(minRelayInterval)
		var expiry <-chan time.Time
		if halfLife > 0 {
			expiry = time.After(time.Duration(rand.ExpFloat64() * float64(halfLife) / math.Ln2))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-relay.Done():
			console.printRelayLoss(relay.Name, "exited")
		case <-expiry:
			endRelay(ctx, console, relay)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-nextStart:
		}
		var err error
		if relay, err = cluster.StartRelay(); err != nil {
			return err
		}
	}
}

// endRelay picks one of the three ways in which real relays vanish.
func endRelay(ctx context.Context, console *console, relay *process.Process) {
	switch rand.IntN(3) {
	case 0:
		console.printRelayLoss(relay.Name, "announces its exit")
		relay.Signal(process.Terminate)
	case 1:
		console.printRelayLoss(relay.Name, "is killed")
		relay.Signal(os.Kill)
	default:
		console.printRelayLoss(relay.Name, "freezes")
		relay.Signal(process.Pause)
	}
	select {
	case <-ctx.Done():
	case <-relay.Done():
	case <-time.After(freezeDuration):
		relay.Signal(os.Kill)
	}
}
