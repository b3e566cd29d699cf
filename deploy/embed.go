// Package deploy gives the lab the files that the Debian package installs.
package deploy

import _ "embed"

// Sysctls has the package's kernel settings, in the format of sysctl.d.
//
//go:embed sysctl/60-pathfrost.conf
var Sysctls string
