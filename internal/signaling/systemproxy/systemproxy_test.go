package systemproxy

import (
	"strings"
	"testing"
)

const (
	macOSOutput = "<dictionary> {\n  ExceptionsList : <array> {\n    0 : *.local\n  }\n  HTTPSEnable : 1\n  HTTPSPort : 3128\n" +
		"  HTTPSProxy : proxy.example\n  SOCKSEnable : 1\n  SOCKSPort : 1080\n  SOCKSProxy : 2001:db8::1\n}\n"
	gnomeOutput = "org.gnome.system.proxy ignore-hosts ['localhost', '::1']\norg.gnome.system.proxy mode 'manual'\n" +
		"org.gnome.system.proxy.http host 'proxy.example'\norg.gnome.system.proxy.http port 8080\n" +
		"org.gnome.system.proxy.https host ''\norg.gnome.system.proxy.https port 0\n"
)

func TestParseSettings(t *testing.T) {
	for _, testCase := range []struct {
		parse           func(string) string
		input, expected string
	}{
		{parseWindows, "proxy.example:8080", "http://proxy.example:8080"},
		{parseWindows, "http://proxy.example:8080 ", "http://proxy.example:8080"},
		{parseWindows, "http=a.example:80; https=b.example:81;socks=c.example:82", "http://b.example:81"},
		{parseWindows, "socks=c.example:82", ""},
		{parseWindows, "127.0.0.1:1080", ""},
		{parseWindows, "Localhost:1080", ""},
		{parseWindows, "proxy.example:99999", ""},
		{parseMacOS, macOSOutput, "http://proxy.example:3128"},
		{parseMacOS, strings.Replace(macOSOutput, "HTTPSEnable : 1", "HTTPSEnable : 0", 1), "socks5://[2001:db8::1]:1080"},
		{parseMacOS, strings.ReplaceAll(macOSOutput, "Enable : 1", "Enable : 0"), ""},
		{parseGNOME, gnomeOutput, "http://proxy.example:8080"},
		{parseGNOME, strings.Replace(gnomeOutput, "manual", "none", 1), ""},
	} {
		if actual := testCase.parse(testCase.input); actual != testCase.expected {
			t.Errorf("%q gives %q, expected %q", testCase.input, actual, testCase.expected)
		}
	}
}

func FuzzParseSettings(f *testing.F) {
	for _, seed := range []string{"https=proxy.example:81", macOSOutput, gnomeOutput} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		for _, actual := range []string{parseWindows(input), parseMacOS(input), parseGNOME(input)} {
			if actual != "" && !strings.HasPrefix(actual, "http://") && !strings.HasPrefix(actual, "socks5://") {
				t.Fatalf("%q gives %q, expected an HTTP or SOCKS5 URL", input, actual)
			}
		}
	})
}
