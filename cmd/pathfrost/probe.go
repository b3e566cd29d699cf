package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/cmd/internal/role"
	"pathfrost.org/pathfrost/internal/probe"
)

func newProbeCommand() *cobra.Command {
	return role.NewCommand("probe", "Run a STUN server and measure the NAT class of relays", probe.DefaultConfig(), probe.Run)
}
