package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/lab/scale"
)

func newScaleCommand() *cobra.Command {
	command := &cobra.Command{Use: "scale", Short: "Run real clients, relays and servers on many machines"}
	command.AddCommand(newScalePrepareCommand(), newScaleHostCommand(), newScaleMergeCommand())
	return command
}

func newScalePrepareCommand() *cobra.Command {
	command := &cobra.Command{Use: "prepare DIRECTORY", Short: "Write the deployment that every host needs a copy of", Args: cobra.ExactArgs(1)}
	var hosts scale.Hosts
	for role, addresses := range map[string]*[]string{
		"fronts": &hosts.Fronts, "brokers": &hosts.Brokers, "bridges": &hosts.Bridges, "probes": &hosts.Probes, "clients": &hosts.Clients, "relays": &hosts.Relays,
	} {
		command.Flags().StringSliceVar(addresses, role, []string{"127.0.0.1"}, "IP addresses of the hosts that run "+role)
	}
	command.Flags().IntVar(&hosts.BasePort, "base-port", 9000, "first of the consecutive ports to use, about three per server")
	command.Flags().BoolVar(&hosts.HasStandby, "standby", true, "let fronts carry sessions that have no working relay")
	command.Flags().IntVar(&hosts.CellSize, "cell-size", 0, "consecutive brokers that form a cell; 0 means all")
	settingsPath := command.Flags().String("settings", "", "TOML `file` with a table of configuration keys for each server role")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var settings map[string]deployment.Settings
		if *settingsPath != "" {
			if err := config.ReadFile(*settingsPath, &settings); err != nil {
				return err
			}
		}
		return scale.Prepare(hosts, settings, arguments[0])
	}
	return command
}

func newScaleHostCommand() *cobra.Command {
	command := &cobra.Command{Use: "host SCENARIO.yaml DIRECTORY", Short: "Run this host's part; start it on every host", Args: cobra.ExactArgs(2)}
	var options scale.HostOptions
	flags := command.Flags()
	flags.StringVar(&options.Address, "address", "127.0.0.1", "this host's address, as given to prepare")
	flags.StringVar(&options.OutputDirectory, "output-dir", ".", "directory for "+scale.ResultFileName+" and the servers' logs")
	startSeconds := flags.Int64("start", time.Now().Unix()+3, "the scenario's time 0 in Unix seconds, the same on every host")
	assignments := flags.StringArray("set", nil, "change a key of the scenario, as in scale=0.1; repeatable")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, planError := scale.ReadScenario(arguments[0], *assignments)
		executable, executableError := os.Executable()
		if err := errors.Join(planError, executableError); err != nil {
			return err
		}
		options.DeploymentDirectory, options.Start = arguments[1], time.Unix(*startSeconds, 0)
		options.Executable = filepath.Join(filepath.Dir(executable), "pathfrost")
		return scale.RunHost(command.Context(), plan, options)
	}
	return command
}

func newScaleMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge SCENARIO.yaml RESULT...", Short: "Join the hosts' results; fails on a broken promise or expectation", Args: cobra.MinimumNArgs(2)}
	assignments := command.Flags().StringArray("set", nil, "change a key of the scenario, as for host; repeatable")
	reportPath := command.Flags().String("report", os.DevNull, "JSON report `file`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := scale.ReadScenario(arguments[0], *assignments)
		if err != nil {
			return err
		}
		merged, err := scale.Merge(filepath.Base(arguments[0]), plan, arguments[1:])
		if err != nil {
			return err
		}
		file, err := os.Create(*reportPath)
		if err != nil {
			return err
		}
		if err := errors.Join(merged.WriteJSON(file), file.Close(), merged.WriteSummary(command.OutOrStdout())); err != nil {
			return err
		}
		if !merged.IsPassed() {
			return errors.New("the run broke a promise or missed an expectation")
		}
		return nil
	}
	return command
}
