package tun

import (
	"errors"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	sysctlDirectory = "/proc/sys/net/ipv4/conf/all/"
	// With validMarkSysctl set to 1, reverse-path filtering takes marks into account.
	validMarkSysctl = "src_valid_mark"
	// With arpIgnoreSysctl set to 1, an interface answers ARP only for its own addresses, and so not for deviceIPv4.
	arpIgnoreSysctl = "arp_ignore"
	// A file with this prefix and a sysctl's name exists while that sysctl is 1 only for Pathfrost, also after a crash.
	sysctlRecordPrefix = "/run/pathfrost-"
)

// ensureSysctls tolerates a failure to set arpIgnoreSysctl, since the firewall drops the same replies.
func ensureSysctls() error {
	if hasUnnumberedRoute() {
		_ = restoreSysctl(arpIgnoreSysctl)
	} else {
		_ = enableSysctl(arpIgnoreSysctl)
	}
	return enableSysctl(validMarkSysctl)
}

// hasUnnumberedRoute reports whether the source address of a route, in any table, belongs to another interface. Its router then needs ARP replies for that address.
func hasUnnumberedRoute() bool {
	routes, routeError := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Type: unix.RTN_UNICAST}, netlink.RT_FILTER_TABLE|netlink.RT_FILTER_TYPE)
	addresses, addressError := netlink.AddrList(nil, netlink.FAMILY_V4)
	return routeError == nil && addressError == nil && slices.ContainsFunc(routes, func(route netlink.Route) bool {
		// Without Src, Linux uses another interface's address if the route's interface has none.
		return (route.Src != nil || route.Gw != nil) && !slices.ContainsFunc(addresses, func(address netlink.Addr) bool {
			return address.LinkIndex == route.LinkIndex && (route.Src == nil || address.IP.Equal(route.Src))
		})
	})
}

func enableSysctl(name string) error {
	if current, err := os.ReadFile(sysctlDirectory + name); err != nil || current[0] != '0' {
		return err
	}
	if err := os.WriteFile(sysctlRecordPrefix+name, nil, 0o600); err != nil {
		return err
	}
	if err := os.WriteFile(sysctlDirectory+name, []byte("1"), 0); err != nil {
		return errors.Join(err, os.Remove(sysctlRecordPrefix+name))
	}
	return nil
}

// restoreSysctls undoes ensureSysctls.
func restoreSysctls() error {
	return errors.Join(restoreSysctl(validMarkSysctl), restoreSysctl(arpIgnoreSysctl))
}

func restoreSysctl(name string) (err error) {
	if os.Remove(sysctlRecordPrefix+name) == nil {
		err = os.WriteFile(sysctlDirectory+name, []byte("0"), 0)
	}
	return err
}
