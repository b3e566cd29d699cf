// Package portmap makes a native relay reachable through its home router, by NAT-PMP or
// UPnP. A relay with a forwarded port is open, and can serve every client.
package portmap

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

const (
	// DefaultLifetime bounds how long a mapping outlives a crash.
	DefaultLifetime = 10 * time.Minute
	// minRenewalDelay holds against a router that grants a very short lifetime.
	minRenewalDelay = time.Second
	// The delay after a failure doubles between these bounds. Most routers never answer.
	minRetryDelay, maxRetryDelay = time.Minute, time.Hour
	// A router that has stopped granting the mapping may be restarting, and is first asked
	// restartRetryCount times at restartRetryDelay.
	restartRetryCount, restartRetryDelay = 40, 15 * time.Second
	// Repairs are limited, because each costs a NAT test and, if it did not help, some clients' attempts.
	repairBurst, repairInterval = 3, 10 * time.Minute
	// requestTimeout covers three transmissions of NAT-PMP on a local network.
	requestTimeout = time.Second
	// DeleteTimeout bounds the time from the end of Run's context to its return, beside a request in progress.
	DeleteTimeout = time.Second
)

// The errors that are logged. Those of the libraries contain the volunteer's addresses.
var (
	errNotBehindRouter = errors.New("STUN does not show a private address behind a public one")
	errNoGateway       = errors.New("the host has no private IPv4 default gateway")
	errNoMapping       = errors.New("the router grants no mapping by NAT-PMP or UPnP")
)

// lease is a mapping that a router has granted.
type lease struct {
	externalPort uint16
	lifetime     time.Duration
	isTCP        bool
}

func (l lease) getTransport() string {
	if l.isTCP {
		return "TCP"
	}
	return "UDP"
}

// mapper is one protocol's connection to a router.
type mapper interface {
	getProtocol() string
	// addMapping also renews. The router may grant another port than requested.
	addMapping(ctx context.Context, port uint16, requested lease) (lease, error)
	deleteMapping(ctx context.Context, port uint16, granted lease) error
}

// Config configures a Maintainer. Every field is required, but those for TCP.
type Config struct {
	// Discovery must use the host's own network, since that is the one whose router is asked.
	Discovery *discovery.Discoverer
	Lifetime  time.Duration
	// OnChange is called when the relay has gained or lost the forwarded port, and after a repair.
	OnChange func()
	Logger   *slog.Logger
	// TCPPort, unless 0, is mapped too by a router that maps the UDP port. SetExternalTCPPort
	// gets the granted port, or 0, before OnChange.
	TCPPort            uint16
	SetExternalTCPPort func(port uint16)
}

// Maintainer holds the mapping of one UDP port, and of one TCP port.
type Maintainer struct {
	config Config
	// listMappers and findLocalAddress are replaced by tests, which must not reach the host's gateway.
	listMappers                     func(local netip.Addr) ([]mapper, error)
	findLocalAddress                func() netip.Addr
	networkChanged, repairRequested chan struct{}

	// Only Run uses the fields below. mapper is nil without a mapping.
	socket          *stunsocket.Socket
	mapper          mapper
	lease, tcpLease lease
	// localAddress is the one for which a router was last asked.
	localAddress netip.Addr
	// deleteMapping removes the last granted mappings, which the router may hold until
	// expiryTime even if a renewal has failed.
	deleteMapping func(ctx context.Context)
	expiryTime    time.Time
}

// New returns a Maintainer that sends nothing until Run.
func New(config Config) *Maintainer {
	return &Maintainer{
		config: config, listMappers: listGatewayMappers, findLocalAddress: config.Discovery.FindLocalIPv4,
		networkChanged: make(chan struct{}, 1), repairRequested: make(chan struct{}, 1),
	}
}

// HandleNetworkChange renews the mapping, or asks the new router, at once.
func (p *Maintainer) HandleNetworkChange() { signal(p.networkChanged) }

// RequestRepair renews the mapping at once, because the port no longer seems to be open.
// A router does not say whether it had lost the mapping, so OnChange follows in any case.
func (p *Maintainer) RequestRepair() { signal(p.repairRequested) }

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Run keeps a port forwarded until ctx ends, and then removes the mapping and closes the
// socket. End it only after the relay's last connection.
func (p *Maintainer) Run(ctx context.Context) {
	var err error
	if p.socket, err = p.config.Discovery.Listen(0); err != nil {
		p.config.Logger.Debug("port_mapping_failed", "error", err.Error())
		return
	}
	defer p.socket.Close()
	repairs, isRepairDue := rate.NewLimiter(rate.Every(repairInterval), repairBurst), false
	// failureCount is negative while the router may be restarting.
	for failureCount := 0; ctx.Err() == nil; {
		var delay time.Duration
		if err := p.updateMapping(ctx); err == nil {
			failureCount, delay = -restartRetryCount, max(min(p.lease.lifetime, p.config.Lifetime)/2, minRenewalDelay)
			if isRepairDue && repairs.Allow() {
				isRepairDue = false
				p.config.OnChange()
			}
		} else if ctx.Err() == nil {
			p.config.Logger.Debug("port_mapping_failed", "error", err.Error())
			p.setMapping(nil, lease{}, lease{})
			// No jitter: no other relay asks this router, and early retries would reach the long
			// delays before a restarting router is back.
			delay = backoff.Exponential{Initial: minRetryDelay, Limit: maxRetryDelay}.GetDelayWithJitter(failureCount, 0)
			if failureCount < 0 {
				delay = restartRetryDelay
			}
			failureCount++
		}
		select {
		case <-time.After(delay):
		case <-p.networkChanged:
			failureCount = min(failureCount, 0)
		case <-p.repairRequested:
			isRepairDue = true
		case <-ctx.Done():
		}
	}
	p.config.Discovery.SetForwardedPort(nil)
	p.deleteUnexpiredMapping(ctx)
}

