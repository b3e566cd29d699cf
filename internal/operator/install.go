package operator

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
)

// hostCheckScript fails unless the package is installed, and the host has no bridge but one of the
// names $1 and $2. The scripts run as root.
const hostCheckScript = `
systemctl cat pathfrost@bridge >/dev/null || { echo "install the pathfrost package first" >&2; exit 1; }
key_file=/var/lib/pathfrost/bridge/node.key
if [ -e $key_file ] && ! grep -Eq "^name = .($1|$2).\$" $key_file; then
  echo "this host already runs another bridge: name it in --replace" >&2
  exit 1
fi
`

// installScript reads the node's directory from standard input. It removes the previous
// node only once the new one has arrived whole.
const installScript = hostCheckScript + `
mkdir -p /var/lib/pathfrost
staging_directory=$(mktemp -d /var/lib/pathfrost/.bridge-XXXXXX)
trap "rm -rf $staging_directory" EXIT
tar -x --no-same-owner -C $staging_directory
test -s $staging_directory/node.key
systemctl stop pathfrost@bridge
rm -rf /var/lib/pathfrost/bridge /var/lib/private/pathfrost/bridge
mv -T $staging_directory /var/lib/pathfrost/bridge
systemctl enable --now pathfrost@bridge
`

// BridgeHost is a host with the pathfrost package, which the ssh command reaches as root or as a user who may run sudo without a password.
type BridgeHost struct {
	// Destination is the argument of ssh.
	Destination string
	// Name and ReplacedName, which may be empty, have passed deployment.Spec.Validate.
	Name, ReplacedName string
	// Output receives the standard error of ssh.
	Output io.Writer
}

// Check returns an error if Install would not start.
func (h BridgeHost) Check(ctx context.Context) error { return h.runScript(ctx, hostCheckScript, nil) }

// Install moves nodeDirectory to the host, and starts the bridge.
func (h BridgeHost) Install(ctx context.Context, nodeDirectory string) error {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	if err := errors.Join(writer.AddFS(os.DirFS(nodeDirectory)), writer.Close()); err != nil {
		return err
	}
	if err := h.runScript(ctx, installScript, &archive); err != nil {
		return err
	}
	return os.RemoveAll(nodeDirectory)
}

func (h BridgeHost) runScript(ctx context.Context, script string, input io.Reader) error {
	var shellCommand strings.Builder
	shellCommand.WriteString(`$([ "$(id -u)" = 0 ] || echo sudo -n) sh -euc`)
	for _, word := range []string{script, "sh", h.Name, cmp.Or(h.ReplacedName, h.Name)} {
		fmt.Fprintf(&shellCommand, " '%s'", strings.ReplaceAll(word, "'", `'\''`))
	}
	command := exec.CommandContext(ctx, "ssh", "--", h.Destination, shellCommand.String())
	command.Stdin, command.Stderr = input, h.Output
	if err := command.Run(); err != nil {
		return fmt.Errorf("ssh %s: %w", h.Destination, err)
	}
	return nil
}
