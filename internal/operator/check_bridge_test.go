package operator

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
)

func TestBridgeCheckPassesOnlyIfAMatchTokenIsConfirmed(t *testing.T) {
	t.Parallel()
	currentSecret, revokedSecret := [32]byte{1}, [32]byte{2}
	for name, test := range map[string]struct {
		secret          [32]byte
		sendsSignals    bool
		expectedVerdict string
	}{
		"current":                {currentSecret, true, "ok"},
		"revoked":                {revokedSecret, true, verdictFailed},
		"current without a pong": {currentSecret, false, verdictFailed},
		"revoked without a pong": {revokedSecret, false, verdictFailed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				conn, err := ws.Accept(writer, request)
				if err != nil {
					return
				}
				defer conn.Close()
				encodedToken, _ := conn.ReadToken()
				_, err = token.NewKeys(test.secret).VerifyMatchToken(encodedToken, time.Now())
				if err != nil && test.sendsSignals {
					carrier.WriteHopSignal(conn, carrier.SignalEnd)
				}
				for err == nil {
					if _, err = conn.ReadDatagrams(); test.sendsSignals {
						carrier.WriteHopSignal(conn, carrier.SignalPong)
					}
				}
			}))
			defer server.Close()
			c := &checker{secrets: cluster.Secrets{BridgeSecret: currentSecret}}
			_, err := c.checkBridge(t.Context(), directory.Endpoint{URL: strings.Replace(server.URL, "http", "ws", 1)})
			if getVerdict(err) != test.expectedVerdict {
				t.Errorf("error %v, expected the verdict %s", err, test.expectedVerdict)
			}
		})
	}
}

func TestCheckFailsOnADenyFileThatCannotBeLoaded(t *testing.T) {
	c := &checker{deployment: serveMetrics(t, map[string]string{
		"bridge-1": "pathfrost_bridge_deny_list_invalid 0\n",
		"bridge-2": "pathfrost_bridge_deny_list_invalid 1\n",
	})}
	verdicts := map[string]string{}
	for _, listed := range c.listChecks() {
		if listed.name == "deny list" {
			_, err := listed.run(t.Context())
			verdicts[listed.subject] = getVerdict(err)
		}
	}
	if verdicts["bridge-1"] != "ok" || verdicts["bridge-2"] != verdictFailed {
		t.Errorf("the verdicts are %v, expected a failure of only bridge-2", verdicts)
	}
}

func TestCheckRefusesWindowShrinkingOutsideATrial(t *testing.T) {
	for _, test := range []struct {
		value    model.SampleValue
		isTrial  bool
		expected string
	}{{1, false, getVerdict(nil)}, {0, false, verdictFailed}, {0, true, getVerdict(warning(""))}} {
		own := samples{{Metric: model.Metric{model.MetricNameLabel: "pathfrost_bridge_lacks_window_shrinking"}, Value: test.value}}
		if verdict := getVerdict(checkWindowShrinking(own, test.isTrial)); verdict != test.expected {
			t.Errorf("%+v: the verdict is %s", test, verdict)
		}
	}
}
