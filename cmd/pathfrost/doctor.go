package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/client/app"
	"pathfrost.org/pathfrost/internal/client/doctor"
	"pathfrost.org/pathfrost/internal/config"
)

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor [LINK]",
		Short: "Find out why the client does not connect, in a report that is safe to share",
		Args:  setLinkFromArguments,
	}
	// The client's file and environment apply, but most of its flags do not.
	loadConfig := config.Bind(command.Flags(), app.DefaultConfig())
	for _, name := range []string{"listen", "metered", "max-matches", "idle-timeout", "nat-class", "log-level", "log-format", "metrics-listen"} {
		command.Flags().Lookup(name).Hidden = true
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := loadConfig()
		if err != nil {
			return err
		}
		return doctor.Run(command.Context(), doctor.Config{
			Link: settings.Link, StateDirectory: settings.StateDirectory, AllowPrivateCandidates: settings.AllowPrivateCandidates,
		}, command.OutOrStdout())
	}
	return command
}
