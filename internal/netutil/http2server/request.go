package http2server

import (
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

const (
	// maxFieldCount bounds HPACK's expansion: a field can take one byte on the wire, and
	// over a hundred in memory for as long as its request is held.
	maxFieldCount = 100
	// unknownLength stands for a missing content-length field.
	unknownLength = -1
)

// validateHeader applies the rules of RFC 9113, sections 8.2.2 and 8.3.1, that the framer
// leaves to its caller. It returns the body's announced length, or unknownLength.
func validateHeader(frame *http2.MetaHeadersFrame) (contentLength int, isValid bool) {
	// A method is a token, as a field name is.
	path := frame.PseudoValue("path")
	if frame.Truncated || len(frame.Fields) > maxFieldCount || !httpguts.ValidHeaderFieldName(frame.PseudoValue("method")) ||
		frame.PseudoValue("scheme") == "" || !strings.HasPrefix(path, "/") && path != "*" {
		return 0, false
	}
	contentLength = unknownLength
	for _, field := range frame.RegularFields() {
		switch field.Name {
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return 0, false
		case "te":
			if !strings.EqualFold(field.Value, "trailers") {
				return 0, false
			}
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, strconv.IntSize-1)
			if err != nil || contentLength != unknownLength && contentLength != int(length) {
				return 0, false
			}
			contentLength = int(length)
		}
	}
	return contentLength, true
}
