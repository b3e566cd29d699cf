package broker

import (
	"fmt"

	"pathfrost.org/pathfrost/internal/config"
)

// minMemoryLimitMiB covers the runtime and a small pool.
const minMemoryLimitMiB = 64

// Config is the configuration of one broker node.
type Config struct {
	config.Common
	Listen        string   `toml:"listen" help:"private host:port for cleartext HTTP/1.1 and HTTP/2 from the fronts"`
	LinkListen    string   `toml:"link_listen" help:"host:port for links from other nodes"`
	TrustedFronts []string `toml:"trusted_fronts" help:"CIDR prefixes of the fronts; requests from other addresses are refused"`

	GeoIPFile         string   `toml:"geoip_file" help:"country database in MMDB format, for excluded_countries and the metrics by country"`
	ExcludedCountries []string `toml:"excluded_countries" help:"two-letter codes of countries whose volunteers are not used as relays"`
	ExcludedPrefixes  []string `toml:"excluded_prefixes" help:"CIDR prefixes whose volunteers are not used as relays"`

	MemoryLimitMiB    int `toml:"memory_limit_mib" help:"memory that the node stays within, by refusing requests"`
	PrefixRequestRate int `toml:"prefix_request_rate" help:"requests per second that one node accepts from one public /24 or /48, for each of new offers, resumes and polls"`
	DisclosureBurst   int `toml:"disclosure_burst" help:"relays that one client prefix may learn from the whole pool before it is confined to its own subset"`
	// A lower MinBoundedRelays hides small groups, such as the relays with TCP, from a prefix that holds its matches. It is
	// for a deployment in which no carrier's NAT needs a quarter of a group: journal/bugs/prefix-bound-breaks-a-nat.md.
	MinBoundedRelays int `toml:"min_bounded_relays" help:"smallest relay group in which one client prefix is refused once its share is full"`

	AllowPrivateCandidates bool `toml:"allow_private_candidates" help:"pass on loopback and private ICE candidates, for closed networks; implies allow_unproven_classes"`
	AllowUnprovenClasses   bool `toml:"allow_unproven_classes" help:"believe a relay's NAT class without a prober's signature, for tests"`
	RandomBridges          bool `toml:"random_bridges" help:"ignore route hints and send each carrier to a random bridge, for tests"`
}

// DefaultConfig returns the configuration of a node on loopback.
func DefaultConfig() Config {
	return Config{
		Listen:            "127.0.0.1:8080",
		LinkListen:        "127.0.0.1:7000",
		TrustedFronts:     []string{"127.0.0.0/8", "::1/128"},
		MemoryLimitMiB:    2048,
		PrefixRequestRate: 100,
		DisclosureBurst:   256,
		MinBoundedRelays:  4096,
	}
}

// Validate returns an error that names the invalid key.
func (c Config) Validate() error {
	if err := config.ValidateHostPort("listen", c.Listen); err != nil {
		return err
	}
	if err := config.ValidateHostPort("link_listen", c.LinkListen); err != nil {
		return err
	}
	if _, err := parseTrustedFronts(c); err != nil {
		return err
	}
	for _, limit := range []struct {
		key            string
		value, minimum int
	}{
		{"memory_limit_mib", c.MemoryLimitMiB, minMemoryLimitMiB},
		{"prefix_request_rate", c.PrefixRequestRate, 1},
		{"disclosure_burst", c.DisclosureBurst, 1},
		{"min_bounded_relays", c.MinBoundedRelays, 1},
	} {
		if limit.value < limit.minimum || limit.value > maxConfiguredLimit {
			return fmt.Errorf("%s: %d is outside the range %d to %d", limit.key, limit.value, limit.minimum, maxConfiguredLimit)
		}
	}
	_, err := parseExclusions(c)
	return err
}

// maxConfiguredLimit keeps the products of limits and durations from overflowing.
const maxConfiguredLimit = 1_000_000
