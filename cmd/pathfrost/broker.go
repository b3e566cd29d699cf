package main

import "github.com/spf13/cobra"

func newBrokerCommand() *cobra.Command {
	return &cobra.Command{Use: "broker"}
}
