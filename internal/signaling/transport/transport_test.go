package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
)

// runWithTwoFronts runs test on a simulated clock, once for each HTTP version.
func runWithTwoFronts(t *testing.T, test func(t *testing.T, network *testNetwork, first, second *testFront, isHTTP2 bool)) {
	for _, protocol := range []string{"h2", "http/1.1"} {
		t.Run(protocol, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(t, time.Now())
				test(t, network, network.addFront("a.front.example", protocol), network.addFront("b.front.example", protocol), protocol == "h2")
			})
		})
	}
}

func TestClientLooksLikeBrowserAndReusesOneConnection(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, isHTTP2 bool) {
		first.setHandler(func(writer http.ResponseWriter, request *http.Request) {
			if request.Host != testBrokerHost || request.UserAgent() != userAgent || request.ProtoAtLeast(2, 0) != isHTTP2 || request.TLS == nil {
				t.Errorf("unexpected request: %s, Host %s, User-Agent %s", request.Proto, request.Host, request.UserAgent())
			}
			echoBody(writer, request)
		})
		transport := network.newTransport(NewClient, "")
		if err := transport.Preconnect(t.Context(), time.Time{}); err != nil {
			t.Fatal(err)
		}
		expectCount(t, "requests after Preconnect", &first.requestCount, 0)
		for range 10 {
			expectSuccessAfter(t, transport, 0)
			time.Sleep(time.Minute)
		}
		expectCount(t, "connections to the first front", &first.dialCount, 1)
		expectCount(t, "connections to the second front", &second.dialCount, 0)

		// crypto/tls sends neither GREASE nor the certificate compression and ALPS extensions.
		const greaseMask, greaseValue, compressCertificate, applicationSettings = 0x0f0f, 0x0a0a, 27, 17613
		hello := first.lastHello.Load()
		if hello.ServerName != "a.front.example" || hello.CipherSuites[0]&greaseMask != greaseValue || !slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768) ||
			!slices.Contains(hello.Extensions, compressCertificate) || !slices.Contains(hello.Extensions, applicationSettings) {
			t.Errorf("not Chrome's ClientHello: %+v", hello)
		}
	})
}

func TestFailedFrontIsPassedOverAndLastSuccessRemembered(t *testing.T) {
	for name, failure := range map[string]struct {
		handler       http.HandlerFunc
		dialDelay     time.Duration
		stage         RequestStage
		failoverDelay time.Duration
	}{
		"status 403": {handler: func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }, stage: StageStatus},
		"redirect":   {handler: http.RedirectHandler("https://b.front.example/", http.StatusFound).ServeHTTP, stage: StageStatus},
		"HTML page":  {handler: func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>Blocked</html>") }, stage: StageReply},
		"empty body": {handler: func(http.ResponseWriter, *http.Request) {}, stage: StageReply},
		"huge body":  {handler: func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 1<<20)) }, stage: StageReply},
		"reset":      {handler: func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, stage: StageRequest},
		"no reply":   {handler: delayEcho(time.Hour), stage: StageRequest, failoverDelay: signaling.ClientHedgeDelay},
		"blackhole":  {handler: echoBody, dialDelay: time.Hour, stage: StageConnect, failoverDelay: connectStagger},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
				first.setHandler(failure.handler)
				first.dialDelay.Store(int64(failure.dialDelay))
				stateDirectory := t.TempDir()
				transport := network.newTransport(NewClient, stateDirectory)
				results := map[string]bool{}
				transport.options.OnResult = func(frontURL string, isSuccess bool) { results[frontURL] = isSuccess }
				expectSuccessAfter(t, transport, failure.failoverDelay)
				if !maps.Equal(results, map[string]bool{"https://a.front.example": false, "https://b.front.example": true}) {
					t.Errorf("OnResult got %v", results)
				}
				expectSuccessAfter(t, transport, 0)
				expectSuccessAfter(t, network.newTransport(NewClient, stateDirectory), 0)
				expectCount(t, "connections to the failed front", &first.dialCount, 1)

				second.setHandler(failure.handler)
				second.dialDelay.Store(int64(failure.dialDelay))
				err, _ := errors.AsType[*Error](postNonce(t.Context(), network.newTransport(NewClient, "")))
				if err == nil || len(err.Fronts) != 2 || err.Fronts[0].Stage != failure.stage || strings.Contains(err.Error(), "203.0.113.7") {
					t.Errorf("got %v, expected both fronts to fail at stage %q, with no local address", err, failure.stage)
				}
			})
		})
	}
}

