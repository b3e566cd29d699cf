package main

import (
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/client/state"
)

func newLinksCommand() *cobra.Command {
	command := &cobra.Command{Use: "links", Short: "List the client's saved links, and choose or remove one", Args: cobra.NoArgs}
	loadConfig := bindClientConfig(command, "state-directory")
	selectedID := command.Flags().String("use", "", "make the link with this `ID` the default")
	removedID := command.Flags().String("remove", "", "delete the link with this `ID`")
	command.MarkFlagsMutuallyExclusive("use", "remove")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := loadConfig()
		if err == nil && *selectedID != "" {
			err = state.SelectLink(settings.StateDirectory, *selectedID)
		} else if err == nil && *removedID != "" {
			err = state.RemoveLink(settings.StateDirectory, *removedID)
		}
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		_, err = fmt.Fprintln(table, "ID\tFRONT\tDEFAULT\tHAS WORKED")
		for _, saved := range state.ListLinks(settings.StateDirectory) {
			fmt.Fprintf(table, "%s\t%q\t%t\t%t\n", saved.ID, saved.FrontName, saved.IsDefault, saved.HasWorked)
		}
		return errors.Join(err, table.Flush())
	}
	return command
}
