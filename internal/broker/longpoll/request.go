package longpoll

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"strconv"
)

// requestError is a request that the server answers itself, before it closes the connection.
type requestError struct {
	status int
	text   string
}

func (e *requestError) Error() string { return e.text }

var (
	errIncomplete = errors.New("request is incomplete")
	errMalformed  = &requestError{http.StatusBadRequest, "malformed HTTP request\n"}
	errNotFound   = &requestError{http.StatusNotFound, notFoundText}
	errTooLarge   = &requestError{http.StatusRequestEntityTooLarge, tooLargeText}
)

// requestHeader is what the server needs of an HTTP/1.1 header.
type requestHeader struct {
	// contentLength is -1 if the field is absent.
	contentLength     int
	isChunked, isLast bool
	forwardedFor      []string
}

// parseRequest decodes input, which must hold exactly one HTTP/1.1 request, and
// reports whether it is the connection's last. http.ReadRequest would need a
// blocking reader, and its header map costs a tenth of a match.
func (s *server) parseRequest(input []byte, peer netip.Addr) (request Request, isLast bool, err error) {
	head, body, isComplete := bytes.Cut(input, []byte("\r\n\r\n"))
	switch {
	case len(head) > maxHeaderSize:
		return Request{}, true, errTooLarge
	case !isComplete:
		return Request{}, false, errIncomplete
	}
	line, fields, _ := bytes.Cut(head, []byte("\r\n"))
	method, rest, _ := bytes.Cut(line, []byte(" "))
	target, version, _ := bytes.Cut(rest, []byte(" "))
	header, isValid := parseFields(fields)
	path := s.findPath(string(method), string(target))
	switch {
	case !isValid || (string(version) != "HTTP/1.1" && string(version) != "HTTP/1.0"):
		err = errMalformed
	case header.isChunked && string(version) == "HTTP/1.0":
		err = errMalformed
	case path == "":
		err = errNotFound
	case header.isChunked:
		body, err = s.decodeChunks(body)
	case header.contentLength > s.MaxBodySize:
		err = errTooLarge
	case len(body) < header.contentLength:
		err = errIncomplete
	case len(body) > max(header.contentLength, 0):
		err = errMalformed // Pipelining is not supported.
	}
	request = Request{Path: path, Body: body, Peer: peer, Client: s.TrustedProxies.ResolveClientAddress(peer, header.forwardedFor), IsForwarded: header.forwardedFor != nil}
	return request, header.isLast || string(version) == "HTTP/1.0", err
}

// parseFields rejects whatever a proxy might frame differently: folded lines, a
// space before the colon, and more than one statement of the body's length.
func parseFields(fields []byte) (header requestHeader, isValid bool) {
	header.contentLength = -1
	for len(fields) > 0 {
		var line []byte
		line, fields, _ = bytes.Cut(fields, []byte("\r\n"))
		name, value, hasColon := bytes.Cut(line, []byte(":"))
		if !hasColon || len(name) == 0 || bytes.IndexByte(name, ' ') >= 0 || bytes.IndexByte(name, '\t') >= 0 || bytes.IndexByte(line, '\n') >= 0 {
			return header, false
		}
		value = bytes.Trim(value, " \t")
		hasLength := header.isChunked || header.contentLength >= 0
		switch {
		case isEqualFold(name, "Content-Length"):
			length, err := strconv.ParseUint(string(value), 10, 31)
			header.contentLength = int(length)
			if err != nil || hasLength {
				return header, false
			}
		case isEqualFold(name, "Transfer-Encoding"):
			header.isChunked = true
			if !isEqualFold(value, "chunked") || hasLength {
				return header, false
			}
		case isEqualFold(name, "Connection"):
			header.isLast = header.isLast || isEqualFold(value, "close")
		case isEqualFold(name, "X-Forwarded-For"):
			header.forwardedFor = append(header.forwardedFor, string(value))
		}
	}
	return header, true
}

func isEqualFold(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}

// decodeChunks decodes a chunked body that has no trailers.
func (s *server) decodeChunks(encoded []byte) ([]byte, error) {
	if len(encoded) > 2*s.MaxBodySize {
		return nil, errTooLarge
	}
	if !bytes.HasSuffix(encoded, []byte("0\r\n\r\n")) {
		return nil, errIncomplete
	}
	body, err := io.ReadAll(httputil.NewChunkedReader(bytes.NewReader(encoded)))
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, errIncomplete
	case err != nil:
		return nil, errMalformed
	case len(body) > s.MaxBodySize:
		return nil, errTooLarge
	}
	return body, nil
}
