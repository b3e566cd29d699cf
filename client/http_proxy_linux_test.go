package client_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

const (
	// An upload pauses after its first piece, which is when a fault occurs.
	uploadPieceSize, uploadPieceCount = 1000, 400
	uploadSize                        = uploadPieceSize * uploadPieceCount
	// uploadPause lets an early response reach the application. After a fault every piece is followed by one.
	uploadPause = 200 * time.Millisecond
	// refusedPauseCount bounds the pauses of an upload that the origin has refused.
	refusedPauseCount = 50
	// exchangeTimeout fails a case that hangs.
	exchangeTimeout = time.Minute

	violationFalseSuccess = "the application reports success for a cut upload"

	continueHead    = "HTTP/1.1 100 Continue\r\n\r\n"
	refusalResponse = "HTTP/1.1 413 Too Large\r\nContent-Length: 2\r\n\r\nno"
	textResponse    = "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\nok"
)

// originBehavior is what an origin sends after a request's head, and after its body.
type originBehavior struct {
	name, early, late string
}

var uploadOrigins = []originBehavior{
	{"late response", continueHead, textResponse},
	{"early empty 204", "HTTP/1.1 204 No Content\r\n\r\n", ""},
	{"early 202", textResponse, ""},
	{"early chunked 200", continueHead + "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n", ""},
	{"streamed 202", strings.TrimSuffix(textResponse, "ok"), "ok"},
	{"early 302", continueHead + "HTTP/1.1 302 Found\r\nLocation: /\r\nContent-Length: 2\r\n\r\nok", ""},
	{"early 303", "HTTP/1.1 303 See Other\r\nLocation: /\r\nContent-Length: 2\r\n\r\nok", ""},
	{"early 413", refusalResponse, ""},
}

type httpFault string

const (
	faultNone        httpFault = "no fault"
	faultOriginReset httpFault = "origin resets"
	faultOriginClose httpFault = "origin closes"
	// faultStreamReset ends the proxy's stream, as a bridge's crash does. Over direct TCP it is faultOriginReset.
	faultStreamReset httpFault = "stream resets"
)

type httpCase struct {
	applicationName string
	application     httpApplication
	origin          originBehavior
	fault           httpFault
	// hasShortBody selects shortBody. The previous request is for the same origin if reusesOrigin is set.
	hasShortBody, reusesOrigin bool
	isChunked, expectsContinue bool
}

// httpOutcome is what the application reports, and what its origin got.
type httpOutcome struct {
	status         int
	err            error
	isBodyComplete bool
	executionCount int
	hasOtherCookie bool
}

func (o httpOutcome) isSuccess() bool { return o.err == nil && o.status < http.StatusBadRequest }

// listHTTPCases combines every application, framing, origin and fault.
func listHTTPCases() (cases []httpCase) {
	applications := map[string]httpApplication{
		"curl": sendWithCurl, "Node.js": sendWithNode, "Go": sendWithGo,
		"blocking": newBlockingApplication(uploadSize), "abandoning": newBlockingApplication(uploadPieceSize),
	}
	for name, application := range applications {
		for _, fault := range []httpFault{faultNone, faultOriginReset, faultOriginClose, faultStreamReset} {
			for _, origin := range uploadOrigins {
				for variant := range 4 {
					cases = append(cases, httpCase{name, application, origin, fault, false, false, variant&1 != 0, variant&2 != 0})
				}
			}
			for _, origin := range []originBehavior{{"no byte", "", textResponse}, {"cut head", textResponse[:20], textResponse[20:]}} {
				for _, reusesOrigin := range []bool{false, true} {
					if name == "curl" || name == "Go" {
						cases = append(cases, httpCase{name, application, origin, fault, true, reusesOrigin, false, false})
					}
				}
			}
		}
	}
	return cases
}

