package native

import (
	"context"
	"fmt"

	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/portmap"
)

// setUpForwarding binds udp_port, or else prepares to ask the router for a port.
func (r *Relay) setUpForwarding(settings Config) error {
	if settings.UDPPort != 0 {
		socket, err := r.discoverer.Listen(uint16(settings.UDPPort))
		if err != nil {
			return fmt.Errorf("udp_port: %w", err)
		}
		r.fixedSocket = socket
		r.discoverer.SetForwardedPort(&discovery.ForwardedPort{Socket: socket, ExternalPort: uint16(settings.UDPPort)})
	} else if r.options.MayMapPorts && !settings.DisablePortMapping && !settings.AllowPrivateCandidates {
		config := portmap.Config{Discovery: r.discoverer, Lifetime: portmap.DefaultLifetime, OnChange: r.HandlePortChange, Logger: r.options.Logger}
		if r.listener != nil {
			config.TCPPort, config.SetExternalTCPPort = r.listener.GetLocalPort(), r.listener.SetExternalPort
		}
		r.portMaintainer = portmap.New(config)
	}
	return nil
}

func (r *Relay) repairForwarding() {
	if r.portMaintainer != nil {
		r.portMaintainer.RequestRepair()
	}
}

// runForwarding holds the forwarded port until ctx ends.
func (r *Relay) runForwarding(ctx context.Context) {
	if r.fixedSocket != nil {
		<-ctx.Done()
		r.fixedSocket.Close()
	} else if r.portMaintainer != nil {
		r.portMaintainer.Run(ctx)
	}
}
