package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
)

// publishTimeout bounds the wait for an unreachable node.
const publishTimeout = 10 * time.Second

func newPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish DIRECTORY",
		Short: "Sign the edited deployment.toml and send it to the running nodes",
		Long: "Show what DIRECTORY/operator/deployment.toml changes, sign it and send it to the running nodes, which\n" +
			"pass it to clients and relays. A new node gets a directory; a node that is no longer listed is revoked.",
		Args: cobra.ExactArgs(1),
	}
	isDryRun := command.Flags().Bool("dry-run", false, "show the changes, and write and send nothing")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask on a terminal before revoking a node")
	isEditedOnHosts := command.Flags().Bool("edited-on-hosts", false, "the edits that publishing cannot apply are made in the nodes' config.toml files")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		opened, err := deployment.Open(arguments[0])
		if err != nil {
			return err
		}
		var plan *deployment.Plan
		if err = opened.Spec.ValidateSettings(getDefaultsByRole()); err == nil {
			plan, err = opened.MakePlan(getDefaultsByRole())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", filepath.Join(opened.GetOperatorDirectory(), deployment.SpecFileName), err)
		}
		printLines(command, "Publishing will:", plan.Differences)
		printLines(command, "Left to do on the hosts:", plan.ManualSteps)
		if err := plan.CheckIsApplicable(); err != nil && !*isEditedOnHosts {
			return err
		}
		if len(plan.Differences) == 0 {
			command.Println("The manifest's content is unchanged.")
		}
		if err := opened.CheckNodes(command.Context(), plan); err != nil || *isDryRun {
			return err
		}
		if len(plan.Revoked) > 0 && !*isConfirmed && term.IsTerminal(int(os.Stdin.Fd())) {
			if err := confirmRevocation(command, plan.Revoked); err != nil {
				return err
			}
		}
		if err := opened.ApplyPlan(plan); err != nil {
			return err
		}
		for _, name := range plan.Added {
			command.Printf("added %s: move %s to its host and start it\n", name, filepath.Join(opened.Path, name))
		}
		for _, name := range plan.Revoked {
			command.Printf("revoked %s\n", name)
		}
		return sendManifest(command, opened)
	}
	return command
}

func printLines(command *cobra.Command, heading string, lines []string) {
	if len(lines) > 0 {
		command.Printf("%s\n  %s\n", heading, strings.Join(lines, "\n  "))
	}
}

func confirmRevocation(command *cobra.Command, names []string) error {
	command.Printf("Revoke %s? [y/N] ", strings.Join(names, ", "))
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n') // An error leaves no "y".
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New("nothing was published")
}

func sendManifest(command *cobra.Command, opened *deployment.Deployment) error {
	ctx, cancel := context.WithTimeout(command.Context(), publishTimeout)
	defer cancel()
	savedCount := 0
	var refusals []error
	for index, err := range opened.Publish(ctx) {
		switch name := opened.Manifest.Nodes[index].Name; {
		case err == nil:
			savedCount++
		case errors.Is(err, cluster.ErrNotApplied):
			refusals = append(refusals, fmt.Errorf("%s: %w", name, err))
		default:
			command.Printf("%s was not updated: %v\n", name, err)
		}
	}
	if savedCount+len(refusals) == 0 {
		return errors.New("no node saved the change: check that this machine reaches a link_address, then publish again")
	}
	command.Printf("Version %d is saved on %d of %d nodes. Any others fetch it from their peers.\nThe new link is in %s.\n",
		opened.Manifest.Directory.Version, savedCount, len(opened.Manifest.Nodes), filepath.Join(opened.Path, deployment.LinkFileName))
	return errors.Join(refusals...)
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
