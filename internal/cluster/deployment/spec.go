// Package deployment turns an operator's description of a cluster into keys,
// configuration files, a signed manifest and a link, and publishes changes to it.
package deployment

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"

	"golang.org/x/net/idna"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
)

// namePattern keeps a name safe as a directory name and a metric label.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,30}$`)

// roleFront names the one kind of node that is not a cluster member.
const roleFront cluster.Role = "front"

// roleWeb serves or exports the volunteer site.
const roleWeb = "web"

const (
	// frontBrokersKey lists the brokers in a front's config.toml.
	frontBrokersKey = "brokers"
	// originSecretFileName is in the directory of a front that is a CDN's origin.
	originSecretFileName = "origin.secret"
)

// userRoles get a directory with a config.toml that holds the link.
var userRoles = []string{"client", "relay", roleWeb}

// Settings are keys for a generated config.toml. They override derived keys.
type Settings map[string]any

// Spec is the content of deployment.toml.
type Spec struct {
	// STUNServers are host:port pairs. The default is every probe's STUNListen.
	STUNServers []string `toml:"stun_servers,omitempty"`
	// TrustedFronts are the CIDR ranges from which fronts connect to brokers.
	TrustedFronts []string `toml:"trusted_fronts"`
	// PrivateCA issues TLS certificates from a new authority that the link
	// carries, in place of ACME. Browsers do not trust it.
	PrivateCA bool `toml:"private_ca,omitempty"`
	// TestNetwork makes clients, relays and bridges treat 198.18.0.0/15 and the
	// documentation ranges as public.
	TestNetwork bool `toml:"test_network,omitempty"`
	// PortPrediction, BirthdayPunching and BrowserSCTP set directory.Switches. Nil
	// means the default, which is true.
	PortPrediction   *bool `toml:"port_prediction,omitempty"`
	BirthdayPunching bool  `toml:"birthday_punching,omitempty"`
	BrowserSCTP      *bool `toml:"browser_sctp,omitempty"`
	// Standby lets fronts carry sessions that have no working relay. Nil means true.
	Standby *bool `toml:"standby,omitempty"`
	// PacedPunching defaults to PortPrediction, since a censor can recognize both.
	PacedPunching *bool `toml:"paced_punching,omitempty"`
	// PublicResolvers lets clients ask well-known name servers when the system's fails. Nil means true.
	PublicResolvers *bool `toml:"public_resolvers,omitempty"`
	// DoHServers are the URLs of DNS over HTTPS servers, which clients ask before those.
	DoHServers []string `toml:"doh_servers,omitempty"`
	// Addresses maps the host names of fronts, STUN servers and DoHServers to IP addresses.
	Addresses map[string][]netip.Addr `toml:"addresses,omitempty"`
	Fronts    []Front                 `toml:"fronts"`
	Brokers   []Node                  `toml:"brokers"`
	Bridges   []Node                  `toml:"bridges"`
	Probes    []Probe                 `toml:"probes,omitempty"`
	Gateways  []Gateway               `toml:"gateways,omitempty"`
	// Settings apply to every config.toml of a role: front, broker, bridge,
	// probe, gateway, client, relay or web.
	Settings map[string]Settings `toml:"settings,omitempty"`
}

// Node describes one server.
type Node struct {
	Name string `toml:"name"`
	// URL is where the node is reached: http:// on a private network for a
	// broker, wss:// for a bridge, https:// for a front or probe.
	URL string `toml:"url"`
	// BrowserURL, when set, replaces URL for relays in web pages. An http:// or
	// ws:// value also sets plain_listen.
	BrowserURL string `toml:"browser_url,omitempty"`
	// LinkAddress is the host:port at which other nodes reach this one. Fronts have none.
	LinkAddress string `toml:"link_address,omitempty"`
	// Cell is the number of a broker's cell.
	Cell int `toml:"cell,omitempty"`
	// Region names the location of a broker, bridge or front.
	Region   string   `toml:"region,omitempty"`
	Settings Settings `toml:"settings,omitempty"`
}

// Front describes one route to the brokers.
type Front struct {
	Node
	// Host is the Host header that the front routes to the brokers. The default is the
	// host of URL; only a CDN that allows domain fronting accepts another.
	Host string `toml:"host,omitempty"`
	// ServerName is directory.Front.ServerName.
	ServerName string `toml:"server_name,omitempty"`
	// OriginURL, when set, means that a CDN serves URL and forwards to this front there.
	OriginURL string `toml:"origin_url,omitempty"`
	// RelayURL is the endpoint for relays. The default is URL.
	RelayURL string `toml:"relay_url,omitempty"`
	// External marks nginx or another server, for which no files are generated.
	External bool `toml:"external,omitempty"`
}

