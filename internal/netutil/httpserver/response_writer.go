package httpserver

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"

	"pathfrost.org/pathfrost/internal/netutil/http2server"
)

const (
	// responseBufferSize holds the largest response of the standby, so that it leaves in one write.
	responseBufferSize = 16 << 10
	// streamingCost covers that buffer, and the one with which a handler copies a file.
	streamingCost = responseBufferSize + 32<<10
)

// responseWriter is the http.ResponseWriter of one HTTP/2 request. It sends no interim responses and no trailers.
type responseWriter struct {
	peer   *http2Peer
	stream *http2server.Stream
	cancel context.CancelFunc
	// cost is what the request is charged.
	cost   int
	header http.Header
	status int
	// body is what has yet to be passed to stream.
	body                 []byte
	isHead, isHeaderSent bool
}

func (w *responseWriter) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 && status >= http.StatusOK {
		w.status = status
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	for part := range slices.Chunk(data, responseBufferSize) {
		if len(w.body)+len(part) > responseBufferSize {
			if err := w.FlushError(); err != nil {
				return 0, err
			}
		}
		w.body = append(w.body, part...)
	}
	return len(data), nil
}

// FlushError returns once the peer's windows have taken what is written. http.ResponseController calls it.
func (w *responseWriter) FlushError() error { return w.sendBody(false) }

func (w *responseWriter) sendBody(isEnd bool) error {
	var header *http2server.Header
	if !w.isHeaderSent {
		header, w.isHeaderSent = w.buildHeader(isEnd), true
		addedCost := cap(w.body)
		if !isEnd {
			addedCost = streamingCost
		}
		w.cost += addedCost
		w.peer.account.Add(int64(addedCost))
		if w.header.Get("Connection") == "close" {
			defer w.peer.connection.Shutdown()
		}
	}
	data := w.body
	if w.body = w.body[:0]; w.isHead || !allowsBody(w.status) {
		data = nil
	}
	return w.stream.Write(header, data, isEnd)
}

func allowsBody(status int) bool {
	return status != http.StatusNoContent && status != http.StatusNotModified
}

// buildHeader adds the fields that net/http adds.
func (w *responseWriter) buildHeader(hasWholeBody bool) *http2server.Header {
	w.status = cmp.Or(w.status, http.StatusOK)
	fields := make([]hpack.HeaderField, 0, len(w.header)+3)
	for name, values := range w.header {
		for _, value := range values {
			if name != "Connection" && httpguts.ValidHeaderFieldValue(value) {
				fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
			}
		}
	}
	slices.SortStableFunc(fields, func(a, b hpack.HeaderField) int { return strings.Compare(a.Name, b.Name) })
	if _, hasType := w.header["Content-Type"]; !hasType && len(w.body) > 0 {
		fields = append(fields, hpack.HeaderField{Name: "content-type", Value: http.DetectContentType(w.body)})
	}
	if _, hasLength := w.header["Content-Length"]; !hasLength && hasWholeBody && allowsBody(w.status) && !w.isHead {
		fields = append(fields, hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(len(w.body))})
	}
	return &http2server.Header{Status: w.status, Fields: append(fields, getDateField())}
}
