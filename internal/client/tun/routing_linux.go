package tun

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The priorities of the routing rules, which precede the main table. The rules and their
// tables block traffic without the firewall, and also once the device is gone.
const (
	// The client's own packets and DHCP skip to endPriority.
	exemptPriority = 5090 + iota
	// A socket that is bound to an interface ignores the routes of all others. Nothing is forwarded.
	boundPriority
	// The protocols that need no privilege enter the device, whatever the main table says.
	protocolPriority
	// Local routes remain for ARP, whose reverse-path check has no protocol.
	localPriority
	defaultPriority
	endPriority
	// Packets from deviceIPv6 are refused. This rule follows the others, so it has no effect on a running client.
	sourcePriority
)

const (
	// deviceTable leads into the device. Below that it has the standby device and an unreachable route.
	deviceTable                   = socketMark
	standbyMetric, blockingMetric = 1 << 19, 1 << 20
	// boundTable delivers packets of bound IPv4 sockets to this host. If their lookup
	// failed instead, Linux would send them as if the destination were on the link.
	// Of IPv6 it takes only queries to link-local name servers, for the firewall to redirect.
	boundTable = deviceTable + 1
	// queryTable delivers the other DNS queries of bound sockets to this host, for the firewall to redirect.
	// systemd-resolved asks every interface that has a name's domain, and may report the failure of any.
	queryTable = deviceTable + 2
	// Loopback has this name and index in every network namespace.
	loopbackName, loopbackIndex = "lo", 1
	// routingProtocol keeps systemd-networkd from deleting the rules and routes as foreign.
	routingProtocol = unix.RTPROT_KERNEL
)

// addressFamily holds what differs between IPv4 and IPv6.
type addressFamily struct {
	number, icmpProtocol           int
	deviceAddress, defaultPrefix   string
	boundPrefix                    string
	dhcpClientPort, dhcpServerPort uint16
}

func hasIPv6() bool {
	_, err := os.Stat("/proc/sys/net/ipv6")
	return err == nil
}

// listFamilies omits IPv6 if the kernel lacks it.
func listFamilies() []addressFamily {
	families := []addressFamily{{netlink.FAMILY_V4, unix.IPPROTO_ICMP, deviceIPv4, "0.0.0.0/0", "0.0.0.0/0", 68, 67}}
	if hasIPv6() {
		families = append(families, addressFamily{netlink.FAMILY_V6, unix.IPPROTO_ICMPV6, deviceIPv6, "::/0", "fe80::/10", 546, 547})
	}
	return families
}

// listRules returns the rules in an order in which adding them never opens a way out.
func (f addressFamily) listRules(interfaces []net.Interface) (rules []*netlink.Rule) {
	addRule := func(priority int, action uint8, table int) *netlink.Rule {
		rule := netlink.NewRule()
		rule.Family, rule.Protocol, rule.Priority, rule.Type, rule.Table = f.number, routingProtocol, priority, action, table
		rules = append(rules, rule)
		return rule
	}
	addExemption := func() *netlink.Rule {
		rule := addRule(exemptPriority, unix.FR_ACT_GOTO, 0)
		rule.Goto = endPriority
		return rule
	}
	addRule(endPriority, unix.FR_ACT_NOP, 0)
	addExemption().Mark = socketMark
	if f.number == netlink.FAMILY_V6 {
		query := addRule(exemptPriority, unix.FR_ACT_TO_TBL, boundTable)
		query.Dport, query.Mask = netlink.NewRulePortRange(dnsPort, dnsPort), new(uint32(math.MaxUint32))
		// After the redirection, Linux routes the query of an unbound socket again as if it were bound to loopback.
		addRule(exemptPriority, unix.FR_ACT_TO_TBL, boundTable).OifName = loopbackName
	}
	dhcp := addExemption()
	dhcp.IPProto = unix.IPPROTO_UDP
	dhcp.Sport, dhcp.Dport = netlink.NewRulePortRange(f.dhcpClientPort, f.dhcpClientPort), netlink.NewRulePortRange(f.dhcpServerPort, f.dhcpServerPort)
	// Linux's own lookups have no protocol, and must find the local routes. It checks a new route's
	// gateway with one, and ignores for good a gateway that boundTable has made look local.
	protocols := []int{unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.IPPROTO_UDPLITE, unix.IPPROTO_SCTP, unix.IPPROTO_DCCP, f.icmpProtocol}
	for _, other := range interfaces {
		addRule(boundPriority, unix.FR_ACT_BLACKHOLE, 0).IifName = other.Name
		query := addRule(boundPriority, unix.FR_ACT_TO_TBL, queryTable)
		query.OifName, query.Dport = other.Name, netlink.NewRulePortRange(dnsPort, dnsPort)
		for _, protocol := range protocols {
			bound := addRule(boundPriority, unix.FR_ACT_UNREACHABLE, 0)
			bound.OifName, bound.IPProto = other.Name, protocol
			if f.number == netlink.FAMILY_V4 {
				bound.Type, bound.Table = unix.FR_ACT_TO_TBL, boundTable
			}
		}
	}
	for _, protocol := range protocols {
		addRule(protocolPriority, unix.FR_ACT_TO_TBL, deviceTable).IPProto = protocol
	}
	addRule(localPriority, unix.FR_ACT_TO_TBL, unix.RT_TABLE_MAIN).SuppressPrefixlen = 0
	addRule(defaultPriority, unix.FR_ACT_TO_TBL, deviceTable)
	return rules
}

