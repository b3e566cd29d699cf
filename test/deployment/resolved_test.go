//go:build lab

package deployment_test

import (
	"fmt"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
)

// startResolved runs systemd-resolved on user, with one line of configuration. A script that starts with environment uses it.
func (s *service) startResolved(t *testing.T, user *host, setting string) (environment string, resolved *process.Process) {
	writeFile(t, user.getPath("bus.conf"), `<busconfig><listen>unix:path=/run/dbus/system_bus_socket</listen>
				<policy context="default"><allow user="*"/><allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`)
	user.runScript(t, fmt.Sprintf(`umask 022; mkdir -p run/dbus run/systemd/resolved.conf.d; echo nameserver 127.0.0.53 > stub.conf
				(cat /etc/passwd; echo systemd-resolve:x:65534:65534::/:/bin/false) > passwd
				printf '[Resolve]\nDNS=%s\nFallbackDNS=\nLLMNR=no\nMulticastDNS=no\n%s\n' > run/systemd/resolved.conf.d/test.conf`, s.nameServer.GetAddress(), setting))
	environment = "umask 022; " + mountOwnRun + "mount -t sysfs -o ro none /sys; mount --bind passwd /etc/passwd; mount --bind stub.conf /etc/resolv.conf; PATH=" + resolvedRoot + "/usr/bin:$PATH; "
	user.startScript(t, environment+"exec dbus-daemon --config-file=bus.conf")
	user.waitForSuccess(t, "test -S run/dbus/system_bus_socket")
	resolved = user.startScript(t, environment+"exec $(find "+resolvedRoot+" -type f -path '*/systemd/systemd-resolved')")
	user.waitForSuccess(t, environment+"resolvectl dns; test -f /run/systemd/resolve/resolv.conf")
	return environment, resolved
}

func TestTUNResolvesNamesBelowTheNetworksSearchDomain(t *testing.T) {
	t.Parallel()
	const forgedAddress = "192.0.2.77"
	s, _ := startServiceWithRelay(t)
	user, server := s.addHomeHost(t, "user"), s.addHost(t, network.HostConfig{Name: "other-dns"})
	for _, name := range []string{"cached.example.org", "www.example.org", "www.example.net"} {
		s.addName(name, s.origin.GetAddress())
	}
	server.startScript(t, fmt.Sprintf("exec dnsmasq -k -C /dev/null -x '' -u root -R -h -z -T 3600 -S %s --address=/example.org/%s", s.nameServer.GetAddress(), forgedAddress))
	server.waitForListener(t, 53)
	environment, _ := s.startResolved(t, user, "DNSSEC=no")
	user.runScript(t, environment+fmt.Sprintf("resolvectl dns eth0 %s; resolvectl domain eth0 example.org", server.GetAddress()))
	// systemd-resolved uses an interface only once the kernel reports it as up.
	user.waitForSuccess(t, environment+"dig +short cached.example.org | grep -F "+forgedAddress)

	user.startScript(t, environment+"exec pathfrost client --tun "+s.readLink(t))
	user.waitForLog(t, tunReadyText)
	user.waitForOrigin(t)
	exitAnswer := s.origin.GetAddress().String()
	expectText(t, user.runScript(t, environment+"dig +short cached.example.org"), exitAnswer)
	expectText(t, user.runScript(t, environment+"curl -sS http://www.example.org"), originText)

	// A new lease brings another domain.
	user.runScript(t, environment+"resolvectl domain eth0 example.net; ip route add 192.168.77.0/24 dev eth0")
	user.waitForSuccess(t, environment+"resolvectl domain pathfrost0 | grep example.net")
	expectText(t, user.runScript(t, environment+"dig +short www.example.net"), exitAnswer)
}

func TestTUNLeavesADomainToItsServerOnTheHost(t *testing.T) {
	t.Parallel()
	const localAddress = "127.0.0.7"
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	s.addName("app.example.org", s.origin.GetAddress())
	user.startScript(t, "exec dnsmasq -k -C /dev/null -x '' -u root -R -h -z -a 127.0.0.1 -p 5353 --address=/example.org/"+localAddress)
	user.waitForListener(t, 5353)
	environment, _ := s.startResolved(t, user, "DNSSEC=no\nDNS=\nDNS=127.0.0.1:5353\nDomains=~example.org")
	user.runScript(t, environment+fmt.Sprint("resolvectl dns eth0 ", s.nameServer.GetAddress()))
	user.waitForSuccess(t, environment+"dig +short "+originName+" | grep -F "+s.origin.GetAddress().String())
	user.startScript(t, environment+"exec pathfrost client --tun "+s.readLink(t))
	user.waitForLog(t, tunReadyText)
	user.waitForOrigin(t)
	queryCount := s.nameServer.countPackets(func(packet *network.Packet) bool {
		return strings.Contains(string(packet.Payload), "\x03app\x07example")
	})
	if answers := user.runScript(t, environment+"for index in $(seq 20); do dig +short app.example.org; done"); answers != strings.Repeat(localAddress+"\n", 20) {
		t.Errorf("the answers are %q, expected only %s", answers, localAddress)
	}
	// This answer follows any query that the lookups have sent through the tunnel.
	expectText(t, user.runScript(t, environment+"dig missing.example.com"), "NXDOMAIN")
	if count := queryCount.Load(); count > 0 {
		t.Errorf("%d packets with the local name reached the public name server", count)
	}
}

func TestTUNReportsAMissingNameBelowTheSearchDomain(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	environment, _ := s.startResolved(t, user, "DNSSEC=no")
	user.runScript(t, environment+fmt.Sprintf("resolvectl dns eth0 %s; resolvectl domain eth0 example.org", s.nameServer.GetAddress()))
	user.startScript(t, environment+"exec pathfrost client --tun "+s.readLink(t))
	user.waitForLog(t, tunReadyText)
	user.waitForOrigin(t)
	expectText(t, user.runScript(t, environment+"dig missing.example.com"), "NXDOMAIN")
	// systemd-resolved reports the result of either interface, so eth0's query must get the exit's answer too.
	user.runScript(t, "ip address add 2001:db8:7::2/64 dev eth0 nodad")
	for _, server := range []string{s.nameServer.GetAddress().String(), "2001:db8:7::1"} {
		user.runScript(t, environment+"resolvectl dns eth0 "+server+"; resolvectl flush-caches")
		user.waitForSuccess(t, environment+"resolvectl query -i eth0 -t A "+originName+" | grep -F "+s.origin.GetAddress().String())
		expectText(t, user.runScript(t, environment+"dig +tries=1 missing.example.org || true"), "NXDOMAIN")
	}
}

func TestTUNStartsAfterResolvedHasStopped(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	environment, resolved := s.startResolved(t, user, "")
	resolved.Stop(waitTimeout)
	user.runScript(t, "test -f run/systemd/resolve/resolv.conf")
	user.startScript(t, environment+"umount /etc/resolv.conf; exec pathfrost client --tun "+s.readLink(t))
	user.waitForLog(t, tunReadyText)
	user.waitForOrigin(t)
	expectText(t, user.runScript(t, "curl -sS https://"+originName), originText)
}
