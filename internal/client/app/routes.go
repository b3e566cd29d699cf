package app

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
)

// directBufferDivisor gives the copy buffers of direct routes their share of the host's memory budget.
const directBufferDivisor = 8

// validateDirectRoutes leaves the file's content to direct.ListFile.
func (c Config) validateDirectRoutes() error {
	if _, err := direct.ParseList(strings.Join(c.DirectDestinations, "\n")); err != nil {
		return fmt.Errorf("direct_destinations, with one item for each line: %w", err)
	}
	if c.DirectDestinationsFile == "" {
		return nil
	}
	if _, err := os.Stat(c.DirectDestinationsFile); err != nil {
		return fmt.Errorf("direct_destinations_file: %w", err)
	}
	return nil
}

// getDirectSpoolBytes is small if config.Metered is set, because a download that starts fast may be read further ahead.
func getDirectSpoolBytes(config Config) int64 {
	const meteredBytes, maxBytes, hostDivisor = 16 << 20, 256 << 20, 4
	if config.Metered {
		return meteredBytes
	}
	return min(maxBytes, memorybudget.GetHostBudget()/hostDivisor)
}

// loadDirectRoutes returns an empty list beside an error.
func loadDirectRoutes(config Config, dialer *net.Dialer, logger *slog.Logger) (*direct.ListFile, error) {
	file := &direct.ListFile{
		Router: direct.NewRouter(dialer), FixedEntries: config.DirectDestinations,
		Path: cmp.Or(config.DirectDestinationsFile, direct.GetDefaultPath(config.StateDirectory)),
	}
	file.Router.SetSpoolLimit(getDirectSpoolBytes(config))
	file.Router.SetBufferLimit(memorybudget.GetHostBudget() / directBufferDivisor)
	if err := file.Load(); err != nil {
		return file, fmt.Errorf("direct routes: %w", err)
	}
	if err := file.Router.GetList().CheckCutLines(); err != nil {
		logger.Warn("A direct route does not apply as written.", "error", err)
	}
	if count := file.Router.GetList().CountEntries(); count > 0 {
		logger.Warn("Direct routes bypass Pathfrost. Any site can use one to learn your address, except in the protected browser.", "entries", count)
	}
	return file, nil
}

// newUserTunnel is for the proxy's configured port.
func newUserTunnel(config Config, running Tunnel, routes *direct.Router) proxy.Tunnel {
	if config.OptimisticConnect {
		return routes.RouteProxy(newOptimisticTunnel(running))
	}
	return routes.RouteProxy(newProxyTunnel(running))
}

// newOptimisticTunnel is newProxyTunnel for applications that can take a reset in place of a refusal.
func newOptimisticTunnel(running Tunnel) proxy.Tunnel {
	tunnel := newProxyTunnel(running)
	tunnel.ListenPacketEarly = running.ListenPacketEarly
	tunnel.DialWithHello = func(ctx context.Context, destination string, hello []byte) (proxy.Stream, error) {
		return convertDialResult(running.DialWithHello(ctx, destination, hello))
	}
	return tunnel
}

func convertDialResult(conn net.Conn, err error) (proxy.Stream, error) {
	if err != nil {
		return nil, err
	}
	return conn.(*client.Conn), nil
}
