package proxy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// startProxyToResponse returns a proxy whose origin reads one request head, sends response and closes.
func startProxyToResponse(t *testing.T, response string) string {
	address, _ := startProxyToOrigin(t, startOrigin(t, func(socket *net.TCPConn) {
		if _, err := http.ReadRequest(bufio.NewReader(socket)); err == nil {
			_, _ = io.WriteString(socket, response)
		}
	}))
	return address
}

// startRecordingOrigin sends response after the request's first byte, and reports all of its input.
func startRecordingOrigin(t *testing.T, response string) (net.Addr, <-chan string) {
	inputs := make(chan string, 1)
	return startOrigin(t, func(socket *net.TCPConn) {
		reader := bufio.NewReader(socket)
		_, _ = reader.Peek(1)
		_, _ = io.WriteString(socket, response)
		input, _ := io.ReadAll(reader)
		inputs <- string(input)
	}), inputs
}

func TestRequestReachesTheOriginAsWritten(t *testing.T) {
	const host, chunked = "Host: h\r\n", "Transfer-Encoding: chunked\r\n"
	for name, test := range map[string]struct{ request, expected string }{
		"order and case": {"GET http://h/ HTTP/1.1\r\nz: 1\r\nHost: x\r\nSOAPAction: a\r\nPragma: no-cache\r\n\r\n", "GET / HTTP/1.1\r\nz: 1\r\n" + host + "SOAPAction: a\r\nPragma: no-cache\r\n\r\n"},
		"bare percent":   {"GET http://h/50%off/%u0627?% HTTP/1.1\r\n\r\n", "GET /50%off/%u0627?% HTTP/1.1\r\n" + host + "\r\n"},
		"WebSocket URL":  {"GET ws://h/chat HTTP/1.1\r\n\r\n", "GET /chat HTTP/1.1\r\n" + host + "\r\n"},
		"trailer": {
			"PUT http://h/ HTTP/1.1\r\nTrailer: Digest\r\n" + chunked + "\r\n1\r\nx\r\n0\r\nDigest: 1\r\nProxy-Authorization: a\r\n\r\n",
			"PUT / HTTP/1.1\r\n" + host + "Trailer: Digest\r\n" + chunked + "\r\n1\r\nx\r\n0\r\nDigest: 1\r\n\r\n",
		},
		"h2c": {
			"GET http://h/ HTTP/1.1\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AA\r\n\r\n",
			"GET / HTTP/1.1\r\n" + host + "Upgrade: h2c\r\nHTTP2-Settings: AA\r\nConnection: Upgrade, HTTP2-Settings\r\n\r\n",
		},
		"Icecast PUT": {
			"PUT http://h/ HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\n\r\naudio",
			"PUT / HTTP/1.1\r\n" + host + "Expect: 100-continue\r\nConnection: close\r\n\r\naudio",
		},
		"Icecast SOURCE": {"SOURCE http://h/ HTTP/1.0\r\n\r\naudio", "SOURCE / HTTP/1.0\r\n" + host + "Connection: close\r\n\r\naudio"},
	} {
		origin, inputs := startRecordingOrigin(t, "HTTP/1.1 200 OK\r\n\r\n")
		address, _ := startProxyToOrigin(t, origin)
		if received, err := exchangeBytes(t, address, test.request); err != nil || !strings.HasPrefix(received, "HTTP/1.1 200") {
			t.Errorf("%s: received %q, error %v, expected status 200", name, received, err)
		} else if input := <-inputs; input != test.expected {
			t.Errorf("%s: the origin received %q, expected %q", name, input, test.expected)
		}
	}
}

