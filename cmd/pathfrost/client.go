package main

import (
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pathfrost.org/pathfrost/internal/client/app"
	"pathfrost.org/pathfrost/internal/config"
)

func newClientCommand() *cobra.Command {
	return newRoleCommand("client [LINK]", "Run a local SOCKS5 and HTTP proxy that connects through volunteer relays", app.DefaultConfig(), app.Run)
}

// bindClientConfig gives a tool the client's file and environment, and lists only the flags that it uses.
func bindClientConfig(command *cobra.Command, usedFlags ...string) (load func() (app.Config, error)) {
	load = config.Bind(command.Flags(), app.DefaultConfig())
	command.Flags().VisitAll(func(flag *pflag.Flag) { flag.Hidden = flag.Name != "config" && !slices.Contains(usedFlags, flag.Name) })
	return load
}
