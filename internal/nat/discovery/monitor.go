package discovery

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
)

const (
	// routePollInterval bounds the time to notice a new network. A poll is two
	// route lookups and sends nothing.
	routePollInterval = time.Second
	// addressChangeInterval limits retests behind a NAT that uses several public
	// addresses at once.
	addressChangeInterval = time.Minute
	// classWaitTimeout is how long an offer waits for a pending classification after its
	// own gathering. It covers two more round trips; an offer of unknown class usually
	// wastes a match, which costs more.
	classWaitTimeout = time.Second
)

// Callbacks are the events of Run. Each may be nil.
type Callbacks struct {
	// OnClass is called with the first result, even nat.Unknown, and at each change.
	OnClass func(nat.Class)
	// OnNetworkChange is called when the address of a default route changes.
	// Connections from the old address are then probably dead.
	OnNetworkChange func()
	// OnIPv6RouteChange, if set, replaces OnNetworkChange when only the IPv6 route has gone or returned, beside an IPv4 route.
	OnIPv6RouteChange func(hasRoute bool)
}

// Run keeps the class current until ctx ends: it classifies at once, retries
// after a failure, and retests when the local or public address changes. A failed
// measurement keeps the class unless the address has changed.
func (d *Discoverer) Run(ctx context.Context, callbacks Callbacks) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() { d.verifyRoundTrips(ctx) })
	watcher.Go(func() {
		d.watch(ctx, callbacks.OnIPv6RouteChange, func(isLocal bool) {
			d.mutex.Lock()
			d.isClassStale = true
			d.mutex.Unlock()
			signal(d.retest)
			if isLocal && callbacks.OnNetworkChange != nil {
				callbacks.OnNetworkChange()
			}
		})
	})
	isFirst := true
	publishClass := func(class nat.Class) {
		if previous := d.swapClass(class); (isFirst || previous != class) && callbacks.OnClass != nil {
			callbacks.OnClass(class)
		}
		isFirst = false
	}
	nat.RepeatMeasurement(ctx, d.retest, func() error {
		attempt, cancel := context.WithCancel(ctx)
		defer cancel()
		d.mutex.Lock()
		wasStale := d.isClassStale
		d.isClassStale, d.cancelClassification = false, cancel
		signalResult := d.signalClassResult
		d.mutex.Unlock()
		defer signalResult()
		class, err := d.classify(attempt, func() {
			if d.GetClass() == nat.Unknown { // A retest keeps the old class until it ends.
				publishClass(nat.PortRestricted)
				signalResult()
			}
		})
		if attempt.Err() != nil {
			return attempt.Err()
		}
		d.mutex.Lock()
		d.lacksResponse = errors.Is(err, ErrNoResponse)
		d.mutex.Unlock()
		if err == nil || isFirst || wasStale {
			publishClass(class)
		}
		return err
	})
}

// retestAfterOutage restarts the classification, whose retries may be minutes apart,
// if the class is unknown for lack of the STUN response that a gathering just got.
func (d *Discoverer) retestAfterOutage() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lacksResponse && d.class == nat.Unknown {
		d.lacksResponse = false
		d.classResult, d.signalClassResult = context.WithCancel(context.Background())
		d.cancelClassification()
		signal(d.retest)
	}
}

// RequestRetest has Run classify again, because hole punching has failed. It does
// so at most once per nat.RetestInterval, which at most doubles the load on servers.
func (d *Discoverer) RequestRetest() {
	if d.GetClass() != nat.Unknown && d.failureRetests.Allow() {
		signal(d.retest)
	}
}

// CompareMappings lets a peer stand in for a second STUN server. It sets a class
// that is Unknown from the addresses of one socket that a server and a peer observed.
func (d *Discoverer) CompareMappings(byServer, byPeer netip.AddrPort) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.class != nat.Unknown || !byServer.IsValid():
	case byPeer == byServer:
		d.class = nat.PortRestricted
	case byPeer.Addr() == byServer.Addr():
		d.class = nat.Symmetric
	}
}

func (d *Discoverer) swapClass(class nat.Class) (previous nat.Class) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, d.class = d.class, class
	return previous
}

// GetClass returns the latest result of Run.
func (d *Discoverer) GetClass() nat.Class {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.class
}

// WaitForClass is GetClass after a short wait for the first result of Run, or the first
// after an outage. Call it after a gathering that got a response.
func (d *Discoverer) WaitForClass(ctx context.Context) nat.Class {
	d.mutex.Lock()
	result := d.classResult
	d.mutex.Unlock()
	select {
	case <-result.Done():
	case <-time.After(d.scaleTimeout(classWaitTimeout)):
	case <-ctx.Done():
	}
	return d.GetClass()
}

// WatchNetwork calls onChange when the local or public address changes, until
// ctx ends. It is the alternative to Run for a relay, which a prober classifies.
func (d *Discoverer) WatchNetwork(ctx context.Context, onChange func()) {
	d.watch(ctx, nil, func(bool) { onChange() })
}

// HandleNetworkChange has Run act as if a default route had changed. A mobile system
// reports changes that keep the local address.
func (d *Discoverer) HandleNetworkChange() { signal(d.networkChanged) }

func (d *Discoverer) watch(ctx context.Context, onIPv6RouteChange func(hasRoute bool), onChange func(isLocal bool)) {
	ticker := time.NewTicker(routePollInterval)
	defer ticker.Stop()
	previous := d.identifyNetwork()
	// lastIPv6 is the last valid one on this network. Another prefix shows a new network with the same private IPv4 address.
	lastIPv6 := previous.ipv6
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.addressChanged:
			onChange(false)
		case <-d.networkChanged:
			previous = d.identifyNetwork()
			lastIPv6 = previous.ipv6
			d.forgetNetwork()
			onChange(true)
		case <-ticker.C:
			current := d.identifyNetwork()
			hasNewPrefix := current.ipv6.IsValid() && lastIPv6.IsValid() && current.ipv6 != lastIPv6
			switch {
			case current == previous:
			case onIPv6RouteChange != nil && current.ipv4.IsValid() && current.ipv4 == previous.ipv4 && !hasNewPrefix:
				previous, lastIPv6 = current, cmp.Or(current.ipv6, lastIPv6)
				onIPv6RouteChange(current.ipv6.IsValid())
			default:
				previous, lastIPv6 = current, current.ipv6
				d.forgetNetwork()
				onChange(true)
			}
		}
	}
}

// identifyNetwork ignores the IPv6 interface identifier, which privacy
// extensions rotate on an unchanged network.
func (d *Discoverer) identifyNetwork() localAddresses {
	local := d.findLocalAddresses()
	local.ipv6 = netip.PrefixFrom(local.ipv6, 64).Masked().Addr()
	return local
}

func (d *Discoverer) forgetNetwork() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.config.Resolver.Reset()
	d.publicAddress, d.isSTUNFailing, d.nat64 = netip.Addr{}, false, nil
	d.roundTrip, d.lastResponseTime = 0, 0
	d.resetScanBudget()
}

// recordPublicAddress needs d.mutex.
func (d *Discoverer) recordPublicAddress(address netip.Addr) {
	if !d.publicAddress.IsValid() {
		d.publicAddress = address
	}
	if address != d.publicAddress && address.Is4() == d.publicAddress.Is4() && time.Since(d.addressChangeTime) >= addressChangeInterval {
		d.publicAddress, d.addressChangeTime = address, time.Now()
		signal(d.addressChanged)
	}
}

// signal sets a channel of capacity one without blocking.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
