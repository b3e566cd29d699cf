// Package role is the command line that the programs share.
package role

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

// Config is a role's configuration struct, which embeds config.Common.
type Config interface {
	GetCommon() config.Common
	Validate() error
}

// NewCommand returns a command that loads and validates a configuration,
// starts telemetry and calls run. The context of run ends on SIGINT or SIGTERM.
// If the configuration has a link, it may also be given as the one argument.
func NewCommand[C Config](use, short string, defaults C, run func(context.Context, C, *telemetry.Telemetry) error) *cobra.Command {
	return NewListeningCommand(use, short, defaults, net.Listen, run)
}

// NewListeningCommand is NewCommand with the function that opens metrics_listen.
func NewListeningCommand[C Config](
	use, short string, defaults C, listen func(network, address string) (net.Listener, error), run func(context.Context, C, *telemetry.Telemetry) error,
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	loadConfig := config.Bind(command.Flags(), defaults)
	if command.Flags().Lookup("link") != nil {
		command.Args = SetLinkFromArguments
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
		roleTelemetry.SetVersion(command.Root().Version)
		if common.MetricsListen != "" {
			listener, err := listen("tcp", common.MetricsListen)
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

// SetLinkFromArguments joins all arguments, because a shell splits an unquoted
// link that a chat program wrapped.
func SetLinkFromArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	return command.Flags().Set("link", strings.Join(arguments, " "))
}
