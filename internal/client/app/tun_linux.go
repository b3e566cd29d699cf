package app

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/tun"
	"pathfrost.org/pathfrost/internal/signaling/transport"
)

// prepareTUN makes the client's own sockets bypass the device.
func prepareTUN(config *client.Config, isOptimistic bool) (serveFunc, *net.Dialer, error) {
	bypass := tun.NewHostBypass()
	bypass.Configure(config)
	socket, err := config.Network.ListenPacket("udp", "127.0.0.1:0")
	if errors.Is(err, os.ErrPermission) {
		return nil, nil, errors.New("tun: it needs root; start the client with sudo")
	} else if err != nil {
		return nil, nil, err
	}
	return func(ctx context.Context, running *client.Client, routes *direct.Router, onReady func()) error {
		return serveTUN(ctx, running, tun.Options{Routes: routes, IsOptimistic: isOptimistic}, bypass, config.Logger, onReady)
	}, bypass.NewDialer(), socket.Close()
}

// serveTUN opens the network only after SIGINT. SIGTERM also comes from a restart or a
// shutdown, while the user's applications keep sending.
func serveTUN(ctx context.Context, running *client.Client, options tun.Options, bypass tun.Bypass, logger *slog.Logger, onReady func()) error {
	if transport.HasLoopbackProxy() && options.Routes.GetList().CountEntries() == 0 {
		logger.Warn("With --tun, a web proxy on this computer needs a direct route to its own server. List that address with --direct-destinations-file.")
	}
	err := tun.ServeHost(ctx, running, options, bypass, logger, func() {
		exception := ""
		if options.Routes.GetList().CountEntries() > 0 {
			exception = ", except for the direct routes"
		}
		logger.Info("All traffic of this device now goes through Pathfrost" + exception + ". Only Ctrl-C or `pathfrost reset-tun` opens the network again.")
		onReady()
	})
	if err != nil {
		return err
	}
	// signal.NotifyContext reports its signal only as text.
	if !strings.HasPrefix(context.Cause(ctx).Error(), os.Interrupt.String()) {
		logger.Warn("Traffic stays blocked until Pathfrost runs again. To use the network without it, run `sudo pathfrost reset-tun`.")
		return nil
	}
	if err := tun.ResetHost(); err != nil {
		return err
	}
	logger.Warn(NetworkOpenMessage)
	return nil
}

// ResetTUN unblocks the host's traffic after a client with the tun setting has ended.
func ResetTUN() error { return tun.ResetHost() }
