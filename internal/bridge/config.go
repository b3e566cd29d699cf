package bridge

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
)

// Below minSessionMbit a page would not load.
const minSessionMbit, maxSessionMbit = 0.05, 100_000

// defaultSessionMbit bounds a flood through one session. It exceeds the uplinks of four volunteers' homes.
const defaultSessionMbit = 500

// Config configures a bridge node.
type Config struct {
	config.Common
	SharedSettings
	Listen      string               `toml:"listen" help:"host:port for relays' WebSockets over TLS"`
	PlainListen string               `toml:"plain_listen" help:"host:port for WebSockets without TLS, behind a reverse proxy"`
	LinkListen  string               `toml:"link_listen" help:"host:port for links from other nodes"`
	TLS         httpserver.TLSConfig `toml:"tls"`

	ExitAddresses []netip.Addr `toml:"exit_addresses" help:"local addresses to dial destinations from; each session keeps one for each IP version"`
	UpstreamProxy string       `toml:"upstream_proxy" help:"socks5://[user:password@]host:port that makes every destination connection"`

	DrainTimeout      config.Duration `toml:"drain_timeout" help:"how long streams may run after SIGTERM"`
	OldProcessTimeout config.Duration `toml:"old_process_timeout" help:"how long streams may run in the old process after an upgrade"`
	MaxOldProcesses   int             `toml:"max_old_processes" help:"old processes at which a further upgrade is refused"`
	MaxSessions       int             `toml:"max_sessions" help:"sessions that this node owns at once"`
	MemoryLimitMiB    int             `toml:"memory_limit_mib" help:"memory for the process; new sessions and streams are refused before it is reached"`
	SessionStreams    int             `toml:"session_streams" help:"concurrent streams in one session"`
	SessionDialRate   int             `toml:"session_dial_rate" help:"new streams per second in one session"`
	SessionMemoryMiB  int             `toml:"session_memory_mib" help:"buffers of one session in each direction, beyond 64 KiB per stream"`
}

// SharedSettings can change while a process runs. The newest generation's apply to the old
// ones too, which get them in JSON under these field names.
type SharedSettings struct {
	AcceptSessions    bool           `toml:"accept_sessions" help:"false sends new sessions and new streams to other nodes, as before a reboot"`
	AllowDestinations []netip.Prefix `toml:"allow_destinations" help:"CIDR prefixes that streams may reach although they are private or hold cluster nodes"`
	DenyPorts         []uint16       `toml:"deny_ports" help:"destination ports that are refused"`
	DenyList          []string       `toml:"deny_list" help:"refused domains, ranges and ports, each written as a line of deny_list_file"`
	DenyListFile      string         `toml:"deny_list_file" help:"file of refused domains, ranges and ports, reloaded when it changes"`
	ExitCanaries      []string       `toml:"exit_canaries" help:"host:port destinations that are dialed to check the exit; sessions move to other nodes while none answers"`
	SessionMaxMbit    float64        `toml:"session_max_mbit" help:"Mbit/s of one session in each direction; 0 means no limit"`
}

// DefaultConfig returns the settings for a host with 8 GiB of memory.
func DefaultConfig() Config {
	return Config{
		SharedSettings:    SharedSettings{AcceptSessions: true, DenyPorts: []uint16{25}, SessionMaxMbit: defaultSessionMbit},
		OldProcessTimeout: config.Duration(24 * time.Hour),
		MaxOldProcesses:   4,
		DrainTimeout:      config.Duration(10 * time.Minute),
		MaxSessions:       25_000,
		MemoryLimitMiB:    6144,
		SessionStreams:    1024,
		SessionDialRate:   200,
		SessionMemoryMiB:  32,
	}
}

// Validate returns an error that names the invalid key.
func (c Config) Validate() error {
	if c.StateDirectory == "" {
		return errors.New("state_directory: set it to this node's directory from `pathfrost init`")
	}
	for _, limit := range []struct {
		key            string
		value, minimum int
	}{
		{"max_sessions", c.MaxSessions, 1}, {"memory_limit_mib", c.MemoryLimitMiB, 64}, {"session_streams", c.SessionStreams, 1},
		{"session_dial_rate", c.SessionDialRate, 1}, {"session_memory_mib", c.SessionMemoryMiB, 1}, {"max_old_processes", c.MaxOldProcesses, 1},
	} {
		if limit.value < limit.minimum {
			return fmt.Errorf("%s: %d is below the minimum of %d", limit.key, limit.value, limit.minimum)
		}
	}
	if c.DrainTimeout < 0 {
		return fmt.Errorf("drain_timeout: %v is negative", c.DrainTimeout)
	}
	if c.OldProcessTimeout < 0 {
		return fmt.Errorf("old_process_timeout: %v is negative", c.OldProcessTimeout)
	}
	if limit := c.SessionMaxMbit; limit != 0 && !(limit >= minSessionMbit && limit <= maxSessionMbit) {
		return fmt.Errorf("session_max_mbit: %v is neither 0 (no limit) nor between %v and %v", limit, minSessionMbit, maxSessionMbit)
	}
	if _, err := exit.ParseDenyList(strings.Join(c.DenyList, "\n")); err != nil {
		return fmt.Errorf("deny_list: %w", err)
	}
	if err := exit.ValidateCanaries(c.ExitCanaries); err != nil {
		return fmt.Errorf("exit_canaries: %w", err)
	}
	_, exitErr := c.getExitConfig()
	return errors.Join(c.getServerOptions().Validate(), config.ValidateHostPort("link_listen", c.LinkListen), exitErr)
}

// ValidateDeployment is for config.ValidateDocument. A node starts despite its error.
func (c Config) ValidateDeployment() error {
	list, err := exit.ParseDenyList(strings.Join(c.DenyList, "\n"))
	if err == nil {
		err = list.CheckEntries()
	}
	if err != nil {
		return fmt.Errorf("deny_list: %w", err)
	}
	return nil
}

// handshakeBudgetDivisor gives the share of memory_limit_mib for connections that are not yet WebSockets.
const handshakeBudgetDivisor = 8

func (c Config) getServerOptions() httpserver.Options {
	return httpserver.Options{
		Listen: c.Listen, PlainListen: c.PlainListen, TLS: c.TLS, StateDirectory: c.StateDirectory,
		IsHTTP1Only: true, MemoryBudget: int64(c.MemoryLimitMiB) << 20 / handshakeBudgetDivisor,
	}
}

func (c Config) getExitConfig() (exit.Config, error) {
	result := exit.Config{AllowedPrefixes: c.AllowDestinations, DeniedPorts: c.DenyPorts, SourceAddresses: c.ExitAddresses}
	if c.UpstreamProxy == "" {
		return result, nil
	}
	if len(c.ExitAddresses) > 0 {
		return result, errors.New("exit_addresses: it has no effect with upstream_proxy; set only one of them")
	}
	upstream, err := url.Parse(c.UpstreamProxy)
	if err != nil || upstream.Scheme != "socks5" || upstream.Hostname() == "" || upstream.Port() == "" {
		// The value may hold a password.
		return result, errors.New("upstream_proxy: expected socks5://[user:password@]host:port")
	}
	result.Upstream = upstream
	return result, nil
}
