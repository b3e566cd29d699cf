package bridgeload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/lab/traffic"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// A transfer of endlessSize, or a chat of endlessDuration, outlasts every run.
	endlessSize     = 1 << 50
	endlessDuration = 24 * time.Hour
	// bulkChunkSize is each write of an unpaced transfer.
	bulkChunkSize = 256 << 10
)

// newTransfer returns an endless transfer with one write per interval, or an unpaced one if bytesPerSecond is zero.
func (g *generator) newTransfer(isUpload bool, bytesPerSecond float64, interval time.Duration) traffic.Request {
	request := traffic.NewDownload("download", endlessSize, 0)
	if isUpload {
		request = traffic.NewUpload("upload", endlessSize, 0)
	}
	request.ChunkSize = bulkChunkSize
	request.SetPace(bytesPerSecond, interval)
	request.OnDelivery = func(byteCount int64) { g.verifiedBytes.Add(byteCount) }
	return request
}

// runStream returns an error unless every byte of request arrives over stream.
func (g *generator) runStream(ctx context.Context, stream *session.Stream, request traffic.Request) error {
	application := traffic.Application{Origin: g.origin, Dial: func(context.Context, string, string) (net.Conn, error) { return stream, nil }}
	if !application.RunStream(ctx, request) {
		return fmt.Errorf("a stream of kind %s ended early or delivered a wrong byte", request.Label)
	}
	return nil
}

// startStream opens an endless stream, whose end fails the run. Its traffic starts
// within maxStartDelay, since real streams are not in phase.
func (g *generator) startStream(ctx context.Context, opened *session.Session, request traffic.Request, maxStartDelay time.Duration) error {
	stream, err := opened.OpenStream(ctx, g.originAddress)
	if err != nil {
		return err
	}
	g.workers.Go(func() {
		if backoff.Sleep(ctx, rand.N(maxStartDelay+1)) == nil {
			g.failRun(g.runStream(ctx, stream, request))
		}
	})
	return nil
}

func (g *generator) startTransferSession(ctx context.Context, isUpload bool, bytesPerSecond uint32) error {
	opened, err := g.openSession(ctx, false)
	if err != nil {
		return err
	}
	request := g.newTransfer(isUpload, float64(bytesPerSecond), traffic.PacingInterval)
	return g.startStream(ctx, opened, request, request.Interval)
}

// startIdleSession returns a session whose one stream has completed a round trip.
func (g *generator) startIdleSession(ctx context.Context) (*session.Session, error) {
	opened, err := g.openSession(ctx, false)
	if err != nil {
		return nil, err
	}
	replied := make(chan struct{})
	markReplied := sync.OnceFunc(func() { close(replied) })
	request := traffic.NewChat("idle", pingSize, endlessDuration, endlessDuration)
	request.OnChunk = func(time.Duration) { markReplied() }
	if err := g.startStream(ctx, opened, request, 0); err != nil {
		return nil, err
	}
	select {
	case <-replied:
		return opened, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// measureRoundTrips pings for pingDuration.
func (g *generator) measureRoundTrips(ctx context.Context, opened *session.Session) (Latency, error) {
	stream, err := opened.OpenStream(ctx, g.originAddress)
	if err != nil {
		return Latency{}, err
	}
	var roundTrips latencySamples
	request := traffic.NewChat("ping", pingSize, pingInterval, pingDuration)
	request.OnChunk = roundTrips.addSample
	err = g.runStream(ctx, stream, request)
	return roundTrips.takeSummary(), err
}
