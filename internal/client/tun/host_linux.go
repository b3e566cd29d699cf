package tun

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	wireguardtun "golang.zx2c4.com/wireguard/tun"
)

const (
	deviceName = "pathfrost0"
	// The device's addresses are private ones that networks rarely use. deviceNameServer
	// is only for systemd-resolved, which needs one for each interface.
	deviceIPv4, deviceIPv6, deviceNameServer = "172.29.254.1/30", "fd70:6672:6f73::1/126", "172.29.254.2"
	// socketMark is on the client's own packets. It also numbers the routing table of all others.
	socketMark = 0x7066
	// rulePriority precedes the main table.
	rulePriority = 5100

	// With validMarkPath set to 1, reverse-path filtering takes marks into account.
	validMarkPath = "/proc/sys/net/ipv4/conf/all/src_valid_mark"
	// validMarkRecordPath exists while that setting is 1 only for Pathfrost, also after a crash.
	validMarkRecordPath = "/run/pathfrost-src_valid_mark"
	// resolvedConfigPath exists while systemd-resolved runs, and lists the servers behind its stub.
	resolvedConfigPath, resolvedStub = "/run/systemd/resolve/resolv.conf", "127.0.0.53:53"

	// removeFirewall succeeds whether or not the table exists.
	removeFirewall = "table inet pathfrost\ndelete table inet pathfrost\n"
)

//go:embed firewall.nft
var firewallRules string

// NewHostBypass returns the Bypass for a client that ServeHost uses.
func NewHostBypass() Bypass {
	return Bypass{GetNameServer: getHostNameServer, Protect: func(descriptor uintptr) error {
		return os.NewSyscallError("set the socket's mark", unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, socketMark))
	}}
}

// getHostNameServer skips systemd-resolved's stub, whose own queries enter the device.
func getHostNameServer(configured string) string {
	if configured != resolvedStub {
		return configured
	}
	content, _ := os.ReadFile(resolvedConfigPath)
	for line := range strings.Lines(string(content)) {
		if server, isServer := strings.CutPrefix(strings.TrimSpace(line), "nameserver "); isServer && server != deviceNameServer {
			return net.JoinHostPort(server, "53")
		}
	}
	return configured
}

// ServeHost routes the whole host through tunnel, calls onReady, and serves until ctx
// ends. Only then does it restore the host: after a failure, traffic stays blocked.
func ServeHost(ctx context.Context, tunnel Tunnel, onReady func()) error {
	// Creating the device first keeps a second process away from the first one's rules.
	device, err := wireguardtun.CreateTUN(deviceName, MTU)
	if errors.Is(err, unix.EBUSY) {
		return fmt.Errorf("tun: %s is in use by another Pathfrost client", deviceName)
	} else if err != nil {
		return fmt.Errorf("tun: create %s, which needs root: %w", deviceName, err)
	}
	defer device.Close()
	if err := runNFT(fmt.Sprintf("define device_name = %q\ndefine socket_mark = %d\n", deviceName, socketMark) + removeFirewall + firewallRules); err != nil {
		return err
	}
	if err = errors.Join(enableValidMarks(), routeIntoDevice(), configureResolved()); err == nil {
		onReady()
		err = Serve(ctx, device, tunnel)
	}
	if err != nil {
		return fmt.Errorf("tun: %w; traffic stays blocked until the client runs again, or `pathfrost reset-tun` does", err)
	}
	return restoreHost()
}

// ResetHost undoes what a client that did not stop cleanly has left behind.
func ResetHost() error {
	if _, err := net.InterfaceByName(deviceName); err == nil {
		return fmt.Errorf("a client is using %s: stop it, which also restores the network", deviceName)
	}
	return restoreHost()
}

func restoreHost() error {
	if err := runNFT(removeFirewall); err != nil {
		return err
	}
	var errs []error
	if os.Remove(validMarkRecordPath) == nil {
		errs = append(errs, os.WriteFile(validMarkPath, []byte("0"), 0))
	}
	for _, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
		for _, rule := range listRules(family) {
			if err := netlink.RuleDel(rule); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EAFNOSUPPORT) {
				errs = append(errs, fmt.Errorf("remove routing rule %d: %w", rule.Priority, err))
			}
		}
	}
	return errors.Join(errs...)
}

func enableValidMarks() error {
	if current, err := os.ReadFile(validMarkPath); err != nil || current[0] != '0' {
		return err
	}
	return errors.Join(os.WriteFile(validMarkRecordPath, nil, 0o600), os.WriteFile(validMarkPath, []byte("1"), 0))
}

func runNFT(script string) error {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("tun: nft, which needs root and the nftables package: %w: %s", err, output)
	}
	return nil
}

// listRules returns the routing rules. The default route of unmarked packets leads into
// the device, and so does DNS for a server on the local network. Other local routes
// stay, since reverse-path filtering needs them for ARP; the firewall refuses their packets.
func listRules(family int) []*netlink.Rule {
	dns, local, unmarked := netlink.NewRule(), netlink.NewRule(), netlink.NewRule()
	dns.Mask, dns.Dport, dns.Table = new(uint32(math.MaxUint32)), netlink.NewRulePortRange(dnsPort, dnsPort), socketMark
	local.SuppressPrefixlen, local.Table = 0, unix.RT_TABLE_MAIN
	unmarked.Mark, unmarked.Invert, unmarked.Table = socketMark, true, socketMark
	rules := []*netlink.Rule{dns, local, unmarked}
	for index, rule := range rules {
		rule.Family, rule.Priority = family, rulePriority+index
	}
	return rules
}

func routeIntoDevice() error {
	link, err := netlink.LinkByName(deviceName)
	if err == nil {
		// Loose filtering accepts a DNS response from an address of the local network.
		err = errors.Join(os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/rp_filter", []byte("2"), 0), netlink.LinkSetUp(link))
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", deviceName, err)
	}
	for family, prefix := range map[int]string{netlink.FAMILY_V4: deviceIPv4, netlink.FAMILY_V6: deviceIPv6} {
		address, _ := netlink.ParseAddr(prefix) // The constants are valid.
		address.Flags = unix.IFA_F_NODAD
		err := netlink.AddrAdd(link, address)
		if family == netlink.FAMILY_V6 && (errors.Is(err, unix.EACCES) || errors.Is(err, unix.EOPNOTSUPP)) {
			continue // The host has IPv6 turned off, and the firewall covers a later change.
		}
		if err == nil {
			everything := &net.IPNet{IP: make(net.IP, len(address.Mask)), Mask: make(net.IPMask, len(address.Mask))}
			err = netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Table: socketMark, Dst: everything})
		}
		for _, rule := range listRules(family) {
			if err == nil {
				if err = netlink.RuleAdd(rule); errors.Is(err, unix.EEXIST) {
					err = nil
				}
			}
		}
		if err != nil {
			return fmt.Errorf("route through %s: %w", prefix, err)
		}
	}
	return nil
}

// configureResolved gives systemd-resolved a server behind the device. It binds its
// queries to an interface, so routing cannot move them, and the firewall refuses them.
// The setting goes with the device. Other resolvers need no change.
func configureResolved() error {
	if _, err := os.Stat(resolvedConfigPath); err != nil {
		return nil
	}
	for _, arguments := range [][]string{{"dns", deviceName, deviceNameServer}, {"domain", deviceName, "~."}} {
		if output, err := exec.Command("resolvectl", arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("resolvectl %s: %w: %s", arguments[0], err, output)
		}
	}
	return nil
}
