package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/operator"
)

// addBridgeOptions are the arguments of `pathfrost add-bridge`.
type addBridgeOptions struct {
	bridge        deployment.Node
	metricsListen string
	host          operator.BridgeHost
	publish       publishOptions
}

func newAddBridgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-bridge DIRECTORY NAME",
		Short: "Add or replace a bridge: list it, publish, and install it over SSH",
		Long: "Add the bridge NAME to DIRECTORY/operator/deployment.toml, publish, move its keys to its host with ssh, and start it.\n" +
			"The host needs the pathfrost package. After a failure, repeat the command.",
		Args: cobra.ExactArgs(2),
	}
	var options addBridgeOptions
	flags := command.Flags()
	flags.StringVar(&options.bridge.URL, "url", "", "wss:// URL at which relays reach the bridge")
	flags.StringVar(&options.bridge.LinkAddress, "link-address", "", "host:port at which other nodes reach it")
	flags.StringVar(&options.bridge.Region, "region", "", "its region (default: that of the replaced bridge)")
	flags.StringVar(&options.metricsListen, "metrics-listen", "", "private host:port for its metrics")
	flags.StringVar(&options.host.Destination, "ssh", "", "[user@]host for ssh; the user is root or may run sudo without a password")
	flags.StringVar(&options.host.ReplacedName, "replace", "", "revoke this `bridge` at once, and remove it from the host if it is there")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("url"), command.MarkFlagRequired("link-address"), command.MarkFlagRequired("ssh")))
	options.publish.attachTo(command, func(opened *deployment.Deployment, arguments []string) error {
		options.bridge.Name, options.host.Name, options.host.Output = arguments[1], arguments[1], command.ErrOrStderr()
		if err := publishBridge(command, opened, options); err != nil {
			return err
		}
		return installBridge(command, opened, options.host)
	})
	return command
}

// publishBridge changes deployment.toml only once the host, the nodes and the operator agree.
func publishBridge(command *cobra.Command, opened *deployment.Deployment, options addBridgeOptions) error {
	replaced, _ := opened.Manifest.FindNode(options.host.ReplacedName)
	options.bridge.Region = cmp.Or(options.bridge.Region, replaced.Region)
	if options.metricsListen != "" {
		options.bridge.Settings = deployment.Settings{"metrics_listen": options.metricsListen}
	}
	text, err := opened.AddBridge(options.bridge, options.host.ReplacedName)
	if err == nil {
		options.host.FilePaths = opened.ListHostFiles(options.bridge.Name)
		err = options.host.Check(command.Context())
	}
	if err != nil {
		return fmt.Errorf("nothing was published: %w", err)
	}
	plan, err := preparePlan(command, opened, options.publish)
	if err != nil {
		return err
	}
	if err := opened.WriteSpecText(text); err != nil {
		return err
	}
	outcome, err := opened.PublishPlan(command.Context(), plan)
	// installBridge does the step that printOutcome asks of the operator.
	outcome.Added = slices.DeleteFunc(slices.Clone(outcome.Added), func(name string) bool { return name == options.bridge.Name })
	return errors.Join(append(printOutcome(command, opened, outcome), err)...)
}

func installBridge(command *cobra.Command, opened *deployment.Deployment, host operator.BridgeHost) error {
	nodeDirectory := filepath.Join(opened.Path, host.Name)
	host.FilePaths = opened.ListHostFiles(host.Name)
	if _, err := os.Stat(nodeDirectory); errors.Is(err, fs.ErrNotExist) {
		command.Printf("The keys of %s have already left %s. If its host has lost them, add another name with --replace %[1]s.\n", host.Name, opened.Path)
	} else if err := host.Install(command.Context(), nodeDirectory); err != nil {
		return fmt.Errorf("%s is published but not installed, so repeat the command: %w", host.Name, err)
	}
	if err := operator.WaitForNode(command.Context(), opened, host.Name); err != nil {
		return fmt.Errorf("%s is installed on %s but does not answer at its link_address: see `journalctl -u pathfrost@bridge` there, "+
			"and repeat the command: %w", host.Name, host.Destination, err)
	}
	command.Printf("%s is installed and started on %s. Its keys were removed from this machine.\n", host.Name, host.Destination)
	return nil
}
