package network

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"

	"github.com/vishvananda/netlink"
)

// RouterType names a NAT behaviour, in the terms of RFC 4787.
type RouterType string

// The router types. All but the symmetric ones have endpoint-independent mapping.
const (
	// FullCone has endpoint-independent filtering.
	FullCone RouterType = "full"
	// AddressRestricted has address-dependent filtering.
	AddressRestricted RouterType = "addr"
	// PortRestricted has address-and-port-dependent filtering and preserves ports.
	PortRestricted RouterType = "port"
	// PortRandom is PortRestricted with a random port, which changes after 30 s idle.
	PortRandom RouterType = "port-random"
	// PortCollision is PortRestricted, except that a packet from a peer that the
	// host has not yet sent to forces a new port for that peer.
	PortCollision RouterType = "port-collision"
	// SymmetricRandom maps each destination to a random port.
	SymmetricRandom RouterType = "sym-random"
	// SymmetricSequential maps each destination to the next port.
	SymmetricSequential RouterType = "sym-sequential"
	// UDPBlocked forwards no UDP.
	UDPBlocked RouterType = "blocked"
)

// ListRouterTypes returns every type, from the most permissive to the least.
func ListRouterTypes() []RouterType {
	return []RouterType{FullCone, AddressRestricted, PortRestricted, PortRandom, PortCollision, SymmetricRandom, SymmetricSequential, UDPBlocked}
}

const (
	// udpTimeoutSeconds is the short binding lifetime of common home routers.
	udpTimeoutSeconds = "30"
	// Sequential routers cycle through this range.
	firstSequentialPort, sequentialPortCount = 20000, 1000
)

// IPv6 is not translated: every type gives it the same stateful firewall.
const baseRules = `flush ruleset
table ip router {
  chain input { type filter hook input priority filter; iifname "wan" drop; }
  chain prerouting { type nat hook prerouting priority dstnat; }
  chain outbound { type filter hook postrouting priority srcnat - 1; }
  chain postrouting { type nat hook postrouting priority srcnat; }
  chain translated { type filter hook postrouting priority srcnat + 1; }
}
table inet firewall {
  chain forward { type filter hook forward priority filter; policy drop;
    iifname "lan" accept; ct state established,related accept; ct status dnat accept; }
}
`

const (
	mappingRules = `add map ip router mappings { type inet_service : ipv4_addr; flags dynamic,timeout; timeout 30s; size 65535; }
add rule ip router outbound oifname "wan" update @mappings { udp sport : ip saddr }
`
	anySourceRules = `add rule ip router prerouting iifname "wan" dnat to udp dport map @mappings
`
	knownAddressRules = `add set ip router peers { type inet_service . ipv4_addr; flags dynamic,timeout; timeout 30s; size 65535; }
add rule ip router outbound oifname "wan" update @peers { udp sport . ip daddr }
add rule ip router prerouting iifname "wan" udp dport . ip saddr @peers dnat to udp dport map @mappings
`
	reusePortRules = `add map ip router ports { type inet_service : inet_service; flags dynamic,timeout; timeout 30s; size 65535; }
add rule ip router translated oifname "wan" meta l4proto udp update @ports { ct original proto-src : udp sport }
add rule ip router postrouting oifname "wan" meta l4proto udp snat to $WAN : udp sport map @ports
`
	// A map is needed because numgen used directly as a port is byte-swapped.
	sequentialRulesFormat = `add map ip router pool { typeof numgen inc mod %[1]d : udp sport; }
add element ip router pool { %[2]s }
add rule ip router postrouting oifname "wan" meta l4proto udp snat to $WAN : numgen inc mod %[1]d map @pool
`
	dropUDPRules     = "insert rule inet firewall forward meta l4proto udp drop\n"
	acceptInputRules = "flush chain ip router input\n"
	preserveRules    = "add rule ip router postrouting oifname \"wan\" masquerade\n"
	randomRules      = "add rule ip router postrouting oifname \"wan\" masquerade fully-random\n"
)

func (t RouterType) getRules() (string, error) {
	switch t {
	case FullCone:
		return mappingRules + anySourceRules + preserveRules, nil
	case AddressRestricted:
		return mappingRules + knownAddressRules + preserveRules, nil
	case PortRestricted:
		return preserveRules, nil
	case PortRandom:
		return reusePortRules + randomRules, nil
	case PortCollision:
		return acceptInputRules + preserveRules, nil
	case SymmetricRandom:
		return randomRules, nil
	case SymmetricSequential:
		elements := make([]string, sequentialPortCount)
		for index := range elements {
			elements[index] = fmt.Sprintf("%d : %d", index, firstSequentialPort+index)
		}
		return fmt.Sprintf(sequentialRulesFormat, sequentialPortCount, strings.Join(elements, ", ")) + preserveRules, nil
	case UDPBlocked:
		return dropUDPRules + preserveRules, nil
	}
	return "", fmt.Errorf("unknown router type %q: expected one of %v", t, ListRouterTypes())
}

// configureRouter makes the current namespace a router with no NAT state.
func configureRouter(routerType RouterType, wanAddress netip.Addr) error {
	rules, err := routerType.getRules()
	if err != nil {
		return err
	}
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("define WAN = %s\n%s%s", wanAddress, baseRules, rules))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("load the nftables rules of router type %s: %w: %s", routerType, err, output)
	}
	for key, value := range map[string]string{
		"net/ipv4/ip_forward":                           "1",
		"net/ipv6/conf/all/forwarding":                  "1",
		"net/netfilter/nf_conntrack_udp_timeout":        udpTimeoutSeconds,
		"net/netfilter/nf_conntrack_udp_timeout_stream": udpTimeoutSeconds,
	} {
		if err := writeSysctl(key, value); err != nil {
			return err
		}
	}
	return nil
}

// clearConnections forgets the connections of the current namespace's router.
func clearConnections() error { return netlink.ConntrackTableFlush(netlink.ConntrackTable) }
