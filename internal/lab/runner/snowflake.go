package runner

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/probe"
)

const (
	snowflakeServerPort = "8080"
	// snowflakeFingerprint is the bridge that Snowflake's client asks for by default.
	snowflakeFingerprint = "2B280B23E1107BB62ABFC40DDCC8824814F80A72"
	// Snowflake's broker holds a poll for half of snowflakePollInterval, so proxies
	// that start together leave the pool empty half the time.
	snowflakePollInterval = 20 * time.Second
	// snowflakeStartTime covers the start of a command that announces nothing.
	snowflakeStartTime = time.Second
)

// snowflakeSystem runs one broker and one server, without TLS or a front. Every
// address that would default to a public host is overridden.
type snowflakeSystem struct {
	*lab
	brokerURL, stunURL, serverAddress, serverPattern string
}

func (*snowflakeSystem) getServerCount(role scenario.Role) int {
	if slices.Contains([]scenario.Role{scenario.Broker, scenario.Bridge, scenario.Probe}, role) {
		return 1
	}
	return 0
}

func (*snowflakeSystem) listBlockedRoles() []scenario.Role { return []scenario.Role{scenario.Bridge} }

func (*snowflakeSystem) getRelayStagger(relayCount int) time.Duration {
	return snowflakePollInterval / time.Duration(relayCount)
}

func (s *snowflakeSystem) prepare() error {
	getAddress := func(role scenario.Role) string { return s.listNodes(string(role))[0].host.GetAddress().String() }
	s.brokerURL = "http://" + net.JoinHostPort(getAddress(scenario.Broker), brokerPort) + "/"
	s.serverAddress, s.serverPattern = net.JoinHostPort(getAddress(scenario.Bridge), snowflakeServerPort), "^"+getAddress(scenario.Bridge)+"$"
	if err := s.startSTUNServer(); err != nil {
		return err
	}
	bridgeList := fmt.Appendf(nil, `{"displayName":"lab","webSocketAddress":"ws://%s/","fingerprint":%q}`+"\n", s.serverAddress, snowflakeFingerprint)
	return os.WriteFile(s.getPath("bridges.jsonl"), bridgeList, 0o644)
}

// startSTUNServer runs Pathfrost's RFC 5780 server, with which Snowflake's client classifies its NAT.
func (s *snowflakeSystem) startSTUNServer() error {
	server := s.listNodes(string(scenario.Probe))[0]
	config := probe.Config{STUNListen: []string{listSTUNAddresses(server)[0].String()}, ProbeAddresses: listProbeAddresses(server)}
	s.stunURL = "stun:" + config.STUNListen[0]
	service, err := probe.NewService(config, probe.Environment{Network: namespaceNetwork{server.host.Namespace}})
	if err == nil {
		s.update(func() { s.cleanups = append(s.cleanups, service.Close) })
	}
	return err
}

// namespaceNetwork is a stunsocket.Network whose sockets are all in one namespace.
type namespaceNetwork struct{ *network.Namespace }

func (n namespaceNetwork) Dial(protocol, address string) (net.Conn, error) {
	return n.DialContext(context.Background(), protocol, address)
}

func (namespaceNetwork) ResolveUDPAddr(_, address string) (*net.UDPAddr, error) {
	parsed, err := netip.ParseAddrPort(address)
	return net.UDPAddrFromAddrPort(parsed), err
}

func (s *snowflakeSystem) describeProcess(n *node) (*launcher.Node, error) {
	var arguments []string
	environment := []string{"TOR_PT_MANAGED_TRANSPORT_VER=1", "TOR_PT_STATE_LOCATION=" + s.getPath(n.record.Name)}
	switch n.role {
	case scenario.Broker:
		arguments = []string{"broker", "-addr", ":" + brokerPort, "-disable-tls", "-disable-geoip", "-allowed-relay-pattern", s.serverPattern, "-bridge-list-path", s.getPath("bridges.jsonl")}
	case scenario.Bridge:
		arguments = []string{"server", "-disable-tls"}
		environment = append(environment, "TOR_PT_SERVER_TRANSPORTS=snowflake", "TOR_PT_SERVER_BINDADDR=snowflake-"+s.serverAddress,
			"TOR_PT_ORPORT="+net.JoinHostPort(s.originHost.GetAddress().String(), originPort))
	case scenario.Relay:
		arguments = []string{
			"proxy", "-broker", s.brokerURL, "-stun", s.stunURL, "-relay", "ws://" + s.serverAddress + "/", "-nat-probe-server", s.brokerURL + "probe",
			"-allowed-relay-hostname-pattern", s.serverPattern, "-allow-non-tls-relay", "-covertdtls-config", "disable", "-capacity", strconv.Itoa(n.capacity),
		}
	case scenario.Client:
		arguments = []string{"client", "-url", s.brokerURL, "-ice", s.stunURL, "-max", strconv.Itoa(max(1, s.scenario.SnowflakeMaxPeers))}
		environment = append(environment, "TOR_PT_CLIENT_TRANSPORTS=snowflake")
	default:
		return nil, nil
	}
	if n.role != scenario.Client {
		s.runAfter(snowflakeStartTime, n.setReady)
	}
	return &launcher.Node{Binary: filepath.Join(s.options.SnowflakeDirectory, arguments[0]), Arguments: arguments[1:], Environment: environment}, nil
}

func (s *snowflakeSystem) waitUntilReady(n *node) error { return s.waitForReadySignal(n) }

func (*snowflakeSystem) handleLine(n *node, line []byte) {
	if address, found := bytes.CutPrefix(line, []byte("CMETHOD snowflake socks5 ")); found {
		n.proxyAddress = strings.TrimSpace(string(address))
		n.setReady()
	}
}
