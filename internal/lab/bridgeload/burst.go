package bridgeload

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/lab/traffic"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// redialSpread is the time over which the users of a lost bridge arrive.
	redialSpread = 250 * time.Millisecond
	// A carrier or a session that the bridge refuses is tried again after retryDelay, for up to retryTimeout.
	retryDelay, retryTimeout = 500 * time.Millisecond, time.Minute
)

// BurstResult describes the loss of another bridge. Its latencies are above the propagation delay.
type BurstResult struct {
	// Open is a new stream of an established user. Arrival includes a session.
	Open, Arrival Latency
	Delays
	// CPUSeconds is what all bridges used above their steady rate.
	CPUSeconds float64
}

// runBurst makes each of users open a stream in the same instant, while arrivals connect and open theirs.
// An arrival creates its session over a standing link, as on the standby. Its relays then dial.
func (g *generator) runBurst(ctx context.Context, users, arrivals []*user, steadyCores float64) (BurstResult, error) {
	before, beforeErr := g.cluster.sampleUsage(ctx)
	g.takeDelays()
	var group errgroup.Group
	var opens, arrived latencySamples
	startTime := time.Now()
	for _, u := range users {
		group.Go(func() error { return g.timeShortStream(ctx, u.session, startTime, u.newRecorder(&opens, 2)) })
	}
	for _, u := range arrivals {
		group.Go(func() error {
			dialTime := startTime.Add(rand.N(redialSpread))
			time.Sleep(time.Until(dialTime))
			err := g.addPathWithRetries(ctx, u, 0, true)
			if err == nil {
				group.Go(func() error { return g.timeShortStream(ctx, u.session, dialTime, u.newRecorder(&arrived, 4)) })
			}
			for pathIndex := 0; err == nil && pathIndex < len(u.links); pathIndex++ {
				err = g.addPathWithRetries(ctx, u, pathIndex, false)
			}
			return err
		})
	}
	err := errors.Join(beforeErr, group.Wait(), backoff.Sleep(ctx, surgeTailDuration))
	after, afterErr := g.cluster.sampleUsage(ctx)
	result := BurstResult{opens.takeSummary(), arrived.takeSummary(), g.takeDelays(), -steadyCores * time.Since(startTime).Seconds()}
	for index := range after {
		result.CPUSeconds += after[index].cpuSeconds - before[index].cpuSeconds
	}
	return result, errors.Join(err, afterErr)
}

func (g *generator) addPathWithRetries(ctx context.Context, u *user, pathIndex int, isLinked bool) error {
	for deadline := time.Now().Add(retryTimeout); ; {
		err := g.addPath(ctx, u, pathIndex, isLinked)
		if err == nil || time.Now().After(deadline) || backoff.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

// timeShortStream records the time from startTime until a stream is open, and then ends the stream.
func (g *generator) timeShortStream(ctx context.Context, opened *session.Session, startTime time.Time, recordLatency func(time.Duration)) error {
	stream, err := opened.OpenStream(ctx, g.originAddress)
	if err != nil {
		return err
	}
	recordLatency(time.Since(startTime))
	return g.runStream(ctx, stream, traffic.Request{Label: "empty"})
}
