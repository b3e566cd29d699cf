package transport

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// Like an edge of Akamai, the front sends one certificate whatever the server name, and routes by Host.
func TestServerNameCanDifferFromTheVerifiedName(t *testing.T) {
	for serverName, expectedName := range map[string]string{directory.NoServerName: "", "shop.example": "shop.example"} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, time.Now())
			edge := network.addFront("edge.front.example", "h2")
			network.directory.Fronts[0].ServerName = serverName
			expectSuccessAfter(t, network.newTransport(NewClient, ""), 0)
			if actual := edge.lastHello.Load().ServerName; actual != expectedName {
				t.Errorf("with ServerName %q the hello has %q, expected %q", serverName, actual, expectedName)
			}
		})
	}
}

func TestCertificateForOnlyTheServerNameIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		network.addFront("edge.other.example", "h2")
		network.directory.Fronts[0].ServerName = "shop.front.example"
		if err := postNonce(t.Context(), network.newTransport(NewClient, "")); err == nil || !strings.Contains(err.Error(), "another name") {
			t.Errorf("Post returned %v, expected an error about the certificate's name", err)
		}
	})
}

// pingCounter counts the TLS records that have the size of a PING frame.
type pingCounter struct {
	net.Conn
	count *atomic.Int64
}

func (c pingCounter) Write(data []byte) (int, error) {
	const recordHeaderSize, pingFrameSize, typeAndTagSize = 5, 17, 17
	if len(data) == recordHeaderSize+pingFrameSize+typeAndTagSize {
		c.count.Add(1)
	}
	return c.Conn.Write(data)
}

func countPings(network *testNetwork, transport *Transport) *atomic.Int64 {
	count := new(atomic.Int64)
	transport.options.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
		conn, err := network.dial(ctx, protocol, address)
		return pingCounter{conn, count}, err
	}
	return count
}

func TestResumesSendFewPingsToACDN(t *testing.T) {
	const resumeCount, replyDelay = 20, time.Second
	for isBehindCDN, expectedCount := range map[bool]int64{false: resumeCount*(1+lossProbeCount) - 1, true: 2} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, time.Now())
			network.addFront("edge.front.example", "h2").setHandler(delayEcho(replyDelay))
			network.directory.Fronts[0].IsBehindCDN = isBehindCDN
			transport := network.newTransport(NewClient, "")
			pingCount := countPings(network, transport)
			for range resumeCount {
				require.NoError(t, postNonceWith(t.Context(), transport, signaling.Request{IsUrgent: true}))
			}
			expectCount(t, "PINGs", pingCount, expectedCount)
		})
	}
}

func TestOriginErrorOfACDNIsRepeatedAtTheSameFront(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		first.setHandler(func(writer http.ResponseWriter, _ *http.Request) {
			first.setHandler(echoBody)
			writer.WriteHeader(statusOriginError)
		})
		expectSuccessAfter(t, network.newTransport(NewClient, ""), 0)
		expectCount(t, "requests to the second front", &second.requestCount, 0)
	})
}

func TestBotChallengeIsNamed(t *testing.T) {
	for name, status := range map[string]int{"cf-mitigated": http.StatusForbidden, "x-amzn-waf-action": http.StatusAccepted} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, time.Now())
			network.addFront("edge.front.example", "h2").setHandler(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set(name, "challenge")
				writer.WriteHeader(status)
			})
			if err := postNonce(t.Context(), network.newTransport(NewClient, "")); err == nil || !strings.Contains(err.Error(), "bot protection") {
				t.Errorf("with %s, Post returned %v, expected an error about bot protection", name, err)
			}
		})
	}
}

func TestConsecutivePollsSendOnePingEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollCount = 5
		network := newTestNetwork(t, time.Now())
		network.addFront("first.front.example", "h2").setHandler(delayEcho(signaling.MaxPollHold))
		transport := network.newTransport(NewRelay, "")
		pingCount := countPings(network, transport)
		for range pollCount {
			_, err := transport.Post(t.Context(), signaling.Request{Path: signaling.RelayPath, Body: []byte(sealedReplyPrefix + strings.Repeat("a", 100)), Validate: func([]byte) error { return nil }})
			require.NoError(t, err)
		}
		expectCount(t, "PINGs", pingCount, pollCount)
	})
}
