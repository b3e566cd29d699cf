package bridge

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/cluster"
)

const (
	// ownNodesInterval is how often the cluster's addresses are collected again, and
	// ownNodesRetryDelay how soon after a failure.
	ownNodesInterval   = time.Minute
	ownNodesRetryDelay = 2 * time.Second
	// resolveTimeout covers a silent name server, after which the resolver asks the next.
	resolveTimeout = 20 * time.Second
	// firstResolveTimeout bounds the start of a node whose name servers are down.
	firstResolveTimeout = 3 * time.Second
)

// ownNodesWatcher keeps the exit's list of the cluster's addresses current. A failure
// removes no address from it.
type ownNodesWatcher struct {
	node                   *node
	listInterfaceAddresses func() ([]net.Addr, error)

	// mutex guards the fields below, and orders the calls of SetOwnNodes.
	mutex          sync.Mutex
	localAddresses []netip.Addr
	resolved       map[string][]netip.Addr
	applied        exit.OwnNodes
}

func newOwnNodesWatcher(n *node) *ownNodesWatcher {
	return &ownNodesWatcher{node: n, listInterfaceAddresses: net.InterfaceAddrs, resolved: map[string][]netip.Addr{}}
}

// initializePolicy fails if this host's addresses are unknown. It leaves slow names to run.
func (w *ownNodesWatcher) initializePolicy(ctx context.Context) error {
	if err := w.updateLocalAddresses(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, firstResolveTimeout)
	defer cancel()
	w.resolveHosts(ctx)
	return nil
}

func (w *ownNodesWatcher) run(ctx context.Context) {
	for hadFailed := false; ctx.Err() == nil; {
		viewChanged := w.node.member.Changed()
		err := w.updateLocalAddresses()
		// A new manifest does not wait for the lookups of the previous one.
		lookupContext, cancel := context.WithTimeout(ctx, resolveTimeout)
		lookups := make(chan int, 1)
		go func() { lookups <- w.resolveHosts(lookupContext) }()
		var failedCount int
		select {
		case failedCount = <-lookups:
			cancel()
		case <-viewChanged:
			cancel()
			<-lookups
			continue
		}
		delay, hasFailed := ownNodesInterval, err != nil || failedCount > 0
		if hasFailed {
			delay = ownNodesRetryDelay
		}
		if hasFailed && !hadFailed && ctx.Err() == nil {
			w.node.logger.Warn("the exit policy may lack addresses of the cluster; retrying", "unresolved_name_count", failedCount, "error", err)
		}
		hadFailed = hasFailed
		select {
		case <-time.After(delay):
		case <-viewChanged:
		case <-ctx.Done():
		}
	}
}

// updateLocalAddresses applies the current manifest even if it fails.
func (w *ownNodesWatcher) updateLocalAddresses() error {
	interfaceAddresses, err := w.listInterfaceAddresses()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.applyPolicy()
	if err != nil {
		return fmt.Errorf("list this host's addresses for the exit policy: %w", err)
	}
	w.localAddresses = slices.Clone(w.node.config.ExitAddresses)
	for _, address := range interfaceAddresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			w.localAddresses = append(w.localAddresses, prefix.Addr())
		}
	}
	return nil
}

// resolveHosts applies each result as it arrives, and returns the number of names that failed.
func (w *ownNodesWatcher) resolveHosts(ctx context.Context) (failedCount int) {
	metricsHost, _ := splitListener(w.node.config.MetricsListen)
	linkHost, _ := splitListener(w.node.config.LinkListen)
	hosts := append(listNodeHosts(w.node.member.View()), metricsHost, linkHost)
	var lookups sync.WaitGroup
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if _, err := netip.ParseAddr(host); err == nil || host == "" {
			continue
		}
		lookups.Go(func() {
			addresses, _ := w.node.resolve(ctx, host)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if len(addresses) == 0 {
				failedCount++
			}
			// The resolver does not report that only the query for one IP version has failed.
			previous := w.resolved[host]
			w.resolved[host] = slices.Concat(addresses, slices.DeleteFunc(slices.Clone(previous), func(old netip.Addr) bool {
				return slices.ContainsFunc(addresses, func(address netip.Addr) bool { return address.Unmap().Is4() == old.Unmap().Is4() })
			}))
			if !slices.Equal(w.resolved[host], previous) {
				w.applyPolicy()
			}
		})
	}
	lookups.Wait()
	return failedCount
}

// listNodeHosts returns every member's link and public hosts. Fronts are left out: they
// share a CDN's addresses with other sites.
func listNodeHosts(view *cluster.View) (hosts []string) {
	for _, endpoint := range slices.Concat(view.Directory.Bridges, view.Directory.Probes) {
		for _, text := range []string{endpoint.URL, endpoint.BrowserURL} {
			if parsed, err := url.Parse(text); err == nil {
				hosts = append(hosts, parsed.Hostname())
			}
		}
	}
	for _, member := range view.Nodes {
		host, _ := splitListener(member.LinkAddress)
		hosts = append(hosts, host)
	}
	return hosts
}

// splitListener returns port 0 for a listener that is not set.
func splitListener(listener string) (host string, port uint16) {
	host, portText, _ := net.SplitHostPort(listener)
	number, _ := strconv.ParseUint(portText, 10, 16)
	return host, uint16(number)
}

// getAddresses needs the mutex.
func (w *ownNodesWatcher) getAddresses(host string) []netip.Addr {
	if literal, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{literal}
	}
	return w.resolved[host]
}

// applyPolicy needs the mutex.
func (w *ownNodesWatcher) applyPolicy() {
	view, config := w.node.member.View(), &w.node.config
	nodes := exit.OwnNodes{Addresses: slices.Clone(w.localAddresses)}
	for _, host := range listNodeHosts(view) {
		nodes.Addresses = append(nodes.Addresses, w.getAddresses(host)...)
	}
	linkListeners := []string{config.LinkListen}
	for _, member := range view.Nodes {
		linkListeners = append(linkListeners, member.LinkAddress)
	}
	for _, listener := range linkListeners {
		_, port := splitListener(listener)
		nodes.LinkPorts = append(nodes.LinkPorts, port)
	}
	for _, listener := range append(linkListeners, config.MetricsListen) {
		host, port := splitListener(listener)
		if port == 0 {
			continue
		}
		addresses := w.getAddresses(host)
		isWildcard := host == "" || slices.ContainsFunc(addresses, netip.Addr.IsUnspecified)
		if isWildcard {
			addresses = w.localAddresses
		}
		if isWildcard || slices.ContainsFunc(addresses, netip.Addr.IsLoopback) {
			nodes.LoopbackPorts = append(nodes.LoopbackPorts, port)
		}
		for _, address := range addresses {
			nodes.PrivateListeners = append(nodes.PrivateListeners, netip.AddrPortFrom(address, port))
		}
	}
	// SetOwnNodes checks every open connection.
	if !reflect.DeepEqual(nodes, w.applied) {
		w.applied = nodes
		w.node.owner.exit.SetOwnNodes(nodes)
	}
}
