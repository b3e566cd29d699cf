package main

import "github.com/spf13/cobra"

func newWebCommand() *cobra.Command {
	return &cobra.Command{Use: "web"}
}
