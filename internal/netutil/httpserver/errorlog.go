package httpserver

import (
	"log/slog"
	"strings"
)

// errorLogWriter receives net/http's error log, most of whose lines contain a
// peer's address or bytes that the peer chose. It logs only fixed text and stack
// traces, and drops the rest: failed handshakes and protocol errors are routine
// on a public port.
type errorLogWriter struct{ logger *slog.Logger }

func (w errorLogWriter) Write(line []byte) (int, error) {
	text := string(line)
	switch {
	case strings.HasPrefix(text, "http: panic serving"), strings.HasPrefix(text, "http2: panic serving"):
		_, stack, _ := strings.Cut(text, "\ngoroutine ")
		w.logger.Error("HTTP handler panicked", "stack", stack)
	case strings.HasPrefix(text, "http: Accept error"):
		w.logger.Warn("cannot accept connections; check the limit on open files")
	}
	return len(line), nil
}
