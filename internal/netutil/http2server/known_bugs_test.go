package http2server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestConnectionOutlastsARequestWithALargeCookie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRawPeer(t, true, holdForOneSecond)
		p.writeFields(1, true, appendToPost("cookie", strings.Repeat("a", getTestOptions().MaxHeaderSize+1000))...)
		time.Sleep(2 * time.Second)
		p.openStream(3, true)
		time.Sleep(2 * time.Second)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		knownbug.ExpectFailure(t, "legal-server-settings-fail", func() error {
			if !slices.Contains(p.events, "3 END") {
				return fmt.Errorf("the events are %q, expected the response to stream 3", p.events)
			}
			return nil
		})
	})
}
