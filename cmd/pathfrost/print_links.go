package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

func newPrintLinksCommand() *cobra.Command {
	return newOperatorCommand("print-links", "Print the deployment's links, one a line, each with other fronts", func(command *cobra.Command, opened *deployment.Deployment) error {
		for _, link := range directory.ListLinks(opened.RootKey, opened.Manifest.Directory) {
			command.Println(link)
		}
		return nil
	})
}

// printFurtherLinksHint says how to get the fronts that link.txt lacks, if there are any.
func printFurtherLinksHint(command *cobra.Command, opened *deployment.Deployment) {
	if frontCount := len(opened.Manifest.Directory.Fronts); frontCount > directory.MaxLinkFronts {
		command.Printf("\nThis link has %d of the %d fronts. For links with the others: pathfrost print-links %s\n", len(opened.GetLink().Bootstrap.Fronts), frontCount, opened.Path)
	}
}
