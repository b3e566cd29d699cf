//go:build lab

package front

import (
	"context"
	"flag"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var (
	standbyCarrierCount  = flag.Int("standby-carriers", 4000, "carriers in the benchmarks of the standby")
	standbyStartInterval = flag.Duration("standby-start-interval", 3*time.Millisecond, "time between the first requests of two users in BenchmarkMassLoss and BenchmarkStandbyCurve")
	standbyFrontCPUs     = flag.String("front-cpus", "", "CPUs of the front in the benchmarks of the standby, as for taskset -c")
)

const (
	standbyBridgeCount       = 60
	standbyMeasuringDuration = 20 * time.Second
	// A session probes an unused standby path this often.
	standbyProbeInterval = 30 * time.Second
	// In the last phase, one in busyClientDivisor clients has lost its relays during a call.
	busyClientDivisor = 16
)

func serveEchoBridge(ctx context.Context, b *testing.B, stateDirectory, address string, workers *sync.WaitGroup) {
	member, err := cluster.OpenOffline(stateDirectory, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	listener, err := net.Listen("tcp", address)
	require.NoError(b, err)
	links := forward.New(forward.Options{
		TakesSessions: func() bool { return true }, CountDrop: func() {}, StatusInterval: standby.HeartbeatInterval,
		AcceptChannel: func(channel *forward.Channel, _ []byte) forward.Receiver {
			carrier.WriteHopSignal(channel, carrier.SignalEstablished)
			return ownerChannel{channel}
		},
	})
	workers.Go(func() {
		_ = member.ServeLinks(ctx, listener, map[string]cluster.Handler{cluster.FrontProtocol: member.NewFrontHandler(links.ServeLink)})
	})
}

// standbyLoad is the clients of one run. Each has the product's transport and a connection of its own.
type standbyLoad struct {
	// messageInterval is the mean pause between a client's packets. checkInterval is that between its checks of the front, or 0.
	messageInterval, checkInterval atomic.Int64
	echoCount                      atomic.Int64
	hasLostRelays                  atomic.Bool
}

func (l *standbyLoad) runClient(ctx context.Context, store *directory.Store, owner string, canLoseRelays bool) {
	fronts := transport.NewClient(store, transport.Options{})
	defer fronts.Close()
	for ctx.Err() == nil {
		conn := fronts.OpenStandby(ctx, standby.Request{Owner: owner, HasRelay: func() bool { return !canLoseRelays || !l.hasLostRelays.Load() }})
		go func() {
			for _, err := conn.ReadDatagrams(); err == nil; _, err = conn.ReadDatagrams() {
				l.echoCount.Add(1)
			}
		}()
		for _ = backoff.Sleep(ctx, rand.N(time.Second)); conn.Err() == nil; _ = backoff.Sleep(ctx, time.Second) {
			for canLoseRelays && l.hasLostRelays.Load() && conn.WriteDatagrams([][]byte{make([]byte, 200)}) == nil {
				time.Sleep(20 * time.Millisecond)
			}
			if interval := l.checkInterval.Load(); interval > 0 && rand.N(interval) < int64(time.Second) {
				conn.CheckFront()
			}
			if interval := l.messageInterval.Load(); rand.N(interval) < int64(time.Second) {
				size := 300
				if interval == int64(standbyProbeInterval) {
					size = 30
				}
				_ = conn.WriteDatagrams([][]byte{make([]byte, size)})
			}
		}
	}
}

// standbyFront is a front's process, with a broker and 60 mock bridges. ctx ends with the benchmark, which waits for workers.
type standbyFront struct {
	ctx     context.Context
	workers sync.WaitGroup
	spec    deployment.Spec
	store   *directory.Store
	front   procfs.Proc
	// signalingClient connects before the load, as that of an established session has.
	signalingClient *transport.Transport
}

func startStandbyFront(b *testing.B) *standbyFront {
	var ports deployment.PortAllocator
	s := &standbyFront{ctx: b.Context(), spec: deployment.NewLoopbackSpec(1, standbyBridgeCount, &ports)}
	generated, err := deployment.Generate(s.spec, b.TempDir())
	require.NoError(b, err)
	require.NoError(b, ports.Release())
	for _, bridge := range s.spec.Bridges {
		serveEchoBridge(s.ctx, b, filepath.Dir(generated.GetConfigPath(bridge.Name)), bridge.LinkAddress, &s.workers)
	}
	processes := &launcher.Cluster{Binary: *costBinary, LogDirectory: b.TempDir()}
	startServer(b, processes, launcher.NewNode("broker", "broker-1", generated.GetConfigPath("broker-1")), strings.TrimPrefix(s.spec.Brokers[0].URL, "http://"))
	front := launcher.NewNode("front", "front-1", generated.GetConfigPath("front-1"))
	if *standbyFrontCPUs != "" {
		front.Binary, front.Arguments = "taskset", append([]string{"-c", *standbyFrontCPUs, *costBinary}, front.Arguments...)
	}
	child := startServer(b, processes, front, strings.TrimPrefix(s.spec.Fronts[0].URL, "https://"))
	b.Cleanup(s.workers.Wait)
	s.front, err = procfs.NewProc(child.PID)
	require.NoError(b, err)
	s.store = directory.NewStore(generated.GetLink(), nil, nil)
	s.signalingClient = transport.NewClient(s.store, transport.Options{})
	b.Cleanup(func() { _ = s.signalingClient.Close() })
	require.NoError(b, s.signalingClient.Preconnect(s.ctx, time.Time{}))
	b.ReportMetric(0, "ns/op")
	return s
}

func (s *standbyFront) getOwner(index int) string {
	return s.spec.Bridges[index%standbyBridgeCount].Name
}

// measureCost also times the signaling of one client.
func (s *standbyFront) measureCost(b *testing.B, name string, duration time.Duration) {
	first, err := s.front.Stat()
	require.NoError(b, err)
	var delays []time.Duration
	var refusalCount, failureCount float64
	phaseStartTime := time.Now()
	for endTime := phaseStartTime.Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		body, _ := signaling.NewDirectoryRequest(s.store)
		startTime := time.Now()
		_, err := s.signalingClient.Post(s.ctx, signaling.Request{Path: signaling.ClientPath, Body: body, Validate: func(reply []byte) error {
			if signaling.IsRefusalReply(reply) {
				refusalCount++
			}
			return nil
		}})
		if err != nil {
			failureCount++
		}
		delays = append(delays, time.Since(startTime))
	}
	reportPercentile(b, delays, 90, name+"-signaling-p90-ms")
	b.ReportMetric(100*refusalCount/float64(len(delays)), name+"-signaling-refused-%")
	b.ReportMetric(failureCount, name+"-signaling-failures")
	last, err := s.front.Stat()
	require.NoError(b, err)
	b.ReportMetric((last.CPUTime()-first.CPUTime())/time.Since(phaseStartTime).Seconds(), name+"-cores")
	b.ReportMetric(float64(last.ResidentMemory())/(1<<20), name+"-MiB")
}

// BenchmarkStandbyCost measures a front's process with 60 bridges, as carriers open and become busier.
func BenchmarkStandbyCost(b *testing.B) {
	setup, load := startStandbyFront(b), &standbyLoad{}
	measurePhase := func(name string) {
		time.Sleep(5 * time.Second)
		firstEchoCount := load.echoCount.Load()
		setup.measureCost(b, name, standbyMeasuringDuration)
		b.ReportMetric(float64(load.echoCount.Load()-firstEchoCount)/standbyMeasuringDuration.Seconds(), name+"-responses/s")
	}
	measurePhase("1-empty")
	load.messageInterval.Store(int64(standbyProbeInterval))
	for index := range *standbyCarrierCount {
		setup.workers.Go(func() {
			load.runClient(setup.ctx, setup.store, setup.getOwner(index), index%busyClientDivisor == 0)
		})
		time.Sleep(4 * time.Millisecond)
	}
	time.Sleep(standby.MaxHoldDuration) // The first requests of each carrier are held only briefly.
	measurePhase("2-idle")
	load.checkInterval.Store(int64(2 * time.Second))
	measurePhase("3-checked")
	load.checkInterval.Store(0)
	load.messageInterval.Store(int64(10 * time.Second))
	measurePhase("4-chat")
	load.messageInterval.Store(int64(standbyProbeInterval))
	load.hasLostRelays.Store(true)
	measurePhase("5-calls")
}
