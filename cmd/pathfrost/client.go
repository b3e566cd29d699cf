package main

import (
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pathfrost.org/pathfrost/cmd/internal/role"
	"pathfrost.org/pathfrost/internal/client/app"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/telemetry"
)

func newClientCommand() *cobra.Command {
	return role.NewCommand("client [LINK]", "Run a local SOCKS5 and HTTP proxy that connects through volunteer relays", app.DefaultConfig(), app.Run)
}

func newResetTUNCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "reset-tun",
		Short: "Unblock this host's traffic after `client --tun` ended without Ctrl-C",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := app.ResetTUN(); err != nil {
				return err
			}
			command.Println(app.NetworkOpenMessage)
			return nil
		},
	}
}

// runDesktopByDefault makes the program without a command, as after a double click, open the status page.
func runDesktopByDefault(root *cobra.Command) {
	cobra.MousetrapHelpText = "" // Otherwise a double click on Windows only asks for a terminal.
	loadConfig := bindClientConfig(root)
	root.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := loadConfig()
		if err == nil {
			err = settings.Validate()
		}
		if err != nil {
			return err
		}
		logger, err := telemetry.NewLogger(os.Stderr, settings.Common)
		if err != nil {
			return err
		}
		return app.RunDesktop(command.Context(), settings, logger, os.Stdout)
	}
}

// bindClientConfig gives a tool the client's file and environment, and lists only the flags that it uses.
func bindClientConfig(command *cobra.Command, usedFlags ...string) (load func() (app.Config, error)) {
	load = config.Bind(command.Flags(), app.DefaultConfig())
	command.Flags().VisitAll(func(flag *pflag.Flag) { flag.Hidden = flag.Name != "config" && !slices.Contains(usedFlags, flag.Name) })
	return load
}
