//go:build linux

package browser

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
)

// FirefoxExtensionUUID replaces the random UUID that Firefox gives each installation.
const FirefoxExtensionUUID = "5d0b8f0e-6a51-4a3b-9c57-0f4f6a1c2e77"

// firefoxExtensionPreferences enable an unsigned add-on in the profile, and notice a new version at start.
// The arguments are its ID and its UUID.
const firefoxExtensionPreferences = `user_pref("xpinstall.signatures.required", false);
user_pref("extensions.autoDisableScopes", 0);
user_pref("extensions.startupScanScopes", 1);
user_pref("extensions.webextensions.uuids", '{"%s": "%s"}');
`

// Extension is an archive of `pathfrost web --export-extensions`.
type Extension struct {
	ArchivePath string
	// AddonID is the ID in Firefox's manifest.
	AddonID string
}

// GetExtensionOrigin returns the origin of the pages of o.Extension.
func (o Options) GetExtensionOrigin() string {
	if o.Name == Firefox {
		return "moz-extension://" + FirefoxExtensionUUID
	}
	// An unpacked extension's ID is the hash of its path, in the digits a to p.
	digest, origin := sha256.Sum256([]byte(getUnpackedDirectory(o.ProfileDirectory))), []byte("chrome-extension://")
	for _, value := range digest[:16] {
		origin = append(origin, 'a'+value>>4, 'a'+value&15)
	}
	return string(origin)
}

func getUnpackedDirectory(profileDirectory string) string {
	return filepath.Join(profileDirectory, "unpacked-extension")
}

func (e *Extension) unpackArchive(outputDirectory string) error {
	archive, err := zip.OpenReader(e.ArchivePath)
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(outputDirectory), os.CopyFS(outputDirectory, archive), archive.Close())
}

func (e *Extension) copyArchive(outputDirectory string) error {
	content, err := os.ReadFile(e.ArchivePath)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(outputDirectory, 0o700), os.WriteFile(filepath.Join(outputDirectory, e.AddonID+".xpi"), content, 0o600))
}
