package main

import "github.com/spf13/cobra"

func newBridgeCommand() *cobra.Command {
	return &cobra.Command{Use: "bridge"}
}
