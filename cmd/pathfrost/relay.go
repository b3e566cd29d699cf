package main

import "github.com/spf13/cobra"

func newRelayCommand() *cobra.Command {
	return &cobra.Command{Use: "relay"}
}
