// Package gateway is the gateway role: the authoritative name server of one zone, which passes to the
// brokers the signaling requests of clients that reach no front. See package overdns.
package gateway

import (
	"errors"
	"fmt"
	"net/netip"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
)

// maxRequestRate keeps the transfers, which last for transferLifetime, under 1 GiB with the largest requests.
const maxRequestRate = 1000

// Config configures the gateway role.
type Config struct {
	config.Common
	Zone        string   `toml:"zone" help:"DNS zone that is delegated to this host"`
	DNSListen   []string `toml:"dns_listen" help:"ip:port pairs for DNS over both UDP and TCP"`
	LinkListen  string   `toml:"link_listen" help:"host:port for links from other nodes and the operator"`
	RequestRate int      `toml:"request_rate" help:"signaling requests per second; the resolvers of one /24 or /48 get at most half"`
}

// DefaultConfig returns the defaults. The zone and the listeners have none.
func DefaultConfig() Config { return Config{RequestRate: 100} }

// Validate returns an error that names each invalid key.
func (c Config) Validate() error {
	problems := []error{directory.ValidateZone("zone", c.Zone), config.ValidateHostPort("link_listen", c.LinkListen)}
	if len(c.DNSListen) == 0 {
		problems = append(problems, errors.New(`dns_listen: list at least one address such as "192.0.2.7:53"`))
	}
	for _, text := range c.DNSListen {
		// A socket without an address may respond from another one than the resolver has asked.
		if address, err := netip.ParseAddrPort(text); err != nil || address.Addr().IsUnspecified() {
			problems = append(problems, fmt.Errorf("dns_listen: %q is not the ip:port of one address of this host", text))
		}
	}
	if c.RequestRate < 1 || c.RequestRate > maxRequestRate {
		problems = append(problems, fmt.Errorf("request_rate: %d is not from 1 to %d", c.RequestRate, maxRequestRate))
	}
	if c.StateDirectory == "" {
		problems = append(problems, errors.New("state_directory: required; it holds the node's key"))
	}
	return errors.Join(problems...)
}
