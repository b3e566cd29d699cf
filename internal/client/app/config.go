// Package app is the client process: a client.Client behind a local proxy,
// with its status in the log and in metrics.
package app

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/tunnel"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/nat"
)

// Config configures the client process.
type Config struct {
	config.Common
	Link                   string     `toml:"link" help:"the operator's pathfrost:// link; it is saved, so it is needed only once"`
	Listen                 string     `toml:"listen" help:"host:port of the SOCKS5 and HTTP proxy"`
	TUN                    bool       `toml:"tun" help:"take all TCP, UDP and DNS of this Linux host; needs root"`
	Share                  bool       `toml:"share" help:"let phones on the local network use the tunnel, with a password"`
	ShareAddress           netip.Addr `toml:"share_address" help:"this computer's address in the network to share with; by default that of the default route"`
	DirectDestinations     []string   `toml:"direct_destinations" help:"domains, address ranges and \"local\" that bypass the tunnel; any site can use them to learn your address"`
	DirectDestinationsFile string     `toml:"direct_destinations_file" help:"a file with one such entry on each line; by default direct-routes.txt in state_directory"`
	// OptimisticConnect saves one round trip of each HTTPS connection, and two with TUN. It is off because a program
	// cannot tell a missing host from a reset. Turn it on for browsing on a slow link. See journal/optimistic-connect.md.
	OptimisticConnect      bool            `toml:"optimistic_connect" help:"start HTTPS sooner: confirm a connection before the exit has made it, and with tun a name before it is resolved"`
	Metered                bool            `toml:"metered" help:"save data: use one relay and send nothing twice"`
	MaxMatches             int             `toml:"max_matches" help:"most relays in use at a time, 1 to 4"`
	IdleTimeout            config.Duration `toml:"idle_timeout" help:"how long a relay is kept while no connection is open"`
	NATClass               string          `toml:"nat_class" help:"override the measured NAT class until hole punching fails: open, port-restricted or symmetric"`
	AllowPrivateCandidates bool            `toml:"allow_private_candidates" help:"accept relays at private addresses; for closed test networks"`
}

// DefaultConfig keeps state in the user's configuration directory, if there is one.
func DefaultConfig() Config {
	defaults := Config{Listen: "127.0.0.1:1080", MaxMatches: client.MaxMatches, IdleTimeout: config.Duration(tunnel.DefaultIdleTimeout)}
	if parent, err := os.UserConfigDir(); err == nil {
		defaults.StateDirectory = filepath.Join(parent, "pathfrost", "client")
	}
	return defaults
}

// Validate returns an error that names the first invalid key.
func (c Config) Validate() error {
	if c.MaxMatches < 1 || c.MaxMatches > client.MaxMatches {
		return fmt.Errorf("max_matches: %d is not from 1 to %d", c.MaxMatches, client.MaxMatches)
	}
	if c.IdleTimeout < config.Duration(time.Second) {
		return fmt.Errorf("idle_timeout: %v is less than 1s", c.IdleTimeout)
	}
	if c.Share && c.StateDirectory == "" {
		return errors.New("state_directory: it is empty, and share needs a directory for its password")
	}
	if err := c.validateDirectRoutes(); err != nil {
		return err
	}
	if _, err := nat.ParseClass(c.NATClass); err != nil {
		return fmt.Errorf("nat_class: %w", err)
	}
	return config.ValidateHostPort("listen", c.Listen)
}

func (c Config) getClientConfig(logger *slog.Logger) client.Config {
	return client.Config{
		Link: c.Link, StateDirectory: c.StateDirectory, Metered: c.Metered, MaxMatches: c.MaxMatches,
		IdleTimeout: time.Duration(c.IdleTimeout), NATClass: c.NATClass,
		AllowPrivateCandidates: c.AllowPrivateCandidates, Logger: logger,
	}
}
