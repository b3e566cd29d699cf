package proxy

import (
	"context"
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// startAfterIdleReset returns a connection whose first response has been read. The origin's reset arrived with that response.
func startAfterIdleReset(t *testing.T, request string) *httpConnection {
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(syscall.ECONNRESET)
	first := &scriptedStream{ctx: ctx, Writer: io.Discard, read: io.MultiReader(strings.NewReader(emptyResponse), iotest.ErrReader(syscall.ECONNRESET)).Read}
	c := startScriptedConnection(t, request, first, func(context.Context, string) (Stream, error) {
		return &scriptedStream{ctx: t.Context(), Writer: io.Discard, read: strings.NewReader(emptyResponse).Read}, nil
	})
	_, err := c.Read(make([]byte, maxHeadSize))
	require.NoError(t, err)
	synctest.Wait()
	return c
}

func TestRequestAfterAnIdleOriginsResetIsForwarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startAfterIdleReset(t, plainRequest)
		_, err := io.WriteString(c, "POST http://second/ HTTP/1.1\r\n\r\n")
		require.NoError(t, errors.Join(err, c.CloseWrite()))
		received, err := io.ReadAll(c)
		synctest.Wait()
		if err := errors.Join(err, context.Cause(c.Context())); err != nil || string(received) != emptyResponse {
			t.Fatalf("received %q, error %v, expected a second response", received, err)
		}
	})
}

func TestIdleOriginsResetIsForwardedIfNoRequestFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startAfterIdleReset(t, plainRequest)
		_, err := io.ReadAll(c)
		synctest.Wait()
		if cause := context.Cause(c.Context()); !errors.Is(err, syscall.ECONNRESET) || !errors.Is(cause, syscall.ECONNRESET) {
			t.Fatalf("Read returned %v and Context reported %v, expected ECONNRESET", err, cause)
		}
	})
}

func TestResetAfterAnEarlyResponseIsForwardedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startAfterIdleReset(t, "PUT http://h/ HTTP/1.1\r\nContent-Length: 4\r\n\r\n")
		if cause := context.Cause(c.Context()); !errors.Is(cause, syscall.ECONNRESET) {
			t.Fatalf("Context reported %v, expected ECONNRESET", cause)
		}
	})
}
