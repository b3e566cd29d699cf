package gateway

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/signaling/brokerlink"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// Run serves until ctx ends.
func Run(ctx context.Context, config Config, roleTelemetry *telemetry.Telemetry) error {
	member, err := cluster.Open(config.StateDirectory, roleTelemetry.Logger)
	if err != nil {
		return err
	}
	roleTelemetry.AddReadinessCheck(member.CheckMembership)
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	defer func() {
		cancel()
		_ = group.Wait() // After an error below, this closes the sockets that are open.
	}()
	var brokers brokerlink.Pool
	transfers := newTransferTable(ctx, config.RequestRate, roleTelemetry.Registry, func(ctx context.Context, body []byte) ([]byte, error) {
		return brokers.Forward(ctx, brokerlink.Origin{}, body)
	})
	server := newNameServer(config.Zone, transfers)
	for _, text := range config.DNSListen {
		address := netip.MustParseAddrPort(text) // Config.Validate has parsed it.
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
		if err != nil {
			return fmt.Errorf("dns_listen: %w", err)
		}
		group.Go(func() error { return server.serveUDP(ctx, socket) })
		listener, err := net.Listen("tcp", text)
		if err != nil {
			return fmt.Errorf("dns_listen: %w", err)
		}
		group.Go(func() error { return server.serveTCP(ctx, listener) })
	}
	linkListener, err := net.Listen("tcp", config.LinkListen)
	if err != nil {
		return fmt.Errorf("link_listen: %w", err)
	}
	group.Go(func() error {
		return member.Serve(ctx, linkListener, map[string]cluster.Handler{cluster.StatusProtocol: cluster.NewStatusHandler(roleTelemetry.WriteMetrics)})
	})
	group.Go(func() error {
		brokers.Run(ctx, member)
		return nil
	})
	roleTelemetry.SetReady(true)
	defer roleTelemetry.SetReady(false)
	roleTelemetry.Logger.Info("gateway started", telemetry.ListenKey, strings.Join(config.DNSListen, ","))
	return group.Wait()
}
