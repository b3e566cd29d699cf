package main

import (
	"context"
	"errors"
	"net"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/cmd/internal/role"
	"pathfrost.org/pathfrost/internal/bridge"
	"pathfrost.org/pathfrost/internal/netutil/handover"
	"pathfrost.org/pathfrost/internal/telemetry"
)

func newBridgeCommand() *cobra.Command {
	var process *handover.Process
	command := role.NewListeningCommand("bridge", "Run a bridge node, which owns sessions and dials their destinations", bridge.DefaultConfig(),
		func(network, address string) (net.Listener, error) { return process.Listen(network, address) },
		func(ctx context.Context, config bridge.Config, roleTelemetry *telemetry.Telemetry) error {
			return bridge.RunInProcess(ctx, config, roleTelemetry, process)
		})
	runRole := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		process, err = handover.Inherit()
		if errors.Is(err, handover.ErrLauncher) {
			return nil
		}
		if err != nil {
			return err
		}
		if err = runRole(command, arguments); err != nil {
			process.ReportFailure(err)
		}
		return err
	}
	return command
}

func newUpgradeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "upgrade STATE_DIRECTORY",
		Short: "Replace this host's running bridge with the installed program, breaking no connection",
		Long: "Make the bridge that runs from STATE_DIRECTORY start its program again and hand over its listeners,\n" +
			"as SIGUSR2 does, and report the result. The old process keeps its streams until they end.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			pid, err := bridge.RequestUpgrade(command.Context(), arguments[0])
			if err == nil {
				command.Printf("The bridge now runs as process %d.\n", pid)
			}
			return err
		},
	}
}
