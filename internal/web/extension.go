package web

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	assets "pathfrost.org/pathfrost/web"
)

const (
	rulesPath = "extension/rules.json"
	// markerSuffix ends the URL that web/site/exclusive-runner.js requests.
	markerSuffix    = "/icon.svg#pathfrost-extension"
	popupPath       = "extension/popup.html"
	extensionPolicy = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; object-src 'none'; connect-src 'self' https: wss: http: ws:"
)

// extensionVersionPattern matches versions that both stores accept.
var extensionVersionPattern = regexp.MustCompile(`^(0|[1-9]\d{0,3})(\.(0|[1-9]\d{0,3})){0,3}$`)

// pageHostPattern matches what both browsers accept as the initiator of a request.
var pageHostPattern = regexp.MustCompile(`^[a-z0-9-]+(\.[a-z0-9-]+)*$`)

type jsonObject = map[string]any

// GetAddonID returns the Firefox add-on ID of a deployment. It depends only on the root key, so a newer link makes an update.
func GetAddonID(link *directory.Link) string {
	digest := sha256.Sum256(link.RootKey)
	return fmt.Sprintf("%x@pathfrost", digest[:12])
}

// ExportExtensions writes pathfrost-chromium-VERSION.zip and pathfrost-firefox-VERSION.zip to outputDirectory.
// The volunteer pages at pageHosts do not relay beside the extension.
func ExportExtensions(outputDirectory, linkText, version string, pageHosts []string, allowPrivateCandidates bool) error {
	link, err := directory.ParseLink(linkText)
	if err != nil {
		return fmt.Errorf("link: %w", err)
	}
	files, err := loadExtensionFiles(linkText, allowPrivateCandidates)
	if err != nil {
		return err
	}
	if files[rulesPath], err = json.MarshalIndent(newRules(pageHosts), "", "  "); err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for browserName, manifest := range newManifests(version, GetAddonID(link)) {
		if files["manifest.json"], err = json.MarshalIndent(manifest, "", "  "); err != nil {
			return err
		}
		if err := writeArchive(filepath.Join(outputDirectory, fmt.Sprintf("pathfrost-%s-%s.zip", browserName, version)), files); err != nil {
			return err
		}
	}
	return nil
}

// loadExtensionFiles returns the directory extension, and the directory site without its pages, which would start a second relay.
func loadExtensionFiles(linkText string, allowPrivateCandidates bool) (map[string][]byte, error) {
	site, err := NewSite(linkText, allowPrivateCandidates)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	for path, content := range site {
		if filepath.Ext(path) != ".html" {
			files["site/"+path] = content
		}
	}
	return files, fs.WalkDir(assets.Files, "extension", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			// Browsers read _locales only at the root.
			files[strings.Replace(path, "extension/_locales/", "_locales/", 1)], err = readAsset(assets.Files, path)
		}
		return err
	})
}

// newRules returns the one request that the extension blocks while it is on, which is how a page learns of that.
// Blocking needs no host permission. Without initiatorDomains any site could detect a volunteer.
func newRules(pageHosts []string) []jsonObject {
	condition := jsonObject{"urlFilter": markerSuffix + "|", "initiatorDomains": pageHosts, "resourceTypes": []string{"xmlhttprequest"}}
	return []jsonObject{{"id": 1, "action": jsonObject{"type": "block"}, "condition": condition}}
}

// newManifests returns each browser's manifest. Firefox gets version 2, since it ends a version 3 background page after 30 s.
func newManifests(version, addonID string) map[string]jsonObject {
	icons := jsonObject{}
	for _, size := range []string{"16", "32", "48", "128"} {
		icons[size] = "extension/icons/" + size + ".png"
	}
	action := jsonObject{"default_popup": popupPath, "default_icon": icons}
	// The relay's frame has an opaque origin, and can load only these. No web page can: Chromium's
	// entry matches no site, and Firefox's URLs contain a UUID that is never sent.
	frameResources := []string{"extension/frame.js", "site/*"}
	manifests := map[string]jsonObject{
		"chromium": {
			"manifest_version": 3, "minimum_chrome_version": "119", "action": action,
			"permissions":              []string{"offscreen", "declarativeNetRequest"},
			"background":               jsonObject{"service_worker": "extension/service-worker.js", "type": "module"},
			"sandbox":                  jsonObject{"pages": []string{"extension/frame.html"}},
			"web_accessible_resources": []jsonObject{{"resources": frameResources, "matches": []string{}}},
			"content_security_policy":  jsonObject{"extension_pages": extensionPolicy, "sandbox": "sandbox allow-scripts; " + extensionPolicy},
		},
		"firefox": {
			"manifest_version": 2, "browser_action": action,
			"permissions":              []string{"declarativeNetRequest"},
			"background":               jsonObject{"page": "extension/background.html", "persistent": true},
			"web_accessible_resources": frameResources,
			"content_security_policy":  extensionPolicy,
			"browser_specific_settings": jsonObject{"gecko": jsonObject{
				"id": addonID, "strict_min_version": "140.0", "data_collection_permissions": jsonObject{"required": []string{"none"}},
			}},
		},
	}
	for _, manifest := range manifests {
		maps.Copy(manifest, jsonObject{
			"name": "Pathfrost", "description": "__MSG_description__", "default_locale": "en", "version": version, "icons": icons,
			"declarative_net_request": jsonObject{"rule_resources": []jsonObject{{"id": "marker", "enabled": false, "path": rulesPath}}},
			"options_ui":              jsonObject{"page": popupPath, "open_in_tab": true},
		})
	}
	return manifests
}

// writeArchive writes the same bytes for the same files, so that a store's reviewer can reproduce them.
func writeArchive(outputPath string, files map[string][]byte) error {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for _, path := range slices.Sorted(maps.Keys(files)) {
		writer, err := archive.CreateHeader(&zip.FileHeader{Name: path, Method: zip.Deflate, Modified: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)})
		if err != nil {
			return err
		}
		_, _ = writer.Write(files[path]) // Writes to memory never fail.
	}
	return errors.Join(archive.Close(), os.WriteFile(outputPath, content.Bytes(), 0o644))
}
