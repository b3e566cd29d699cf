package dns

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/lab/network"
)

// forwardTimeout is the default timeout of resolv.conf, after which the program asks again.
const forwardTimeout = 5 * time.Second

// Attach makes r the system resolver of host. A host behind NAT64 gets DNS64.
func (r *Resolver) Attach(host *network.Host) error {
	upstream := r.address
	if host.HasNAT64() {
		upstream = netip.AddrPortFrom(network.MapToNAT64(r.dns64Address.Addr()), dnsPort)
	}
	for _, address := range listNameServers() {
		err := host.Do(func() error { return addLoopbackAddress(address) })
		if err == nil {
			err = serveQueries(host, netip.AddrPortFrom(address, dnsPort), func(query []byte, _ netip.Addr) []byte { return forwardQuery(host, upstream, query) })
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

// forwardQuery returns nil if upstream does not reply.
func forwardQuery(host *network.Host, upstream netip.AddrPort, query []byte) []byte {
	conn, err := host.DialContext(context.Background(), "udp", upstream.String())
	if err != nil {
		return nil
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(forwardTimeout))
	_, _ = conn.Write(query) // After a failed write the read fails too.
	reply := make([]byte, maxMessageSize)
	size, err := conn.Read(reply)
	if err != nil {
		return nil
	}
	return reply[:size]
}
