package main

import (
	"bufio"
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

// publishOptions are the flags of `pathfrost publish`.
type publishOptions struct {
	isDryRun, isConfirmed, isEditedOnHosts bool
	readmittedNames, skippedNames          []string
}

func newPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish DIRECTORY",
		Short: "Sign the edited deployment.toml and send it to the running nodes",
		Long: "Show what DIRECTORY/operator/deployment.toml changes, sign it and send it to the running nodes, which\n" +
			"pass it to clients and relays. A new node gets a directory; a node that is no longer listed is revoked.",
		Args: cobra.ExactArgs(1),
	}
	var options publishOptions
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "show the changes, and write and send nothing")
	options.attachTo(command, func(opened *deployment.Deployment, _ []string) error {
		plan, err := preparePlan(command, opened, options)
		if err != nil || options.isDryRun {
			return err
		}
		outcome, err := opened.PublishPlan(command.Context(), plan)
		return errors.Join(append(printOutcome(command, opened, outcome), err)...)
	})
	return command
}

// attachTo gives command the flags of every publishing command, and has it call run with the
// deployment in its first argument. That is locked, except in a dry run.
func (o *publishOptions) attachTo(command *cobra.Command, run func(opened *deployment.Deployment, arguments []string) error) {
	command.Flags().BoolVar(&o.isConfirmed, "yes", false, "do not ask on a terminal before revoking a node or reverting another copy's changes")
	command.Flags().BoolVar(&o.isEditedOnHosts, "edited-on-hosts", false, "the edits that publishing cannot apply are made in the nodes' config.toml files")
	command.Flags().StringSliceVar(&o.readmittedNames, "readmit", nil, "with a new signing key, keep these `nodes` or fronts although another copy of operator/ removed them")
	command.Flags().StringSliceVar(&o.skippedNames, "skip-unreachable", nil, "publish without the votes of these lost `nodes`, which discards any change that only they have")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if !o.isDryRun {
			unlock, err := deployment.Lock(arguments[0])
			if err != nil {
				return err
			}
			defer func() { _ = unlock() }()
		}
		opened, err := deployment.Open(arguments[0])
		if err != nil {
			return err
		}
		return run(opened, arguments)
	}
}

// preparePlan shows the plan, and returns it once the nodes and the operator agree. It writes nothing.
func preparePlan(command *cobra.Command, opened *deployment.Deployment, options publishOptions) (plan *deployment.Plan, err error) {
	if err = opened.ValidateSettings(getDefaultsByRole()); err == nil {
		plan, err = opened.MakePlan(getDefaultsByRole())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(opened.GetOperatorDirectory(), deployment.SpecFileName), err)
	}
	if opened.HasPendingPublish() {
		command.Println("The last publish did not finish. A node may have its changes, so they stand, and are sent again.")
	}
	printLines(command, "Publishing will:", plan.Differences)
	printLines(command, "Left to do on the hosts:", plan.ManualSteps)
	if options.isEditedOnHosts {
		plan.AcceptHostEdits()
	} else if err := plan.CheckIsApplicable(); err != nil {
		return nil, err
	}
	plan.SkippedNames = options.skippedNames
	needsConfirmation := !options.isDryRun && !options.isConfirmed && term.IsTerminal(int(os.Stdin.Fd()))
	// The nodes are asked again after a confirmation, because someone else may have published during it.
	for confirmedCount := 0; ; confirmedCount = len(plan.Revoked) {
		shownCount, shownStepCount := len(plan.Differences), len(plan.ManualSteps)
		switch err := opened.CheckNodes(command.Context(), plan, options.readmittedNames); {
		case errors.Is(err, deployment.ErrNoAnswer) && (options.isDryRun || opened.CheckQuorum(plan) == nil):
			command.Println("No node answered, so this copy of the operator directory may be out of date.")
		case errors.Is(err, deployment.ErrNoAnswer):
			return nil, fmt.Errorf("nothing was published: %w\n%w", err, opened.CheckQuorum(plan))
		case err != nil:
			return nil, fmt.Errorf("nothing was published: %w", err)
		case options.isDryRun && opened.CheckQuorum(plan) != nil:
			command.Printf("Only revocations can be published now, because %v.\n", opened.CheckQuorum(plan))
		}
		if len(plan.Differences) == 0 {
			command.Println("The manifest's content is unchanged.")
		}
		printLines(command, "This reverts what another copy of the operator directory published. It will also:", plan.Differences[shownCount:])
		printLines(command, "Also left to do on the hosts:", plan.ManualSteps[shownStepCount:])
		if err := opened.CheckKeyReplacement(plan); err != nil {
			return nil, fmt.Errorf("nothing was published: %w", err)
		}
		hasRevertedChanges := len(plan.Differences) > shownCount
		if !needsConfirmation || len(plan.Revoked) == confirmedCount && !hasRevertedChanges {
			return plan, nil
		}
		if err := confirmPlan(command, plan.Revoked); err != nil {
			return nil, err
		}
	}
}

func printLines(command *cobra.Command, heading string, lines []string) {
	if len(lines) > 0 {
		command.Printf("%s\n  %s\n", heading, strings.Join(lines, "\n  "))
	}
}

func confirmPlan(command *cobra.Command, revokedNames []string) error {
	if len(revokedNames) > 0 {
		command.Printf("Revoke %s? [y/N] ", strings.Join(revokedNames, ", "))
	} else {
		command.Print("Revert these changes? [y/N] ")
	}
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

// printOutcome returns the errors of the nodes that refused the manifest or its settings.
func printOutcome(command *cobra.Command, opened *deployment.Deployment, outcome deployment.Outcome) (refusals []error) {
	for _, name := range outcome.Added {
		command.Printf("added %s: move %s to its host and start it\n", name, filepath.Join(opened.Path, name))
	}
	savedCount := 0
	for index, err := range outcome.Results {
		if deployment.IsSaved(err) {
			savedCount++
		}
		if name := outcome.Manifest.Nodes[index].Name; errors.Is(err, cluster.ErrNotApplied) || errors.Is(err, cluster.ErrOutdated) {
			refusals = append(refusals, fmt.Errorf("%s: %w", name, err))
		} else if err != nil {
			command.Printf("%s was not updated: %v\n", name, err)
		}
	}
	for _, name := range outcome.Revoked {
		command.Printf("revoked %s\n", name)
	}
	if outcome.IsConfirmed || outcome.QuorumError != nil {
		command.Printf("Version %d is saved on %d of %d nodes. Any others fetch it from their peers.\n", outcome.Manifest.Directory.Version, savedCount, len(outcome.Results))
	}
	if outcome.QuorumError != nil {
		command.Printf("The revocation is permanent, but the publish is unfinished and %s is unchanged, because %v.\n", deployment.LinkFileName, outcome.QuorumError)
	} else if outcome.IsConfirmed && !opened.HasPendingPublish() {
		command.Printf("The new link is in %s.\n", filepath.Join(opened.Path, deployment.LinkFileName))
	}
	return refusals
}

func newDelegateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delegate ROOT_KEY OUTPUT",
		Short: "Create a new signing key from the offline root key",
		Long: "Write a new signing key to OUTPUT. Put it in place of operator/signing.key and run\n" +
			"`pathfrost publish`: every key with a lower serial is then revoked.",
		Args: cobra.ExactArgs(2),
	}
	serial := command.Flags().Uint32("serial", 0, "a number above that of every earlier signing key; init uses 1 (default: the Unix time)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("serial") {
			*serial = uint32(time.Now().Unix())
		}
		return deployment.Delegate(arguments[0], *serial, arguments[1])
	}
	return command
}