func (f Front) getHost() string {
	if parsed, err := url.Parse(f.URL); f.Host == "" && err == nil {
		return parsed.Host
	}
	return f.Host
}

// Probe describes a STUN server and NAT prober.
type Probe struct {
	Node
	// STUNListen are UDP ip:port pairs.
	STUNListen []string `toml:"stun_listen"`
	// ProbeAddresses are the two IP addresses from which relays are tested.
	ProbeAddresses []string `toml:"probe_addresses,omitempty"`
}

// ReadSpec reads and validates a deployment.toml.
func ReadSpec(path string) (Spec, error) {
	text, err := config.ReadText(path)
	if err != nil {
		return Spec{}, err
	}
	return ParseSpec(path, text)
}

// ParseSpec decodes and validates the text of the deployment.toml at path.
func ParseSpec(path, text string) (spec Spec, _ error) {
	if err := config.DecodeText(path, text, &spec); err != nil {
		return spec, err
	}
	for _, table := range spec.Settings {
		lowerKeys(table)
	}
	for _, server := range spec.listServers() {
		lowerKeys(server.Settings)
	}
	if err := spec.Validate(); err != nil {
		return spec, fmt.Errorf("%s: %w", path, err)
	}
	return spec, nil
}

// server is a node of any role, with the settings particular to that role.
type server struct {
	Node
	role cluster.Role
	key  string // position in deployment.toml, such as "bridges[2]"
	// listenURL is URL, except for the origin of a CDN.
	listenURL            string
	isExternal, isOrigin bool
	relayURL             string
	roleSettings         Settings
}

func (s Spec) listServers() []server {
	var servers []server
	add := func(role cluster.Role, index int, node Node, roleSettings Settings) *server {
		servers = append(servers, server{Node: node, role: role, key: fmt.Sprintf("%ss[%d]", role, index), listenURL: node.URL, roleSettings: roleSettings})
		return &servers[len(servers)-1]
	}
	var brokerURLs []string
	for index, broker := range s.Brokers {
		add(cluster.RoleBroker, index, broker, Settings{"trusted_fronts": s.TrustedFronts})
		brokerURLs = append(brokerURLs, broker.URL)
	}
	for index, bridge := range s.Bridges {
		add(cluster.RoleBridge, index, bridge, nil)
	}
	for index, probe := range s.Probes {
		add(cluster.RoleProbe, index, probe.Node, Settings{"stun_listen": probe.STUNListen, "probe_addresses": probe.ProbeAddresses})
	}
	for index, gateway := range s.Gateways {
		add(cluster.RoleGateway, index, gateway.Node, Settings{"zone": gateway.Zone, "dns_listen": gateway.DNSListen})
	}
	for index, front := range s.Fronts {
		added := add(roleFront, index, front.Node, Settings{"broker_host": front.getHost(), frontBrokersKey: brokerURLs})
		added.isExternal = front.External
		if front.Region != "" {
			added.roleSettings["region"] = front.Region
		}
		// The name of another front is in that front's certificate.
		if !slices.ContainsFunc(s.Fronts, func(other Front) bool { return trimURL(other.URL) == trimURL(front.RelayURL) }) {
			added.relayURL = front.RelayURL
		}
		if front.OriginURL != "" {
			added.isOrigin, added.listenURL, added.roleSettings["origin_secret_file"] = true, front.OriginURL, originSecretFileName
		}
	}
	return servers
}

func (s Spec) listSTUNServers() []string {
	if len(s.STUNServers) > 0 {
		return s.STUNServers
	}
	var addresses []string
	for _, probe := range s.Probes {
		addresses = append(addresses, probe.STUNListen...)
	}
	return addresses
}

// hasFrontAt reports whether a listed front serves relayURL: as its url, or as a second name.
func (s Spec) hasFrontAt(relayURL string) bool {
	return slices.ContainsFunc(s.Fronts, func(front Front) bool {
		return trimURL(front.URL) == trimURL(relayURL) || (front.OriginURL == "" && trimURL(front.RelayURL) == trimURL(relayURL))
	})
}

