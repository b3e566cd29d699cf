package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/cmd/internal/role"
	"pathfrost.org/pathfrost/internal/web"
)

func newWebCommand() *cobra.Command {
	return role.NewCommand("web [LINK]", "Serve the volunteer page, or export it as static files", web.DefaultConfig(), web.Run)
}
