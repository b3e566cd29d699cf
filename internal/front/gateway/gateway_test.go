package gateway

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/overdns"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var errRefused = errors.New("the reply is a refusal")

func TestEachRequestIsPostedOnceDespiteLossAndDuplicates(t *testing.T) {
	runNetwork(t, func(n *testNetwork) {
		n.isLossy, n.brokerDelay = true, signaling.SearchTimeout
		transport := n.newTransport()
		for index, replySize := range []int{1, overdns.ReplyFragmentSize, overdns.ReplyFragmentSize + 1, 1300, 23000} {
			n.replySize = replySize
			result, err := transport.Post(n.t.Context(), n.newRequest())
			time.Sleep(2 * time.Second)
			if err != nil || result.CopyCount != 1 || n.getPostCount() != index+1 {
				t.Errorf("reply of %d bytes: %d copies reported, %d posts in all, error %v", replySize, result.CopyCount, n.getPostCount(), err)
			}
		}
	})
}

func TestRequestThatAGatewayLosesIsRepeatedOnceAndCounted(t *testing.T) {
	for lossCount := 1; lossCount <= 2; lossCount++ {
		runNetwork(t, func(n *testNetwork) {
			n.brokerDelay = signaling.SearchTimeout
			transport := n.newTransport()
			for index := range lossCount {
				time.AfterFunc(time.Duration(2+2*index)*time.Second, func() { n.startGateway(testZone, 1) })
			}
			if result, err := transport.Post(n.t.Context(), n.newRequest()); (err != nil) != (lossCount == 2) || result.CopyCount != 2 || n.getPostCount() != 2 {
				t.Errorf("%d restarts: %d copies reported, %d posts and error %v, expected 2 of each", lossCount, result.CopyCount, n.getPostCount(), err)
			}
			n.brokerDelay = 0
			startTime := time.Now()
			_, err := transport.Post(n.t.Context(), n.newRequest())
			require.NoError(t, err)
			if elapsed := time.Since(startTime); elapsed != 6*roundTrip {
				t.Errorf("%d restarts: the next request took %v, expected six round trips and no wait for the fronts", lossCount, elapsed)
			}
		})
	}
}

func TestBlockedZoneAndResolversArePassedOverAndTheRouteIsKept(t *testing.T) {
	runNetwork(t, func(n *testNetwork) {
		n.zones, n.blockedSources = []string{"blocked.example.org", testZone}, []resolver.Source{resolver.SourcePublicDoH, resolver.SourceSystem}
		transport := n.newTransport()
		_, err := transport.Post(n.t.Context(), n.newRequest())
		require.NoError(t, err)
		startTime := time.Now()
		_, err = transport.Post(n.t.Context(), n.newRequest())
		if elapsed := time.Since(startTime); err != nil || elapsed != 4*roundTrip || transport.GetLastServer().Source != resolver.SourcePublicTCP {
			t.Errorf("the second request took %v through %v with error %v, expected four round trips: the opening, two of uploads, and the rest of the reply", elapsed, transport.GetLastServer(), err)
		}
	})
}

// testFront is reached after reachDelay, and replies or fails replyDelay later.
type testFront struct {
	reachDelay, replyDelay time.Duration
	err                    error
}

func (f testFront) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	if err := backoff.Sleep(ctx, f.reachDelay); err != nil {
		return signaling.PostResult{}, err
	}
	request.ReportReached()
	if err := backoff.Sleep(ctx, f.replyDelay); err != nil {
		return signaling.PostResult{}, err
	}
	return signaling.PostResult{}, f.err
}

func TestPlainDNSIsTheLastResort(t *testing.T) {
	blockedFront := testFront{reachDelay: time.Hour}
	for name, test := range map[string]struct {
		front                      testFront
		isDoHBlocked               bool
		outage                     time.Duration
		expectedDoH, expectedPlain time.Duration
	}{
		"slow broker":                 {front: testFront{replyDelay: 11 * time.Second}},
		"slow handshake":              {front: testFront{reachDelay: 1900 * time.Millisecond, replyDelay: 11 * time.Second}},
		"only the fourth front works": {front: testFront{reachDelay: 3800 * time.Millisecond, replyDelay: signaling.SearchTimeout}, isDoHBlocked: true},
		"outage of the link":          {front: testFront{reachDelay: 9 * time.Second}, isDoHBlocked: true, outage: 6500 * time.Millisecond},
		"first link test lost":        {front: blockedFront, isDoHBlocked: true, outage: 1100 * time.Millisecond, expectedPlain: 5*time.Second + roundTrip},
		"fronts blocked":              {front: blockedFront, expectedDoH: 2*time.Second + 2*roundTrip},
		"fronts and DoH blocked":      {front: blockedFront, isDoHBlocked: true, expectedPlain: 4*time.Second + roundTrip},
	} {
		runNetwork(t, func(n *testNetwork) {
			startTime := time.Now()
			if n.linkUpTime = startTime.Add(test.outage); test.isDoHBlocked {
				n.blockedSources = []resolver.Source{resolver.SourcePublicDoH, resolver.SourcePublicTCP}
			}
			selector := signaling.NewSelector(test.front, func() time.Duration { return 0 }, n.newTransport())
			_, err := selector.Post(n.t.Context(), n.newRequest())
			doh, plain := n.getFirstQueryDelay(resolver.SourcePublicDoH, startTime), n.getFirstQueryDelay(resolver.SourceSystem, startTime)
			if err != nil || doh != test.expectedDoH || plain != test.expectedPlain {
				t.Errorf("%s: first query by DoH after %v and plain after %v, error %v; expected %v and %v", name, doh, plain, err, test.expectedDoH, test.expectedPlain)
			}
		})
	}
}

