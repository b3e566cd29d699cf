//go:build lab

package systemproxy

import (
	"os/exec"
	"testing"
)

func TestReadsGNOMESettings(t *testing.T) {
	t.Setenv("XDG_CURRENT_DESKTOP", "GNOME")
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("GSETTINGS_BACKEND", "keyfile")
	for _, step := range []struct{ schema, key, value, expected string }{
		{"org.gnome.system.proxy.https", "host", "proxy.example", ""},
		{"org.gnome.system.proxy.https", "port", "3128", ""},
		{"org.gnome.system.proxy", "mode", "manual", "http://proxy.example:3128"},
	} {
		if output, err := exec.CommandContext(t.Context(), "gsettings", "set", step.schema, step.key, step.value).CombinedOutput(); err != nil {
			t.Fatalf("gsettings set %s: %v: %s", step.key, err, output)
		}
		if actual := readURL(); actual != step.expected {
			t.Errorf("after setting %s the proxy is %q, expected %q", step.key, actual, step.expected)
		}
	}
}
