package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// roleConfig is a role's configuration struct, which embeds config.Common.
type roleConfig interface {
	GetCommon() config.Common
	Validate() error
}

// newRoleCommand returns a command that loads and validates a configuration,
// starts telemetry and calls run. The context of run ends on SIGINT or SIGTERM.
// If the configuration has a link, it may also be given as the one argument.
func newRoleCommand[C roleConfig](use, short string, defaults C, run func(context.Context, C, *telemetry.Telemetry) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	loadConfig := config.Bind(command.Flags(), defaults)
	if command.Flags().Lookup("link") != nil {
		command.Args = setLinkFromArguments
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := loadConfig()
		if err != nil {
			return err
		}
		if err := settings.Validate(); err != nil {
			return err
		}
		common := settings.GetCommon()
		logger, err := telemetry.NewLogger(os.Stderr, common)
		if err != nil {
			return err
		}
		roleTelemetry := telemetry.New(logger)
		if common.MetricsListen != "" {
			listener, err := net.Listen("tcp", common.MetricsListen)
			if err != nil {
				return fmt.Errorf("metrics_listen: %w", err)
			}
			// Metrics stay up while the role drains after a signal.
			metricsContext, stopMetrics := context.WithCancel(context.WithoutCancel(command.Context()))
			defer stopMetrics()
			go func() {
				if err := roleTelemetry.Serve(metricsContext, listener); err != nil {
					logger.Error("metrics listener failed", "error", err)
				}
			}()
		}
		return run(command.Context(), settings, roleTelemetry)
	}
	return command
}

// setLinkFromArguments joins all arguments, because a shell splits an unquoted
// link that a chat program wrapped.
func setLinkFromArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	return command.Flags().Set("link", strings.Join(arguments, " "))
}