func TestOutageBehindACachingRouterCausesNoPlainDNS(t *testing.T) {
	runNetwork(t, func(n *testNetwork) {
		startTime, transport := time.Now(), n.newTransport()
		n.blockedSources = []resolver.Source{resolver.SourcePublicDoH, resolver.SourcePublicTCP}
		// The first request has a slow front, so that its link test fills the cache.
		for _, outage := range []time.Duration{0, 7 * time.Second} {
			n.linkUpTime = time.Now().Add(outage)
			_, err := signaling.NewSelector(testFront{reachDelay: outage + 2*time.Second}, func() time.Duration { return 0 }, transport).Post(n.t.Context(), n.newRequest())
			if delay := n.getFirstQueryDelay(resolver.SourceSystem, startTime); err != nil || delay != 0 {
				t.Errorf("outage of %v: a plain query after %v and error %v, expected neither", outage, delay, err)
			}
			synctest.Wait()
		}
	})
}

// testSession takes requests until lossTime, and never replies.
type testSession struct {
	testFront
	lossTime time.Time
}

func (s testSession) CanPost(signaling.Request) bool { return time.Now().Before(s.lossTime) }

func TestDNSWaitsOnlyWhileTheSessionHasAPath(t *testing.T) {
	for lifetime, expected := range map[time.Duration]time.Duration{1500 * time.Millisecond: 3*time.Second + 2*roundTrip, 9500 * time.Millisecond: 11*time.Second + 2*roundTrip} {
		runNetwork(t, func(n *testNetwork) {
			startTime := time.Now()
			session := testSession{testFront{replyDelay: time.Hour}, startTime.Add(lifetime)}
			_, err := signaling.NewSelector(testFront{reachDelay: time.Hour}, func() time.Duration { return 0 }, session, n.newTransport()).Post(n.t.Context(), n.newRequest())
			if delay := n.getFirstQueryDelay(resolver.SourcePublicDoH, startTime); err != nil || delay != expected {
				t.Errorf("with a path for %v, the first query came after %v with error %v, expected %v", lifetime, delay, err, expected)
			}
		})
	}
}

func TestFrontThatOnlyFailsCountsAsBlockedAfter15Seconds(t *testing.T) {
	runNetwork(t, func(n *testNetwork) {
		selector := signaling.NewSelector(testFront{replyDelay: time.Second, err: errors.New("status 403")}, func() time.Duration { return 0 }, n.newTransport())
		failureCount := 0
		for _, err := selector.Post(n.t.Context(), n.newRequest()); err != nil && failureCount < 100; _, err = selector.Post(n.t.Context(), n.newRequest()) {
			failureCount++
		}
		if failureCount != 15 {
			t.Errorf("%d requests of a second failed before one went over DNS, expected 15", failureCount)
		}
	})
}

func TestOneResolverGetsHalfOfTheRateAndTheRestIsRefused(t *testing.T) {
	runNetwork(t, func(n *testNetwork) {
		n.startGateway(testZone, 10)
		var openedCounts [3]int
		for index := range 300 {
			prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, byte(index / 100), 0}), 24)
			if n.serverByZone[testZone].transfers.openTransfer(prefix, 1, false).Status == overdns.StatusOpened {
				openedCounts[index/100]++
			}
		}
		if openedCounts != [3]int{25, 25, 0} {
			t.Errorf("three resolvers opened %v transfers, expected 25, 25 and 0", openedCounts)
		}
		n.serverByZone[testZone].transfers.limiter.SetLimit(0)
		if result, err := n.newTransport().Post(n.t.Context(), n.newRequest()); !errors.Is(err, errRefused) || result.CopyCount != 0 || n.getPostCount() != 0 {
			t.Errorf("a busy gateway gave %d copies and error %v, expected none and a refusal", result.CopyCount, err)
		}
	})
}

