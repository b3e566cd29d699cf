package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func TestLongRoundTripCausesNoSecondCopy(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		network.roundTrip = 4 * time.Second
		first.setHandler(delayEcho(signaling.SearchTimeout))
		transport := network.newTransport(NewClient, "")
		expectSuccessAfter(t, transport, 3*network.roundTrip+signaling.SearchTimeout)
		expectSuccessAfter(t, transport, network.roundTrip+signaling.SearchTimeout)
		expectCount(t, "requests to the first front", &first.requestCount, 2)
		expectCount(t, "requests to the second front", &second.requestCount, 0)
		expectCount(t, "connections to the first front", &first.dialCount, 1)
	})
}

func TestLostSYNCostsLessThanItsRetransmissionTimeout(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, _, _ *testFront, _ bool) {
		network.roundTrip = 150 * time.Millisecond
		transport := network.newTransport(NewClient, "")
		var dialCount atomic.Int64
		transport.options.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
			if dialCount.Add(1) == 2 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return network.dial(ctx, protocol, address)
		}
		expectSuccessAfter(t, transport, 3*network.roundTrip)
		transport.ResetConnections()
		expectSuccessAfter(t, transport, 5*network.roundTrip)
	})
}

// A refusal closes the offer only if no other copy of the request can have reached a broker.
func TestOfferStaysOpenAfterACopyWithoutARefusal(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		var shouldFail atomic.Bool
		refuseOffer := func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if shouldFail.Swap(false) {
				writer.WriteHeader(http.StatusBadGateway)
			} else if envelope, err := signaling.ParseEnvelope(body); err == nil {
				_, _ = writer.Write(envelope.MakeRefusal(signaling.Refusal{Reason: signaling.ReasonOverloaded}))
			}
		}
		first.setHandler(refuseOffer)
		second.setHandler(refuseOffer)
		network.directory.BrokerKey = [32]byte{9}
		transport := network.newTransport(NewClient, "")
		client := signaling.NewClient(transport, transport.store)
		// The third refusal in a row sends the next offer to the second front.
		for index, isBrokerLost := range []bool{false, true, false, false} {
			shouldFail.Store(isBrokerLost)
			call := client.NewOfferCall(signaling.Offer{Descriptor: carriertest.NewDescriptor(netip.MustParseAddrPort("192.0.2.1:4000"))})
			if _, err := call.Send(t.Context()); !errors.As(err, new(*signaling.RefusedError)) || call.IsOpen() != isBrokerLost {
				t.Errorf("offer %d returned %v and IsOpen is %t, expected a refusal and %t", index, err, call.IsOpen(), isBrokerLost)
			}
		}
		expectCount(t, "requests to the first front", &first.requestCount, 4)
		expectCount(t, "requests to the second front", &second.requestCount, 1)
	})
}

// writeCounter counts the writes to a connection.
type writeCounter struct {
	net.Conn
	count *atomic.Int64
}

func (c writeCounter) Write(data []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Write(data)
}

func TestOnlyAnUrgentRequestSendsLossProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		network.addFront("first.front.example", "h2").setHandler(delayEcho(signaling.SearchTimeout))
		transport := network.newTransport(NewClient, "")
		var writeCount atomic.Int64
		transport.options.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
			conn, err := network.dial(ctx, protocol, address)
			return writeCounter{conn, &writeCount}, err
		}
		for isUrgent, expectedCount := range map[bool]int64{false: 0, true: lossProbeCount} {
			time.AfterFunc(time.Millisecond, func() { writeCount.Store(0) })
			time.AfterFunc(signaling.SearchTimeout-time.Millisecond, func() { expectCount(t, "writes while the request waits", &writeCount, expectedCount) })
			if err := postNonceWith(t.Context(), transport, signaling.Request{IsUrgent: isUrgent}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestTLSTimeoutGrowsOnRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeDuration = connectTimeout + 4*time.Second // A front allows 15 s.
		network := newTestNetwork(t, time.Now())
		front := network.addFront("first.front.example", "h2")
		transport := network.newTransport(NewClient, "")
		front.resumeTime.Store(time.Now().Add(handshakeDuration).UnixNano())
		if err := postNonce(t.Context(), transport); err == nil {
			t.Fatalf("the first handshake outlasted connectTimeout of %v", connectTimeout)
		}
		front.resumeTime.Store(time.Now().Add(handshakeDuration).UnixNano())
		expectSuccessAfter(t, transport, handshakeDuration)
	})
}

func TestRefusalDoesNotWaitForABlockedFront(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		first.setHandler(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			envelope, _ := signaling.ParseEnvelope(body)
			_, _ = writer.Write(envelope.MakeRefusal(signaling.Refusal{Reason: signaling.ReasonOverloaded}))
		})
		second.dialDelay.Store(int64(time.Minute))
		network.directory.BrokerKey = [32]byte{9}
		transport := network.newTransport(NewClient, "")
		client := signaling.NewClient(transport, transport.store)
		for index := range 10 {
			startTime := time.Now()
			_, err := client.SendOffer(t.Context(), signaling.Offer{Descriptor: carriertest.NewDescriptor(netip.MustParseAddrPort("192.0.2.1:4000"))})
			if elapsed := time.Since(startTime); !errors.As(err, new(*signaling.RefusedError)) || elapsed > connectStagger {
				t.Errorf("offer %d returned %v after %s, expected a refusal within %s", index, err, elapsed, connectStagger)
			}
		}
	})
}

// A handshake that spans the end of an outage is measured as a long round trip.
func TestInflatedRoundTripDoesNotDelayTheNextFront(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, _ *testFront, _ bool) {
		first.dialDelay.Store(int64(time.Minute))
		transport := network.newTransport(NewClient, "")
		transport.roundTrip.recordSample(maxRoundTrip)
		expectSuccessAfter(t, transport, 3*time.Second)
	})
}
