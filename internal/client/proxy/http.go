package proxy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"

	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	tlsHandshakeRecord = 0x16
	httpName           = "HTTP/"
	connectReply       = "HTTP/1.1 200 Connection established\r\n\r\n"
)

// errWebPageRequest is a request that a page made to the proxy's own port. It gets
// a reset, like a closed port: any response would show the page that a proxy runs.
var errWebPageRequest = errors.New("a web page requested the proxy's port")

// isFromWebPage is false for an address that the user typed. A browser omits
// Sec-Fetch-Site if a page reaches the port through a DNS name.
func isFromWebPage(head *requestHead) bool {
	return head.hasUserAgent("mozilla/") && !head.fields.hasValue("Sec-Fetch-Site", "none")
}

func formatHTTPError(status int, reason string) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: text/plain; charset=utf-8\r\nX-Content-Type-Options: nosniff\r\n"+
		"Content-Length: %d\r\nConnection: close\r\n\r\n%s\n", status, http.StatusText(status), len(reason)+1, reason)
}

func formatHTTPFailure(dialErr error) []byte {
	status := http.StatusServiceUnavailable
	if openErr := (*session.OpenError)(nil); errors.As(dialErr, &openErr) {
		switch openErr.Code {
		case session.CodeDenied:
			status = http.StatusForbidden
		case session.CodeTimeout:
			status = http.StatusGatewayTimeout
		case session.CodeLimit, session.CodeDraining:
		default:
			status = http.StatusBadGateway
		}
	}
	return formatHTTPError(status, dialErr.Error())
}

func newHTTPRequestError(reason string) error {
	return &requestError{reason, formatHTTPError(http.StatusBadRequest, reason)}
}

func readHTTPRequest(in *input) (*request, error) {
	// A page can make a head too large, and then its fields cannot tell it from an address that the user typed.
	start, _ := in.Peek(in.Buffered())
	_, target, _ := bytes.Cut(start, []byte(" "))
	isOriginForm := bytes.HasPrefix(target, []byte("/"))
	head, err := readRequestHead(in.Reader)
	if err != nil && isOriginForm {
		return nil, errWebPageRequest
	}
	if err != nil && in.source.N == 0 {
		reason := fmt.Sprintf("HTTP request head exceeds %d bytes", maxHeadSize)
		return nil, &requestError{reason, formatHTTPError(http.StatusRequestHeaderFieldsTooLarge, reason)}
	}
	if err != nil {
		return nil, newHTTPRequestError(err.Error())
	}
	return parseHTTPRequest(head)
}

func parseHTTPRequest(head *requestHead) (*request, error) {
	parsed := &request{replyPrefix: []byte(httpName), formatFailure: formatHTTPFailure}
	switch {
	case head.method == http.MethodConnect:
		parsed.destination, parsed.successReply = head.origin.Host, []byte(connectReply)
	case head.origin.Scheme == "http" || head.origin.Scheme == "ws":
		parsed.destination = net.JoinHostPort(head.origin.Hostname(), cmp.Or(head.origin.Port(), "80"))
		parsed.head = head
	case head.origin.Scheme == "" && isFromWebPage(head):
		return nil, errWebPageRequest
	case head.origin.Scheme == "":
		return nil, newHTTPRequestError("this port is a proxy, not a web site: enter its address in the application's proxy settings")
	default:
		return nil, newHTTPRequestError("only http:// and ws:// URLs can be forwarded: use CONNECT for other schemes")
	}
	if err := ValidateDestination(parsed.destination); err != nil {
		return nil, newHTTPRequestError("HTTP " + err.Error())
	}
	return parsed, nil
}
