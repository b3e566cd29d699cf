//go:build !windows

package systemproxy

import (
	"os"
	"runtime"
)

func readURL() string {
	switch {
	case runtime.GOOS == "darwin":
		return parseMacOS(runCommand("scutil", "--proxy"))
	case os.Getenv("XDG_CURRENT_DESKTOP") != "":
		return parseGNOME(runCommand("gsettings", "list-recursively", "org.gnome.system.proxy"))
	}
	return ""
}
