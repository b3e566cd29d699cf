package tun

import (
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/jackpal/gateway"
	"github.com/vishvananda/netlink"
)

// resolvedConfigPath exists once systemd-resolved has run, and lists the servers behind its stub.
const resolvedConfigPath, resolvedStub = "/run/systemd/resolve/resolv.conf", "127.0.0.53:53"

// networkManagerConfigPath lists the servers behind NetworkManager's forwarder.
const networkManagerConfigPath = "/run/NetworkManager/no-stub-resolv.conf"

// listSearchDomains reads the files for each call, as the C library does. It includes the host name's domain, which is that library's default.
func listSearchDomains() (domains []string, _ error) {
	for _, path := range []string{"/etc/resolv.conf", resolvedConfigPath, networkManagerConfigPath} {
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		domains = append(domains, parseSearchDomains(string(content))...)
	}
	hostName, err := os.Hostname()
	if _, domain, hasDomain := strings.Cut(strings.ToLower(hostName), "."); hasDomain {
		domains = append(domains, domain)
	}
	return domains, err
}

// listNameServers returns the servers for the client's own lookups when the configured one
// is on loopback: that one, those that the host's network managers list, and the routers.
func listNameServers(configured netip.AddrPort) (servers []netip.AddrPort) {
	addServer := func(text string) {
		address, err := netip.ParseAddr(text)
		if server := netip.AddrPortFrom(address, dnsPort); err == nil && text != deviceNameServer && !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	// The stub would ask deviceNameServer, which exists only through the tunnel.
	if configured.String() != resolvedStub {
		servers = append(servers, configured)
	}
	for _, path := range []string{resolvedConfigPath, networkManagerConfigPath} {
		content, _ := os.ReadFile(path) // Most hosts lack one of them.
		for line := range strings.Lines(string(content)) {
			if server, isServer := strings.CutPrefix(strings.TrimSpace(line), "nameserver "); isServer {
				addServer(server)
			}
		}
	}
	if router, err := gateway.DiscoverGateway(); err == nil {
		addServer(router.String())
	}
	// A probe cannot find a link-local upstream, because the redirection replaces its address.
	routes, _ := netlink.RouteListFiltered(netlink.FAMILY_V6, &netlink.Route{}, netlink.RT_FILTER_DST) // A host may lack IPv6.
	for _, route := range routes {
		for _, hop := range listNextHops(route) {
			if link, err := net.InterfaceByIndex(hop.LinkIndex); err == nil && hop.Gw.IsLinkLocalUnicast() {
				addServer(hop.Gw.String() + "%" + link.Name)
			}
		}
	}
	return servers
}
