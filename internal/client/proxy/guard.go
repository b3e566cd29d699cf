package proxy

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
)

const (
	challengeReply = "HTTP/1.1 407 Proxy Authentication Required\r\nProxy-Authenticate: Basic realm=\"\"\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
	admissionText  = "This device can now use the proxy.\nاین دستگاه اکنون می\u200cتواند از پروکسی استفاده کند.\nТеперь это устройство может пользоваться прокси."
)

var errUnknownDevice = errors.New("the device has not sent the password")

// Guard decides on the connections of one other device.
type Guard interface {
	// CheckPassword makes the device known if it returns true.
	CheckPassword(password string) bool
	// IsKnown reports whether the device may be asked for the password. A request for it would show a prober that a proxy runs.
	IsKnown() bool
}

// ServeGuardedConnection serves SOCKS5 and HTTP to a device that sends the password on this connection. An unknown
// device gets no response, unless its first request has the password: as Proxy-Authorization, or as the path of a URL.
func ServeGuardedConnection(ctx context.Context, socket *net.TCPConn, guard Guard, tunnel Tunnel) {
	// Another device could fill the log with refusals.
	serveConnection(ctx, socket, func(in *input, output io.Writer) (*request, error) {
		parsed, err := readGuardedRequest(in, output, guard)
		if errors.Is(err, errUnknownDevice) {
			_, _ = io.Copy(io.Discard, socket) // The time of the close must not depend on the input.
		}
		return parsed, err
	}, tunnel, slog.New(slog.DiscardHandler))
}

func readGuardedRequest(in *input, output io.Writer, guard Guard) (*request, error) {
	first, err := in.Peek(1)
	switch {
	case err != nil:
		return nil, err
	case first[0] != socksVersion:
		return readGuardedHTTPRequest(in, guard)
	case !guard.IsKnown():
		return nil, errUnknownDevice
	}
	methods, err := readVersionedField(in.Reader)
	if err == nil {
		err = negotiatePassword(in.Reader, output, methods, guard.CheckPassword)
	}
	if err != nil {
		return nil, err
	}
	return readSOCKSCommand(in.Reader)
}

func readGuardedHTTPRequest(in *input, guard Guard) (*request, error) {
	head, err := readRequestHead(in.Reader)
	switch {
	case err != nil:
		return nil, errUnknownDevice
	case guard.CheckPassword(head.getProxyPassword()):
		return parseHTTPRequest(head)
	case guard.CheckPassword(strings.TrimPrefix(head.path, "/")):
		return nil, &requestError{"the request only admits the device", formatHTTPError(http.StatusOK, admissionText)}
	case guard.IsKnown():
		return nil, &requestError{"HTTP password is missing or wrong", []byte(challengeReply)}
	default:
		return nil, errUnknownDevice
	}
}

// getProxyPassword returns the password of RFC 7617, or "".
func (h *requestHead) getProxyPassword() string {
	for _, f := range h.fields {
		scheme, encoded, _ := strings.Cut(strings.TrimSpace(string(f.value)), " ")
		if f.hasName("Proxy-Authorization") && strings.EqualFold(scheme, "Basic") {
			credentials, _ := base64.StdEncoding.DecodeString(strings.TrimSpace(encoded))
			_, password, _ := strings.Cut(string(credentials), ":")
			return password
		}
	}
	return ""
}
