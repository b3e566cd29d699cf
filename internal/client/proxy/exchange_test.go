package proxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// capturedRequest is body text that equals a request to the proxy.
const capturedRequest = "GET http://other/ HTTP/1.1\r\nHost: other\r\n\r\n"

// earlySuccesses are complete responses that do not end the origin's connection.
var earlySuccesses = map[string]string{
	"empty":      "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n",
	"no content": "HTTP/1.1 204 No Content\r\n\r\n",
	"length":     "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok",
	"chunked":    "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n",
	"continued":  "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n",
	"redirect":   "HTTP/1.1 303 See Other\r\nContent-Length: 2\r\n\r\nok",
	"HTTP/1.0":   "HTTP/1.0 200 OK\r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\nok",
}

// earlyUpload is a PUT whose origin has sent a response before the body.
type earlyUpload struct {
	*httpConnection
	// responses yields the final response when the application has all of it.
	responses chan *http.Response
	// failures yields the error that prevents that.
	failures   chan error
	failStream context.CancelFunc
	writeDelay time.Duration

	// mutex guards originInput.
	mutex       sync.Mutex
	originInput strings.Builder
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// startEarlyUpload has no dial function, so a request for another host panics.
func startEarlyUpload(t *testing.T, fields string, bodySize int, response string) *earlyUpload {
	ctx, cancel := context.WithCancel(t.Context())
	upload := &earlyUpload{responses: make(chan *http.Response, 1), failures: make(chan error, 1), failStream: cancel}
	stream := newBufferedStream(t).scriptedStream
	stream.ctx, stream.read = ctx, io.MultiReader(strings.NewReader(response), &scriptedStream{read: stream.read}).Read
	stream.Writer = writerFunc(func(data []byte) (int, error) {
		upload.mutex.Lock()
		delay := upload.writeDelay
		upload.originInput.Write(data)
		upload.mutex.Unlock()
		time.Sleep(delay)
		return len(data), nil
	})
	head := fmt.Sprintf("PUT http://h/ HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n", fields, bodySize)
	upload.httpConnection = startScriptedConnection(t, head, drainedStream{&stream}, nil)
	go func() {
		for reader := bufio.NewReader(upload); ; {
			response, err := http.ReadResponse(reader, nil)
			if err == nil {
				_, err = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
			if err != nil {
				upload.failures <- err
				return
			} else if response.StatusCode >= http.StatusOK {
				upload.responses <- response
				return
			}
		}
	}()
	synctest.Wait()
	return upload
}

// drainedStream has no unacknowledged bytes.
type drainedStream struct{ *scriptedStream }

func (drainedStream) Drain(context.Context) error { return nil }

func (u *earlyUpload) sendText(t *testing.T, text string) {
	t.Helper()
	_, err := io.WriteString(u, text)
	require.NoError(t, err)
	synctest.Wait()
}

func (u *earlyUpload) requireOriginBody(t *testing.T, expected string) {
	t.Helper()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if _, body, _ := strings.Cut(u.originInput.String(), "\r\n\r\n"); body != expected {
		t.Errorf("the origin received the body %q, expected %q", body, expected)
	}
}

func (u *earlyUpload) requireResponseCount(t *testing.T, expected int) {
	t.Helper()
	if synctest.Wait(); len(u.responses) != expected {
		t.Fatalf("the application has %d complete responses, expected %d", len(u.responses), expected)
	}
}

func runWithEarlySuccesses(t *testing.T, test func(t *testing.T, response string)) {
	for name, response := range earlySuccesses {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, response) }) })
	}
}

func (u *earlyUpload) requireFailure(t *testing.T, expected error) {
	t.Helper()
	select {
	case <-u.responses:
		t.Fatal("the application has a complete response to a cut upload")
	case err := <-u.failures:
		if !errors.Is(err, expected) {
			t.Fatalf("the response ended in %v, expected %v", err, expected)
		}
	}
}

