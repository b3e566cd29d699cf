// Package direct connects to the destinations that the user has listed, without the tunnel.
//
// A domain matches only a destination that is given by name, and a range only one that is given
// by address. No name is therefore looked up to decide its route. Lookups, dials, UDP flows
// and endings are those of the exit, from packages egress and splice.
package direct

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pathfrost.org/pathfrost/internal/client/sharing"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/netutil/openfiles"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// DNS and DNS over TLS never go direct: their queries would name unlisted hosts.
	dnsPort, dnsOverTLSPort = 53, 853
	// subnetsTTL is how long the interfaces' subnets are cached.
	subnetsTTL = 2 * time.Second
	// minBufferBytes lets hundreds of blocked connections fit into the memory of a phone's tunnel.
	minBufferBytes = 1 << 20
)

// Router is safe for concurrent use. Its errors never name a destination.
type Router struct {
	control egress.ControlFunc
	resolve egress.ResolveFunc
	// listOwnAddresses is net.InterfaceAddrs.
	listOwnAddresses func() ([]net.Addr, error)
	rules            atomic.Pointer[rules]
	subnets          atomic.Pointer[localSubnets]
	copyBudget       atomic.Pointer[splice.CopyBudget]
	// placeholders is nil without a device.
	placeholders atomic.Pointer[PlaceholderTable]
	// heldBytes and extraSockets bound what all UDP flows hold.
	heldBytes, extraSockets *semaphore.Weighted
	// shutdown ends with the context of Run.
	shutdown      context.Context
	startShutdown context.CancelFunc
	splices       sync.WaitGroup

	// mutex guards the fields below, and orders their additions with SetList and the shutdown.
	mutex       sync.Mutex
	connections map[*connection]struct{}
	flows       map[*packetConn]struct{}
	spools      *tuning.SpoolShare
}

// NewRouter returns a Router with an empty list. The Control and Resolver of dialer apply to TCP and UDP.
func NewRouter(dialer *net.Dialer) *Router {
	r := &Router{
		control: egress.JoinControls(openfiles.CheckSocket, dialer.Control), resolve: newResolveFunc(dialer.Resolver), listOwnAddresses: net.InterfaceAddrs,
		heldBytes: semaphore.NewWeighted(egress.MaxHeldBytes), extraSockets: semaphore.NewWeighted(maxExtraSockets),
		connections: map[*connection]struct{}{}, flows: map[*packetConn]struct{}{},
	}
	r.shutdown, r.startShutdown = context.WithCancel(context.Background())
	r.rules.Store(&rules{r, &List{}})
	r.SetSpoolLimit(0)
	r.SetBufferLimit(0)
	return r
}

// SetBufferLimit gives later connections limitBytes of copy buffers, and at least minBufferBytes. A paused download
// holds 96 KiB. Beyond the limit every connection copies 4 KiB at a time, at a quarter of the rate.
func (r *Router) SetBufferLimit(limitBytes int64) {
	r.copyBudget.Store(splice.NewCopyBudget(max(limitBytes, minBufferBytes)))
}

// SetSpoolLimit gives later connections limitBytes to read ahead of slow readers. With less than 64 MiB downloads start more slowly.
func (r *Router) SetSpoolLimit(limitBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spools = tuning.NewSpoolBudget(limitBytes, func() {}).NewShare()
}

// Run waits until ctx ends, and then ends the connections as splice.Run does at a shutdown.
// The process must not exit before it returns, or their queued bytes are lost.
func (r *Router) Run(ctx context.Context) {
	<-ctx.Done()
	r.mutex.Lock()
	r.startShutdown()
	r.mutex.Unlock()
	r.splices.Wait()
}

// GetList returns the current list.
func (r *Router) GetList() *List { return r.rules.Load().list }

// SetList replaces the list, and ends the connections and UDP flows that it no longer covers.
func (r *Router) SetList(list *List) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := &rules{r, list}
	r.rules.Store(current)
	for open := range r.connections {
		if !current.AllowsPeer(open.destination, "", open.target) {
			open.abort()
		}
	}
	for open := range r.flows {
		if open.flow.HasDeniedPeer() {
			open.cancel(&session.ResetError{Code: session.CodeDenied})
		}
	}
}

// IsDirect reports whether destination bypasses the tunnel. Port 0 stands for any port that can.
func (r *Router) IsDirect(destination udp.Address) bool { return r.rules.Load().isDirect(destination) }

// HasPublicRanges reports whether the address of a name on the Internet can be direct.
func (r *Router) HasPublicRanges() bool { return r.GetList().hasPublicRanges }

// rules implements egress.Rules for one list.
type rules struct {
	router *Router
	list   *List
}

func (r *rules) isDirect(destination udp.Address) bool {
	switch address := destination.IP; {
	case destination.Port == dnsPort || destination.Port == dnsOverTLSPort:
		return false
	case destination.Name != "":
		return r.list.containsName(destination.Name)
	case address.IsMulticast() || address.IsUnspecified():
		return false
	default:
		return r.list.containsAddress(address) || r.list.hasLocalNetwork && r.router.isOnLocalNetwork(address)
	}
}

func (r *rules) AllowsPeer(destination udp.Address, _ string, target netip.AddrPort) bool {
	return r.isDirect(destination) && r.isAllowedAddress(target.Addr())
}

// isAllowedAddress reports whether a listed name may resolve to address. Whoever controls its DNS
// could otherwise reach this host and its network, unseen by a browser's own protection.
func (r *rules) isAllowedAddress(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	if r.isDirect(udp.Address{IP: address}) {
		return true
	}
	// Android always denies the permission. After any other error the address may be the host's.
	ownAddresses, err := r.router.listOwnAddresses()
	return (err == nil || errors.Is(err, os.ErrPermission)) && netpolicy.IsPublic(address) && !slices.ContainsFunc(ownAddresses, func(own net.Addr) bool {
		// A home network has public addresses only in IPv6.
		prefix, _ := netip.ParsePrefix(own.String())
		return prefix.Addr() == address || address.Is6() && prefix.Contains(address)
	})
}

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
