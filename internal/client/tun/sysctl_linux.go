package tun

import (
	"errors"
	"os"
)

const (
	sysctlDirectory = "/proc/sys/net/ipv4/conf/all/"
	// With validMarkSysctl set to 1, reverse-path filtering takes marks into account.
	validMarkSysctl = "src_valid_mark"
	// With arpIgnoreSysctl set to 1, an interface answers ARP only for its own addresses, and so not for deviceIPv4.
	arpIgnoreSysctl = "arp_ignore"
	// A file with this prefix and a sysctl's name exists while that sysctl is 1 only for Pathfrost, also after a crash.
	sysctlRecordPrefix = "/run/pathfrost-"
)

// ensureSysctls tolerates a failure to set arpIgnoreSysctl, since the firewall drops the same replies.
func ensureSysctls() error {
	_ = enableSysctl(arpIgnoreSysctl)
	return enableSysctl(validMarkSysctl)
}

func enableSysctl(name string) error {
	if current, err := os.ReadFile(sysctlDirectory + name); err != nil || current[0] != '0' {
		return err
	}
	if err := os.WriteFile(sysctlRecordPrefix+name, nil, 0o600); err != nil {
		return err
	}
	return os.WriteFile(sysctlDirectory+name, []byte("1"), 0)
}

// restoreSysctls undoes ensureSysctls.
func restoreSysctls() (err error) {
	for _, name := range []string{validMarkSysctl, arpIgnoreSysctl} {
		if os.Remove(sysctlRecordPrefix+name) == nil {
			err = errors.Join(err, os.WriteFile(sysctlDirectory+name, []byte("0"), 0))
		}
	}
	return err
}
