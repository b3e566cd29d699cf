package native

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/relay"
)

// maxLimitValue keeps a limit within int64 once it is scaled by a million.
const maxLimitValue = 1e12

// Config is the configuration of `pathfrost relay`.
type Config struct {
	config.Common
	Link                   string    `toml:"link" help:"the deployment's pathfrost:// link"`
	Capacity               int       `toml:"capacity" help:"clients served at a time, 1 to 4"`
	MaxMbit                float64   `toml:"max_mbit" help:"bandwidth limit in Mbit/s, both directions of all clients together; 0 for none"`
	MaxDailyMB             int64     `toml:"max_daily_mb" help:"megabytes relayed per local day; 0 for none. Restarts keep the count"`
	Hours                  string    `toml:"hours" help:"local hours of the day in which to relay, such as 22-7; empty for all"`
	Site                   string    `toml:"site" help:"name shared by relays that fail together, such as those of one host"`
	UDPPort                int       `toml:"udp_port" help:"one UDP port for all clients, which you forward from the same port of your router; 0 uses a new port for each"`
	TCPPort                int       `toml:"tcp_port" help:"the TCP port for clients whose UDP is blocked, such as 443, which you forward from the same port of your router; 0 uses udp_port, or else a free port"`
	DisableTCP             bool      `toml:"disable_tcp" help:"open no TCP port, and so serve no client whose UDP is blocked"`
	DisablePortMapping     bool      `toml:"disable_port_mapping" help:"do not ask the router to forward ports by NAT-PMP or UPnP"`
	NATClass               nat.Class `toml:"nat_class" help:"open, port-restricted or symmetric in place of the measured class, until a match fails to connect; brokers must allow unproven classes"`
	AllowPrivateCandidates bool      `toml:"allow_private_candidates" help:"connect to clients at private and loopback addresses; for demos only"`
}

// defaultMaxMbit bounds what a client without congestion control can take from the
// volunteer's own traffic. It is far above what a mobile client uses.
const defaultMaxMbit = 50

// DefaultConfig has full capacity and no daily limit: unlike a page, a native
// relay is installed on purpose, usually on a server.
func DefaultConfig() Config { return Config{Capacity: relay.MaxCapacity, MaxMbit: defaultMaxMbit} }

// GetLimits converts the limits to the core's units.
func (c Config) GetLimits() relay.Limits {
	hours, _ := parseHours(c.Hours) // Validate reports the error.
	return relay.Limits{Hours: hours, Capacity: c.Capacity, BitsPerSecond: int64(c.MaxMbit * 1e6), DailyBytes: c.MaxDailyMB * 1e6}
}

// Validate returns an error that names the invalid key.
func (c Config) Validate() error {
	if c.Link == "" {
		return errors.New("link: pass the pathfrost:// link that the operator published")
	}
	if _, err := directory.ParseLink(c.Link); err != nil {
		return fmt.Errorf("link: %w", err)
	}
	const minMbit = relay.MinBitsPerSecond / 1e6
	if isInRange := c.MaxMbit >= minMbit && c.MaxMbit <= maxLimitValue; !isInRange && c.MaxMbit != 0 {
		return fmt.Errorf("max_mbit: %g is neither 0 (no limit) nor between %g and %g", c.MaxMbit, minMbit, maxLimitValue)
	}
	if c.MaxDailyMB < 0 || c.MaxDailyMB > maxLimitValue {
		return fmt.Errorf("max_daily_mb: %d is not between 0 (no limit) and %g", c.MaxDailyMB, maxLimitValue)
	}
	if c.UDPPort != 0 && (c.UDPPort < nat.MinGuessPort || c.UDPPort > math.MaxUint16) {
		return fmt.Errorf("udp_port: %d is neither 0 nor between %d and %d", c.UDPPort, nat.MinGuessPort, math.MaxUint16)
	}
	if isAllowed := c.TCPPort == int(uint16(c.TCPPort)) && nat.IsAllowedTCPPort(uint16(c.TCPPort)); !isAllowed && c.TCPPort != 0 {
		return fmt.Errorf("tcp_port: %d is not 0, 80, 443 or between %d and %d", c.TCPPort, nat.MinGuessPort, math.MaxUint16)
	}
	if _, err := parseHours(c.Hours); err != nil {
		return err
	}
	return c.GetLimits().Validate()
}

var hoursPattern = regexp.MustCompile(`^\s*(?:(\d\d?)(?::00)?\s*[-–]\s*(\d\d?)(?::00)?)?\s*$`)

// parseHours takes "22-7" or "22:00 – 07:00", and "" for the whole day.
func parseHours(text string) (hours relay.Hours, _ error) {
	groups := hoursPattern.FindStringSubmatch(text)
	if groups == nil {
		return hours, fmt.Errorf("hours: %q is not a range of whole hours, such as 22-7", text)
	}
	hours.Start, _ = strconv.Atoi(groups[1]) // An empty group gives 0.
	hours.End, _ = strconv.Atoi(groups[2])
	return hours, nil
}