func TestResumesPassAGatewayThatNewcomersKeepBusy(t *testing.T) {
	runNetwork(t, func(n *testNetwork) {
		n.startGateway(testZone, 2)
		transfers, endTime := n.serverByZone[testZone].transfers, time.Now().Add(time.Minute)
		var newcomers sync.WaitGroup
		defer newcomers.Wait()
		newcomers.Go(func() {
			for index := byte(0); time.Now().Before(endTime); index++ {
				transfers.openTransfer(netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, index % 4, 0}), 24), 1, false)
				time.Sleep(time.Millisecond)
			}
		})
		for range 5 {
			request := n.newRequest()
			request.ResumeDeadline = endTime
			if _, err := n.newTransport().Post(n.t.Context(), request); err != nil {
				t.Errorf("a resume failed: %v", err)
			}
		}
	})
}

func newIdleServer(ctx context.Context) *nameServer {
	return newNameServer(testZone, newTransferTable(ctx, maxRequestRate, prometheus.NewRegistry(), func(context.Context, []byte) ([]byte, error) { return nil, net.ErrClosed }))
}

func TestHeldFetchDoesNotDelayItsConnection(t *testing.T) {
	runNetwork(t, func(n *testNetwork) {
		server := n.serverByZone[testZone]
		clientEnd, serverEnd := net.Pipe()
		go server.serveConnection(n.t.Context(), &dns.Conn{Conn: serverEnd}, netip.Prefix{})
		conn, startTime := &dns.Conn{Conn: clientEnd}, time.Now()
		fetch := overdns.Query{Kind: overdns.KindFetch, ID: server.transfers.openTransfer(netip.Prefix{}, 1, false).ID}.FormatName(testZone)
		for _, name := range []string{fetch, "other.example."} {
			_, _ = conn.Write(packQuery(name, dns.TypeTXT))
		}
		for _, expected := range []struct {
			code  int
			delay time.Duration
		}{{dns.RcodeRefused, 0}, {dns.RcodeSuccess, overdns.HoldDuration}} {
			if response, err := conn.ReadMsg(); err != nil || response.Rcode != expected.code || time.Since(startTime) != expected.delay {
				t.Errorf("response %v and error %v after %v, expected %+v", response, err, time.Since(startTime), expected)
			}
		}
		if _, err := conn.ReadMsg(); err == nil || time.Since(startTime) != idleTimeout {
			t.Errorf("the connection ended with %v after %v, expected its close after %v", err, time.Since(startTime), idleTimeout)
		}
	})
}

func TestConnectionsAreLimitedForEachPrefixAndInAll(t *testing.T) {
	var counts connectionCounts
	getPrefix := func(index int) netip.Prefix {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, byte(index), 0}), 24)
	}
	for index := range 9 {
		addedCount := 0
		for counts.tryAdd(getPrefix(index)) {
			addedCount++
		}
		if expected := min(maxPrefixConnections, maxConnections-index*maxPrefixConnections); addedCount != expected {
			t.Errorf("prefix %d has %d connections, expected %d", index, addedCount, expected)
		}
	}
	if counts.remove(getPrefix(0)); !counts.tryAdd(getPrefix(8)) {
		t.Error("a closed connection made no room")
	}
}

func TestInvalidSettingsAreNamed(t *testing.T) {
	err := Config{Zone: "T.example.org.", DNSListen: []string{"0.0.0.0:53"}}.Validate()
	for _, key := range []string{"zone: ", "dns_listen: ", "link_listen", "request_rate: ", "state_directory: "} {
		if err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("error %v does not name %s", err, key)
		}
	}
}

// A datagram's source may be forged, so it must neither amplify nor create state.
func FuzzHandleQuery(f *testing.F) {
	for _, query := range []overdns.Query{{Kind: overdns.KindOpen, Index: 2}, {Kind: overdns.KindUpload, Fragment: []byte{1}}, {Kind: overdns.KindFetch}} {
		f.Add(packQuery(query.FormatName(testZone), dns.TypeTXT))
	}
	f.Add(packQuery(testZone+".", dns.TypeANY))
	f.Add(packQuery(".", dns.TypeNS))
	f.Fuzz(func(t *testing.T, query []byte) {
		server := newIdleServer(t.Context())
		if response := server.handleDatagram(query); len(response) > len(query) || len(server.transfers.transfers) > 0 {
			t.Fatalf("a datagram of %d bytes got %d, and opened %d transfers", len(query), len(response), len(server.transfers.transfers))
		}
		server.handleStreamQuery(query, netip.Prefix{}, func(response *dns.Msg) {
			if response.Len() > 512 {
				t.Fatalf("a response has %d bytes", response.Len())
			}
		})
	})
}
