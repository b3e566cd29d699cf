package tun

import (
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// listXFRMPolicies returns XFRM policies that refuse the device's addresses as the source of packets that
// bypass the device: the client's own, and DHCP. They also refuse neighbour solicitations to deviceIPv6.
// They block without the firewall. A routing rule cannot, because Linux selects the source address after the route.
func listXFRMPolicies() (policies []*netlink.XfrmPolicy) {
	for _, family := range listFamilies() {
		address, _, _ := net.ParseCIDR(family.deviceAddress) // The constants are valid.
		_, anyAddress, _ := net.ParseCIDR(family.defaultPrefix)
		marked := netlink.XfrmPolicy{Src: netlink.NewIPNet(address), Dst: anyAddress, Dir: netlink.XFRM_DIR_OUT, Action: netlink.XFRM_POLICY_BLOCK}
		dhcp := marked
		marked.Mark = &netlink.XfrmMark{Value: socketMark, Mask: ^uint32(0)}
		dhcp.Proto, dhcp.SrcPort, dhcp.DstPort = unix.IPPROTO_UDP, int(family.dhcpClientPort), int(family.dhcpServerPort)
		policies = append(policies, &marked, &dhcp)
		if family.number == netlink.FAMILY_V6 {
			// Linux answers a neighbour solicitation to any local address, without a route lookup. SrcPort is the ICMPv6 type.
			policies = append(policies, &netlink.XfrmPolicy{
				Src: anyAddress, Dst: marked.Src, Proto: unix.IPPROTO_ICMPV6, SrcPort: int(header.ICMPv6NeighborSolicit),
				Dir: netlink.XFRM_DIR_IN, Action: netlink.XFRM_POLICY_BLOCK,
			})
		}
	}
	return policies
}

// ensureXFRMPolicies ignores errors: a policy may exist already, and a kernel may lack XFRM.
func ensureXFRMPolicies() (hasChanged bool) {
	for _, policy := range listXFRMPolicies() {
		hasChanged = netlink.XfrmPolicyAdd(policy) == nil || hasChanged
	}
	return hasChanged
}

func removeXFRMPolicies() error {
	var errs []error
	for _, policy := range listXFRMPolicies() {
		if _, err := netlink.XfrmPolicyGet(policy); err == nil {
			errs = append(errs, netlink.XfrmPolicyDel(policy))
		}
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("remove the XFRM policies: %w", err)
	}
	return nil
}
