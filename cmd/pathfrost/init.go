package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/config"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init DIRECTORY",
		Short: "Create a deployment's keys, configuration files and link",
		Long: "Create a deployment's keys, configuration files and link in DIRECTORY.\n" +
			"With --spec it describes real hosts; without, a cluster on this machine.",
		Args: cobra.ExactArgs(1),
	}
	specPath := command.Flags().String("spec", "", "deployment.toml `file` that lists the hosts")
	brokerCount := command.Flags().Int("brokers", 3, "broker nodes on this machine")
	bridgeCount := command.Flags().Int("bridges", 3, "bridge nodes on this machine")
	command.MarkFlagsMutuallyExclusive("spec", "brokers")
	command.MarkFlagsMutuallyExclusive("spec", "bridges")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var created *deployment.Deployment
		var err error
		if *specPath != "" {
			created, err = generateFromFile(*specPath, arguments[0])
		} else {
			var ports deployment.PortAllocator
			spec := deployment.NewLoopbackSpec(*brokerCount, *bridgeCount, &ports)
			if err = ports.Release(); err == nil {
				created, err = deployment.Generate(spec, arguments[0])
			}
		}
		if err != nil {
			return err
		}
		cost, err := describeStandbyCost(created)
		if err != nil {
			return err
		}
		cost += describeCDNCost(created.Spec)
		command.Printf(`Created %[1]s.

%[6]s  1. Move %[2]s to offline storage.
  2. Keep %[3]s private: it can publish changes.
  3. Move each node's directory to its host, and start it there:
       pathfrost ROLE --config NODE/config.toml
  4. Give this link to users and volunteers (also in %[4]s):

%[5]s
`, created.Path, filepath.Join(created.Path, deployment.RootKeyFileName), created.GetOperatorDirectory(),
			filepath.Join(created.Path, deployment.LinkFileName), created.GetLink(), cost)
		printFurtherLinksHint(command, created)
		printDelegationHints(command, created)
		return nil
	}
	return command
}

func generateFromFile(specPath, outputDirectory string) (*deployment.Deployment, error) {
	text, err := config.ReadText(specPath)
	if err != nil {
		return nil, err
	}
	spec, err := deployment.ParseSpec(specPath, text)
	if err != nil {
		return nil, err
	}
	if err := spec.ValidateSettings(getDefaultsByRole()); err != nil {
		return nil, fmt.Errorf("%s: %w", specPath, err)
	}
	return deployment.GenerateFromText(text, outputDirectory)
}