func TestCachedReplyFailsTheFront(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		var cached []byte
		first.setHandler(func(writer http.ResponseWriter, request *http.Request) {
			if cached == nil {
				cached, _ = io.ReadAll(request.Body)
			}
			_, _ = writer.Write(cached)
		})
		transport := network.newTransport(NewClient, "")
		expectSuccessAfter(t, transport, 0)
		expectSuccessAfter(t, transport, 0)
		expectCount(t, "requests to the second front", &second.requestCount, 1)
	})
}

func TestLongPollIsSentOnce(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		const holdTime = 20 * time.Second
		first.setHandler(delayEcho(holdTime))
		second.setHandler(delayEcho(holdTime))
		// Both handshakes are in progress together.
		first.dialDelay.Store(int64(2 * connectStagger))
		second.dialDelay.Store(int64(2 * connectStagger))
		transport := network.newTransport(NewRelay, "")
		expectSuccessAfter(t, transport, 2*connectStagger+holdTime)
		expectSuccessAfter(t, transport, holdTime)
		expectCount(t, "polls to the first front", &first.requestCount, 2)
		expectCount(t, "polls to the second front", &second.requestCount, 0)
		expectCount(t, "connections to the first front", &first.dialCount, 1)

		first.setHandler(delayEcho(time.Hour))
		second.dialDelay.Store(0)
		expectSuccessAfter(t, transport, relayReplyTimeout+holdTime)
	})
}

func TestShortDeadlineStillLeavesSilentFront(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, _ *testFront, _ bool) {
		first.setHandler(delayEcho(time.Hour))
		transport := network.newTransport(NewRelay, "")
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		if err := postNonce(ctx, transport); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v, expected the context's error", err)
		}
		expectSuccessAfter(t, transport, 0)
	})
}

func TestDeadConnectionIsReplacedOnTheSameFront(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, isHTTP2 bool) {
		transport := network.newTransport(NewClient, "")
		expectSuccessAfter(t, transport, 0)
		first.epoch.Add(1)
		expectSuccessAfter(t, transport, map[bool]time.Duration{true: minPingDelay, false: signaling.ClientHedgeDelay}[isHTTP2])
		expectSuccessAfter(t, transport, 0)
		expectCount(t, "connections to the first front", &first.dialCount, 2)
		expectCount(t, "connections to the second front", &second.dialCount, 0)
	})
}

func TestPollLeavesConnectionThatDiesUnderIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		front := network.addFront("a.front.example", "h2")
		transport := network.newTransport(NewRelay, "")
		expectSuccessAfter(t, transport, 0)
		front.setHandler(delayEcho(20 * time.Second))
		time.AfterFunc(time.Second, func() {
			front.epoch.Add(1)
			front.setHandler(echoBody)
		})
		expectSuccessAfter(t, transport, pingInterval+pingTimeout)
	})
}

func TestResetConnectionsResendsAtOnce(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		transport := network.newTransport(NewRelay, "")
		expectSuccessAfter(t, transport, 0)
		first.epoch.Add(1)
		time.AfterFunc(100*time.Millisecond, transport.ResetConnections)
		expectSuccessAfter(t, transport, 100*time.Millisecond)
		expectCount(t, "connections to the second front", &second.dialCount, 0)
	})
}

func TestConcurrentRequestsShareOneHTTP2Connection(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, _ *testFront, isHTTP2 bool) {
		first.setHandler(delayEcho(time.Second))
		transport := network.newTransport(NewClient, "")
		var requests sync.WaitGroup
		for range 4 {
			requests.Go(func() { expectSuccessAfter(t, transport, time.Second) })
		}
		requests.Wait()
		expectCount(t, "connections", &first.dialCount, map[bool]int64{true: 1, false: 4}[isHTTP2])
	})
}

