package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/bridge"
)

func newBridgeCommand() *cobra.Command {
	return newRoleCommand("bridge", "Run a bridge node, which owns sessions and dials their destinations", bridge.DefaultConfig(), bridge.Run)
}
