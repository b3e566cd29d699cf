package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// serveStandby echoes datagrams with status, and holds the other requests of an open carrier.
func serveStandby(status standby.Status) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		message, _ := standby.ParseRequest(body)
		response := standby.ResponseMessage{CarrierTag: message.CarrierID.GetTag(), Status: status, RetryAfter: 10 * time.Second}
		if status == standby.StatusOpen {
			if response.Datagrams = message.Datagrams; !message.NeedsResponse {
				time.Sleep(time.Second)
			}
		}
		_, _ = writer.Write(response.Marshal())
	}
}

func runWithStandbyFronts(t *testing.T, firstProtocol string, test func(t *testing.T, transport *Transport, first, second *testFront)) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		first, second := network.addFront("a.front.example", firstProtocol), network.addFront("b.front.example", "h2")
		first.setHandler(serveStandby(standby.StatusOpen))
		second.setHandler(serveStandby(standby.StatusOpen))
		link := &directory.Link{RootKey: make([]byte, ed25519.PublicKeySize), Bootstrap: &network.directory}
		transport := NewClient(directory.NewStore(link, nil, nil), network.getOptions(""))
		defer transport.Close()
		test(t, transport, first, second)
	})
}

func echoDatagram(conn *standby.Conn) error {
	_ = conn.WriteDatagrams([][]byte{{1}}) // The read reports a failure.
	_, err := conn.ReadDatagrams()
	return err
}

// requireStandbyResult opens a carrier to owner, and checks the result of an echo.
func requireStandbyResult(t *testing.T, transport *Transport, owner string, maxDelay time.Duration, expected error) *standby.Conn {
	t.Helper()
	startTime, conn := time.Now(), transport.OpenStandby(t.Context(), standby.Request{Owner: owner})
	if err := echoDatagram(conn); !errors.Is(err, expected) || time.Since(startTime) > maxDelay {
		t.Fatalf("an echo has error %v after %v, expected %v within %v", err, time.Since(startTime), expected, maxDelay)
	}
	return conn
}

func TestStandbyLeavesAFrontThatFallsSilent(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
		conn := requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
		expectCount(t, "connections to the first front", &first.dialCount, 1)
		expectCount(t, "connections to the second front", &second.dialCount, 0)
		first.epoch.Add(1)
		if err := echoDatagram(conn); !errors.Is(err, standby.ErrFrontFailed) {
			t.Fatalf("the error is %v, expected %v", err, standby.ErrFrontFailed)
		}
		requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
		expectCount(t, "connections to the first front", &first.dialCount, 1)
	})
}

func TestStandbySkipsABlockedFrontAndOneWithoutHTTP2(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, _ *testFront) {
		first.dialDelay.Store(int64(time.Minute))
		requireStandbyResult(t, transport, "", connectStagger+10*time.Millisecond, nil)
	})
	runWithStandbyFronts(t, "http/1.1", func(t *testing.T, transport *Transport, first, _ *testFront) {
		requireStandbyResult(t, transport, "", 10*time.Millisecond, nil)
		expectCount(t, "connections to the front without HTTP/2", &first.dialCount, 1)
	})
}

func TestStandbyRemembersRefusalsAndFrontsWithoutOne(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
		first.setHandler(serveStandby(standby.StatusUnavailable))
		second.setHandler(serveStandby(standby.StatusRefused))
		for _, expectedDelay := range []time.Duration{10 * time.Second, 6 * time.Second} {
			err := echoDatagram(transport.OpenStandby(t.Context(), standby.Request{}))
			if refused, isRefused := errors.AsType[*standby.RefusedError](err); !isRefused || refused.RetryAfter.Round(time.Second) != expectedDelay {
				t.Fatalf("the error is %v, expected a refusal for %v", err, expectedDelay)
			}
			second.setHandler(serveStandby(standby.StatusOpen))
			time.Sleep(4 * time.Second)
		}
		requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
		second.setHandler(serveStandby(standby.StatusUnavailable))
		time.Sleep(4 * time.Second)
		requireStandbyResult(t, transport, "", 10*time.Millisecond, standby.ErrUnavailable)
		requireStandbyResult(t, transport, "", 0, standby.ErrUnavailable)
	})
}

func TestErrorPagePutsAFrontLastAndDoesNotBanIt(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
		first.setHandler(http.NotFound)
		requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
		requestCount := first.requestCount.Load()
		requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
		expectCount(t, "requests to the front with the error page", &first.requestCount, requestCount)
		first.setHandler(serveStandby(standby.StatusOpen))
		second.setHandler(http.NotFound)
		requireStandbyResult(t, transport, "", 10*time.Millisecond, nil)
		expectCount(t, "connections to the first front", &first.dialCount, 1)
	})
}

