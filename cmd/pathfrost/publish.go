package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
)

// publishTimeout bounds the wait for an unreachable node.
const publishTimeout = 10 * time.Second

func newPublishCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "publish DIRECTORY",
		Short: "Sign the edited deployment.toml and send it to the running nodes",
		Long: "Sign DIRECTORY/operator/deployment.toml and send it to the running nodes, which pass it\n" +
			"to clients and relays. A new node gets a directory; a node that is no longer listed is revoked.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := deployment.Open(arguments[0])
			if err != nil {
				return err
			}
			if err := opened.Spec.ValidateSettings(getDefaultsByRole()); err != nil {
				return fmt.Errorf("%s: %w", filepath.Join(opened.GetOperatorDirectory(), deployment.SpecFileName), err)
			}
			if err := opened.CheckIsCurrent(command.Context()); err != nil {
				return err
			}
			changes, err := opened.Sign()
			if err != nil {
				return err
			}
			for _, name := range changes.Added {
				command.Printf("added %s: move %s to its host and start it\n", name, filepath.Join(opened.Path, name))
			}
			for _, name := range changes.Revoked {
				command.Printf("revoked %s\n", name)
			}
			ctx, cancel := context.WithTimeout(command.Context(), publishTimeout)
			defer cancel()
			savedCount := 0
			for index, err := range opened.Publish(ctx) {
				if err != nil {
					command.Printf("%s was not updated: %v\n", opened.Manifest.Nodes[index].Name, err)
				} else {
					savedCount++
				}
			}
			if savedCount == 0 {
				return errors.New("no node saved the change: check that this machine reaches a link_address, then publish again")
			}
			command.Printf("Version %d is saved on %d of %d nodes. Any others fetch it from their peers.\nThe new link is in %s.\n",
				opened.Manifest.Directory.Version, savedCount, len(opened.Manifest.Nodes), filepath.Join(opened.Path, deployment.LinkFileName))
			return nil
		},
	}
}

func newDelegateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delegate ROOT_KEY OUTPUT",
		Short: "Create a new signing key from the offline root key",
		Long: "Write a new signing key to OUTPUT. Put it in place of operator/signing.key and run\n" +
			"`pathfrost publish`: every key with a lower serial is then revoked.",
		Args: cobra.ExactArgs(2),
	}
	serial := command.Flags().Uint32("serial", 0, "a number above that of every earlier signing key; init uses 1")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return deployment.Delegate(arguments[0], *serial, arguments[1])
	}
	return command
}