// routingChanges collects the results of adding what may already exist.
type routingChanges struct {
	hasChanged bool
	err        error
}

func (c *routingChanges) recordResult(description string, err error) {
	c.hasChanged = c.hasChanged || err == nil
	if err != nil && !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.ENODEV) {
		c.err = errors.Join(c.err, fmt.Errorf("%s: %w", description, err))
	}
}

func (c *routingChanges) addRoute(prefix string, route netlink.Route) {
	_, route.Dst, _ = net.ParseCIDR(prefix) // The constants are valid.
	route.Protocol = routingProtocol
	c.recordResult(fmt.Sprintf("add a route for %s to table %d", prefix, route.Table), netlink.RouteAdd(&route))
}

// ensureRouting adds whatever is missing of the device's addresses, the routes and the rules.
func ensureRouting(standbyDevice *standbyDevice) (hasChanged bool, _ error) {
	device, err := netlink.LinkByName(deviceName)
	if err != nil {
		return false, fmt.Errorf("find %s: %w", deviceName, err)
	}
	standby, err := standbyDevice.ensureLink()
	if err != nil {
		return false, err
	}
	interfaces, err := net.Interfaces()
	if err != nil {
		return false, err
	}
	interfaces = slices.DeleteFunc(interfaces, func(other net.Interface) bool {
		return other.Name == deviceName || other.Name == standbyDeviceName || other.Flags&net.FlagLoopback != 0
	})
	// Loose filtering accepts a DNS response from an address of the local network.
	changes := routingChanges{err: errors.Join(ensureSysctls(), os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/rp_filter", []byte("2"), 0))}
	for _, link := range []netlink.Link{device, standby} {
		if link.Attrs().Flags&net.FlagUp == 0 {
			changes.recordResult("start "+link.Attrs().Name, netlink.LinkSetUp(link))
		}
	}
	for _, family := range listFamilies() {
		changes.addRoutes(family, device, standby, interfaces)
		for _, rule := range family.listRules(interfaces) {
			changes.recordResult(fmt.Sprint("add routing rule ", rule.Priority), netlink.RuleAdd(rule))
		}
		changes.err = errors.Join(changes.err, family.removeBoundRules(interfaces))
	}
	changes.ensureGatewayRules()
	return changes.hasChanged, changes.err
}

func (c *routingChanges) addRoutes(family addressFamily, device, standby netlink.Link, interfaces []net.Interface) {
	// An IPv4 lookup with SO_DONTROUTE skips routes of a wider scope than the link.
	c.addRoute(family.defaultPrefix, netlink.Route{Table: deviceTable, Type: unix.RTN_UNREACHABLE, Scope: netlink.SCOPE_LINK, Priority: blockingMetric})
	c.addDeviceRoute(family, device, 0, 0)
	c.addDeviceRoute(family, standby, standbyMetric, unix.IFA_F_NOPREFIXROUTE)
	for _, other := range interfaces {
		if family.number == netlink.FAMILY_V4 || hasIPv6Address(other) {
			route := netlink.Route{Table: boundTable, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, LinkIndex: other.Index, Priority: other.Index}
			c.addRoute(family.boundPrefix, route)
			if route.Table = queryTable; family.number == netlink.FAMILY_V4 {
				route.Src, _, _ = net.ParseCIDR(deviceIPv4) // The source would otherwise be the server's address.
			}
			c.addRoute(family.defaultPrefix, route)
		}
	}
	if loopback, err := net.InterfaceByIndex(loopbackIndex); family.number == netlink.FAMILY_V6 && err == nil && hasIPv6Address(*loopback) {
		c.addRoute(family.boundPrefix, netlink.Route{Table: boundTable, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, LinkIndex: loopbackIndex, Priority: blockingMetric})
	}
}

// hasIPv6Address is false for an interface that is down or has IPv6 turned off, and so takes no IPv6 route.
func hasIPv6Address(other net.Interface) bool {
	addresses, _ := netlink.AddrList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: other.Index}}, netlink.FAMILY_V6)
	return other.Flags&net.FlagUp != 0 && len(addresses) > 0
}

