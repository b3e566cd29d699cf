package main

import "github.com/spf13/cobra"

func newClientCommand() *cobra.Command {
	return &cobra.Command{Use: "client"}
}
