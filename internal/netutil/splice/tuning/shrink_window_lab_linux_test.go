//go:build lab

package tuning

import (
	"os"
	"os/exec"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	namespaceVariable = "PATHFROST_TEST_IN_NAMESPACE"
	packageSettings   = "../../../../deploy/sysctl/60-pathfrost.conf"
)

// The test runs again in a network namespace with the package's kernel settings.
func TestSegmentsBelowTheWindowScaleCloseTheWindow(t *testing.T) {
	t.Parallel()
	if os.Getenv(namespaceVariable) != "" {
		require.NoError(t, fillUnreadSocket(t, 120))
		return
	}
	command := exec.Command("unshare", "--net", "sh", "-ec", `ip link set lo up
		sed -n 's/^-net.ipv4.tcp_shrink_window = //p' "$1" > /proc/sys/net/ipv4/tcp_shrink_window
		exec "$0" -test.run "^$2\$"`, os.Args[0], packageSettings, t.Name())
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
