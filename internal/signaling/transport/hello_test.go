package transport

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/statefile"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func hasMLKEM(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768)
}

func hasGREASE(hello *tls.ClientHelloInfo) bool { return hello.CipherSuites[0]&0x0f0f == 0x0a0a }

// setFilter makes the front close a connection, after delay, if isDropped accepts its hello.
func (f *testFront) setFilter(delay time.Duration, isDropped func(*tls.ClientHelloInfo) bool) {
	f.filterHello.Store(new(func(hello *tls.ClientHelloInfo) bool {
		if isDropped(hello) {
			time.Sleep(delay)
		}
		return isDropped(hello)
	}))
}

// countFailedPosts repeats a request until it succeeds, and returns the User-Agent with which it did.
func countFailedPosts(t *testing.T, transport *Transport, front *testFront) (failureCount int, agent string) {
	t.Helper()
	front.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if agent = request.UserAgent(); strings.Contains(agent, "Chrome") != (request.Header.Get("Sec-Ch-Ua") != "") {
			t.Errorf("the headers are of two browsers: %v", request.Header)
		}
		echoBody(writer, request)
	})
	for ; postNonce(t.Context(), transport) != nil; failureCount++ {
		if failureCount == 10 {
			t.Fatal("no request succeeded")
		}
	}
	return failureCount, agent
}

func expectBrowser(t *testing.T, transport *Transport, front *testFront, expectedFailureCount int, expectedAgent string) {
	t.Helper()
	if failureCount, agent := countFailedPosts(t, transport, front); failureCount != expectedFailureCount || agent != expectedAgent {
		t.Fatalf("%q succeeded after %d failures, expected %q after %d", agent, failureCount, expectedAgent, expectedFailureCount)
	}
}

func TestFilteredHelloIsReplacedByAnotherBrowsers(t *testing.T) {
	for name, test := range map[string]struct {
		delay                time.Duration
		isDropped            func(*tls.ClientHelloInfo) bool
		expectedFailureCount int
		expectedAgent        string
	}{
		"ML-KEM is dropped": {time.Minute, hasMLKEM, 1, safariUserAgent},
		"ML-KEM is reset":   {0, hasMLKEM, 1, safariUserAgent},
		"GREASE is dropped": {time.Minute, hasGREASE, 2, firefoxUserAgent},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(t, time.Now())
				front := network.addFront("a.front.example", "h2")
				front.setFilter(test.delay, test.isDropped)
				expectBrowser(t, network.newTransport(NewClient, ""), front, test.expectedFailureCount, test.expectedAgent)
				expectCount(t, "dials", &front.dialCount, int64(test.expectedFailureCount)+1)
			})
		})
	}
}

func TestWorkingHelloIsKeptForOneDayOnOneNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, stateDirectory := newTestNetwork(t, time.Now()), t.TempDir()
		front := network.addFront("a.front.example", "h2")
		front.setFilter(0, hasMLKEM)
		transport := network.newTransport(NewClient, stateDirectory)
		expectBrowser(t, transport, front, 1, safariUserAgent)
		transport.ResetConnections()
		expectBrowser(t, transport, front, 0, safariUserAgent)
		require.NoError(t, os.Chtimes(filepath.Join(stateDirectory, statefile.LastHelloName), time.Now(), time.Now()))
		expectBrowser(t, network.newTransport(NewClient, stateDirectory), front, 0, safariUserAgent)

		time.Sleep(helloLifetime)
		expectBrowser(t, transport, front, 1, safariUserAgent)
		front.filterHello.Store(nil)
		transport.HandleNetworkChange()
		expectBrowser(t, transport, front, 0, userAgent)
		expectBrowser(t, network.newTransport(NewClient, stateDirectory), front, 0, userAgent)
	})
}

func TestBlockedNameAndOverloadedFrontKeepChromiumsHello(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		blocked, overloaded := network.addFront("a.front.example", "h2"), network.addFront("b.front.example", "h2")
		blocked.setFilter(0, func(*tls.ClientHelloInfo) bool { return true })
		overloaded.isRefusing.Store(true)
		transport := network.newTransport(NewClient, "")
		if postNonce(t.Context(), transport) == nil {
			t.Fatal("a request succeeded without a front")
		}
		overloaded.isRefusing.Store(false)
		time.Sleep(maxHandshakeBackoff)
		expectBrowser(t, transport, overloaded, 0, userAgent)
	})
}
