package doctor

import (
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func TestReportNamesFailedStageAndNoAddress(t *testing.T) {
	fulltier.Require(t)
	cluster := clienttest.Start(t, 1)
	checkReport := func(expectedError string, expectedLines ...string) {
		t.Helper()
		var output strings.Builder
		err := Run(t.Context(), Config{Link: cluster.GetLink().String(), AllowPrivateCandidates: true}, &output)
		report := strings.Join(strings.Fields(output.String()), " ")
		if (err == nil) != (expectedError == "") || (err != nil && !strings.Contains(err.Error(), expectedError)) {
			t.Fatalf("Run returned %v, expected %q:\n%s", err, expectedError, &output)
		}
		for _, expected := range expectedLines {
			if !strings.Contains(report, expected) {
				t.Errorf("report lacks %q:\n%s", expected, &output)
			}
		}
		if strings.Contains(report, "127.0.0") || strings.Contains(report, "://") {
			t.Errorf("report holds an address:\n%s", &output)
		}
	}
	checkReport("broker", "ok front 1 of 1", "ok STUN", "FAILED broker no volunteer relay", "What to try")
	cluster.StartRelays(1)
	checkReport("", "ok broker", "ok hole punching", "ok bridge")
	cluster.Stop("broker-1")
	checkReport("broker", "FAILED front 1 of 1 listed address: HTTP status failed: status 502", "no broker behind it")
	cluster.Stop("front-1")
	cluster.Stop("probe-1")
	checkReport("front", "FAILED front 1 of 1 listed address: TCP connection failed", "FAILED STUN", "fresh link")
}