func TestBodyThatCannotBeForwardedIsAnError(t *testing.T) {
	address, _ := startProxyToOrigin(t, startOrigin(t, func(socket *net.TCPConn) {
		_, _ = io.Copy(io.Discard, socket)
		_, _ = io.WriteString(socket, emptyResponse)
	}))
	for _, request := range []string{
		"PUT http://h/ HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
		"PUT http://h/ HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\nx",
		"PUT http://h/ HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nxx",
	} {
		if received, err := exchangeBytes(t, address, request); err != nil || !strings.HasPrefix(received, "HTTP/1.1 400") {
			t.Errorf("%q: received %q, error %v, expected status 400", request, received, err)
		}
	}
	if received, err := exchangeBytes(t, address, "PUT http://h/ HTTP/1.0\r\n\r\nbody without a length"); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("received %q and error %v, expected ECONNRESET", received, err)
	}
}

func TestCutBodyOfTheLastResponseEndsInReset(t *testing.T) {
	for _, response := range []string{
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: identity\r\nContent-Length: 9\r\n\r\nshort",
		"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 9\r\n\r\nshort",
		"HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nshort\r\n",
		"HTTP/1.0 200 OK\r\nContent-Length: 9\r\n\r\nshort",
	} {
		if received, err := io.ReadAll(sendRequest(t, startProxyToResponse(t, response), plainRequest, 0)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("%q: received %q and error %v, expected ECONNRESET", response, received, err)
		}
	}
}

func TestCutBodyEndsInResetIfTheRequestWasTheLast(t *testing.T) {
	address := startProxyToResponse(t, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n")
	if received, err := exchangeBytes(t, address, "GET http://h/ HTTP/1.1\r\nConnection: close\r\n\r\n"); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("received %q and error %v, expected ECONNRESET", received, err)
	}
}

func TestResponseReachesTheApplication(t *testing.T) {
	const status, chunked = "HTTP/1.1 200 OK\r\n", "Transfer-Encoding: chunked\r\n\r\n0\r\n"
	for name, test := range map[string]struct{ response, expectedPrefix string }{
		"idle timeout":    {status + "Keep-Alive: max=9, timeout=5\r\nContent-Length: 0\r\n\r\n", status + "Content-Length: 0\r\nConnection: keep-alive\r\nKeep-Alive: timeout=5\r\n\r\n"},
		"trailer":         {status + "Connection: A\r\n" + chunked + "A: 1\r\nKeep-Alive: 1\r\nB: 2\r\n\r\n", status + chunked + "B: 2\r\n\r\n"},
		"proxy challenge": {"HTTP/1.1 407 A\r\nProxy-Authenticate: Basic\r\nContent-Length: 0\r\n\r\n", "HTTP/1.1 407 A\r\nContent-Length: 0\r\n\r\n"},
		"SHOUTcast":       {"ICY 200 OK\r\nicy-br: 64\r\n\r\naudio", "HTTP/1.0 200 OK\r\nicy-br: 64\r\nConnection: close\r\n\r\naudio"},
		"not HTTP":        {"SSH-2.0\r\n", "HTTP/1.1 502"},
	} {
		if received, err := exchangeBytes(t, startProxyToResponse(t, test.response), plainRequest); err != nil || !strings.HasPrefix(received, test.expectedPrefix) {
			t.Errorf("%s: received %q, error %v, expected %q", name, received, err, test.expectedPrefix)
		}
	}
}

