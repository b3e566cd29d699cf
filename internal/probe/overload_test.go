package probe_test

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/internal/probe/probetest"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

// Every relay starts at once, in virtual time, before probes that drop all
// packets beyond a fixed rate.
func TestOverloadedProbesRecover(t *testing.T) {
	fulltier.Require(t)
	const (
		relayCount, probeCount  = 400, 8
		packetsPerSecond, burst = 8, 8
		timeout                 = 30 * time.Minute
		// A measurement takes about 10 packets; retries that fan out take 300.
		maxPacketsPerRelay = 150
	)
	synctest.Test(t, func(t *testing.T) {
		internet := nattest.New(t, 100*time.Millisecond)
		var (
			servers   []string
			endpoints []directory.Endpoint
			probes    = map[string]*probetest.Probe{}
			limiters  = map[netip.Addr]*rate.Limiter{}
		)
		for index := range probeCount {
			added := internet.AddProbe(false)
			added.Endpoint.Name = fmt.Sprint("probe-", index)
			servers, endpoints, probes[added.Endpoint.Name] = append(servers, added.ListSTUNServers()...), append(endpoints, added.Endpoint), added
			address, limiter := netip.MustParseAddrPort(servers[index]).Addr(), rate.NewLimiter(packetsPerSecond, burst)
			limiters[address], limiters[address.Next()] = limiter, limiter
		}
		var packetCount, wrongCount atomic.Int64
		internet.SetFilter(func(_, destination netip.AddrPort, _ []byte) bool {
			limiter := limiters[destination.Addr()]
			if limiter != nil {
				packetCount.Add(1)
			}
			return limiter == nil || limiter.Allow()
		})
		configs := make([]rtc.Config, relayCount)
		for index := range configs {
			configs[index] = rtc.Config{AllowPrivate: true, Discovery: discovery.New(discovery.Config{
				Network: internet.AddHost(nat.PortRestricted), GetServers: func() []string { return servers }, IsUncensored: true,
			})}
		}
		internet.Start()

		var relays sync.WaitGroup
		startTime, durations := time.Now(), make([]time.Duration, relayCount)
		for index, config := range configs {
			relays.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				nat.Requester{
					GetProbes: func() []directory.Endpoint { return endpoints },
					Post: func(ctx context.Context, endpoint directory.Endpoint, path string, body []byte) ([]byte, error) {
						return probes[endpoint.Name].NewRequester().Post(ctx, endpoint, path, body)
					},
					Answer: func(ctx context.Context, offer nat.Descriptor) (nat.Descriptor, io.Closer, error) {
						answer, err := rtc.NewAnswer(ctx, config, offer)
						if err != nil {
							return nat.Descriptor{}, nil, err
						}
						// The virtual network needs AllowPrivate, which also offers the host's own address.
						descriptor := answer.Descriptor()
						descriptor.Candidates = slices.DeleteFunc(descriptor.Candidates, func(c nat.Candidate) bool { return c.Type == nat.CandidateHost })
						return descriptor, answer, nil
					},
					OnProof: func(proof *nat.Proof) {
						if proof.Class != nat.PortRestricted {
							wrongCount.Add(1)
						}
						cancel()
					},
				}.Run(ctx, nil)
				durations[index] = time.Since(startTime)
			})
		}
		relays.Wait()
		slices.Sort(durations)
		t.Logf("classified after: median %v, p90 %v, last %v; %d packets for each relay",
			durations[relayCount/2], durations[relayCount*9/10], durations[relayCount-1], packetCount.Load()/relayCount)
		if packetCount.Load() > maxPacketsPerRelay*relayCount {
			t.Errorf("each relay sent over %d packets", maxPacketsPerRelay)
		}
		if durations[relayCount-1] >= timeout || wrongCount.Load() > 0 {
			t.Errorf("%d relays have a wrong class, and the last took %v", wrongCount.Load(), durations[relayCount-1])
		}
	})
}
