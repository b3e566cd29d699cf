package brokerload

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
)

// cutLinks adds this node's blackhole routes for a partition. Each node drops
// only what it sends, so nodes on different machines need no coordination.
func (n *node) cutLinks(event Event, isTarget bool) (undo func() error, err error) {
	if n.options.namespace == nil && !n.options.IsDedicatedHost {
		return nil, errors.New("a partition changes routes, so it needs --dedicated-host")
	}
	if isTarget {
		n.result.Totals["faults_injected"]++
	}
	var routes []*netlink.Route
	for index, peer := range n.deployment.Spec.Brokers {
		if isOnSameSide := slices.Contains(event.nodeIndexes, index) == isTarget; isOnSameSide || !isTarget && event.IsOneWay {
			continue
		}
		host, _, _ := deployment.SplitURL(peer.URL)
		address, err := net.ResolveIPAddr("ip4", host)
		if err != nil {
			return nil, fmt.Errorf("resolve %s: %w", peer.Name, err)
		}
		routes = append(routes, &netlink.Route{Dst: netlink.NewIPNet(address.IP), Type: unix.RTN_BLACKHOLE})
	}
	changeRoutes := func(change func(*netlink.Route) error) error {
		apply := func() (err error) {
			for _, route := range routes {
				err = errors.Join(err, change(route))
			}
			return err
		}
		if n.options.namespace != nil {
			return n.options.namespace.Do(apply)
		}
		return apply()
	}
	return func() error { return changeRoutes(netlink.RouteDel) }, changeRoutes(netlink.RouteAdd)
}

// stepClock moves the machine's wall clock.
func stepClock(offset time.Duration) error {
	target := unix.NsecToTimespec(time.Now().Add(offset).UnixNano())
	return unix.ClockSettime(unix.CLOCK_REALTIME, &target)
}