func TestFrontThatHasRejectedAResumeGetsOneRequestForTheNext(t *testing.T) {
	for _, handler := range []http.HandlerFunc{http.NotFound, serveStandby(standby.StatusRefused), serveStandby(standby.StatusUnavailable)} {
		runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
			for _, front := range []*testFront{first, second} {
				front.setHandler(func(writer http.ResponseWriter, request *http.Request) {
					time.Sleep(100 * time.Millisecond)
					handler(writer, request)
				})
			}
			for range 2 {
				time.Sleep(time.Second)
				first.requestCount.Store(0)
				second.requestCount.Store(0)
				if echoDatagram(transport.OpenStandby(t.Context(), standby.Request{Owner: "bridge-1", RefusalCutoff: time.Now()})) == nil {
					t.Fatal("a front accepted the carrier")
				}
			}
			expectCount(t, "requests to the first front", &first.requestCount, 1)
			expectCount(t, "requests to the second front", &second.requestCount, 1)
			first.setHandler(serveStandby(standby.StatusOpen))
			time.Sleep(15 * time.Second)
			conn := transport.OpenStandby(t.Context(), standby.Request{Owner: "bridge-1", RefusalCutoff: time.Now()})
			defer conn.Close()
			if err := echoDatagram(conn); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Millisecond)
			if count := first.requestCount.Load(); count < standby.MaxHeldRequests {
				t.Errorf("the front has got %d requests after it accepted, expected at least %d", count, standby.MaxHeldRequests)
			}
		})
	}
}

func TestRefusalOfASessionWithARelayEndsWithThatRelay(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
		for _, status := range []standby.Status{standby.StatusNotNeeded, standby.StatusOpen} {
			first.setHandler(serveStandby(status))
			second.setHandler(serveStandby(status))
			err := echoDatagram(transport.OpenStandby(t.Context(), standby.Request{Owner: "bridge-1", HasRelay: func() bool { return true }}))
			if _, isRefused := errors.AsType[*standby.RefusedError](err); !isRefused {
				t.Fatalf("the error is %v, expected a refusal", err)
			}
		}
		requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
	})
}

func TestStandbyAsksAnotherFrontForAnUnreachableBridge(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, _ *testFront) {
		first.setHandler(serveStandby(standby.StatusBridgeUnreachable))
		requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, standby.ErrBridgeUnreachable)
		requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
	})
}

func TestStandbyAsksAnotherFrontAfterAReportOfSilence(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
		first.setHandler(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			message, _ := standby.ParseRequest(body)
			_, _ = writer.Write(standby.ResponseMessage{CarrierTag: message.CarrierID.GetTag(), SilenceChangeCount: 1}.Marshal())
		})
		conn := transport.OpenStandby(t.Context(), standby.Request{Owner: "bridge-1"})
		if time.Sleep(10 * time.Millisecond); !conn.IsBridgeSilent() {
			t.Fatal("the first front has not reported a silent bridge")
		}
		requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
		expectCount(t, "connections to the second front", &second.dialCount, 1)
	})
}

func TestSecondStandbyAvoidsTheFrontOfTheFirst(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, _, second *testFront) {
		kept := requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
		if err := echoDatagram(transport.OpenStandby(t.Context(), standby.Request{Owner: "bridge-1", AvoidedFront: kept.GetFront()})); err != nil {
			t.Fatalf("an echo on the second standby has error %v", err)
		}
		expectCount(t, "connections to the second front", &second.dialCount, 1)
	})
}

func TestUrgentRequestAndStandbyLeaveOnlyAFrontThatAcknowledgesNothing(t *testing.T) {
	for name, send := range map[string]func(context.Context, *Transport) error{
		"post": func(ctx context.Context, transport *Transport) error {
			return postNonceWith(ctx, transport, signaling.Request{IsUrgent: true})
		},
		"preconnect": func(ctx context.Context, transport *Transport) error {
			return transport.PreconnectUrgently(ctx, time.Time{})
		},
	} {
		for ackSilence, expectedDialCount := range map[time.Duration]int64{0: 0, time.Minute: 1} {
			runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
				transport.readCounters = func(net.Conn) (tcpinfo.Counters, bool) {
					return tcpinfo.Counters{Silence: time.Minute, AckSilence: ackSilence}, true
				}
				conn := requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
				first.epoch.Add(1)
				first.dialDelay.Store(int64(time.Minute))
				second.setHandler(echoBody)
				go func() { _ = send(t.Context(), transport) }()
				time.Sleep(minAcknowledgementTimeout + 10*time.Millisecond)
				expectCount(t, name+": connections to the second front", &second.dialCount, expectedDialCount)
				if hasMoved := errors.Is(conn.Err(), standby.ErrFrontFailed); hasMoved != (expectedDialCount > 0) {
					t.Errorf("%s: with AckSilence %v the standby has error %v", name, ackSilence, conn.Err())
				}
			})
		}
	}
}

func TestStandbyChecksAnIdleConnectionAfterItsFrontHasFailed(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
		conn := requireStandbyResult(t, transport, "bridge-1", 10*time.Millisecond, nil)
		idle := transport.OpenStandby(t.Context(), standby.Request{Owner: "bridge-1", AvoidedFront: conn.GetFront()})
		if err := errors.Join(echoDatagram(idle), idle.Close()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(maxUncheckedIdleDuration)
		first.epoch.Add(1)
		second.epoch.Add(1)
		if err := echoDatagram(conn); !errors.Is(err, standby.ErrFrontFailed) {
			t.Fatalf("the error is %v, expected %v", err, standby.ErrFrontFailed)
		}
		requireStandbyResult(t, transport, "bridge-1", minPingDelay+10*time.Millisecond, nil)
	})
}
