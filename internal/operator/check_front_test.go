package operator

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func TestClientRouteChecksTolerateABriefStallOfABroker(t *testing.T) {
	c := &checker{deployment: generateDeployment(t, func(*deployment.Spec) {}), transport: &http.Transport{DisableKeepAlives: true}}
	var remainingFailures atomic.Int64
	front := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		loopback := netip.MustParseAddr("127.0.0.1")
		reply, err := frontcheck.Answer(request.Context(), c.secrets.BrokerSecret, body, signaling.MaxPollHold,
			frontcheck.Observation{Node: "broker-1", Peer: loopback, Client: loopback, IsPeerTrusted: true})
		if err != nil || remainingFailures.Add(-1) >= 0 {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		_, _ = writer.Write(reply)
	}))
	defer front.Close()
	clients, relays := route{front.URL + signaling.ClientPath, "front"}, route{front.URL + signaling.RelayPath, "front"}
	for failureCount, expected := range [][3]string{
		{"ok", "ok", "ok"}, {"warn", "ok", verdictFailed}, {"warn", "ok", verdictFailed}, {verdictFailed, verdictFailed, verdictFailed},
	} {
		var actual [3]string
		for index, run := range []func() (string, error){
			func() (string, error) { return c.checkRoute(t.Context(), clients) },
			func() (string, error) { return c.checkRepeatedOffers(t.Context(), clients) },
			func() (string, error) { return c.checkRoute(t.Context(), relays) },
		} {
			remainingFailures.Store(int64(failureCount))
			_, err := run()
			actual[index] = getVerdict(err)
		}
		if actual != expected {
			t.Errorf("after %d responses with status 502 the verdicts are %v, expected %v", failureCount, actual, expected)
		}
	}
}

func TestInvalidFileOfAFrontFailsItsRouteAndNotItsLongPoll(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	c := &checker{deployment: generateDeployment(t, func(*deployment.Spec) {}), transport: &http.Transport{DisableKeepAlives: true}}
	front := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		loopback := netip.MustParseAddr("127.0.0.1")
		reply, _ := frontcheck.Answer(request.Context(), c.secrets.BrokerSecret, body, signaling.MaxPollHold,
			frontcheck.Observation{Node: "broker-1", Peer: loopback, Client: loopback, IsPeerTrusted: true})
		writer.Header().Set(frontcheck.InvalidFileHeader, "origin_secret_file")
		_, _ = writer.Write(reply)
	}))
	defer front.Close()
	relays := route{front.URL + signaling.RelayPath, "front"}
	if _, err := c.checkRoute(t.Context(), relays); err == nil || !strings.Contains(err.Error(), "origin_secret_file") || !strings.Contains(err.Error(), front.URL) {
		t.Errorf("checkRoute returned %v, expected an error that names origin_secret_file and %s", err, front.URL)
	}
	if _, err := c.checkLongPoll(t.Context(), relays); err != nil {
		t.Errorf("checkLongPoll returned %v, expected no error", err)
	}
}
