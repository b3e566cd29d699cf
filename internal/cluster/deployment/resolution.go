package deployment

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// maxAddressesPerHost keeps the link short enough for a chat message.
const maxAddressesPerHost = 4

// listHosts returns Addresses in the directory's form, sorted by name.
func (s Spec) listHosts() (hosts []directory.Host) {
	for _, name := range slices.Sorted(maps.Keys(s.Addresses)) {
		host := directory.Host{Name: directory.NormalizeHostName(name)}
		for _, address := range s.Addresses[name] {
			host.Addresses = append(host.Addresses, address.Unmap())
		}
		hosts = append(hosts, host)
	}
	return hosts
}

// listResolvedNames returns the host names that clients and native relays resolve for signaling.
func (s Spec) listResolvedNames() (names []string) {
	urls := slices.Clone(s.DoHServers)
	for _, front := range s.Fronts {
		urls = append(urls, front.URL, front.RelayURL)
	}
	for _, text := range urls {
		if parsed, err := url.Parse(text); err == nil {
			names = append(names, directory.NormalizeHostName(parsed.Hostname()))
		}
	}
	for _, server := range s.listSTUNServers() {
		name, _, _ := net.SplitHostPort(server)
		names = append(names, directory.NormalizeHostName(name))
	}
	return names
}

// listProofServers returns the public form of each probe's first IPv4 stun_listen.
func (s Spec) listProofServers() (servers []string) {
	for _, probe := range s.Probes {
		publicAddresses := getStrings(MergeSettings(s.Settings[string(cluster.RoleProbe)], probe.Settings)["public_addresses"])
		for _, text := range probe.STUNListen {
			listen, err := netip.ParseAddrPort(text)
			if err != nil || !listen.Addr().Is4() {
				continue
			}
			// Without probe_addresses, the probe's one address is that of stun_listen.
			host, index := listen.Addr().String(), 0
			if len(probe.ProbeAddresses) > 0 && !listen.Addr().IsUnspecified() {
				index = slices.Index(probe.ProbeAddresses, host)
			}
			if index >= 0 && index < len(publicAddresses) {
				host = publicAddresses[index]
			} else if listen.Addr().IsUnspecified() && len(probe.ProbeAddresses) > 0 {
				host = probe.ProbeAddresses[0]
			}
			servers = append(servers, net.JoinHostPort(host, strconv.Itoa(int(listen.Port()))))
			break
		}
	}
	return servers
}

func (s Spec) validateResolution() error {
	var problems []error
	for _, server := range s.DoHServers {
		if parsed, err := url.Parse(server); err != nil || parsed.Scheme != "https" || parsed.Hostname() == "" || len(parsed.Path) < 2 {
			problems = append(problems, fmt.Errorf(`doh_servers: %q must have the form "https://host[:port]/path"`, server))
		}
	}
	resolvedNames := s.listResolvedNames()
	for _, host := range s.listHosts() {
		if host.Name == "" || !slices.Contains(resolvedNames, host.Name) {
			problems = append(problems, fmt.Errorf("addresses: %q is not the host name of a front, a STUN server or an entry of doh_servers", host.Name))
		}
		if len(host.Addresses) == 0 || len(host.Addresses) > maxAddressesPerHost {
			problems = append(problems, fmt.Errorf("addresses: %q has %d addresses, expected 1 to %d", host.Name, len(host.Addresses), maxAddressesPerHost))
		}
		for _, address := range host.Addresses {
			if address.Zone() != "" || !address.IsGlobalUnicast() && !address.IsLoopback() {
				problems = append(problems, fmt.Errorf("addresses: %q has %q, which is not a unicast address", host.Name, address))
			}
		}
	}
	return errors.Join(problems...)
}
