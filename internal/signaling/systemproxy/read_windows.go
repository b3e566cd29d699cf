package systemproxy

import "golang.org/x/sys/windows/registry"

func readURL() string {
	key, err := registry.OpenKey(registry.CURRENT_USER, `Software\Microsoft\Windows\CurrentVersion\Internet Settings`, registry.QUERY_VALUE)
	if err != nil {
		return ""
	}
	defer func() { _ = key.Close() }()
	if isEnabled, _, _ := key.GetIntegerValue("ProxyEnable"); isEnabled == 0 {
		return ""
	}
	setting, _, _ := key.GetStringValue("ProxyServer")
	return parseWindows(setting)
}