// Applications drop their upload, and report success, once they have a complete response that closes the connection.
func TestEarlySuccessEndsAfterASlowUpload(t *testing.T) {
	for fields, pause := range map[string]time.Duration{
		"":                                 uploadStallTimeout - 1,
		"Connection: close\r\n":            uploadStallTimeout - 1,
		"Expect: 100-continue\r\n":         uploadStallTimeout - 1,
		"User-Agent: curl/8.5.0\r\n":       time.Hour,
		"Proxy-Connection: Keep-Alive\r\n": time.Hour,
	} {
		runWithEarlySuccesses(t, func(t *testing.T, response string) {
			if pause == time.Hour && response == earlySuccesses["redirect"] {
				return // TestApplicationThatStopsAtARedirectGetsItAtOnce has that case.
			}
			upload := startEarlyUpload(t, fields, 3*len(capturedRequest), response)
			for range 3 {
				time.Sleep(pause)
				upload.requireResponseCount(t, 0)
				upload.sendText(t, capturedRequest)
			}
			upload.requireResponseCount(t, 1)
			upload.requireOriginBody(t, strings.Repeat(capturedRequest, 3))
			if (<-upload.responses).Close {
				t.Error("the proxy added a close")
			}
		})
	}
}

// A complete response would let the application abandon its body, and send another host's request in its place.
func TestEarlySuccessFailsWhenTheUploadStalls(t *testing.T) {
	for _, writeDelay := range []time.Duration{0, 2 * uploadStallTimeout} {
		runWithEarlySuccesses(t, func(t *testing.T, response string) {
			upload := startEarlyUpload(t, "", 2, response)
			upload.writeDelay = writeDelay
			upload.sendText(t, "x")
			upload.requireFailure(t, errUploadStalled)
			time.Sleep(writeDelay)
		})
	}
}

func TestEarlySuccessFailsWhenTheStreamFails(t *testing.T) {
	runWithEarlySuccesses(t, func(t *testing.T, response string) {
		upload := startEarlyUpload(t, "", 1, response)
		upload.failStream()
		upload.requireFailure(t, errUploadFailed)
	})
}

func TestEarlySuccessFailsAtAFINInsideTheBody(t *testing.T) {
	runWithEarlySuccesses(t, func(t *testing.T, response string) {
		upload := startEarlyUpload(t, "", 1, response)
		_ = upload.CloseWrite()
		upload.requireFailure(t, errUploadFailed)
	})
}

func TestRequestAfterAnEarlySuccessWithoutCloseIsForwarded(t *testing.T) {
	runWithEarlySuccesses(t, func(t *testing.T, response string) {
		upload := startEarlyUpload(t, "Connection: close\r\n", 1, response)
		next := newBufferedStream(t)
		upload.dial = func(context.Context, string) (Stream, error) { return next, nil }
		upload.sendText(t, "x"+plainRequest)
		time.Sleep(time.Second)
		upload.requireOriginBody(t, "x")
		require.NoError(t, next.Drain(t.Context()))
		if !strings.HasPrefix(next.delivered, "GET / ") {
			t.Errorf("a new stream received %q, expected the next request", next.delivered)
		}
	})
}

// nginx discards the body of a redirected request for only 30 s, so a withheld redirect would end in a reset.
func TestApplicationThatStopsAtARedirectGetsItAtOnce(t *testing.T) {
	for _, fields := range []string{
		"User-Agent: curl/8.5.0\r\n", "User-Agent: Go-http-client/1.1\r\n", "Proxy-Connection: Keep-Alive\r\nExpect: 100-continue\r\n",
	} {
		for _, response := range []string{"HTTP/1.1 302 Found\r\nContent-Length: 0\r\n\r\n", earlySuccesses["redirect"]} {
			synctest.Test(t, func(t *testing.T) {
				upload := startEarlyUpload(t, fields, 1, continueResponse+response)
				if upload.requireResponseCount(t, 1); !(<-upload.responses).Close {
					t.Error("the response lets the application reuse a connection whose body is incomplete")
				}
			})
		}
		synctest.Test(t, func(t *testing.T) {
			startEarlyUpload(t, fields, 1, earlySuccesses["length"]).requireResponseCount(t, 0)
		})
	}
}

