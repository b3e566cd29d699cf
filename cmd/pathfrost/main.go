// Command pathfrost runs every Pathfrost role and the operator's tools.
package main

import (
	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/cmd/internal/role"
)

// version is set by the linker in release builds.
var version = "development"

func main() {
	root := &cobra.Command{
		Use:     "pathfrost",
		Short:   "Reach an uncensored network through volunteer relays",
		Long:    "Reach an uncensored network through volunteer relays.\n\nWithout a command, it runs the client and opens its status page.",
		Version: version,
	}
	runDesktopByDefault(root)
	root.AddCommand(
		newClientCommand(), newBrowserCommand(), newLinksCommand(), newDoctorCommand(), newResetTUNCommand(),
		role.NewRelayCommand("relay"), newWebCommand(),
		newBrokerCommand(), newBridgeCommand(), newFrontCommand(), newProbeCommand(), newGatewayCommand(),
		newInitCommand(), newPublishCommand(), newAddBridgeCommand(), newPrintLinksCommand(), newDelegateCommand(), newStatusCommand(), newCheckCommand(), newUpgradeCommand(), newDemoCommand(),
	)
	role.Execute(root)
}
