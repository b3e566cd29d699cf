package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/cmd/internal/role"
	"pathfrost.org/pathfrost/internal/client/doctor"
)

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor [LINK]",
		Short: "Find out why the client does not connect, in a report that is safe to share",
		Args:  role.SetLinkFromArguments,
	}
	loadConfig := bindClientConfig(command, "link", "state-directory", "allow-private-candidates")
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