// wget and the proxy agent of Node.js spell Proxy-Connection as libcurl does, but finish a redirected upload.
func TestRedirectWaitsForAnApplicationThatOnlyResemblesLibcurl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upload := startEarlyUpload(t, "Proxy-Connection: Keep-Alive\r\nConnection: keep-alive\r\n", 1, earlySuccesses["redirect"])
		upload.requireResponseCount(t, 0)
		upload.sendText(t, "x")
		upload.requireResponseCount(t, 1)
	})
}

// A write that the stream blocks is progress when it ends, however slow the stream is.
func TestEarlySuccessEndsAfterBlockedWrites(t *testing.T) {
	runWithEarlySuccesses(t, func(t *testing.T, response string) {
		const body = "xyz"
		upload := startEarlyUpload(t, "", len(body), response)
		upload.writeDelay = uploadStallTimeout - time.Second
		for _, character := range body {
			upload.sendText(t, string(character))
			upload.requireResponseCount(t, 0)
			time.Sleep(upload.writeDelay)
		}
		upload.requireResponseCount(t, 1)
		upload.requireOriginBody(t, body)
	})
}

func TestApplicationThatAwaitsAnEarlySuccessGetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upload := startEarlyUpload(t, "", 1+len(capturedRequest), earlySuccesses["length"])
		upload.sendText(t, "x")
		knownbug.ExpectFailure(t, "http-application-awaits-early-response", func() error {
			select {
			case response := <-upload.responses:
				if !response.Close {
					t.Error("the response lets the application reuse a connection whose body is incomplete")
				}
				upload.sendText(t, capturedRequest+"POST http://other/ HTTP/1.1\r\nCookie: secret\r\n\r\n")
				upload.requireOriginBody(t, "x"+capturedRequest)
				return nil
			case err := <-upload.failures:
				return err
			}
		})
	})
}

func TestEarlyRefusalOrCloseIsNotDelayed(t *testing.T) {
	for _, response := range []string{
		"HTTP/1.1 413 Too Large\r\nContent-Length: 2\r\n\r\nno",
		"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
	} {
		synctest.Test(t, func(t *testing.T) { startEarlyUpload(t, "", 1, response).requireResponseCount(t, 1) })
	}
}

func TestFullDuplexRequestIsNotDelayed(t *testing.T) {
	const chunk, lastChunk = "4\r\nping\r\n", "0\r\n\r\n"
	for framing, parts := range map[string][]string{"Transfer-Encoding: chunked": {chunk, chunk, lastChunk}, "Content-Length: 8": {"ping", "ping"}} {
		synctest.Test(t, func(t *testing.T) {
			responseReader, origin := io.Pipe()
			defer origin.Close()
			start := time.Now()
			stream := &scriptedStream{ctx: t.Context(), Writer: io.Discard, read: responseReader.Read}
			c := startScriptedConnection(t, "PUT http://h/ HTTP/1.1\r\n"+framing+"\r\n\r\n", stream, nil)
			echoPart := func(sent, expected string) {
				go func() { _, _ = io.WriteString(origin, sent) }()
				received := make([]byte, len(expected))
				if _, err := io.ReadFull(c, received); err != nil || string(received) != expected {
					t.Fatalf("received %q, error %v, expected %q", received, err, expected)
				}
			}
			head := "HTTP/1.1 200 OK\r\n" + framing + "\r\n"
			echoPart(head+"\r\n", head+"\r\n")
			for _, part := range parts {
				_, err := io.WriteString(c, part)
				require.NoError(t, err)
				echoPart(part, part)
			}
			if delay := time.Since(start); delay != 0 {
				t.Errorf("%s: the exchange took %v, expected no delay", framing, delay)
			}
		})
	}
}
