package app

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/tun"
)

// prepareTUN makes the client's own sockets bypass the device.
func prepareTUN(config *client.Config) error {
	tun.NewHostBypass().Configure(config)
	socket, err := config.Network.ListenPacket("udp", "127.0.0.1:0")
	if errors.Is(err, os.ErrPermission) {
		return errors.New("tun: it needs root; start the client with sudo")
	} else if err != nil {
		return err
	}
	return socket.Close()
}

func serveTUN(ctx context.Context, running *client.Client, logger *slog.Logger) error {
	return tun.ServeHost(ctx, running, func() { logger.Info("All traffic of this device now goes through Pathfrost.") })
}

// ResetTUN unblocks the host's traffic after a client with the tun setting has crashed.
func ResetTUN() error { return tun.ResetHost() }