func TestRequestAfterARefusedUploadDoesNotReachTheFirstHost(t *testing.T) {
	origin, inputs := startRecordingOrigin(t, "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
	address, _ := startProxyToOrigin(t, origin)
	socket := sendRequest(t, address, "PUT http://first/ HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1000\r\n\r\n", 0)
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	if !response.Close {
		t.Error("the early response does not end the connection")
	}
	_, err = io.WriteString(socket, "GET http://second/ HTTP/1.1\r\nAuthorization: secret\r\n\r\n")
	require.NoError(t, errors.Join(err, socket.CloseWrite()))
	if input := <-inputs; strings.Contains(input, "second") {
		t.Errorf("the first host received %q", input)
	}
}

func TestRequestAfterAnIdleOriginsCloseIsForwarded(t *testing.T) {
	response := strings.NewReader(emptyResponse)
	isClosed := make(chan struct{})
	first := &scriptedStream{ctx: t.Context(), Writer: io.Discard, read: func(buffer []byte) (int, error) {
		if response.Len() == 0 {
			close(isClosed)
		}
		return response.Read(buffer)
	}}
	c := startScriptedConnection(t, plainRequest, first, func(context.Context, string) (Stream, error) {
		return &scriptedStream{ctx: t.Context(), Writer: io.Discard, read: strings.NewReader(emptyResponse).Read}, nil
	})
	_, err := io.CopyN(io.Discard, c, int64(len(emptyResponse)))
	require.NoError(t, err)
	<-isClosed
	_, err = io.WriteString(c, "POST http://second/ HTTP/1.1\r\n\r\n")
	require.NoError(t, errors.Join(err, c.CloseWrite()))
	if received, err := io.ReadAll(c); err != nil || string(received) != emptyResponse {
		t.Fatalf("received %q, error %v, expected a second response", received, err)
	}
}

func TestContextEndsBeforeWriteReportsTheOriginsReset(t *testing.T) {
	for range 2000 {
		ctx, cancel := context.WithCancel(t.Context())
		stream := &scriptedStream{ctx: ctx, read: strings.NewReader(emptyResponse).Read, Writer: resettingWriter(cancel)}
		c := startScriptedConnection(t, "PUT http://h/ HTTP/1.1\r\nContent-Length: 9\r\n\r\n", stream, nil)
		if _, err := c.Write([]byte("body")); err == nil || c.Context().Err() == nil {
			t.Fatalf("Write returned %v while Context reported %v", err, c.Context().Err())
		}
	}
}

// resettingWriter calls itself, and fails every write.
type resettingWriter func()

func (w resettingWriter) Write([]byte) (int, error) {
	w()
	return 0, syscall.ECONNRESET
}

// scriptedStream is a Stream without a network.
type scriptedStream struct {
	Stream
	io.Writer
	ctx  context.Context
	read func([]byte) (int, error)
}

func (s *scriptedStream) Read(buffer []byte) (int, error) { return s.read(buffer) }
func (s *scriptedStream) Write(data []byte) (int, error)  { return s.Writer.Write(data) }
func (s *scriptedStream) Context() context.Context        { return s.ctx }
func (*scriptedStream) CloseWrite() error                 { return nil }
func (*scriptedStream) Close() error                      { return nil }
func (*scriptedStream) Reset(session.Code)                {}

func startScriptedConnection(t *testing.T, request string, stream Stream, dial DialFunc) *httpConnection {
	in := newInput(strings.NewReader(request))
	first, err := readHTTPRequest(in)
	require.NoError(t, err)
	c := startHTTPConnection(first, stream, in, 0, dial)
	t.Cleanup(func() { c.Reset(session.CodeAborted) })
	return c
}

func TestHostWithASlashIsRefused(t *testing.T) {
	if ValidateDestination("dns/1/localhost:80") == nil {
		t.Error("a destination in the form of a DNS lookup is valid")
	}
}

// net/http must find the same body in the forwarded request as the proxy did, and nothing after it.
func FuzzWriteRequest(f *testing.F) {
	f.Add([]byte("POST http://h:1/%?a HTTP/1.1\r\nConnection: Content-Length\r\nContent-Length: 1\r\n\r\nx"))
	f.Add([]byte("PUT http://u@h HTTP/1.1\nContent-Length: 9\nTransfer-Encoding: chunked\n\n1;a\nb\n0\nA: b\n\n"))
	f.Add([]byte("PUT http://h/ HTTP/1.1\r\nTransfer-Encoding: identity\r\nContent-Length: 1\r\n\r\nxy"))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := newInput(bytes.NewReader(data))
		parsed, err := readHTTPRequest(in)
		var output bytes.Buffer
		if err != nil || parsed.head == nil || parsed.head.bodyLength == lengthUntilClose || writeRequest(&output, in, parsed.head, newExchange(parsed.head)) != nil {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(output.Bytes()))
		forwarded, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		_, err = io.Copy(io.Discard, forwarded.Body)
		if rest, _ := io.ReadAll(reader); err == nil && len(rest) > 0 {
			t.Fatalf("%q follows the request in %q", rest, &output)
		}
	})
}