// deleteUnexpiredMapping takes at most DeleteTimeout, and continues after the end of ctx.
func (p *Maintainer) deleteUnexpiredMapping(ctx context.Context) {
	if time.Now().Before(p.expiryTime) {
		deleteContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), DeleteTimeout)
		defer cancel()
		p.deleteMapping(deleteContext)
		p.expiryTime = time.Time{}
	}
}

// updateMapping renews the mapping, or else looks for a router that grants one.
func (p *Maintainer) updateMapping(ctx context.Context) error {
	port := p.socket.GetAddress().Port()
	if current := p.findLocalAddress(); current.IsValid() && current != p.localAddress {
		// The router would forward the ports to the next device that gets the old address.
		p.deleteUnexpiredMapping(ctx)
		p.localAddress = current
		p.setMapping(nil, lease{}, lease{})
	}
	if p.mapper != nil && p.requestMapping(ctx, p.mapper, p.lease.externalPort) {
		return nil
	}
	local, err := p.findPrivateAddress(ctx)
	if err != nil {
		return err
	}
	mappers, err := p.listMappers(local)
	if err != nil {
		return err
	}
	for _, candidate := range mappers {
		if ctx.Err() == nil && p.requestMapping(ctx, candidate, port) {
			return nil
		}
	}
	return errNoMapping
}

func (p *Maintainer) requestMapping(ctx context.Context, m mapper, externalPort uint16) (isGranted bool) {
	granted, err := m.addMapping(ctx, p.socket.GetAddress().Port(), lease{externalPort: externalPort, lifetime: p.config.Lifetime})
	if err != nil || granted.externalPort == 0 || granted.lifetime == 0 {
		return false
	}
	tcpLease := p.requestTCPMapping(ctx, m)
	p.expiryTime, p.deleteMapping = time.Now().Add(granted.lifetime), func(ctx context.Context) {
		var deletions sync.WaitGroup
		deletions.Go(func() { p.deleteLease(ctx, m, p.socket.GetAddress().Port(), granted) })
		deletions.Go(func() { p.deleteLease(ctx, m, p.config.TCPPort, tcpLease) })
		deletions.Wait()
	}
	p.setMapping(m, granted, tcpLease)
	return true
}

// requestTCPMapping returns the zero lease unless m grants one.
func (p *Maintainer) requestTCPMapping(ctx context.Context, m mapper) lease {
	if p.config.TCPPort == 0 {
		return lease{}
	}
	granted, err := m.addMapping(ctx, p.config.TCPPort, lease{cmp.Or(p.tcpLease.externalPort, p.config.TCPPort), p.config.Lifetime, true})
	if err != nil || granted.lifetime == 0 {
		return lease{}
	}
	return granted
}

// deleteLease does nothing for the zero lease.
func (p *Maintainer) deleteLease(ctx context.Context, m mapper, port uint16, granted lease) {
	if granted.externalPort != 0 && m.deleteMapping(ctx, port, granted) != nil {
		p.config.Logger.Warn("the router did not confirm the removal of the forwarded port, which will expire", "port", granted.externalPort)
	}
}

func (p *Maintainer) setMapping(m mapper, granted, tcpLease lease) {
	isChanged := granted.externalPort != p.lease.externalPort || tcpLease.externalPort != p.tcpLease.externalPort
	p.mapper, p.lease, p.tcpLease = m, granted, tcpLease
	if !isChanged {
		return
	}
	if p.config.TCPPort != 0 {
		p.config.SetExternalTCPPort(tcpLease.externalPort)
	}
	if m == nil {
		p.config.Logger.Info("the router no longer forwards a UDP port to this relay")
		p.config.Discovery.SetForwardedPort(nil)
	} else {
		p.config.Logger.Info("the router forwards a UDP port to this relay", "protocol", m.getProtocol(), "port", granted.externalPort, "tcp_port", tcpLease.externalPort)
		p.config.Discovery.SetForwardedPort(&discovery.ForwardedPort{Socket: p.socket, ExternalPort: granted.externalPort})
	}
	p.config.OnChange()
}

// findPrivateAddress fails unless a router translates this host to a public address. A
// server, and a relay of a deployment on loopback or a private network, thus send nothing
// to their gateway and no multicast.
func (p *Maintainer) findPrivateAddress(ctx context.Context) (netip.Addr, error) {
	// The relay's socket would keep the router's entry for this request after the mapping.
	socket, err := p.config.Discovery.Listen(0)
	if err != nil {
		return netip.Addr{}, err
	}
	defer socket.Close()
	addresses := p.config.Discovery.Gather(ctx, socket)
	mapped := addresses.Mapped.Addr()
	if !addresses.IsTranslated || !mapped.Is4() || !netpolicy.IsPublic(mapped) || len(addresses.Local) == 0 || !isPrivateIPv4(addresses.Local[0].Addr()) {
		return netip.Addr{}, errNotBehindRouter
	}
	return addresses.Local[0].Addr(), nil
}

func isPrivateIPv4(address netip.Addr) bool { return address.Is4() && address.IsPrivate() }
