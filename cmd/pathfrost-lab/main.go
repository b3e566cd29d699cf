// Command pathfrost-lab runs Pathfrost on an emulated network and checks its promises.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/command"
)

func main() {
	root := &cobra.Command{
		Use:           "pathfrost-lab",
		Short:         "Run Pathfrost on an emulated network and check its promises",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(command.NewRunCommand(), command.NewUpCommand(), command.NewBenchCommand(), browser.NewCommand(), newBridgeLoadCommand())

	root.AddCommand(newBrokerLoadCommand(), newScaleCommand())

	// The first signal cancels the context and restores the default handler.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "pathfrost-lab:", err)
		os.Exit(1)
	}
}
