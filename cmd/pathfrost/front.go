package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/cmd/internal/role"
	"pathfrost.org/pathfrost/internal/front"
)

func newFrontCommand() *cobra.Command {
	return role.NewCommand("front", "Serve a site and pass signaling requests to the brokers", front.DefaultConfig(), front.Run)
}
