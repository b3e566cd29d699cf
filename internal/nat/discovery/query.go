package discovery

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/pion/stun/v4"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster/resolver"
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

var errOtherFamily = errors.New("the address is IPv6, and the host has IPv4")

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

// queryServer returns nil if no address of the server responds.
func (d *Discoverer) queryServer(ctx context.Context, socket *stunsocket.Socket, serverName string) *binding {
	host, portText, _ := net.SplitHostPort(serverName)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil
	}
	result, _ := resolver.Race(ctx, d.config.Resolver, resolver.Request[binding]{
		Host: host,
		Attempt: func(ctx context.Context, candidate resolver.Candidate) (binding, error) {
			// The NAT that matters is in IPv4.
			if candidate.Address.Is6() && candidate.Source != resolver.SourceLiteral && !d.IsIPv6Only() {
				return binding{}, errOtherFamily
			}
			return d.requestBinding(ctx, socket, netip.AddrPortFrom(candidate.Address, uint16(port)))
		},
	})
	if result == nil {
		return nil
	}
	d.config.Resolver.Confirm(host, result.Candidate.Address)
	result.Value.serverName = serverName
	return &result.Value
}

// requestBinding sends a request without attributes, as Chromium does.
func (d *Discoverer) requestBinding(ctx context.Context, socket *stunsocket.Socket, server netip.AddrPort) (binding, error) {
	startTime := time.Now()
	response, err := socket.RoundTrip(ctx, stun.MustBuild(stunsocket.NewTransactionID(), stun.BindingRequest), server)
	if err != nil {
		return binding{}, err
	}
	d.recordResponseTime(server, time.Since(startTime))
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
