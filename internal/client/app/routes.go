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

const (
	// maxDirectSpoolBytes is what an exit lets one session reserve and hold, so the six connections of a page start at once.
	maxDirectSpoolBytes = 384 << 20
	// These divisors give the spools and the copy buffers of direct routes their shares of the host's memory budget.
	directSpoolDivisor, directBufferDivisor = 4, 8
)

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

// loadDirectRoutes returns an empty list beside an error.
func loadDirectRoutes(config Config, dialer *net.Dialer, logger *slog.Logger) (*direct.ListFile, error) {
	file := &direct.ListFile{
		Router: direct.NewRouter(dialer), FixedEntries: config.DirectDestinations,
		Path: cmp.Or(config.DirectDestinationsFile, direct.GetDefaultPath(config.StateDirectory)),
	}
	hostBytes := memorybudget.GetHostBudget()
	file.Router.SetSpoolLimit(min(maxDirectSpoolBytes, hostBytes/directSpoolDivisor))
	file.Router.SetBufferLimit(hostBytes / directBufferDivisor)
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
