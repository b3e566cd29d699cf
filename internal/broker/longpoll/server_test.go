package longpoll

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/internal/netutil/httpserver"
)

const (
	testPath    = "/v1/test"
	testMaxBody = 4096
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// heldRequest is a request whose body is "hold".
type heldRequest struct {
	Responder
	cancelled chan struct{}
}

func (h heldRequest) Cancel() { close(h.cancelled) }

// testHandler holds "hold", and echoes any other body 12 times after the client's address.
type testHandler struct{ held chan heldRequest }

func (h testHandler) Handle(request Request, responder Responder) Canceler {
	if string(request.Body) != "hold" {
		responder.Respond(http.StatusOK, append([]byte(request.Client.String()), bytes.Repeat(request.Body, 12)...))
		return nil
	}
	held := heldRequest{responder, make(chan struct{})}
	h.held <- held
	return held
}

func startServer(t testing.TB, maxConnections int) (address string, held <-chan heldRequest) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	handler, done := testHandler{make(chan heldRequest, 1000)}, make(chan error)
	go func() {
		done <- Serve(t.Context(), listener, Options{
			Handler: handler, Paths: []string{testPath}, MaxBodySize: testMaxBody, MaxConnections: maxConnections,
			TrustedProxies: httpserver.TrustedProxies{netip.MustParsePrefix("127.0.0.1/32")},
		})
	}()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String(), handler.held
}

// forEachProtocol gives HTTP/2 windows that are smaller than one response.
func forEachProtocol(t *testing.T, test func(*testing.T, *http.Client)) {
	for _, isHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("http2_", isHTTP2), func(t *testing.T) {
			transport := &http.Transport{Protocols: &http.Protocols{}, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 20_000, MaxReceiveBufferPerConnection: 65_536}}
			transport.Protocols.SetHTTP1(!isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
			defer transport.CloseIdleConnections()
			test(t, &http.Client{Transport: transport})
		})
	}
}

// post returns the status and the body as one text, or the error's text.
func post(ctx context.Context, client *http.Client, url string, body io.Reader) string {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	request.Header.Set(httpserver.ForwardedForHeader, "203.0.113.9, 192.0.2.1")
	response, err := client.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

func TestConcurrentRequestsGetTheirOwnResponses(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, client *http.Client) {
		address, _ := startServer(t, 0)
		var requesters sync.WaitGroup
		for requester := range 16 {
			requesters.Go(func() {
				for _, size := range []int{0, 1, 700, firstReadSize, testMaxBody} {
					body := strings.Repeat(string(rune('a'+requester)), size)
					// A reader of unknown length is sent in chunks, or in several DATA frames.
					for _, reader := range []io.Reader{strings.NewReader(body), iotest.HalfReader(strings.NewReader(body))} {
						if text := post(t.Context(), client, "http://"+address+testPath+"?query", reader); text != "200 192.0.2.1"+strings.Repeat(body, 12) {
							t.Errorf("body of %d bytes got %.60q (%d bytes)", size, text, len(text))
						}
					}
				}
			})
		}
		requesters.Wait()
	})
}

func TestBadRequestsAreRefused(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, client *http.Client) {
		address, _ := startServer(t, 0)
		if text := post(t.Context(), client, "http://"+address+"/other", nil); text != "404 "+notFoundText {
			t.Errorf("unknown path got %q", text)
		}
		if text := post(t.Context(), client, "http://"+address+testPath, bytes.NewReader(make([]byte, testMaxBody+1))); text != "413 "+tooLargeText {
			t.Errorf("large body got %q", text)
		}
	})
}

func TestHeldRequestIsAnsweredLaterOrCancelled(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, client *http.Client) {
		address, held := startServer(t, 0)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		texts := make(chan string)
		send := func() { texts <- post(ctx, client, "http://"+address+testPath, strings.NewReader("hold")) }
		go send()
		(<-held).Respond(http.StatusServiceUnavailable, []byte("later"))
		if text := <-texts; text != "503 later" {
			t.Errorf("held request got %q", text)
		}
		go send()
		request := <-held
		cancel()
		<-request.cancelled
		request.Respond(http.StatusOK, nil)
		<-texts
	})
}

func TestHoldingStopsBeforeConnectionsRunOut(t *testing.T) {
	const maxConnections = 20
	address, held := startServer(t, maxConnections)
	for count := 1; count <= maxConnections+1; count++ {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: broker\r\nContent-Length: 4\r\n\r\nhold", testPath)
		if count > maxConnections {
			if size, _ := conn.Read(make([]byte, 1)); size != 0 || len(held) != 0 {
				t.Error("connection beyond the limit was served")
			}
			return
		}
		request := <-held
		defer request.Respond(http.StatusOK, nil)
		if expected := count*100 <= maxConnections*holdPercent; request.CanHold() != expected {
			t.Errorf("CanHold is %t with %d of %d connections", !expected, count, maxConnections)
		}
	}
}

// FuzzParseRequest checks that whatever is accepted has the body that net/http would read.
func FuzzParseRequest(f *testing.F) {
	f.Add([]byte("POST / HTTP/1.1\r\ncontent-length: 2\r\nX-Forwarded-For: 192.0.2.1\r\n\r\nab"))
	f.Add([]byte("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"))
	s := &server{Options: Options{TrustedProxies: httpserver.TrustedProxies{}, Paths: []string{"/"}, MaxBodySize: 64}}
	f.Fuzz(func(t *testing.T, input []byte) {
		parsed, _, err := s.parseRequest(input, netip.Addr{})
		reference, referenceErr := http.ReadRequest(bufio.NewReader(bytes.NewReader(input)))
		if err != nil || referenceErr != nil {
			return
		}
		if expected, err := io.ReadAll(reference.Body); err == nil && !bytes.Equal(parsed.Body, expected) {
			t.Errorf("body is %q, and %q for net/http", parsed.Body, expected)
		}
	})
}

func TestAmbiguousFramingIsRejected(t *testing.T) {
	s := &server{Options: Options{TrustedProxies: httpserver.TrustedProxies{}, Paths: []string{"/"}, MaxBodySize: 64}}
	for _, rest := range []string{
		"Content-Length: 1\r\nContent-Length: 1\r\n\r\na", "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"Content-Length : 1\r\n\r\na", "Content-Length: +1\r\n\r\na", "Host: a\nContent-Length: 1\r\n\r\n", "Host: a\r\n b: c\r\n\r\n",
		"Transfer-Encoding: gzip\r\n\r\n", "Content-Length: 1\r\n\r\naPOST",
	} {
		if _, _, err := s.parseRequest([]byte("POST / HTTP/1.1\r\n"+rest), netip.Addr{}); !errors.Is(err, errMalformed) {
			t.Errorf("%q gives %v, expected a malformed request", rest, err)
		}
	}
}

func TestRequestInPiecesAndResponseBeyondSocketBuffer(t *testing.T) {
	address, held := startServer(t, 0)
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for _, piece := range []string{"PO", "ST " + testPath + " HTTP/1.1\r\nContent-Le", "ngth: 4\r\nConnection: close\r\n\r", "\nho", "ld"} {
		fmt.Fprint(conn, piece)
		time.Sleep(5 * time.Millisecond)
	}
	body := bytes.Repeat([]byte("0123456789"), 1<<20)
	(<-held).Respond(http.StatusOK, body)
	if response, err := io.ReadAll(conn); err != nil || !bytes.HasSuffix(response, append([]byte("\r\n\r\n"), body...)) {
		t.Errorf("read %d bytes with error %v, expected the whole body and then the end", len(response), err)
	}
}
