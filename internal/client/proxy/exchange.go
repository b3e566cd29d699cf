package proxy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httputil"
	"strings"

	"golang.org/x/net/http/httpguts"

	"pathfrost.org/pathfrost/internal/transport/session"
)

// httpExchange is a Stream that carries one plain HTTP request and its response.
// Write takes the application's bytes after the request head, and Read yields the
// response. Both heads say "Connection: close" and later requests are discarded,
// because they may be meant for another host.
type httpExchange struct {
	Stream
	head *http.Request
	in   *input

	requestWriter *io.PipeWriter
	// requestDone is closed when forwardRequest has returned requestErr.
	requestDone chan struct{}
	requestErr  error

	response *input
	// pendingHead is the unread part of a rewritten response head.
	pendingHead  bytes.Buffer
	hasFinalHead bool
	// sentCount is the length of the next head's prefix that the application already has.
	sentCount int
}

func (e *httpExchange) start(stream Stream, sentCount int) Stream {
	e.sentCount = sentCount
	var requestReader *io.PipeReader
	requestReader, e.requestWriter = io.Pipe()
	e.in.source = io.LimitedReader{R: requestReader, N: math.MaxInt64}
	e.Stream, e.response, e.requestDone = stream, newInput(stream), make(chan struct{})
	go func() {
		defer close(e.requestDone)
		e.requestErr = e.forwardRequest()
		if e.requestErr != nil && stream.Context().Err() == nil {
			stream.Reset(session.CodeAborted)
		}
		_ = requestReader.CloseWithError(e.requestErr)
	}()
	return e
}

func (e *httpExchange) Write(data []byte) (int, error) { return e.requestWriter.Write(data) }

// CloseWrite fails if the request's body is incomplete.
func (e *httpExchange) CloseWrite() error {
	_ = e.requestWriter.Close()
	<-e.requestDone
	return e.requestErr
}

func (e *httpExchange) Reset(code session.Code) {
	e.Stream.Reset(code)
	_ = e.requestWriter.CloseWithError(context.Canceled)
}

func (e *httpExchange) forwardRequest() error {
	header := e.head.Header
	upgrade := header.Get("Upgrade")
	isUpgrade := upgrade != "" && httpguts.HeaderValuesContainsToken(header["Connection"], "upgrade")
	for name := range header {
		isListed := name != "Content-Length" && httpguts.HeaderValuesContainsToken(header["Connection"], name)
		if name != "Connection" && (isListed || isConnectionHeader(name) || name == "Proxy-Authorization") {
			delete(header, name)
		}
	}
	header.Set("Connection", "close")
	if isUpgrade {
		header.Set("Connection", "Upgrade")
		header.Set("Upgrade", upgrade)
	}
	isChunked := len(e.head.TransferEncoding) > 0
	if isChunked {
		header.Set("Transfer-Encoding", "chunked")
	}
	var head bytes.Buffer
	fmt.Fprintf(&head, "%s %s %s\r\nHost: %s\r\n", e.head.Method, getOriginForm(e.head), e.head.Proto, e.head.URL.Host)
	if err := writeHeaderBlock(e.Stream, &head, header); err != nil {
		return err
	}
	if err := e.forwardBody(isChunked); err != nil {
		return err
	}
	rest := io.Discard
	if isUpgrade {
		rest = e.Stream
	}
	if _, err := io.Copy(rest, e.in); err != nil {
		return err
	}
	return e.Stream.CloseWrite()
}

// getOriginForm returns the path and query of an absolute URL as they were written
// (RFC 9110, section 7.7). URL.RequestURI may encode them differently.
func getOriginForm(head *http.Request) string {
	_, rest, _ := strings.Cut(head.RequestURI, "://")
	if index := strings.IndexAny(rest, "/?"); index >= 0 {
		return "/" + strings.TrimPrefix(rest[index:], "/")
	}
	if head.Method == http.MethodOptions {
		return "*" // RFC 9112, section 3.2.4
	}
	return "/"
}

func (e *httpExchange) forwardBody(isChunked bool) error {
	if !isChunked {
		_, err := io.Copy(e.Stream, e.head.Body)
		return err
	}
	if _, err := io.Copy(httputil.NewChunkedWriter(e.Stream), e.head.Body); err != nil {
		return err
	}
	return writeHeaderBlock(e.Stream, bytes.NewBufferString("0\r\n"), e.head.Trailer)
}

// writeHeaderBlock writes prefix, header and an empty line in one call.
func writeHeaderBlock(output io.Writer, prefix *bytes.Buffer, header http.Header) error {
	_ = header.Write(prefix)
	prefix.WriteString("\r\n")
	_, err := prefix.WriteTo(output)
	return err
}

// isConnectionHeader reports whether a header says that a connection is reused.
func isConnectionHeader(name string) bool {
	return strings.EqualFold(name, "Connection") || strings.EqualFold(name, "Proxy-Connection") || strings.EqualFold(name, "Keep-Alive")
}

func (e *httpExchange) Read(buffer []byte) (int, error) {
	if e.pendingHead.Len() == 0 && !e.hasFinalHead {
		e.response.source.N = maxHeadSize
		var err error
		if e.hasFinalHead, err = rewriteResponseHead(&e.pendingHead, e.response.Reader); err != nil {
			return 0, err
		}
		e.response.source.N = math.MaxInt64
		e.pendingHead.Next(e.sentCount)
		e.sentCount = 0
	}
	if e.pendingHead.Len() > 0 {
		return e.pendingHead.Read(buffer)
	}
	return e.response.Read(buffer)
}
