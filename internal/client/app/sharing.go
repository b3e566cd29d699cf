package app

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/skip2/go-qrcode"

	"pathfrost.org/pathfrost/internal/client/sharing"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
)

// sharingInstructionsName is in the state directory while a client without a page shares its connection.
const sharingInstructionsName = "sharing.txt"

// socketControl prepares a socket before it is bound.
type socketControl = func(network, address string, socket syscall.RawConn) error

func newSharingService(config Config, running Tunnel, control socketControl, logger *slog.Logger) *sharing.Service {
	return sharing.NewService(sharing.Options{
		StateDirectory: config.StateDirectory, Tunnel: newOptimisticTunnel(running), DefaultAddress: config.ShareAddress, Control: control, Logger: logger,
	})
}

// startTerminalSharing shows the passwords only on a terminal and in a private file. Other output may go to a log.
func startTerminalSharing(config Config, running Tunnel, control socketControl, logger *slog.Logger, console *os.File) (stop func(), _ error) {
	service := newSharingService(config, running, control, logger)
	if err := service.Start(config.ShareAddress); err != nil {
		return nil, fmt.Errorf("share: %w", err)
	}
	path := filepath.Join(config.StateDirectory, sharingInstructionsName)
	instructions := formatSharingInstructions(service.GetStatus(), filepath.Join(config.StateDirectory, sharing.SettingsFileName))
	if isTerminal(console) {
		fmt.Fprint(console, instructions)
	}
	if err := atomicfile.WriteState(path, []byte(instructions)); err != nil {
		logger.Warn("The key for phones is not saved.", "error", err)
	} else {
		logger.Info("Phones on the local network can use Pathfrost. This file has their key.", "file", path)
	}
	return func() {
		service.Stop()
		_ = os.Remove(path)
	}, nil
}

func formatSharingInstructions(status sharing.Status, settingsPath string) string {
	var image string
	if code, err := qrcode.New(status.AccessKey, qrcode.Low); err == nil {
		image = code.ToSmallString(false)
	}
	return fmt.Sprintf(`Add this key to Outline or another Shadowsocks app on the phone:

%s
  %s

Without such an app, open %s in the phone's browser.
Then use the SOCKS5 or HTTP proxy %s, with any user name and the password %s.

To change both passwords, delete %s and start Pathfrost again.
`, image, status.AccessKey, status.AdmissionURL, status.ProxyAddress, status.ProxyPassword, settingsPath)
}
