// Package direct connects to the destinations that the user has listed, without the tunnel.
//
// A domain matches only a destination that is given by name, and a range only one that is given
// by address. No name is therefore looked up to decide its route.
package direct

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/client/sharing"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// DNS and DNS over TLS never go direct: their queries would name unlisted hosts.
	dnsPort, dnsOverTLSPort = 53, 853
	// maxStreams is a session's stream limit.
	maxStreams  = 1024
	dialTimeout = 30 * time.Second
	// subnetsTTL is how long the interfaces' subnets are cached.
	subnetsTTL = 2 * time.Second
)

var errLocalAddress = errors.New("a listed name resolves to a local address that is not listed")

// Router is safe for concurrent use. Its errors never name a destination.
type Router struct {
	dialer  net.Dialer
	list    atomic.Pointer[List]
	subnets atomic.Pointer[localSubnets]

	// mutex guards streams, and orders SetList with its additions.
	mutex   sync.Mutex
	streams map[*stream]udp.Address
}

// NewRouter returns a Router with an empty list. The Control and Resolver of dialer apply to TCP and UDP.
func NewRouter(dialer *net.Dialer) *Router {
	r := &Router{dialer: *dialer, streams: map[*stream]udp.Address{}}
	r.dialer.Timeout = dialTimeout
	r.list.Store(&List{})
	return r
}

// GetList returns the current list.
func (r *Router) GetList() *List { return r.list.Load() }

// SetList replaces the list, and resets the connections that it no longer covers.
func (r *Router) SetList(list *List) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.list.Store(list)
	for open, destination := range r.streams {
		if !r.IsDirect(destination) {
			open.Reset(session.CodeDenied)
		}
	}
}

// IsDirect reports whether destination bypasses the tunnel. Port 0 stands for any port that can.
func (r *Router) IsDirect(destination udp.Address) bool {
	list, address := r.list.Load(), destination.IP
	switch {
	case destination.Port == dnsPort || destination.Port == dnsOverTLSPort:
		return false
	case destination.Name != "":
		return list.containsName(destination.Name)
	case address.IsMulticast() || address.IsUnspecified():
		return false
	default:
		return list.containsAddress(address) || list.hasLocalNetwork && r.isOnLocalNetwork(address)
	}
}

// HasPublicRanges reports whether the address of a name on the Internet can be direct.
func (r *Router) HasPublicRanges() bool { return r.list.Load().hasPublicRanges }

// localSubnets is a cached result of sharing.ListNetworks.
type localSubnets struct {
	networks []sharing.Network
	expiry   time.Time
}

// isOnLocalNetwork is false for the other private addresses, which may be the provider's or the censor's.
func (r *Router) isOnLocalNetwork(address netip.Addr) bool {
	if !address.IsPrivate() {
		return false
	}
	subnets := r.subnets.Load()
	if subnets == nil || time.Now().After(subnets.expiry) {
		subnets = &localSubnets{sharing.ListNetworks(), time.Now().Add(subnetsTTL)}
		r.subnets.Store(subnets)
	}
	return slices.ContainsFunc(subnets.networks, func(network sharing.Network) bool { return network.Prefix.Contains(address) })
}

// Dial connects to a destination for which IsDirect is true. Its errors are *session.OpenError.
func (r *Router) Dial(ctx context.Context, destination udp.Address) (proxy.Stream, error) {
	if !r.IsDirect(destination) {
		return nil, &session.OpenError{Code: session.CodeDenied}
	}
	dialer := r.dialer
	dialer.Control = r.controlDial
	conn, err := dialer.DialContext(ctx, "tcp", normalizeAddress(destination).String())
	if err != nil {
		return nil, &session.OpenError{Code: classifyDialError(err)}
	}
	opened := &stream{splice.NewSocketStream(conn.(*net.TCPConn))}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.streams) >= maxStreams || !r.IsDirect(destination) {
		opened.Reset(session.CodeLimit)
		return nil, &session.OpenError{Code: session.CodeLimit}
	}
	r.streams[opened] = destination
	context.AfterFunc(opened.Context(), func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.streams, opened)
	})
	return opened, nil
}

// controlDial runs for each address of a dial, after the lookup.
func (r *Router) controlDial(network, address string, socket syscall.RawConn) error {
	if peer, err := netip.ParseAddrPort(address); err != nil || !r.isAllowedAddress(peer.Addr()) {
		return errLocalAddress
	} else if r.dialer.Control == nil {
		return nil
	}
	return r.dialer.Control(network, address, socket)
}

// isAllowedAddress reports whether a listed name may resolve to address. Whoever controls its DNS
// could otherwise reach this host and its network, unseen by a browser's own protection.
func (r *Router) isAllowedAddress(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	if r.IsDirect(udp.Address{IP: address}) {
		return true
	}
	ownAddresses, _ := net.InterfaceAddrs() // Android refuses this.
	return netpolicy.IsPublic(address) && !slices.ContainsFunc(ownAddresses, func(own net.Addr) bool {
		// A home network has public addresses only in IPv6.
		prefix, _ := netip.ParsePrefix(own.String())
		return prefix.Addr() == address || address.Is6() && prefix.Contains(address)
	})
}

// normalizeAddress makes the name that is looked up the one that was matched.
func normalizeAddress(destination udp.Address) udp.Address {
	if destination.Name != "" {
		destination.Name, _ = normalizeName(destination.Name)
	}
	return destination
}

func classifyDialError(err error) session.Code {
	lookupErr, isLookup := errors.AsType[*net.DNSError](err)
	switch networkErr, isNetwork := errors.AsType[net.Error](err); {
	case errors.Is(err, errLocalAddress):
		return session.CodeDenied
	case isLookup && lookupErr.IsNotFound:
		return session.CodeNameNotFound
	case errors.Is(err, syscall.ECONNREFUSED):
		return session.CodeRefused
	case isNetwork && networkErr.Timeout():
		return session.CodeTimeout
	default:
		return session.CodeHostUnreachable
	}
}

// stream implements proxy.Stream.
type stream struct{ *splice.SocketStream }

func (s *stream) Reset(code session.Code) { s.Abort(&session.ResetError{Code: code}) }
