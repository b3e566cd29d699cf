package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/client/app"
)

func newClientCommand() *cobra.Command {
	return newRoleCommand("client [LINK]", "Run a local SOCKS5 and HTTP proxy that connects through volunteer relays", app.DefaultConfig(), app.Run)
}
