package main

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/operator"
)

// defaultStatusWindow holds several hundred offers at full size, and is a short wait.
const defaultStatusWindow = 3 * time.Second

func newStatusCommand() *cobra.Command {
	var isJSON bool
	var window time.Duration
	command := newOperatorCommand("status", "Show the nodes, the standby, the relay pool, users, match success and refusals", func(command *cobra.Command, opened *deployment.Deployment) error {
		status, err := operator.FetchStatus(command.Context(), opened, window)
		if err == nil {
			err = status.AddStandby(command.Context(), opened)
		}
		if err != nil {
			return err
		}
		if !isJSON {
			return cmp.Or(status.WriteText(command.OutOrStdout()), status.CheckNodes())
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return cmp.Or(encoder.Encode(status), status.CheckNodes())
	})
	command.Flags().BoolVar(&isJSON, "json", false, "write JSON in place of tables")
	command.Flags().DurationVar(&window, "window", defaultStatusWindow, "how long to measure rates for; 0 skips them")
	return command
}

func newCheckCommand() *cobra.Command {
	return newOperatorCommand("check", "Test ports, certificates, node links, exits and fronts; takes 20 s", func(command *cobra.Command, opened *deployment.Deployment) error {
		return operator.Check(command.Context(), opened, getDefaultsByRole(), command.OutOrStdout())
	})
}

func newOperatorCommand(name, short string, run func(*cobra.Command, *deployment.Deployment) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " DIRECTORY",
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := deployment.Open(arguments[0])
			if err != nil {
				return err
			}
			return run(command, opened)
		},
	}
}
