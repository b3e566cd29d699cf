package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestClientBacksOffFromFrontsThatFailAtOnce(t *testing.T) {
	fulltier.Require(t)
	const frontCount, durationSeconds = 5, 20
	const maxAttemptCount = frontCount * durationSeconds / 2
	for _, attemptName := range []string{"requests", "dials"} {
		t.Run(attemptName, func(t *testing.T) {
			link := clienttest.Start(t, 1).GetLink()
			ctx, cancel := context.WithTimeout(t.Context(), durationSeconds*time.Second)
			defer cancel()
			var attemptCount atomic.Int32
			countAttempt := func() {
				if attemptCount.Add(1) > maxAttemptCount {
					cancel()
				}
			}
			bootstrap := *link.Bootstrap
			bootstrap.Fronts, link.Bootstrap = nil, &bootstrap
			for range frontCount {
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path == signaling.ClientPath && attemptName == "requests" {
						countAttempt()
					}
					http.NotFound(writer, request)
				}))
				server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
					if state == http.StateNew && attemptName == "dials" {
						countAttempt()
						_ = conn.(*net.TCPConn).SetLinger(0) // Close then sends a reset.
						_ = conn.Close()
					}
				}
				server.Start()
				defer server.Close()
				bootstrap.Fronts = append(bootstrap.Fronts, directory.Front{URL: server.URL})
			}
			client, err := New(Config{Link: link.String(), AllowPrivateCandidates: true})
			require.NoError(t, err)
			defer client.Close()
			startTime := time.Now()
			if _, err := client.DialContext(ctx, "tcp", "127.0.0.1:9"); ctx.Err() == nil || attemptCount.Load() == 0 {
				t.Fatalf("the dial ended with %v after %d %s, expected it to try the fronts until its context ends", err, attemptCount.Load(), attemptName)
			}
			knownbug.ExpectFailure(t, "failing-fronts-get-too-many-requests", func() error {
				if count := attemptCount.Load(); count > maxAttemptCount {
					return fmt.Errorf("%d %s in %v, expected at most %d in %d s", count, attemptName, time.Since(startTime), maxAttemptCount, durationSeconds)
				}
				return nil
			})
		})
	}
}
