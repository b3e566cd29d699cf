package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/cmd/internal/role"
	"pathfrost.org/pathfrost/internal/broker"
)

func newBrokerCommand() *cobra.Command {
	return role.NewCommand("broker", "Run a broker node, which matches clients with relays", broker.DefaultConfig(), broker.Run)
}
