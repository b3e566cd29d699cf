package discovery

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

const (
	// staggerInterval is how long a server may be silent before the next is also
	// queried. It is above most round trips, so one query is the usual cost.
	staggerInterval = 250 * time.Millisecond
	// A query beside preferredServerCount silent ones is a scan, which multiplies
	// the load when all servers are slow. The burst covers a client's first
	// classification of 16 servers, and the two gatherings of its first offer.
	scanBurst    = 26
	scanInterval = 10 * time.Second
)

// binding is one STUN server's view of a socket.
type binding struct {
	serverName string
	server     netip.AddrPort
	mapped     netip.AddrPort
	// other is the server's alternate address, if it supports RFC 5780.
	other netip.AddrPort
}

// queryServers queries initialCount servers at once, and one more at each
// failure and, within the scan budget, each staggerInterval, until isEnough
// accepts the bindings, all servers have responded or failed, or ctx ends.
func (d *Discoverer) queryServers(ctx context.Context, socket *stunsocket.Socket, initialCount int, isEnough func([]binding) bool) []binding {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	servers := d.listServers()
	results := make(chan *binding, len(servers))
	pendingCount, isStaggered := 0, false
	startQuery := func() {
		if len(servers) > 0 {
			go func(serverName string) { results <- d.queryServer(ctx, socket, serverName) }(servers[0])
			servers = servers[1:]
			pendingCount++
		}
	}
	for range initialCount {
		startQuery()
	}
	ticker := time.NewTicker(staggerInterval)
	defer ticker.Stop()
	var bindings []binding
	for pendingCount > 0 && ctx.Err() == nil {
		select {
		case result := <-results:
			pendingCount--
			if result != nil {
				if bindings = append(bindings, *result); isEnough(bindings) {
					cancel()
				}
			}
			if ctx.Err() == nil && (result == nil || pendingCount == 0) {
				startQuery()
			}
		case <-ticker.C:
			isStaggered = true
			if len(servers) > 0 && (pendingCount < preferredServerCount || d.allowScan()) {
				startQuery()
			}
		case <-ctx.Done():
		}
	}
	if len(bindings) > 0 {
		d.recordSuccess(bindings)
	} else if isStaggered {
		d.recordSilence()
	}
	return bindings
}

func (d *Discoverer) allowScan() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.config.IsUncensored && d.scanBudget.Allow()
}

// resetScanBudget needs d.mutex.
func (d *Discoverer) resetScanBudget() {
	d.scanBudget = rate.NewLimiter(rate.Every(scanInterval), scanBurst)
}

// queryServer returns nil if the server fails. It resolves the name again after
// a failure, since the server may have moved.
func (d *Discoverer) queryServer(ctx context.Context, socket *stunsocket.Socket, serverName string) *binding {
	server, err := d.resolveServer(serverName)
	if err != nil {
		return nil
	}
	result, err := requestBinding(ctx, socket, server)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		delete(d.resolvedServers, serverName)
		return nil
	}
	d.resolvedServers[serverName] = server
	result.serverName = serverName
	return &result
}

// resolveServer prefers IPv4, where NAT is, unless the host has only IPv6.
func (d *Discoverer) resolveServer(serverName string) (netip.AddrPort, error) {
	d.mutex.Lock()
	server, isCached := d.resolvedServers[serverName]
	d.mutex.Unlock()
	if isCached {
		return server, nil
	}
	if server, err := netip.ParseAddrPort(serverName); err == nil {
		return server, nil
	}
	family := "udp"
	if local := d.findLocalAddresses(); !local.ipv4.IsValid() && local.ipv6.IsValid() {
		family = "udp6"
	}
	address, err := d.config.Network.ResolveUDPAddr(family, serverName)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return stunsocket.ToAddrPort(address), nil
}

// requestBinding sends a request without attributes, as Chromium does.
func requestBinding(ctx context.Context, socket *stunsocket.Socket, server netip.AddrPort) (binding, error) {
	response, err := socket.RoundTrip(ctx, stun.MustBuild(stunsocket.NewTransactionID(), stun.BindingRequest), server)
	if err != nil {
		return binding{}, err
	}
	return parseBinding(response.Message, server)
}

func parseBinding(message *stun.Message, server netip.AddrPort) (binding, error) {
	result := binding{server: server, mapped: stunsocket.ReadMappedAddress(message)}
	if !result.mapped.IsValid() || result.mapped.Port() == 0 {
		return binding{}, errors.New("STUN response has an invalid mapped address")
	}
	var other stun.OtherAddress
	if other.GetFrom(message) == nil {
		result.other = stunsocket.ToAddrPort(&net.UDPAddr{IP: other.IP, Port: other.Port})
	}
	return result, nil
}
