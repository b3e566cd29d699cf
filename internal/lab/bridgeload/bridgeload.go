// Package bridgeload measures real bridge processes on loopback. The generator
// speaks the whole protocol of a relay and its client (WebSocket over TLS, path,
// session) without WebRTC, and verifies every byte.
package bridgeload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// warmupDuration lets windows and buffers reach their steady size.
	warmupDuration = 3 * time.Second
	// setupConcurrency is the number of sessions that connect at once.
	setupConcurrency = 8
	// One extra session sends a ping of pingSize bytes every pingInterval, under
	// the same load but after the CPU measurement, which the pings would inflate.
	pingDuration = 2 * time.Second
	pingSize     = 64
	pingInterval = 5 * time.Millisecond
)

// Options applies to every scenario.
type Options struct {
	// Binary is the pathfrost program.
	Binary string
	// Cores is each bridge's GOMAXPROCS.
	Cores    int
	Duration time.Duration
	// IsForwarded lands every carrier on a second node, which forwards it to the owner.
	IsForwarded bool
}

// Result is one run's measurements.
type Result struct {
	Scenario          string
	SessionCount      int
	SessionsPerSecond float64
	MegabitsPerSecond float64
	PingMedian        time.Duration
	PingP99           time.Duration
	HostCPUPercent    float64
	// Nodes holds the owner last, after the ingress node of a forwarded run.
	Nodes []NodeResult
}

// NodeResult is one bridge process's cost.
type NodeResult struct {
	CoresUsed float64
	// CPUSecondsPerGB is zero without traffic.
	CPUSecondsPerGB float64
	// KiBPerSession is the growth of resident memory since before the first session.
	KiBPerSession float64
}

// generator holds the state of one run.
type generator struct {
	options       Options
	cluster       bridgeCluster
	traffic       *traffic
	originAddress string
	workers       sync.WaitGroup
}

// Run starts fresh bridges and measures scenario. It fails if any session or
// stream ends, or delivers a wrong byte.
func Run(ctx context.Context, scenario Scenario, options Options) (Result, error) {
	stateDirectory, err := os.MkdirTemp("", "pathfrost-bridgeload-")
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(stateDirectory)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return Result{}, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	g := &generator{options: options, traffic: newTraffic(fail), originAddress: listener.Addr().String()}
	defer g.workers.Wait()
	defer listener.Close()
	defer fail(nil)
	defer g.cluster.stop()
	g.workers.Go(func() { g.traffic.serveOrigin(listener) })
	bridgeCount := 1
	if options.IsForwarded {
		bridgeCount = 2
	}
	if err := g.cluster.start(ctx, options, bridgeCount, stateDirectory); err != nil {
		return Result{}, err
	}
	result, err := g.measureScenario(ctx, scenario)
	return result, errors.Join(context.Cause(ctx), err)
}

func (g *generator) measureScenario(ctx context.Context, scenario Scenario) (Result, error) {
	result := Result{Scenario: scenario.Name, SessionCount: scenario.countSessions()}
	pingStream, err := g.openEchoStream(ctx)
	if err != nil {
		return result, err
	}
	empty, err := g.cluster.sampleUsage(ctx)
	if err != nil {
		return result, err
	}
	setupStart := time.Now()
	if err := g.startSessions(ctx, scenario); err != nil {
		return result, err
	}
	result.SessionsPerSecond = float64(result.SessionCount) / time.Since(setupStart).Seconds()
	time.Sleep(warmupDuration)

	before, beforeErr := g.cluster.sampleUsage(ctx)
	start, startBytes, hostMonitor := time.Now(), g.traffic.verifiedBytes.Load(), report.NewCPUMonitor()
	_ = backoff.Sleep(ctx, g.options.Duration)
	seconds, byteCount := time.Since(start).Seconds(), float64(g.traffic.verifiedBytes.Load()-startBytes)
	hostReport := report.New(scenario.Name, 0)
	hostMonitor.Stop(hostReport)
	after, afterErr := g.cluster.sampleUsage(ctx)
	roundTrips, pingErr := measureRoundTrips(pingStream, pingDuration)
	if err := errors.Join(beforeErr, pingErr, afterErr); err != nil {
		return result, err
	}
	result.MegabitsPerSecond, result.HostCPUPercent = byteCount*8/1e6/seconds, float64(hostReport.Figures["host.cpu_mean_percent"])
	result.PingMedian, result.PingP99 = roundTrips[len(roundTrips)/2], roundTrips[len(roundTrips)*99/100]
	for index := range after {
		cpuSeconds := after[index].cpuSeconds - before[index].cpuSeconds
		node := NodeResult{CoresUsed: cpuSeconds / seconds, KiBPerSession: (after[index].residentBytes - empty[index].residentBytes) / 1024 / float64(result.SessionCount)}
		if byteCount > 0 {
			node.CPUSecondsPerGB = cpuSeconds / byteCount * 1e9
		}
		result.Nodes = append(result.Nodes, node)
	}
	return result, nil
}

