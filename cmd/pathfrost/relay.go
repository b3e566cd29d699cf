package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/relay/native"
)

func newRelayCommand() *cobra.Command {
	return newRoleCommand("relay [LINK]", "Volunteer this machine as a relay", native.DefaultConfig(), native.Run)
}
