package dns

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/lab/network"
)

// Attach makes r the system resolver of host. A host behind NAT64 gets DNS64.
func (r *Resolver) Attach(host *network.Host) error {
	upstream := r.address
	if host.HasNAT64() {
		upstream = netip.AddrPortFrom(network.MapToNAT64(r.dns64Address.Addr()), dnsPort)
	}
	for _, address := range listNameServers() {
		err := host.Do(func() error { return addLoopbackAddress(address) })
		if err == nil {
			err = serveQueries(host, netip.AddrPortFrom(address, dnsPort), func(q query) []byte { return forwardQuery(host, upstream, q) })
		}
		if err != nil {
			return fmt.Errorf("serve DNS at %s: %w", address, err)
		}
	}
	return nil
}

// listNameServers returns the addresses to which this machine's programs send queries.
func listNameServers() (addresses []netip.Addr) {
	content, _ := os.ReadFile("/etc/resolv.conf") // Without the file, programs use the default below.
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] == "nameserver" {
			if address, err := netip.ParseAddr(fields[1]); err == nil && address.Zone() == "" && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	if len(addresses) == 0 {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}
	}
	return addresses
}

// addLoopbackAddress uses the host scope, so that no packet leaves with that source.
func addLoopbackAddress(address netip.Addr) error {
	device, err := netlink.LinkByName("lo")
	if err == nil {
		prefix := &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(address.BitLen(), address.BitLen())}
		err = netlink.AddrAdd(device, &netlink.Addr{IPNet: prefix, Scope: unix.RT_SCOPE_HOST})
	}
	if errors.Is(err, unix.EEXIST) {
		return nil
	}
	return err
}
