package main

import (
	"time"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/lab/bridgeload"
)

func newBridgeLoadCommand() *cobra.Command {
	var options bridgeload.Options
	command := &cobra.Command{
		Use:   "bridge-load [SCENARIO|FILE.yaml...]",
		Short: "Measure a bridge's CPU and memory: bulk, upload, paced, paced-3000, idle-300, idle-5000, capacity, or the users of a scenario file",
	}
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "bin/pathfrost", "the pathfrost program")
	flags.IntVar(&options.Cores, "cores", 8, "GOMAXPROCS of each bridge")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time of each run")
	flags.IntVar(&options.UserCount, "users", 1300, "users to draw from a scenario file")
	flags.IntVar(&options.SurgeCount, "surge", 1500, "carriers of those users to replace within 3 s, after the measured time")
	flags.IntVar(&options.ArrivalCount, "arrivals", 200, "users of a lost bridge that connect after the surge, while all others open a stream")
	flags.IntVar(&options.PathCount, "paths", 2, "carriers of each of those users: 2 with a spare, or 1")
	routes := flags.StringSlice("routes", []string{"direct", "forwarded"}, "routes to measure")
	repeatCount := flags.Int("repeats", 3, "runs of each scenario on each route")
	command.RunE = func(command *cobra.Command, names []string) error {
		return bridgeload.RunAll(command.Context(), command.OutOrStdout(), names, options, *routes, *repeatCount)
	}
	return command
}
