package direct

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"syscall"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/netutil/openfiles"
	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

// newResolveFunc never appends a search domain, which would make a listed name that of another host.
func newResolveFunc(resolver *net.Resolver) egress.ResolveFunc {
	switch {
	case resolver != nil && resolver.Dial != nil:
		return egress.NameServers{Dial: checkDescriptors(resolver.Dial)}.ResolveType
	case runtime.GOOS == "linux":
		return egress.NameServers{Dial: checkDescriptors(new(net.Dialer).DialContext)}.ResolveType
	}
	// Only the system's own resolver knows the name servers of Windows and macOS. It gives no TTL.
	return func(ctx context.Context, domain string, recordType uint16) egress.Resolution {
		network := "ip6"
		if recordType == dns.TypeA {
			network = "ip4"
		}
		addresses, err := resolver.LookupNetIP(ctx, network, domain+".")
		return egress.Resolution{Addresses: addresses, Err: err}
	}
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// checkDescriptors keeps the sockets of dial out of the tunnel's reserve. A silent name server holds them for seconds.
func checkDescriptors(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if socket, isSocket := conn.(syscall.Conn); err == nil && isSocket {
			if err := openfiles.CheckConn(socket); err != nil {
				_ = conn.Close()
				return nil, err
			}
		}
		return conn, err
	}
}

// resolveTargets returns at least one target, or one of the errors of package egress.
func (r *Router) resolveTargets(ctx context.Context, destination udp.Address) (resolved egress.Destination, err error) {
	if !r.IsDirect(destination) {
		return resolved, egress.ErrDenied
	}
	resolved.Port = destination.Port
	resolved.IsUsable = func(target netip.AddrPort) bool { return r.rules.Load().isAllowedAddress(target.Addr()) }
	if destination.Name == "" {
		resolved.AddAddresses([]netip.Addr{destination.IP})
	} else {
		// The name that is looked up is the one that was matched.
		resolved.Domain, _ = normalizeName(destination.Name)
		if resolved.Expiry, err = resolved.AddDomain(ctx, resolved.Domain, r.resolve, r.canRouteTo); err != nil {
			return resolved, egress.ClassifyError(err)
		}
	}
	if len(resolved.Targets) == 0 {
		return resolved, egress.ErrDenied
	}
	return resolved, nil
}

func (r *Router) canRouteTo(address netip.Addr) bool {
	return egress.CanRoute(netip.Addr{}, address, r.control)
}
