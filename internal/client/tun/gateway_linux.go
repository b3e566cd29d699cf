package tun

import (
	"errors"
	"net"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// listNextHops covers routes with one path and with several. A result's Gw may be nil.
func listNextHops(route netlink.Route) []*netlink.NexthopInfo {
	return append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex, Gw: route.Gw, Flags: route.Flags})
}

// listOnlinkGateways returns the main table's IPv4 gateways that need no local route.
func listOnlinkGateways() (gateways []net.IP, _ error) {
	routes, err := netlink.RouteList(nil, netlink.FAMILY_V4)
	for _, route := range routes {
		for _, hop := range listNextHops(route) {
			if hop.Gw != nil && hop.Flags&unix.RTNH_F_ONLINK != 0 {
				gateways = append(gateways, hop.Gw)
			}
		}
	}
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil // The change that interrupted the dump causes another check.
	}
	return gateways, err
}

// ensureGatewayRules lets ARP's reverse-path check find a gateway that only the default route covers.
func (c *routingChanges) ensureGatewayRules() {
	gateways, err := listOnlinkGateways()
	for _, gateway := range gateways {
		rule := netlink.NewRule()
		rule.Protocol, rule.Priority, rule.Table, rule.Dst = routingProtocol, localPriority, unix.RT_TABLE_MAIN, netlink.NewIPNet(gateway)
		c.recordResult("add the routing rule of a gateway", netlink.RuleAdd(rule))
	}
	c.err = errors.Join(c.err, err, removeGatewayRules(gateways))
}

// removeGatewayRules removes the rules of all gateways except keptGateways.
func removeGatewayRules(keptGateways []net.IP) error {
	return removeRules(netlink.FAMILY_V4, func(rule netlink.Rule) bool {
		return rule.Priority == localPriority && rule.Dst != nil && !slices.ContainsFunc(keptGateways, rule.Dst.IP.Equal)
	})
}
