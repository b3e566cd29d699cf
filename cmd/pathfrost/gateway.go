package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/cmd/internal/role"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/front/gateway"
)

func newGatewayCommand() *cobra.Command {
	return role.NewCommand("gateway", "Run a name server that takes the signaling of clients that reach no front", gateway.DefaultConfig(), gateway.Run)
}

// printDelegationHints says which records the parent of each gateway's zone needs.
func printDelegationHints(command *cobra.Command, created *deployment.Deployment) {
	for _, node := range created.Spec.Gateways {
		command.Printf("\nDelegate %s to %s: add an NS record for it, whose name has that host's public address.\n", node.Zone, node.Name)
	}
}
