package httpserver

import (
	"bytes"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"

	"pathfrost.org/pathfrost/internal/netutil/http2server"
)

const (
	// dispatchedCost covers what a Dispatcher keeps of a request beside its body.
	dispatchedCost = 4 << 10
	// tailProbeDelay outlasts a burst of loss on a mobile link.
	tailProbeDelay = 80 * time.Millisecond
)

// Dispatcher sees each POST before the server's handler, and must not block. A request that it takes holds no
// goroutine and no http.Request on HTTP/2. It must then call respond exactly once, from any goroutine, with no lock held.
type Dispatcher func(request *Request, respond func(Response)) (_ Canceler, isTaken bool)

// Canceler is told that the peer has gone, possibly after the response. It may be nil.
type Canceler = http2server.Canceler

// CancelFunc implements Canceler.
type CancelFunc func()

// Cancel calls f.
func (f CancelFunc) Cancel() { f() }

// Request is a complete request. It and its Body are valid only during the Dispatcher's call.
type Request struct {
	// Path has no query, and is not decoded.
	Path, Host string
	Peer       netip.Addr
	// Body is cut one byte after 16 KiB.
	Body []byte

	// fields is that of HTTP/2, and header that of HTTP/1.1.
	fields []hpack.HeaderField
	header http.Header
	conn   *budgetConn
}

// NewRequest describes a request that a handler has received, and reads its body. The body can be read again.
func NewRequest(request *http.Request) (*Request, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBodySize+1))
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), request.Body))
	conn, _ := request.Context().Value(connKey{}).(*budgetConn)
	return &Request{Path: request.URL.EscapedPath(), Host: request.Host, Peer: parseHop(request.RemoteAddr), Body: body, header: request.Header, conn: conn}, err
}

// ListValues returns the values of the header field name, whose case does not matter.
func (r *Request) ListValues(name string) (values []string) {
	if r.header != nil {
		return r.header.Values(name)
	}
	for _, field := range r.fields {
		if len(field.Name) == len(name) && strings.EqualFold(field.Name, name) {
			values = append(values, field.Value)
		}
	}
	return values
}

// ProtectConnection makes the request's connection, which is that of an authenticated
// proxy, one of the last to be closed when memory or connections are short.
func (r *Request) ProtectConnection() {
	if r.conn.isProtected.Swap(true) {
		return
	}
	r.conn.account.Protect()
	if limited, isLimited := r.conn.Conn.(*limitedConn); isLimited {
		limited.protect()
	}
}

// Response is a whole response. The server keeps Body, and adds the date and the length.
type Response struct {
	Status int
	// Fields have names in lower case.
	Fields []hpack.HeaderField
	Body   []byte
	// IsLast closes the connection, unless another of its requests is in progress.
	IsLast bool
	// IsBare leaves an HTTP/2 response only its status, which saves about 80 bytes. No cache may be on its way.
	IsBare bool
	// NeedsTailProbe sends an HTTP/2 PING after tailProbeDelay. If the response was lost, the acknowledgement of that shows
	// it after one round trip. TCP's own probe would start after two.
	NeedsTailProbe bool
}

// Write sends the response from a handler.
func (r Response) Write(writer http.ResponseWriter) {
	header := writer.Header()
	for _, field := range r.Fields {
		header.Add(field.Name, field.Value)
	}
	if header.Set("Content-Length", strconv.Itoa(len(r.Body))); r.IsLast {
		header.Set("Connection", "close")
	}
	writer.WriteHeader(r.Status)
	_, _ = writer.Write(r.Body)
}

// wrapHandler returns the handler for HTTP/1.1.
func (dispatch Dispatcher) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if dispatch == nil || request.Method != http.MethodPost {
			next.ServeHTTP(writer, request)
			return
		}
		// net/http must see its own body in the request that it made.
		request = request.WithContext(request.Context())
		complete, err := NewRequest(request)
		if err != nil {
			Response{Status: http.StatusBadRequest}.Write(writer)
			return
		}
		responses := make(chan Response, 1)
		canceler, isTaken := dispatch(complete, func(response Response) { responses <- response })
		if !isTaken {
			next.ServeHTTP(writer, request)
			return
		}
		select {
		case response := <-responses:
			response.Write(writer)
		case <-request.Context().Done():
			if canceler != nil {
				canceler.Cancel()
			}
			// A peer that half-closes may still be reading, and must not get an empty 200.
			panic(http.ErrAbortHandler)
		}
	})
}

// dispatchRequest is the counterpart of wrapHandler for HTTP/2.
func (p *http2Peer) dispatchRequest(received http2server.Request, stream *http2server.Stream) (_ Canceler, isTaken bool) {
	dispatch := p.server.options.Dispatch
	if dispatch == nil || received.GetField(":method") != http.MethodPost {
		return nil, false
	}
	request := &Request{Host: getHost(received), Peer: p.address, Body: received.Body, fields: received.Fields, conn: findBudgetConn(p.conn)}
	request.Path, _, _ = strings.Cut(received.GetField(":path"), "?")
	cost := int64(dispatchedCost + len(received.Body))
	p.account.Add(cost)
	canceler, isTaken := dispatch(request, func(response Response) {
		header := &http2server.Header{Status: response.Status}
		if !response.IsBare {
			header.Fields = append(slices.Clip(response.Fields), hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(len(response.Body))}, getDateField())
		}
		stream.Finish(header, response.Body)
		if response.NeedsTailProbe {
			time.AfterFunc(tailProbeDelay, p.connection.SendPing)
		}
		if p.account.Add(-cost); response.IsLast {
			p.connection.ShutdownIfIdle()
		}
	})
	if !isTaken {
		p.account.Add(-cost)
	}
	return canceler, isTaken
}

func getDateField() hpack.HeaderField {
	return hpack.HeaderField{Name: "date", Value: time.Now().UTC().Format(http.TimeFormat)}
}
