package main

import (
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/lab/brokerload"
)

func newBrokerLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "broker-load",
		Short: "Run a broker scenario on several machines",
		Long: `Run a scenario of kind broker on several machines; "run" does it on one.

Make a deployment with "init" and copy it to every machine. Start "node" on each
broker's machine and "generate" on each load machine, all with the same --start.
Start "pathfrost front --config DEPLOYMENT/front-N/config.toml" on the hosts of any --fronts.
Allow 30 s for "generate" to map its memory; without --start it prints a time of its own.
Then collect their result files and pass them to "report".

Run "generate" with GODEBUG=gcshrinkstackoff=1, or its garbage collector may stall it.`,
	}
	command.AddCommand(newBrokerInitCommand(), newBrokerNodeCommand(), newBrokerGenerateCommand(), newBrokerReportCommand())
	return command
}

func newBrokerInitCommand() *cobra.Command {
	var hosts brokerload.Hosts
	command := &cobra.Command{
		Use: "init DEPLOYMENT HOST...", Short: "Write keys and configuration for one broker on each host", Args: cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			hosts.Brokers = arguments[1:]
			return brokerload.GenerateDeployment(arguments[0], hosts)
		},
	}
	command.Flags().IntVar(&hosts.CellSize, "cell-size", 0, "consecutive brokers that form a cell; 0 means all")
	command.Flags().StringSliceVar(&hosts.Fronts, "fronts", nil, "hosts of fronts, through which all load then goes")
	command.Flags().IntVar(&hosts.BridgeCount, "bridges", brokerload.DefaultBridgeCount, "number of simulated bridges")
	return command
}

// newBrokerPartCommand returns a command that runs one part and writes its result.
func newBrokerPartCommand(name, short string, run func(command *cobra.Command, scenario *brokerload.Scenario, deploymentDirectory string, startTime time.Time) (*brokerload.Result, error)) *cobra.Command {
	command := &cobra.Command{Use: name + " SCENARIO.yaml DEPLOYMENT", Short: short, Args: cobra.ExactArgs(2)}
	startTime := command.Flags().Time("start", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 time at which the load starts")
	resultPath := command.Flags().String("result", "", "file to write the result to")
	cobra.CheckErr(command.MarkFlagRequired("result"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		scenario, err := brokerload.ReadScenario(arguments[0])
		if err != nil {
			return err
		}
		result, err := run(command, scenario, arguments[1], *startTime)
		if err != nil {
			return err
		}
		return result.WriteFile(*resultPath)
	}
	return command
}

func newBrokerNodeCommand() *cobra.Command {
	options, number := brokerload.NodeOptions{Log: os.Stderr}, 0
	command := newBrokerPartCommand("node", "Run one broker and inject its faults",
		func(command *cobra.Command, scenario *brokerload.Scenario, deploymentDirectory string, startTime time.Time) (*brokerload.Result, error) {
			options.DeploymentDirectory, options.Index = deploymentDirectory, number-1
			return brokerload.RunNode(command.Context(), scenario, options, startTime)
		})
	cobra.CheckErr(command.MarkFlagRequired("start"))
	command.Flags().IntVar(&number, "node", 1, "position of this host in the arguments of init, from 1")
	command.Flags().StringVar(&options.Binary, "binary", "bin/pathfrost", "the pathfrost executable")
	command.Flags().BoolVar(&options.IsDedicatedHost, "dedicated-host", false, "let the scenario change this machine's routes and clock")
	return command
}

func newBrokerGenerateCommand() *cobra.Command {
	options := brokerload.GeneratorOptions{Logger: slog.Default()}
	command := newBrokerPartCommand("generate", "Send one shard of the load",
		func(command *cobra.Command, scenario *brokerload.Scenario, deploymentDirectory string, startTime time.Time) (*brokerload.Result, error) {
			brokerload.PrepareHeap(scenario, options)
			options.DeploymentDirectory, options.StartTime, options.StartTimeOutput = deploymentDirectory, startTime, command.OutOrStdout()
			return brokerload.RunGenerator(command.Context(), scenario, options)
		})
	command.Flags().IntVar(&options.ShardIndex, "shard", 0, "index of this generator, from 0")
	command.Flags().IntVar(&options.ShardCount, "shards", 1, "number of generators")
	command.Flags().StringSliceVar(&options.SessionShardAddresses, "session-shards", nil, "HOST:PORT of each of the first shards, which then divide the sessions and relays")
	command.Flags().StringSliceVar(&options.FrontURLs, "front", nil, "http://HOST:PORT of each front with broker_host HOST that trusts this machine as a proxy")
	command.Flags().BoolVar(&options.IsSnowflake, "snowflake", false, "speak the protocol of Snowflake's broker")
	return command
}

func newBrokerReportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "report SCENARIO.yaml RESULT.json...", Short: "Merge the results of all parts and check the scenario's expectations", Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			merged, err := brokerload.ReportResults(arguments[0], arguments[1:])
			if err != nil {
				return err
			}
			if err := merged.WriteSummary(command.OutOrStdout()); err != nil || merged.IsPassed() {
				return err
			}
			return errors.New("the run broke a promise or missed an expectation")
		},
	}
}
