package exit

import (
	"net/netip"
	"slices"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

// azureHostService is a public address at which Azure serves each virtual machine
// its own configuration. Other clouds use ranges that are not public.
var azureHostService = netip.MustParseAddr("168.63.129.16")

// firstRegisteredPort follows the well-known ports of RFC 6335.
const firstRegisteredPort = 1024

// OwnNodes holds the cluster's addresses, which streams must not reach.
type OwnNodes struct {
	// Addresses are denied on every port unless Config.AllowedPrefixes covers them.
	Addresses []netip.Addr
	// PrivateListeners, such as node links and metrics, are always denied.
	PrivateListeners []netip.AddrPort
	// LoopbackPorts are always denied on every address that reaches the loopback interface.
	LoopbackPorts []uint16
	// LinkPorts are always denied for TCP on every address, since a node listens on all of its
	// addresses and only some are known. A well-known port is exempt: users need it elsewhere.
	LinkPorts []uint16
}

// policy decides which destinations may be dialed. It is immutable.
type policy struct {
	allowedPrefixes  []netip.Prefix
	allowsTestRanges bool
	deniedPorts      []uint16
	denyList         *DenyList
	ownNodes         OwnNodes
}

// allowsName makes the checks that need no DNS query. domain is empty for a literal address.
func (p *policy) allowsName(domain string, port uint16) bool {
	return port != 0 && !slices.Contains(p.deniedPorts, port) && !p.denyList.containsPort(port) && !p.denyList.containsDomain(domain)
}

func (p *policy) allowsTCPPort(port uint16) bool {
	return port < firstRegisteredPort || !slices.Contains(p.ownNodes.LinkPorts, port)
}

// allowsAddress checks the address that is about to be dialed.
func (p *policy) allowsAddress(target netip.AddrPort) bool {
	address, embedded := target.Addr(), netpolicy.Normalize(target.Addr())
	if address.Zone() != "" || p.denyList.containsAddress(address) || slices.Contains(p.ownNodes.PrivateListeners, netip.AddrPortFrom(embedded, target.Port())) {
		return false
	}
	// The kernel replaces an unspecified address with the socket's source address, which no rule has checked.
	if embedded.IsUnspecified() || address.IsUnspecified() {
		return false
	}
	if (embedded.IsLoopback() || address.IsLoopback()) && slices.Contains(p.ownNodes.LoopbackPorts, target.Port()) {
		return false
	}
	// An exception covers only the form in which the operator wrote it.
	if slices.ContainsFunc(p.allowedPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) }) {
		return true
	}
	return netpolicy.IsPublic(address) && (p.allowsTestRanges || !netpolicy.IsInTestRange(address)) &&
		embedded != azureHostService && !slices.Contains(p.ownNodes.Addresses, embedded)
}
