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
	"time"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// startTimeout is over twice the start of a bridge whose peers and name servers are down.
const startTimeout, startPollInterval = 15 * time.Second, 250 * time.Millisecond

// hostCheckScript fails unless the package is installed, and the host has no bridge but one of the
// names $1 and $2. The further arguments are files that must exist, relative to the bridge's directory. The scripts run as root.
const hostCheckScript = `
systemctl cat pathfrost@bridge >/dev/null || { echo "install the pathfrost package first" >&2; exit 1; }
key_file=/var/lib/pathfrost/bridge/node.key
if [ -e $key_file ] && ! grep -Eq "^name = .($1|$2).\$" $key_file; then
  echo "this host already runs another bridge: name it in --replace" >&2
  exit 1
fi
shift 2
for file; do
  case $file in /*) ;; *) file=/var/lib/pathfrost/bridge/$file ;; esac
  [ -f "$file" ] || { echo "the settings name $file: create it on this host first" >&2; exit 1; }
done
`

// installScript reads the node's directory from standard input. It removes the previous
// node only once the new one has arrived whole, and has the named files.
const installScript = hostCheckScript + `
mkdir -p /var/lib/pathfrost
staging_directory=$(mktemp -d /var/lib/pathfrost/.bridge-XXXXXX)
trap "rm -rf $staging_directory" EXIT
tar -x --no-same-owner -C $staging_directory
test -s $staging_directory/node.key
for file; do
  file=${file#/var/lib/pathfrost/bridge/}
  case $file in /* | ../*) ;; *) (cd /var/lib/pathfrost/bridge && cp -a --parents -- "$file" $staging_directory) ;; esac
done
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
	// FilePaths are the files that the bridge's settings name, and that Install does not bring.
	FilePaths []string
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

// WaitForNode returns once the node of d with that name answers at its link_address. systemd reports
// a start as soon as it has forked, so only that shows that the node runs.
func WaitForNode(ctx context.Context, d *deployment.Deployment, name string) error {
	node, _ := d.GetNewestManifest().FindNode(name)
	for startTime := time.Now(); ; {
		_, err := fetchSamples(ctx, d, node)
		if err == nil || time.Since(startTime) > startTimeout || backoff.Sleep(ctx, startPollInterval) != nil {
			return err
		}
	}
}

func (h BridgeHost) runScript(ctx context.Context, script string, input io.Reader) error {
	var shellCommand strings.Builder
	shellCommand.WriteString(`$([ "$(id -u)" = 0 ] || echo sudo -n) sh -euc`)
	for _, word := range append([]string{script, "sh", h.Name, cmp.Or(h.ReplacedName, h.Name)}, h.FilePaths...) {
		fmt.Fprintf(&shellCommand, " '%s'", strings.ReplaceAll(word, "'", `'\''`))
	}
	command := exec.CommandContext(ctx, "ssh", "--", h.Destination, shellCommand.String())
	command.Stdin, command.Stderr = input, h.Output
	if err := command.Run(); err != nil {
		return fmt.Errorf("ssh %s: %w", h.Destination, err)
	}
	return nil
}