func TestWrongClockIsToleratedButWrongCertificateIsNot(t *testing.T) {
	for _, offsetYears := range []int{-10, 0, 10} {
		synctest.Test(t, func(t *testing.T) {
			notBefore := time.Now().AddDate(offsetYears, 0, 0)
			network := newTestNetwork(t, notBefore)
			network.addFront("a.front.example", "h2")
			expectSuccessAfter(t, network.newTransport(NewClient, ""), 0)

			wrongName, wrongRoot := newTestNetwork(t, notBefore), newTestNetwork(t, notBefore)
			wrongName.addFront("other.example", "h2")
			wrongRoot.addFront("a.front.example", "h2")
			wrongRoot.directory.WebRoot = network.directory.WebRoot
			for _, impostor := range []*testNetwork{wrongName, wrongRoot} {
				if err, _ := errors.AsType[*FrontError](postNonce(t.Context(), impostor.newTransport(NewClient, ""))); err == nil || err.Stage != StageTLS {
					t.Errorf("offset of %d years: got %v, expected a TLS failure", offsetYears, err)
				}
			}
		})
	}
}

func TestPublishedFrontReplacesRemovedOne(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		rootKey, privateKey, _ := ed25519.GenerateKey(nil)
		bootstrap, published := network.directory, network.directory
		bootstrap.Fronts, published.Fronts = bootstrap.Fronts[:1], published.Fronts[1:]
		store := directory.NewStore(&directory.Link{RootKey: rootKey, Bootstrap: &bootstrap}, nil, nil)
		transport := NewClient(store, network.getOptions(""))
		expectSuccessAfter(t, transport, 0)
		signed, err := published.Sign(directory.Signer{Delegation: directory.NewDelegation(privateKey, 1, rootKey), PrivateKey: privateKey}, 1)
		if err == nil {
			_, err = store.Update(signed)
		}
		if err != nil {
			t.Fatal(err)
		}
		expectSuccessAfter(t, transport, 0)
		expectCount(t, "requests to the removed front", &first.requestCount, 1)
		expectCount(t, "requests to the published front", &second.requestCount, 1)

		second.setHandler(delayEcho(time.Hour))
		time.AfterFunc(time.Second, func() { _ = transport.Close() })
		if err := postNonce(t.Context(), transport); !errors.Is(err, net.ErrClosed) {
			t.Errorf("got %v, expected net.ErrClosed", err)
		}
	})
}

func TestUrgentRequestDialsSeveralFrontsOnceOneIgnoresItsSYN(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for isUrgent, maxDelay := range map[bool]time.Duration{true: 9 * roundTrip, false: 5 * connectStagger} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, time.Now())
			network.roundTrip = roundTrip
			var fronts []*testFront
			for _, name := range []string{"a", "b", "c", "d", "e"} {
				fronts = append(fronts, network.addFront(name+".front.example", "h2"))
			}
			transport := network.newTransport(NewClient, "")
			post := func() {
				request := signaling.Request{Path: signaling.ClientPath, Body: []byte("offer"), IsUrgent: isUrgent, Validate: func([]byte) error { return nil }}
				if _, err := transport.Post(t.Context(), request); err != nil {
					t.Fatal(err)
				}
			}
			post()
			expectCount(t, "connections to the second front while the first works", &fronts[1].dialCount, 0)
			transport.ResetConnections()
			for _, blocked := range fronts[:3] {
				blocked.dialDelay.Store(int64(time.Minute))
			}
			startTime := time.Now()
			if post(); time.Since(startTime) > maxDelay || isUrgent == (time.Since(startTime) > 3*connectStagger) {
				t.Errorf("the reply took %v with IsUrgent %t, expected at most %v", time.Since(startTime), isUrgent, maxDelay)
			}
			expectCount(t, "connections to the last front", &fronts[4].dialCount, 0)
			time.Sleep(2 * time.Minute) // The blocked dials end.
		})
	}
}
