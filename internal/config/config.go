// Package config fills a role's configuration struct from flags, the environment
// and a TOML file, in that order of precedence.
//
// A field tagged `toml:"max_streams" help:"..."` is the key max_streams, the flag
// --max-streams and the variable PATHFROST_MAX_STREAMS. A nested struct is a TOML
// table, and its name prefixes the flag and the variable. In a file, a relative
// value of a key that ends in _file or _directory is relative to that file.
package config

import (
	"fmt"
	"log/slog"
	"net"
	"time"
)

// Common holds the settings that every role has. Role configurations embed it.
// The zero value logs text at level info.
type Common struct {
	StateDirectory string     `toml:"state_directory" help:"directory for keys and saved state"`
	LogLevel       slog.Level `toml:"log_level" help:"debug, info, warn or error"`
	LogFormat      string     `toml:"log_format" help:"text or json"`
	MetricsListen  string     `toml:"metrics_listen" help:"private host:port for /metrics, /healthz and /readyz; empty turns it off"`
}

// GetCommon gives generic code access to the embedded Common.
func (c Common) GetCommon() Common { return c }

// Duration is a time.Duration written as text, such as "20s".
type Duration time.Duration

// String formats the duration as time.Duration does.
func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf(`expected a duration such as "30s" or "5m": %w`, err)
	}
	*d = Duration(parsed)
	return nil
}

// ValidateHostPort returns an error that names key unless address is host:port.
func ValidateHostPort(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil {
		return fmt.Errorf("%s: %q is not host:port: %w", key, address, err)
	}
	return nil
}
