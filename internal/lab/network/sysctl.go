package network

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// ApplySysctls writes settings, which has the format of sysctl.d. Its keys must belong to a network namespace.
// A key that starts with "-" may be missing from the kernel.
func (n *Namespace) ApplySysctls(settings string) error {
	return n.Do(func() error {
		for line := range strings.Lines(settings) {
			if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
				continue
			}
			key, value, _ := strings.Cut(line, "=")
			key, isOptional := strings.CutPrefix(strings.TrimSpace(key), "-")
			if !strings.HasPrefix(key, "net.") {
				return fmt.Errorf("sysctl %q would change the whole host, expected a key below net", key)
			}
			err := writeSysctl(strings.ReplaceAll(key, ".", "/"), strings.TrimSpace(value))
			if err != nil && (!isOptional || !errors.Is(err, fs.ErrNotExist)) {
				return fmt.Errorf("set sysctl %s: %w", key, err)
			}
		}
		return nil
	})
}
