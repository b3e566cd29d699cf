package sharing

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// networkPollInterval is shorter than the time for which a change of Wi-Fi networks takes the link down.
	networkPollInterval = 250 * time.Millisecond
	// maxPollGap on readSleepClock between two polls means that the computer has slept. It may have woken in another network with the same addresses.
	maxPollGap = 30 * time.Second
	// routeProbeAddress is reserved for documentation. Connecting a UDP socket to it sends nothing.
	routeProbeAddress = "192.0.2.1:9"
)

// Network is a local network to which this computer is connected.
type Network struct {
	InterfaceName string `json:"interfaceName"`
	// Prefix has this computer's address.
	Prefix netip.Prefix `json:"prefix"`
}

// ListNetworks returns the private IPv4 networks of the interfaces that are connected. It omits tunnels,
// and is empty after an error.
func ListNetworks() []Network {
	networks, _ := queryNetworks()
	return networks
}

// queryNetworks is ListNetworks with an error, which a lack of descriptors causes.
func queryNetworks() (networks []Network, _ error) {
	const relevantFlags, requiredFlags = net.FlagRunning | net.FlagBroadcast | net.FlagPointToPoint, net.FlagRunning | net.FlagBroadcast
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, device := range interfaces {
		if device.Flags&relevantFlags != requiredFlags {
			continue
		}
		addresses, err := device.Addrs()
		if err != nil {
			return nil, err
		}
		for _, address := range addresses {
			if prefix, _ := netip.ParsePrefix(address.String()); prefix.Addr().Is4() && prefix.Addr().IsPrivate() {
				networks = append(networks, Network{device.Name, prefix})
			}
		}
	}
	return networks, nil
}

// selectNetwork returns the network that has address. Without an address it prefers that of the default route.
func (s *Service) selectNetwork(address netip.Addr) (Network, error) {
	networks, err := s.listNetworks()
	if err != nil {
		return Network{}, err
	}
	preferred := address
	if !address.IsValid() {
		if conn, err := (&net.Dialer{Control: s.options.Control}).Dial("udp4", routeProbeAddress); err == nil {
			preferred = conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
			_ = conn.Close()
		}
	}
	index := slices.IndexFunc(networks, func(network Network) bool { return network.Prefix.Addr() == preferred })
	if len(networks) == 0 || (index < 0 && address.IsValid()) {
		return Network{}, ErrNoNetwork
	}
	return networks[max(index, 0)], nil
}

// waitForNetworkChange reports false if ctx ends first.
func (s *Service) waitForNetworkChange(ctx context.Context, network Network) bool {
	for sleepTime := s.readSleepClock(); backoff.Sleep(ctx, networkPollInterval) == nil; {
		previousTime := sleepTime
		if sleepTime = s.readSleepClock(); sleepTime-previousTime > maxPollGap {
			return true
		}
		// A failed query is no evidence of a change.
		if networks, err := s.listNetworks(); err == nil && !slices.Contains(networks, network) {
			return true
		}
	}
	return false
}
