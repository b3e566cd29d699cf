package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/operator"
)

func newStatusCommand() *cobra.Command {
	return newOperatorCommand("status", "Show the nodes, the relay pool, match success and refusals", operator.WriteStatus)
}

func newCheckCommand() *cobra.Command {
	return newOperatorCommand("check", "Test ports, certificates, node links and fronts; takes 20 s", operator.Check)
}

func newOperatorCommand(name, short string, run func(context.Context, *deployment.Deployment, io.Writer) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " DIRECTORY",
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := deployment.Open(arguments[0])
			if err != nil {
				return err
			}
			return run(command.Context(), opened, command.OutOrStdout())
		},
	}
}
