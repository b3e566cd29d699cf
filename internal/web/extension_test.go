package web

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestExtensionArchivesAreCompleteAndHaveNoHostPermission(t *testing.T) {
	link, outputDirectory := clustertest.New(t, clustertest.Options{}).GetLink(), t.TempDir()
	require.NoError(t, ExportExtensions(outputDirectory, link.String(), "1.2.3", []string{"volunteer.example.org"}, false))
	for browserName, expectedPermissions := range map[string]string{"chromium": "offscreen,declarativeNetRequest", "firefox": "declarativeNetRequest"} {
		archive, err := zip.OpenReader(filepath.Join(outputDirectory, "pathfrost-"+browserName+"-1.2.3.zip"))
		require.NoError(t, err)
		defer archive.Close()
		readFile := func(path string) []byte {
			content, err := fs.ReadFile(archive, path)
			require.NoError(t, err)
			return content
		}
		var manifest struct {
			Version     string
			Permissions []string
		}
		content := readFile("manifest.json")
		require.NoError(t, json.Unmarshal(content, &manifest))
		if manifest.Version != "1.2.3" || strings.Join(manifest.Permissions, ",") != expectedPermissions || regexp.MustCompile(`host_permissions|content_scripts`).Match(content) {
			t.Errorf("%s: expected version 1.2.3 and only the permissions %q in %s", browserName, expectedPermissions, content)
		}
		for _, path := range regexp.MustCompile(`extension/[\w/.-]+`).FindAllString(string(content), -1) {
			readFile(path)
		}
		if popup := string(readFile(popupPath)); strings.Contains(popup, "{{") || !strings.Contains(popup, `id="switch"`) {
			t.Errorf("%s: the popup lacks the shared markup: %s", browserName, popup)
		}
		if pages, _ := fs.Glob(archive, "site/*.html"); len(pages) > 0 {
			t.Errorf("%s: the pages %v would start a second relay", browserName, pages)
		}
		for _, language := range []string{"en", "fa", "ru"} {
			var messages map[string]struct{ Message string }
			require.NoError(t, json.Unmarshal(readFile("_locales/"+language+"/messages.json"), &messages))
			if length := utf8.RuneCountInString(messages["description"].Message); length == 0 || length > 132 {
				t.Errorf("the %s description has %d characters, expected the Chrome Web Store's 1 to 132", language, length)
			}
		}
	}
}

func TestAddonIDDependsOnlyOnTheRootKey(t *testing.T) {
	link := clustertest.New(t, clustertest.Options{}).GetLink()
	newer, other := *link, *link
	newer.MinVersion++
	other.RootKey = make([]byte, len(link.RootKey))
	if GetAddonID(link) != GetAddonID(&newer) || GetAddonID(link) == GetAddonID(&other) {
		t.Errorf("IDs: %s, %s for a newer link, %s for another root key", GetAddonID(link), GetAddonID(&newer), GetAddonID(&other))
	}
}

func TestExtensionExportNeedsALinkAndANumericVersion(t *testing.T) {
	settings := Config{Listen: "127.0.0.1:8080", Export: "site", ExportExtensions: "dist", ExtensionVersion: "1.0", ExtensionPageHosts: []string{"a.example"}}
	if err := settings.Validate(); err == nil || !strings.HasPrefix(err.Error(), "link:") {
		t.Errorf("error = %v, expected one about link", err)
	}
	settings.Link = clustertest.New(t, clustertest.Options{}).GetLink().String()
	require.NoError(t, settings.Validate())
	for _, hosts := range [][]string{nil, {""}, {"a.example", "https://b.example"}, {"a.example:443"}, {"*.example"}} {
		invalid := settings
		invalid.ExtensionPageHosts = hosts
		if err := invalid.Validate(); err == nil || !strings.HasPrefix(err.Error(), "extension_page_hosts:") {
			t.Errorf("hosts %q: error = %v, expected one about extension_page_hosts", hosts, err)
		}
	}
	for _, settings.ExtensionVersion = range []string{"", "v1", "1.02", "1.0-rc1", "1.2.3.4.5", "../1"} {
		if err := settings.Validate(); err == nil || !strings.HasPrefix(err.Error(), "extension_version:") {
			t.Errorf("version %q: error = %v, expected one about extension_version", settings.ExtensionVersion, err)
		}
	}
}