func (g *generator) startSessions(ctx context.Context, scenario Scenario) error {
	var setup errgroup.Group
	setup.SetLimit(setupConcurrency)
	startSession := func(start func() error) {
		setup.Go(func() error {
			err := start()
			if err != nil {
				g.traffic.reportFailure(err)
			}
			return err
		})
	}
	for index := range scenario.LinkedSessions + scenario.BareSessions {
		startSession(func() error { _, err := g.openSession(ctx, index < scenario.LinkedSessions); return err })
	}
	for range scenario.IdleSessions {
		startSession(func() error { _, err := g.openEchoStream(ctx); return err })
	}
	for _, rate := range scenario.Rates {
		startSession(func() error { return g.startTransfer(ctx, scenario.IsUpload, rate) })
	}
	return setup.Wait()
}

// openSession returns a session that lasts until ctx ends. Its end, or that of its
// path, fails the run.
func (g *generator) openSession(ctx context.Context, isLinked bool) (*session.Session, error) {
	conn, err := g.cluster.dialCarrier(ctx, isLinked)
	if err != nil {
		return nil, err
	}
	mux := path.NewMux(conn)
	context.AfterFunc(ctx, func() { _ = mux.Close() })
	var avoid []string
	for _, bridge := range g.cluster.directory.Bridges {
		if bridge.Name != g.cluster.owner {
			avoid = append(avoid, bridge.Name)
		}
	}
	identity, channel, err := mux.Create(ctx, g.cluster.directory, avoid)
	if err != nil {
		return nil, err
	}
	opened := session.New(session.Config{IsClient: true})
	context.AfterFunc(ctx, func() { opened.Abort(nil) })
	added, err := channel.Join(opened)
	if err != nil {
		return nil, err
	}
	if identity.Owner != g.cluster.owner {
		return nil, fmt.Errorf("the session landed on %s, expected %s", identity.Owner, g.cluster.owner)
	}
	g.workers.Go(func() {
		<-added.Done()
		g.traffic.reportFailure(added.Err())
	})
	return opened, opened.SendControl(control.Marshal(control.Hello{DirectoryVersion: g.cluster.directory.Version}))
}

func (g *generator) openStream(ctx context.Context, request streamRequest) (*session.Stream, error) {
	opened, err := g.openSession(ctx, false)
	if err != nil {
		return nil, err
	}
	stream, err := opened.OpenStream(ctx, g.originAddress)
	if err != nil {
		return nil, err
	}
	return stream, binary.Write(stream, binary.BigEndian, request)
}

// openEchoStream returns a stream that has completed one round trip.
func (g *generator) openEchoStream(ctx context.Context) (*session.Stream, error) {
	stream, err := g.openStream(ctx, streamRequest{Mode: modeEcho})
	if err != nil {
		return nil, err
	}
	return stream, exchangePing(stream)
}

func (g *generator) startTransfer(ctx context.Context, isUpload bool, rate uint32) error {
	request := streamRequest{Mode: modeDownload, Offset: rand.Uint32N(patternPeriod), BytesPerSecond: rate}
	if isUpload {
		request.Mode = modeUpload
	}
	stream, err := g.openStream(ctx, request)
	if err != nil {
		return err
	}
	g.workers.Go(func() {
		if isUpload {
			g.traffic.reportFailure(g.traffic.sendPattern(stream, request))
		} else {
			g.traffic.reportFailure(g.traffic.verifyPattern(stream, request))
		}
	})
	return nil
}

func exchangePing(stream io.ReadWriter) error {
	var ping, reply [pingSize]byte
	binary.BigEndian.PutUint64(ping[:], rand.Uint64())
	if _, err := stream.Write(ping[:]); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, reply[:]); err != nil || reply == ping {
		return err
	}
	return errWrongBytes
}

// measureRoundTrips pings for duration and returns the sorted times.
func measureRoundTrips(stream io.ReadWriter, duration time.Duration) (roundTrips []time.Duration, err error) {
	for end := time.Now().Add(duration); err == nil && (len(roundTrips) == 0 || time.Now().Before(end)); time.Sleep(pingInterval) {
		start := time.Now()
		err = exchangePing(stream)
		roundTrips = append(roundTrips, time.Since(start))
	}
	slices.Sort(roundTrips)
	return roundTrips, err
}
