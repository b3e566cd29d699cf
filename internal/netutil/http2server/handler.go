package http2server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
)

// cancelFunc adapts a context.CancelFunc to Canceler.
type cancelFunc func()

func (f cancelFunc) Cancel() { f() }

// AdaptHandler returns a Handler that runs handler in a goroutine for each request of conn.
// A response with "Connection: close" drains the connection. Informational responses,
// trailers and flushing are not supported.
func AdaptHandler(handler http.Handler, conn net.Conn, logger *slog.Logger) Handler {
	return func(request Request, stream *Stream) Canceler {
		ctx, cancel := context.WithCancel(context.Background())
		request.Body = bytes.Clone(request.Body)
		go func() {
			defer cancel()
			defer func() {
				if value := recover(); value != nil {
					stream.abort()
					// The value may hold a peer's data, so only the stack is logged.
					if err, _ := value.(error); !errors.Is(err, http.ErrAbortHandler) {
						logger.Error("HTTP handler panicked", "stack", string(debug.Stack()))
					}
				}
			}()
			converted, err := convertRequest(ctx, request, conn)
			if err != nil {
				stream.Respond(http.StatusBadRequest, nil, nil)
				return
			}
			writer := &responseWriter{stream: stream, header: http.Header{}, isHead: converted.Method == http.MethodHead}
			handler.ServeHTTP(writer, converted)
			_ = writer.sendPart(writer.buffer, true) // The peer may have gone.
		}()
		return cancelFunc(cancel)
	}
}

// convertRequest leaves Request.TLS nil, which would cost each request a copy of the state.
func convertRequest(ctx context.Context, request Request, conn net.Conn) (*http.Request, error) {
	target, err := url.ParseRequestURI(request.GetField(":path"))
	if err != nil {
		return nil, err
	}
	converted := (&http.Request{
		Method: request.GetField(":method"), URL: target, RequestURI: request.GetField(":path"), Host: request.GetField(":authority"),
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: make(http.Header, len(request.Fields)), RemoteAddr: conn.RemoteAddr().String(),
		Body: io.NopCloser(bytes.NewReader(request.Body)), ContentLength: int64(len(request.Body)),
	}).WithContext(ctx)
	for _, field := range request.Fields {
		if !field.IsPseudo() {
			converted.Header.Add(field.Name, field.Value)
		}
	}
	if converted.Host == "" {
		converted.Host = converted.Header.Get("Host")
	}
	return converted, nil
}

// responseWriter holds back up to one frame of the body, so that a small response takes one write.
type responseWriter struct {
	stream               *Stream
	header               http.Header
	status               int
	buffer               []byte
	isHead, isHeaderSent bool
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	// A large write is not copied, since a peer that does not read would keep both in memory.
	part := data
	if len(w.buffer) > 0 || len(data) < maxFrameSize {
		w.buffer = append(w.buffer, data...)
		part = w.buffer
	}
	if len(part) < maxFrameSize {
		return len(data), nil
	}
	if err := w.sendPart(part, false); err != nil {
		return 0, err
	}
	w.buffer = w.buffer[:0]
	return len(data), nil
}

func (w *responseWriter) sendPart(body []byte, isLast bool) error {
	part := responsePart{body: body, isLast: isLast}
	if !w.isHeaderSent {
		w.WriteHeader(http.StatusOK)
		w.isHeaderSent, part.status, part.fields = true, w.status, w.listFields(body)
	}
	if w.isHead {
		part.body = nil
	}
	return w.stream.sendPart(part)
}

func (w *responseWriter) listFields(firstBytes []byte) []hpack.HeaderField {
	if w.header.Get("Connection") == "close" {
		w.stream.connection.drain()
	}
	w.header.Del("Connection")
	if _, hasType := w.header["Content-Type"]; !hasType && len(firstBytes) > 0 {
		w.header.Set("Content-Type", http.DetectContentType(firstBytes))
	}
	fields := append(make([]hpack.HeaderField, 0, len(w.header)+1), hpack.HeaderField{Name: "date", Value: time.Now().UTC().Format(http.TimeFormat)})
	for name, values := range w.header {
		for _, value := range values {
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	return fields
}