func TestLastResponseIsNotCutByFaultyFraming(t *testing.T) {
	for _, head := range []string{"HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n"} {
		if received, err := exchangeBytes(t, startProxyToResponse(t, head+"\r\nwhole body"), plainRequest); err != nil || !strings.HasSuffix(received, "\r\n\r\nwhole body") {
			t.Errorf("%q: received %q, error %v, expected the whole body", head, received, err)
		}
	}
}

func TestUnframedBodyAfterTheLastResponseIsForwardedOrReset(t *testing.T) {
	const response = "HTTP/1.0 200 OK\r\n\r\n"
	origin, inputs := startRecordingOrigin(t, response)
	address, _ := startProxyToOrigin(t, origin)
	if _, err := exchangeBytes(t, address, "PUT http://h/ HTTP/1.1\r\nExpect: 100-continue\r\n\r\naudio\n"); err != nil {
		t.Fatal(err)
	} else if input := <-inputs; !strings.HasSuffix(input, "\r\n\r\naudio\n") {
		t.Errorf("the origin received %q, expected the audio", input)
	}
	if received, err := exchangeBytes(t, address, "PUT http://h/ HTTP/1.1\r\n\r\naudio\n"); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("received %q and error %v, expected ECONNRESET", received, err)
	}
}

func TestWebPageGetsNoResponseToAnOversizedHead(t *testing.T) {
	address, _ := startProxyToOrigin(t, startOrigin(t, echoBytes))
	if received, _ := exchangeBytes(t, address, "GET /"+strings.Repeat("a", maxHeadSize)+" HTTP/1.1\r\n\r\n"); received != "" {
		t.Errorf("received %q, expected no response", received)
	}
}

func TestCutResponseHeadEndsInStatus502AndAReset(t *testing.T) {
	received, err := exchangeBytes(t, startProxyToResponse(t, "HTTP/1.1 200 OK\r\nA: 1"), plainRequest)
	if received != lostResponseReply || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("received %q and error %v, expected status 502 and ECONNRESET", received, err)
	}
}

// The kernel reports a reset to one system call. If that is a write of the upload, the application reads EOF.
func TestLostResponseIsAnErrorWithoutItsReset(t *testing.T) {
	received, _ := exchangeBytes(t, startProxyToResponse(t, "HTTP/1.1 200 OK\r\nA: 1"), plainRequest)
	response, err := http.ReadResponse(bufio.NewReader(strings.NewReader(received)), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); response.StatusCode != http.StatusBadGateway || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("status %d ended in error %v, expected 502 and io.ErrUnexpectedEOF", response.StatusCode, err)
	}
}

func TestUpgradeAfterAChunkedBodyCarriesMoreThanAHead(t *testing.T) {
	const fields = "Connection: upgrade\r\nUpgrade: test\r\n"
	origin, inputs := startRecordingOrigin(t, "HTTP/1.1 101 Switching\r\n"+fields+"\r\n")
	address, _ := startProxyToOrigin(t, origin)
	payload := strings.Repeat("x", 4*maxHeadSize)
	_, err := exchangeBytes(t, address, "POST http://h/ HTTP/1.1\r\n"+fields+"Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"+payload)
	if input := <-inputs; err != nil || !strings.HasSuffix(input, payload) {
		t.Errorf("the origin received %d bytes, error %v, expected over %d", len(input), err, len(payload))
	}
}

func TestBodyThatTheOriginAskedForIsForwardedAfterARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upload := startEarlyUpload(t, "Expect: 100-continue\r\n", 4, continueResponse+"HTTP/1.1 409 Conflict\r\nContent-Length: 0\r\n\r\n")
		upload.sendText(t, "body")
		upload.requireOriginBody(t, "body")
	})
}
