package dns

import (
	"fmt"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// Unbound describes a stock recursive resolver, made as strict as real networks are: it randomizes letter
// case, and has messages of 512 bytes over UDP. QNAME minimization is on by default.
type Unbound struct {
	// Directory gets the configuration.
	Directory string
	Address   netip.Addr
	// ServerByZone stands in for the delegations.
	ServerByZone map[string]netip.Addr
	// CertificateFile and KeyFile, if set, add DNS over HTTPS.
	CertificateFile, KeyFile string
}

// NewCommand writes the configuration, and returns a command for the namespace that has Address.
func (u Unbound) NewCommand() (*exec.Cmd, error) {
	text := fmt.Appendf(nil, `server:
  interface: %s@53
  access-control: 0.0.0.0/0 allow
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
  do-ip6: no
  use-caps-for-id: yes
  edns-buffer-size: 512
  max-udp-size: 512
`, u.Address)
	if u.CertificateFile != "" {
		text = fmt.Appendf(text, "  interface: %s@443\n  tls-service-pem: %q\n  tls-service-key: %q\n", u.Address, u.CertificateFile, u.KeyFile)
	}
	for _, zone := range slices.Sorted(maps.Keys(u.ServerByZone)) {
		text = fmt.Appendf(text, "stub-zone:\n  name: %q\n  stub-addr: %s\n", zone, u.ServerByZone[zone])
	}
	// Without this, other names would be asked of the real root servers' addresses.
	text = append(text, "server:\n  local-zone: \".\" static\n  local-zone: \"test.\" static\n"...)
	for zone := range u.ServerByZone {
		text = fmt.Appendf(text, "  local-zone: %q transparent\n", zone)
	}
	path, err := filepath.Abs(filepath.Join(u.Directory, "unbound.conf"))
	if err == nil {
		err = os.WriteFile(path, text, 0o600)
	}
	return exec.Command("/usr/sbin/unbound", "-d", "-c", path), err
}
