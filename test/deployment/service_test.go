//go:build lab

package deployment_test

import (
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"pathfrost.org/pathfrost/deploy"
	"pathfrost.org/pathfrost/internal/lab/censor"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	brokerHostHeader = "hidden" + serviceDomain
	originName       = "www" + destinationDomain
	originText       = "text from the origin"
	curlCommand      = "curl -sS --socks5-hostname 127.0.0.1:1080 "
	// certificateSetting is the line of a node's entry that selects the certificate files.
	certificateSetting = `settings.tls = { certificate_file = "../../../server.crt", key_file = "../../../server.key" }` + "\n"
)

// service is a deployment with each node on a host of its own. Its methods are
// the steps of docs/operators.md, run with the installed package.
type service struct {
	// hasStandby is false by default, because the standby would hide a broken relay path.
	hasStandby bool
	*internet
	operator, origin, probe *host
	brokers, bridges        []*host
	// front is the first front, which is nginx.
	front *host
	// entries holds the text of deployment.toml for each node name.
	entries       map[string]string
	processByName map[string]*process.Process
	// originRoutes is served on ports 80 and 443 of the origin.
	originRoutes *http.ServeMux
}

// newService creates the hosts and their entries, and starts only the origin.
func newService(t testing.TB, brokerCount, bridgeCount int) *service {
	s := &service{internet: newInternet(t), entries: map[string]string{}, processByName: map[string]*process.Process{}, originRoutes: http.NewServeMux()}
	s.operator = s.addHomeHost(t, "operator")
	for index := range brokerCount {
		broker := s.addNode(t, "broker", index+1)
		s.entries[broker.name] += fmt.Sprintf("url = 'http://%s:8080'\n", broker.GetAddress())
		s.brokers = append(s.brokers, broker)
	}
	for index := range bridgeCount {
		bridge := s.addNode(t, "bridge", index+1)
		s.entries[bridge.name] += fmt.Sprintf("url = 'wss://%s'\n", bridge.getDNSName()) + certificateSetting
		s.bridges = append(s.bridges, bridge)
	}
	s.probe = s.addNode(t, "probe", 1)
	s.entries[s.probe.name] += fmt.Sprintf("url = 'https://%s'\nstun_listen = ['%[2]s:3478']\nprobe_addresses = ['%[2]s', '%[3]s']\n",
		s.probe.getDNSName(), s.probe.GetAddress(), s.probe.ListAddresses()[1]) + certificateSetting
	s.front = s.addFront(t, "front-1", "external = true\n")

	s.origin = s.addHost(t, network.HostConfig{Name: "origin"})
	s.addName(originName, s.origin.GetAddress())
	s.originRoutes.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, originText) })
	s.origin.serveHTTP(t, ":80", s.originRoutes)
	s.origin.serveHTTP(t, ":443", s.originRoutes)
	return s
}

// serveHTTP serves handler until the test ends, with TLS if the port is 443.
func (h *host) serveHTTP(t testing.TB, address string, handler http.Handler) {
	listener, err := h.Listen("tcp", address)
	require.NoError(t, err)
	server := &http.Server{Handler: handler}
	t.Cleanup(func() { server.Close() })
	go func() {
		if listener.Addr().(*net.TCPAddr).Port == 443 {
			_ = server.ServeTLS(listener, h.internet.getPath("server.crt"), h.internet.getPath("server.key"))
		} else {
			_ = server.Serve(listener)
		}
	}()
}

func (s *service) addNode(t testing.TB, role string, number int) *host {
	config := network.HostConfig{Name: fmt.Sprint(role, "-", number)}
	if role == "probe" {
		config.ExtraAddressCount = 1
	}
	node := s.addHost(t, config)
	require.NoError(t, node.ApplySysctls(deploy.Sysctls))
	s.entries[node.name] = fmt.Sprintf("[[%ss]]\nname = '%s'\nlink_address = '%s:7000'\n", role, node.name, node.GetAddress())
	return node
}

// addFront adds a host and an entry that ends in extraKeys.
func (s *service) addFront(t testing.TB, name, extraKeys string) *host {
	front := s.addHost(t, network.HostConfig{Name: name})
	require.NoError(t, front.ApplySysctls(deploy.Sysctls))
	s.entries[name] = fmt.Sprintf("[[fronts]]\nname = '%s'\nurl = 'https://%s'\nhost = '%s'\n%s", name, front.getDNSName(), brokerHostHeader, extraKeys)
	return front
}

// formatSpec trusts the fronts whose names start with "front-", listed or not.
func (s *service) formatSpec() string {
	var trustedFronts, entries []string
	for name, address := range s.addressByName.Range {
		if strings.HasPrefix(name.(string), "front-") {
			trustedFronts = append(trustedFronts, fmt.Sprintf("'%s/32'", address))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.entries)) {
		entries = append(entries, s.entries[name])
	}
	settings := "test_network = true\n"
	if !s.hasStandby {
		settings += "standby = false\n"
	}
	return fmt.Sprintf("%strusted_fronts = [%s]\n%s", settings, strings.Join(trustedFronts, ", "), strings.Join(entries, "\n"))
}

func (s *service) runInit(t testing.TB) {
	writeFile(t, s.operator.getPath("deployment.toml"), s.formatSpec())
	s.operator.runScript(t, "pathfrost init --spec deployment.toml pamir; mv pamir/root.key $SHARED")
}