// Through the HTTP proxy an application gets the outcome that it gets over direct TCP, or an error. Without
// a fault, an upload that succeeds directly also succeeds through the proxy.
func TestHTTPOutcomeIsThatOfDirectTCPOrAnError(t *testing.T) {
	fulltier.Require(t)
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(2)
	c := startClient(t, cluster, client.Config{})
	c.dialEcho()
	otherHost := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer otherHost.Close()
	var group errgroup.Group
	group.SetLimit(64)
	for _, current := range listHTTPCases() {
		group.Go(func() error {
			direct, proxied := current.runExchange(t, nil, otherHost.URL), current.runExchange(t, c, otherHost.URL)
			violation := current.findViolation(direct, proxied)
			if violation == violationFalseSuccess && current.fault != faultNone {
				// An application that drops its upload by itself, as curl does at a redirect, may do so before it sees the fault.
				faultless := current
				faultless.fault = faultNone
				violation = current.findViolation(faultless.runExchange(t, nil, otherHost.URL), proxied)
			}
			if violation != "" {
				t.Errorf("%v: %s\ndirect:  %+v\nproxied: %+v", current, violation, direct, proxied)
			}
			return nil
		})
	}
	_ = group.Wait()
}

func (c httpCase) String() string {
	return fmt.Sprintf("%s, %s, %s, reusesOrigin %v, isChunked %v, expectsContinue %v",
		c.applicationName, c.origin.name, c.fault, c.reusesOrigin, c.isChunked, c.expectsContinue)
}

func (c httpCase) findViolation(direct, proxied httpOutcome) string {
	// Go drops its upload 50 ms after an empty response, so the scheduler decides both outcomes.
	isRace := c.applicationName == "Go" && c.isChunked && c.origin.name == "early empty 204"
	switch {
	case direct.executionCount == 0 || proxied.executionCount == 0:
		return "the origin got no request"
	case proxied.hasOtherCookie:
		return "the origin got another host's request"
	case proxied.executionCount > direct.executionCount:
		return "the request was repeated"
	case isRace:
		return ""
	case c.fault == faultNone && direct.isSuccess() && direct.isBodyComplete && proxied != direct:
		return "the exchange failed without a fault"
	case proxied.isSuccess() && !proxied.isBodyComplete && (!direct.isSuccess() || direct.isBodyComplete):
		return violationFalseSuccess
	case proxied.isSuccess() && direct.isSuccess() && proxied.status != direct.status:
		return "the status differs"
	case proxied.err == nil && proxied.status == http.StatusBadGateway && direct.err != nil:
		return "only the status reports the failure"
	}
	return ""
}

// runExchange uses direct TCP if tunnel is nil.
func (c httpCase) runExchange(t *testing.T, tunnel *testClient, otherURL string) httpOutcome {
	ctx, cancel := context.WithTimeout(t.Context(), exchangeTimeout)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	// Other tests redial released ports of 127.0.0.1.
	address := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 79)}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return httpOutcome{err: err}
	}
	origin := &recordingOrigin{httpCase: c, firstPieceDone: make(chan struct{})}
	request := httpRequest{previousURL: otherURL, url: "http://" + listener.Addr().String() + "/upload", isChunked: c.isChunked, expectsContinue: c.expectsContinue}
	if c.reusesOrigin {
		request.previousURL = request.url
	}
	if tunnel != nil {
		proxyListener, err := net.ListenTCP("tcp", address)
		if err != nil {
			return httpOutcome{err: err}
		}
		request.proxyAddress = proxyListener.Addr().String()
		workers.Go(func() {
			proxy.Serve(ctx, proxyListener, proxy.Tunnel{Dial: func(ctx context.Context, destination string) (proxy.Stream, error) {
				conn, err := tunnel.DialContext(ctx, "tcp", destination)
				if err != nil {
					return nil, err
				}
				stream := &countedStream{Conn: conn.(*client.Conn)}
				origin.stream.Store(stream)
				return stream, nil
			}}, slog.New(slog.DiscardHandler))
		})
	}
	if !c.hasShortBody {
		var bodyWriter *os.File
		if request.body, bodyWriter, err = os.Pipe(); err != nil {
			return httpOutcome{err: err}
		}
		defer request.body.Close()
		workers.Go(func() { origin.feedBody(ctx, bodyWriter) })
	}
	var acceptor sync.WaitGroup
	acceptor.Go(func() { origin.acceptConnections(ctx, listener) })
	status, err := c.application(ctx, request)
	_ = listener.Close()
	if acceptor.Wait(); ctx.Err() != nil {
		t.Errorf("%v: no outcome within %v through the proxy %q", c, exchangeTimeout, request.proxyAddress)
	}
	origin.outcome.status, origin.outcome.err = status, err
	return origin.outcome
}

