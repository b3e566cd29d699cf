package transport

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestClientRefusesACertificateThatExpiredYearsAgo(t *testing.T) {
	for name, test := range map[string]struct {
		// The years are relative to the client's clock. The certificate is valid for 90 days.
		certificateYear, directoryYear int
		isAccepted                     bool
	}{
		"expired":                           {-10, 0, false},
		"expired, client's clock is behind": {10, 20, false},
		"client's clock is ahead":           {-10, -10, true},
		"client's clock is behind":          {10, 9, true},
		"operator's clock is ahead":         {0, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(t, time.Now().AddDate(test.certificateYear, 0, 0))
				network.directory.IssueDate = time.Now().AddDate(test.directoryYear, 0, 0)
				network.addFront("a.front.example", "h2")
				err := postNonce(t.Context(), network.newTransport(NewClient, ""))
				if (err == nil) != test.isAccepted || err != nil && !strings.Contains(err.Error(), "certificate expired") {
					t.Errorf("error is %v, expected acceptance to be %v", err, test.isAccepted)
				}
			})
		})
	}
}
