package main

import (
	"time"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/lab/bridgeload"
)

func newBridgeLoadCommand() *cobra.Command {
	var options bridgeload.Options
	command := &cobra.Command{
		Use:   "bridge-load [SCENARIO...]",
		Short: "Measure a bridge's CPU and memory: bulk, upload, paced, paced-3000, idle-300, idle-5000, capacity",
	}
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "bin/pathfrost", "the pathfrost program")
	flags.IntVar(&options.Cores, "cores", 8, "GOMAXPROCS of each bridge")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time of each run")
	routes := flags.StringSlice("routes", []string{"direct", "forwarded"}, "routes to measure")
	repeatCount := flags.Int("repeats", 3, "runs of each scenario on each route")
	command.RunE = func(command *cobra.Command, names []string) error {
		return bridgeload.RunAll(command.Context(), command.OutOrStdout(), names, options, *routes, *repeatCount)
	}
	return command
}