func (c *routingChanges) addDeviceRoute(family addressFamily, device netlink.Link, metric, addressFlags int) {
	address, _ := netlink.ParseAddr(family.deviceAddress) // The constants are valid.
	address.Flags = unix.IFA_F_NODAD | addressFlags
	err := netlink.AddrAdd(device, address)
	if family.number == netlink.FAMILY_V6 && errors.Is(err, unix.EACCES) {
		return // IPv6 is turned off for new interfaces.
	}
	c.recordResult("add the address "+family.deviceAddress, err)
	c.addRoute(family.defaultPrefix, netlink.Route{Table: deviceTable, LinkIndex: device.Attrs().Index, Priority: metric})
}

// removeBoundRules removes the rules of all interfaces except keptInterfaces.
func (f addressFamily) removeBoundRules(keptInterfaces []net.Interface) error {
	return removeRules(f.number, func(rule netlink.Rule) bool {
		return rule.Priority == boundPriority && !slices.ContainsFunc(keptInterfaces, func(kept net.Interface) bool { return kept.Name == cmp.Or(rule.OifName, rule.IifName) })
	})
}

func removeRules(family int, isObsolete func(netlink.Rule) bool) error {
	rules, err := netlink.RuleList(family)
	for _, rule := range rules {
		if isObsolete(rule) {
			rule.Family, rule.Protocol = family, routingProtocol
			err = errors.Join(err, removeRule(&rule))
		}
	}
	return err
}

func removeRule(rule *netlink.Rule) error {
	if err := netlink.RuleDel(rule); err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("remove routing rule %d: %w", rule.Priority, err)
	}
	return nil
}

// removeRouting undoes ensureRouting once the device is gone.
func removeRouting() error {
	errs := []error{removeGatewayRules(nil)}
	if standby, err := netlink.LinkByName(standbyDeviceName); err == nil {
		errs = append(errs, netlink.LinkDel(standby))
	}
	errs = append(errs, restoreSysctls())
	for _, family := range listFamilies() {
		errs = append(errs, family.removeBoundRules(nil))
		for _, rule := range family.listRules(nil) {
			errs = append(errs, removeRule(rule))
		}
		for _, table := range []int{deviceTable, boundTable, queryTable} {
			routes, err := netlink.RouteListFiltered(family.number, &netlink.Route{Table: table}, netlink.RT_FILTER_TABLE)
			errs = append(errs, err)
			for _, route := range routes {
				route.Flags = 0 // The kernel reports flags that it does not accept.
				errs = append(errs, netlink.RouteDel(&route))
			}
		}
	}
	return errors.Join(errs...)
}

// blockDeviceSource refuses packets from deviceIPv6, except multicast.
func blockDeviceSource() error {
	var changes routingChanges
	if hasIPv6() {
		changes.recordResult(fmt.Sprint("add routing rule ", sourcePriority), netlink.RuleAdd(newSourceRule()))
	}
	return changes.err
}

func newSourceRule() *netlink.Rule {
	source, _, _ := net.ParseCIDR(deviceIPv6) // The constant is valid.
	rule := netlink.NewRule()
	rule.Family, rule.Protocol, rule.Priority, rule.Type, rule.Src = netlink.FAMILY_V6, routingProtocol, sourcePriority, unix.FR_ACT_UNREACHABLE, netlink.NewIPNet(source)
	return rule
}
