package main

import (
	"time"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a whole cluster on this machine, with relays that keep vanishing",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Run(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.BrokerCount, "brokers", 3, "broker nodes")
	flags.IntVar(&options.BridgeCount, "bridges", 3, "bridge nodes")
	flags.IntVar(&options.RelayCount, "relays", 8, "native relays, each replaced when it exits; with 0, only the volunteer page relays")
	flags.DurationVar(&options.RelayHalfLife, "relay-half-life", 30*time.Second, "median lifetime of a relay; 0 turns churn off")
	flags.BoolVar(&options.HasStandby, "standby", true, "let the front carry the session while no relay does")
	flags.StringVar(&options.SOCKSAddress, "socks", "127.0.0.1:1080", "address of the client's SOCKS5 and HTTP proxy")
	flags.StringVar(&options.StateDirectory, "state-dir", "", "directory for keys, logs and processes.json (default: a temporary one)")
	return command
}
