// Package probe is the probe role: a STUN server for clients and relays, and the
// prober that measures and signs a relay's NAT class.
package probe

import (
	"errors"
	"fmt"
	"net/netip"

	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
)

const (
	// The default ports follow STUN's 3478, so one firewall rule covers all three.
	defaultAlternatePort = 3479
	defaultCheckPort     = 3480
	// maxConnections is four times the relays in a burst of maxMeasurementCount.
	maxConnections = 4 * maxMeasurementCount
)

// Config configures the probe role.
type Config struct {
	config.Common
	STUNListen             []string             `toml:"stun_listen" help:"UDP ip:port pairs of the STUN server"`
	ProbeAddresses         []string             `toml:"probe_addresses" help:"one or two IP addresses of this host for NAT tests; empty means the address of the first stun_listen"`
	PublicAddresses        []string             `toml:"public_addresses" help:"the public address of each of probe_addresses, if the host is behind a one-to-one NAT"`
	AlternatePort          int                  `toml:"alternate_port" help:"second STUN port (RFC 5780); 0 means 3479, or a free port on loopback"`
	CheckPort              int                  `toml:"check_port" help:"UDP port that relays send checks to; 0 means 3480, or a free port on loopback"`
	Listen                 string               `toml:"listen" help:"host:port for HTTPS requests from relays"`
	PlainListen            string               `toml:"plain_listen" help:"host:port for cleartext HTTP, behind a reverse proxy or on loopback"`
	LinkListen             string               `toml:"link_listen" help:"host:port for links from other nodes and the operator"`
	TLS                    httpserver.TLSConfig `toml:"tls"`
	TrustedProxies         []string             `toml:"trusted_proxies" help:"CIDR ranges of reverse proxies whose X-Forwarded-For is believed"`
	AllowPrivateCandidates bool                 `toml:"allow_private_candidates" help:"measure relays in private and loopback ranges, for closed networks"`
}

// DefaultConfig returns the defaults. The listeners have none.
func DefaultConfig() Config { return Config{} }

// Validate returns an error that names each invalid key.
func (c Config) Validate() error {
	_, addressErr := c.parseAddresses()
	proxies, proxyErr := httpserver.ParseTrustedProxies("trusted_proxies", c.TrustedProxies)
	problems := []error{addressErr, proxyErr, proxies.CheckIsExclusive("trusted_proxies"), c.getServerOptions().Validate(), config.ValidateHostPort("link_listen", c.LinkListen)}
	if c.StateDirectory == "" {
		problems = append(problems, errors.New("state_directory: required; it holds the node's key"))
	}
	return errors.Join(problems...)
}

func (c Config) getServerOptions() httpserver.Options {
	return httpserver.Options{
		Listen: c.Listen, PlainListen: c.PlainListen, TLS: c.TLS, StateDirectory: c.StateDirectory, MaxConnections: maxConnections,
	}
}

// addresses is the parsed UDP part of a Config.
type addresses struct {
	stun                     []netip.AddrPort
	probe                    []netip.Addr
	public                   map[netip.Addr]netip.Addr
	alternatePort, checkPort uint16
}

// getPublic returns the address at which relays and clients reach local.
func (a addresses) getPublic(local netip.AddrPort) netip.AddrPort {
	if public, isTranslated := a.public[local.Addr()]; isTranslated {
		return netip.AddrPortFrom(public, local.Port())
	}
	return local
}

func (c Config) parseAddresses() (parsed addresses, err error) {
	if len(c.STUNListen) == 0 {
		return parsed, errors.New("stun_listen: list at least one ip:port")
	}
	for _, text := range c.STUNListen {
		address, err := netip.ParseAddrPort(text)
		if err != nil {
			return parsed, fmt.Errorf("stun_listen: %q is not ip:port", text)
		}
		parsed.stun = append(parsed.stun, address)
	}
	probeAddresses := c.ProbeAddresses
	if len(probeAddresses) == 0 {
		probeAddresses = []string{parsed.stun[0].Addr().String()}
	}
	if parsed.probe, err = parseIPs("probe_addresses", probeAddresses); err != nil {
		return parsed, err
	}
	first, last := parsed.probe[0], parsed.probe[len(parsed.probe)-1]
	if len(parsed.probe) > 2 || (len(parsed.probe) == 2 && first == last) || first.Is4() != last.Is4() {
		return parsed, errors.New("probe_addresses: expected one address, or two different addresses of one family")
	}
	public, err := parseIPs("public_addresses", c.PublicAddresses)
	if err != nil {
		return parsed, err
	}
	if len(public) > 0 && len(public) != len(parsed.probe) {
		return parsed, fmt.Errorf("public_addresses: has %d entries, expected %d like probe_addresses", len(public), len(parsed.probe))
	}
	parsed.public = make(map[netip.Addr]netip.Addr)
	for index, address := range public {
		parsed.public[parsed.probe[index]] = address
	}
	if parsed.alternatePort, err = choosePort("alternate_port", c.AlternatePort, defaultAlternatePort, first); err != nil {
		return parsed, err
	}
	parsed.checkPort, err = choosePort("check_port", c.CheckPort, defaultCheckPort, first)
	return parsed, err
}

func parseIPs(key string, texts []string) (parsed []netip.Addr, err error) {
	for _, text := range texts {
		address, err := netip.ParseAddr(text)
		if err != nil || address.IsUnspecified() || address.IsMulticast() {
			return nil, fmt.Errorf("%s: %q is not the IP address of a host", key, text)
		}
		parsed = append(parsed, address.Unmap())
	}
	return parsed, nil
}

// choosePort leaves the port to the system on loopback, where several probes may
// run and no firewall needs to know it.
func choosePort(key string, port int, defaultPort uint16, address netip.Addr) (uint16, error) {
	if port != int(uint16(port)) {
		return 0, fmt.Errorf("%s: %d is not between 0 and 65535", key, port)
	}
	if port == 0 && !address.IsLoopback() {
		return defaultPort, nil
	}
	return uint16(port), nil
}
