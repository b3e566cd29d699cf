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
	// maxPollGap without a poll means that the computer has slept. It may have woken in another network with the same addresses.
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

// ListNetworks returns the private IPv4 networks of the interfaces that are connected. It omits tunnels.
func ListNetworks() (networks []Network) {
	const relevantFlags, requiredFlags = net.FlagRunning | net.FlagBroadcast | net.FlagPointToPoint, net.FlagRunning | net.FlagBroadcast
	interfaces, _ := net.Interfaces() // After an error there is no network to share with.
	for _, device := range interfaces {
		if device.Flags&relevantFlags != requiredFlags {
			continue
		}
		addresses, _ := device.Addrs()
		for _, address := range addresses {
			if prefix, _ := netip.ParsePrefix(address.String()); prefix.Addr().Is4() && prefix.Addr().IsPrivate() {
				networks = append(networks, Network{device.Name, prefix})
			}
		}
	}
	return networks
}

// selectNetwork returns the network that has address. Without an address it prefers that of the default route.
func (s *Service) selectNetwork(address netip.Addr) (Network, error) {
	networks, preferred := s.listNetworks(), address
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
	// Round removes the monotonic clock, which stops while some systems sleep.
	for pollTime := time.Now().Round(0); backoff.Sleep(ctx, networkPollInterval) == nil; {
		previousTime := pollTime
		if pollTime = time.Now().Round(0); pollTime.Sub(previousTime) > maxPollGap || !slices.Contains(s.listNetworks(), network) {
			return true
		}
	}
	return false
}
