package main

import "github.com/spf13/cobra"

func newFrontCommand() *cobra.Command {
	return &cobra.Command{Use: "front"}
}
