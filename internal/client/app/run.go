package app

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// NetworkOpenMessage tells the user that the block of the tun setting has been removed.
const NetworkOpenMessage = "Traffic goes directly to the network again, without Pathfrost."

// serveFunc carries traffic through running until ctx ends. It calls onReady once no traffic bypasses it.
type serveFunc func(ctx context.Context, running *client.Client, routes *direct.Router, onReady func()) error

// Run serves the proxy, and the TUN device if configured, until ctx ends. If standard input is a terminal, it takes
// pasted links from it.
func Run(ctx context.Context, config Config, roleTelemetry *telemetry.Telemetry) error {
	logger := roleTelemetry.Logger
	listener, err := listenForApplications(ctx, config.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w; if Pathfrost is not running already, choose another port with --listen", err)
	}
	defer listener.Close()

	clientConfig := config.getClientConfig(logger)
	var serveDevice serveFunc
	// directDialer opens the sockets that bypass the tunnel.
	directDialer := &net.Dialer{}
	if config.TUN {
		if serveDevice, directDialer, err = prepareTUN(&clientConfig, config.OptimisticConnect); err != nil {
			return err
		}
	}
	routes, err := loadDirectRoutes(config, directDialer, logger)
	if err != nil {
		return err
	}
	links := readTerminalLinks(ctx, os.Stdin, logger)
	running, err := client.New(clientConfig)
	if errors.Is(err, client.ErrNoLink) && links != nil {
		logger.Info("Paste the pathfrost:// link that you were given, then press Enter.")
		select {
		case clientConfig.Link = <-links:
			running, err = client.New(clientConfig)
		case <-ctx.Done():
			return nil
		}
	}
	if err != nil {
		return err
	}
	defer running.Close()

	address := listener.Addr().(*net.TCPAddr)
	logger.Debug("proxy_listening", telemetry.ListenKey, address.String())
	if !config.TUN {
		logger.Info("Set your applications to use this SOCKS5 or HTTP proxy.", telemetry.ListenKey, address.String())
	}
	if warning := describeExposure(address.IP, config.TUN); warning != "" {
		logger.Warn(warning)
	}
	if config.Share {
		stopSharing, err := startTerminalSharing(config, running, directDialer.Control, logger, os.Stdout)
		if err != nil {
			return err
		}
		defer stopSharing()
	}
	registerMetrics(roleTelemetry.Registry, running)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, stopWorkers := context.WithCancel(ctx)
	defer stopWorkers()
	workers.Go(func() { adoptLinks(ctx, links, running, logger) })
	workers.Go(func() { serveRecordedProxy(ctx, config, listener, running, routes.Router, logger) })
	startReporting := func() { workers.Go(func() { reportStatus(ctx, running, roleTelemetry) }) }
	if config.TUN {
		// A user takes "Connected" to mean that the device is protected.
		return serveDevice(ctx, running, routes.Router, startReporting)
	}
	startReporting()
	<-ctx.Done()
	return nil
}

func listenForApplications(ctx context.Context, address string) (*net.TCPListener, error) {
	listener, err := (&net.ListenConfig{Control: splice.PrepareListener}).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// Tunnel is the part of a *client.Client that the proxy uses.
type Tunnel interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	DialWithHello(ctx context.Context, address string, hello []byte) (net.Conn, error)
	ListenPacket(ctx context.Context) (net.PacketConn, error)
	ListenPacketEarly(ctx context.Context, sendEarly func(pending net.PacketConn)) (net.PacketConn, error)
}

// describeExposure returns the warning for a proxy that listens on address, if there is one.
func describeExposure(address net.IP, hasTUN bool) string {
	switch {
	case address.IsLoopback():
		return ""
	case hasTUN:
		return "Other devices cannot reach the proxy, because --tun blocks incoming connections. Use --share."
	default:
		return "The proxy has no password, and other devices can reach it. --share has a password."
	}
}

// ServeProxy serves SOCKS5 and HTTP on listener through running, until ctx ends.
func ServeProxy(ctx context.Context, listener *net.TCPListener, running Tunnel, logger *slog.Logger) {
	proxy.Serve(ctx, listener, newProxyTunnel(running), logger)
}

func newProxyTunnel(running Tunnel) proxy.Tunnel {
	return proxy.Tunnel{ListenPacket: running.ListenPacket, Dial: func(ctx context.Context, destination string) (proxy.Stream, error) {
		return convertDialResult(running.DialContext(ctx, "tcp", destination))
	}}
}