// countedStream counts the bytes that the proxy has read.
type countedStream struct {
	*client.Conn
	readSize atomic.Int64
}

func (s *countedStream) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	s.readSize.Add(int64(size))
	return size, err
}

// waitForReadSize also returns when the stream or ctx ends.
func (s *countedStream) waitForReadSize(ctx context.Context, size int) {
	for s.readSize.Load() < int64(size) && s.Context().Err() == nil && backoff.Sleep(ctx, time.Millisecond) == nil {
	}
}

// recordingOrigin applies the fault of its case to the first request that has a body.
type recordingOrigin struct {
	httpCase
	firstPieceDone chan struct{}
	// stream is the proxy's latest.
	stream atomic.Pointer[countedStream]

	// mutex guards outcome.
	mutex   sync.Mutex
	outcome httpOutcome
}

func (o *recordingOrigin) feedBody(ctx context.Context, output *os.File) {
	defer output.Close()
	for index := range uploadPieceCount {
		if _, err := output.Write(bytes.Repeat([]byte("x"), uploadPieceSize)); err != nil {
			return
		}
		select {
		case <-o.firstPieceDone:
		case <-ctx.Done():
			return
		}
		// The proxy may discard a refused body, whose pauses would outlast exchangeTimeout.
		if index == 0 || o.fault != faultNone && (o.origin.early != refusalResponse || index < refusedPauseCount) {
			_ = backoff.Sleep(ctx, uploadPause)
		}
	}
}

// acceptConnections returns when listener and all of its connections are closed.
func (o *recordingOrigin) acceptConnections(ctx context.Context, listener *net.TCPListener) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		socket, err := listener.AcceptTCP()
		if err != nil {
			return
		}
		handlers.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
			var input bytes.Buffer
			reader := bufio.NewReader(io.TeeReader(socket, &input))
			// Only a response to a GET precedes the first request that has a body.
			for sentSize := 0; o.serveRequest(ctx, socket, reader, sentSize); {
				sentSize += len(textResponse)
			}
			_ = socket.Close()
			o.mutex.Lock()
			defer o.mutex.Unlock()
			o.outcome.hasOtherCookie = o.outcome.hasOtherCookie || strings.Contains(input.String(), otherHostCookie)
		})
	}
}

func (o *recordingOrigin) serveRequest(ctx context.Context, socket *net.TCPConn, reader *bufio.Reader, sentSize int) (isReusable bool) {
	request, err := http.ReadRequest(reader)
	if err != nil {
		return false
	} else if request.Method == http.MethodGet {
		_, err = io.WriteString(socket, textResponse)
		return err == nil
	}
	o.mutex.Lock()
	o.outcome.executionCount++
	isFirst := o.outcome.executionCount == 1
	o.mutex.Unlock()
	early := o.origin.early
	if !o.expectsContinue {
		early = strings.TrimPrefix(early, continueHead)
	}
	_, _ = io.WriteString(socket, early)
	// A refused body may never arrive, and curl reads no response while it waits for the second piece.
	var size int64
	if !o.expectsContinue || early != refusalResponse {
		size, _ = io.CopyN(io.Discard, request.Body, uploadPieceSize)
	}
	if isFirst {
		// The fault must not overtake the early bytes, which would change the case.
		if stream := o.stream.Load(); stream != nil {
			stream.waitForReadSize(ctx, sentSize+len(early))
		}
		time.Sleep(uploadPause)
		close(o.firstPieceDone)
	}
	switch stream := o.stream.Load(); {
	case !isFirst || o.fault == faultNone:
	case o.fault == faultStreamReset && stream != nil:
		stream.Reset(session.CodeAborted)
		_, _ = io.Copy(io.Discard, reader)
		return false
	case o.fault == faultOriginClose:
		return false
	default:
		_ = socket.SetLinger(0)
		return false
	}
	restSize, err := io.Copy(io.Discard, request.Body)
	o.mutex.Lock()
	o.outcome.isBodyComplete = err == nil && (o.hasShortBody || size+restSize == uploadSize)
	o.mutex.Unlock()
	if err == nil {
		_, err = io.WriteString(socket, o.origin.late)
	}
	return err == nil
}