// startServers runs `init`, and starts the brokers, the bridges, the probe and the first front.
func (s *service) startServers(t testing.TB) {
	s.runInit(t)
	nodes := slices.Concat(s.brokers, s.bridges, []*host{s.probe})
	for _, node := range nodes {
		s.startNode(t, node)
	}
	s.startNginx(t, s.front)
	for _, node := range nodes {
		node.waitForListener(t, 7000)
		// Bridges and brokers open their public port after the link port.
		node.waitForLog(t, "listening")
	}
}

// startNode moves a node's directory to its host and starts it.
func (s *service) startNode(t testing.TB, node *host) {
	require.NoError(t, os.Rename(s.operator.getPath("pamir/"+node.name), node.getPath("node")))
	role, _, _ := strings.Cut(node.name, "-")
	s.processByName[node.name] = node.startScript(t, "exec pathfrost "+role+" --config node/config.toml")
}

// startNginx installs front.conf with the replacements that it lists, and then
// edits, which are pairs of old and new text.
func (s *service) startNginx(t testing.TB, front *host, edits ...string) {
	replacements := []string{"broker.example.net", brokerHostHeader, "/etc/ssl/front.", s.getPath("server.")}
	for index := range 3 {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:", index+1), s.brokers[index%len(s.brokers)].GetAddress().String()+":")
	}
	front.startNginxFile(t, "front.conf", append(replacements, edits...)...)
}

// startNginxFile runs the system's nginx with the packaged nginx.conf and one other
// packaged file. The host's directory "html" is /var/www/html.
func (h *host) startNginxFile(t testing.TB, fileName string, edits ...string) {
	examples := filepath.Join(packageRoot, "usr/share/pathfrost/nginx")
	// One small worker, in place of one for each core with 60 MB each.
	writeFile(t, h.getPath("nginx.conf"), replaceAll(t, readFile(t, filepath.Join(examples, "nginx.conf")),
		"worker_processes auto", "worker_processes 1", "worker_connections 131072", "worker_connections 512", "worker_rlimit_nofile 262144", "worker_rlimit_nofile 1024"))
	writeFile(t, h.getPath("conf.d/"+fileName), replaceAll(t, readFile(t, filepath.Join(examples, fileName)), edits...))
	h.startScript(t, `umask 022; mkdir -p log lib html; mount --bind log /var/log/nginx; mount --bind lib /var/lib/nginx; mount --bind html /var/www/html
		mount --bind nginx.conf /etc/nginx/nginx.conf; mount --bind conf.d /etc/nginx/conf.d; mount -t tmpfs none /run; exec nginx -g 'daemon off;'`)
	h.waitForListener(t, 443)
}

func (s *service) publish(t testing.TB) string {
	t.Helper()
	writeFile(t, s.operator.getPath("pamir/operator/deployment.toml"), s.formatSpec())
	return s.operator.runScript(t, "pathfrost publish pamir")
}

// waitForStatus retries, because a relay is in no broker's count between two polls.
func (s *service) waitForStatus(t testing.TB, expectedTexts ...string) {
	t.Helper()
	require.WaitUntil(t, waitTimeout, fmt.Sprintf("`pathfrost status` shows %q", expectedTexts), func() bool {
		status, err := s.operator.tryScript(t, "pathfrost status --window 0 pamir")
		return err == nil && !slices.ContainsFunc(expectedTexts, func(expected string) bool { return !containsText(status, expected) })
	})
}

func (s *service) readLink(t testing.TB) string {
	return strings.TrimSpace(readFile(t, s.operator.getPath("pamir/link.txt")))
}

// startRelay starts a relay with the current link, and waits until it polls.
func (s *service) startRelay(t testing.TB, relay *host, flags string) *process.Process {
	started := relay.startScript(t, fmt.Sprintf("exec pathfrost relay '%s' --state-directory state %s", s.readLink(t), flags))
	relay.waitForLog(t, "poll_sent")
	return started
}

// startClient starts a client, whose arguments may be just a link.
func (h *host) startClient(t testing.TB, arguments string) *process.Process {
	started := h.startScript(t, "exec pathfrost client "+arguments)
	h.waitForListener(t, 1080)
	return started
}

// serveEndlessDownload returns a function that starts a download whose body never arrives.
func (s *service) serveEndlessDownload(t testing.TB) func(user *host) *process.Process {
	isStreaming := make(chan struct{}, 1)
	s.originRoutes.HandleFunc("/endless", func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		isStreaming <- struct{}{}
		<-request.Context().Done()
	})
	return func(user *host) *process.Process {
		download := user.startScript(t, "exec "+curlCommand+"http://"+originName+"/endless")
		require.WaitUntil(t, waitTimeout, "the download has started", func() bool { return len(isStreaming) > 0 })
		<-isStreaming
		return download
	}
}

// waitForOrigin retries until the origin's page arrives through the host's client.
func (h *host) waitForOrigin(t testing.TB) {
	t.Helper()
	require.WaitUntil(t, waitTimeout, h.name+" gets the origin's page", func() bool {
		output, _ := h.tryScript(t, curlCommand+"--max-time 10 https://"+originName)
		return output == originText
	})
}

// countPackets counts the packets on the host's link, from now on, that isMatch selects.
func (h *host) countPackets(isMatch func(*network.Packet) bool) *atomic.Int64 {
	var packetCount atomic.Int64
	h.AddFilter(func(packet *network.Packet) bool {
		if isMatch(packet) {
			packetCount.Add(1)
		}
		return true
	})
	return &packetCount
}

// addCensorRule puts the host behind a censor with one rule.
func (h *host) addCensorRule(rule censor.Rule) {
	var firewall censor.Censor
	firewall.AddRule(rule)
	h.AddFilter(firewall.NewFilter())
}
