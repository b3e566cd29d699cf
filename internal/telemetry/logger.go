package telemetry

import (
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"regexp"
	"strings"

	"pathfrost.org/pathfrost/internal/config"
)

// ListenKey is the log attribute for a process's own listening address, the one
// attribute that is not scrubbed.
const ListenKey = "listen"

// addressPattern matches every IP address and some other text; scrubAddresses
// parses each match. IPv4 comes first, so that "a.b.c.d:port" is not read as IPv6.
var addressPattern = regexp.MustCompile(`(?:\d{1,3}\.){3}\d{1,3}|(?:[0-9a-fA-F]{0,4}:){2,9}(?:(?:\d{1,3}\.){3}\d{1,3}|[0-9a-fA-F]{1,4})?`)

// NewLogger returns a logger that replaces IP addresses, other than loopback, in
// messages and attributes. That is a second line of defence: callers must still
// not log addresses, and it cannot recognize a destination's name.
func NewLogger(output io.Writer, common config.Common) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: common.LogLevel, ReplaceAttr: scrubAttribute}
	switch common.LogFormat {
	case "", "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, fmt.Errorf(`log_format: %q is neither "text" nor "json"`, common.LogFormat)
}

func scrubAttribute(_ []string, attribute slog.Attr) slog.Attr {
	kind := attribute.Value.Kind()
	if attribute.Key == ListenKey || (kind != slog.KindString && kind != slog.KindAny) {
		return attribute
	}
	text := attribute.Value.String()
	if scrubbed := scrubAddresses(text); scrubbed != text {
		return slog.String(attribute.Key, scrubbed)
	}
	return attribute
}

func scrubAddresses(text string) string {
	if !strings.ContainsAny(text, ".:") {
		return text
	}
	return addressPattern.ReplaceAllStringFunc(text, scrubMatch)
}

// scrubMatch also tries match without its first and last colon-separated field: in
// "peer:2001:db8::1: refused", both colons around the address are part of the match.
func scrubMatch(match string) string {
	for _, start := range []int{0, strings.IndexByte(match, ':') + 1} {
		for _, end := range []int{len(match), max(strings.LastIndexByte(match, ':'), start)} {
			address, err := netip.ParseAddr(match[start:end])
			if err != nil {
				continue
			}
			if address.IsLoopback() || address.IsUnspecified() {
				return match
			}
			return match[:start] + "[address]" + match[end:]
		}
	}
	return match
}