// Validate reports every invalid field by name.
func (s Spec) Validate() error {
	var problems []error
	if len(s.Fronts) == 0 || len(s.Brokers) == 0 || len(s.Bridges) == 0 {
		problems = append(problems, errors.New("fronts, brokers and bridges each need at least one entry"))
	}
	if len(s.TrustedFronts) == 0 {
		problems = append(problems, errors.New("trusted_fronts: list the CIDR ranges from which fronts connect to brokers"))
	}
	for _, prefix := range s.TrustedFronts {
		if parsed, err := netip.ParsePrefix(prefix); err != nil {
			problems = append(problems, fmt.Errorf(`trusted_fronts: %q is not a CIDR range such as "192.0.2.7/32"`, prefix))
		} else {
			problems = append(problems, httpserver.TrustedProxies{parsed}.CheckIsExclusive("trusted_fronts"))
		}
	}
	if len(s.listSTUNServers()) == 0 {
		problems = append(problems, errors.New("stun_servers: list at least one, or add a probe"))
	}
	for _, address := range s.listSTUNServers() {
		problems = append(problems, config.ValidateHostPort("stun_servers", address))
	}
	problems = append(problems, s.validateResolution(), s.validateGateways(), s.validatePlacements())
	for index, front := range s.Fronts {
		if parsed, err := url.Parse("//" + front.Host); err != nil || parsed.Host != front.Host {
			problems = append(problems, fmt.Errorf("fronts[%d].host: %q is not a host name", index, front.Host))
		}
		if _, err := idna.Registration.ToASCII(front.ServerName); front.ServerName != "" && err != nil {
			problems = append(problems, fmt.Errorf("fronts[%d].server_name: %q is neither a host name in lower case nor %q", index, front.ServerName, directory.NoServerName))
		}
		if front.OriginURL != "" {
			problems = append(problems, validateURL(fmt.Sprintf("fronts[%d].origin_url", index), front.OriginURL, "https"))
		}
		if front.OriginURL != "" && front.External {
			problems = append(problems, fmt.Errorf("fronts[%d].origin_url: the origin needs generated files, so remove external", index))
		}
		if front.RelayURL != "" {
			problems = append(problems, validateURL(fmt.Sprintf("fronts[%d].relay_url", index), front.RelayURL, "https"))
		}
	}
	for index, probe := range s.Probes {
		if len(probe.STUNListen) == 0 {
			problems = append(problems, fmt.Errorf(`probes[%d].stun_listen: list at least one address such as "192.0.2.7:3478"`, index))
		}
	}
	for role := range s.Settings {
		if known := append([]string{"front", "broker", "bridge", "probe", "gateway"}, userRoles...); !slices.Contains(known, role) {
			problems = append(problems, fmt.Errorf("settings.%s: expected one of %v", role, known))
		}
	}
	usedNames := append([]string{OperatorDirectoryName}, userRoles...)
	keyByLinkAddress := map[string]string{}
	for _, server := range s.listServers() {
		if other, isUsed := keyByLinkAddress[server.LinkAddress]; isUsed && server.LinkAddress != "" {
			problems = append(problems, fmt.Errorf("%s.link_address: %q is also that of %s", server.key, server.LinkAddress, other))
		}
		keyByLinkAddress[server.LinkAddress] = server.key
		if slices.Contains(usedNames, server.Name) {
			problems = append(problems, fmt.Errorf("%s.name: %q is reserved or already used", server.key, server.Name))
		}
		usedNames = append(usedNames, server.Name)
		problems = append(problems, server.validate())
	}
	return errors.Join(problems...)
}

func (s server) validate() error {
	var problems []error
	if !namePattern.MatchString(s.Name) {
		problems = append(problems, fmt.Errorf("%s.name: %q must be 1 to 31 lower-case letters, digits and hyphens", s.key, s.Name))
	}
	scheme, plainScheme := "https", "http"
	switch s.role {
	case cluster.RoleBridge:
		scheme, plainScheme = "wss", "ws"
	case cluster.RoleBroker:
		scheme = "http"
	}
	if s.role != cluster.RoleGateway {
		problems = append(problems, validateURL(s.key+".url", s.URL, scheme))
	}
	if s.BrowserURL != "" {
		problems = append(problems, validateURL(s.key+".browser_url", s.BrowserURL, scheme, plainScheme))
	}
	if s.role != roleFront {
		problems = append(problems, config.ValidateHostPort(s.key+".link_address", s.LinkAddress))
	}
	return errors.Join(problems...)
}

func validateURL(key, text string, schemes ...string) error {
	parsed, err := url.Parse(text)
	if err != nil || !slices.Contains(schemes, parsed.Scheme) || parsed.Hostname() == "" || trimURL(text) != parsed.Scheme+"://"+parsed.Host {
		return fmt.Errorf("%s: %q must have the form %s://host[:port], without a path", key, text, schemes[0])
	}
	return nil
}
