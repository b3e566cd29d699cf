package standbyserver

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
)

const (
	// grantFileName, in the state directory, has the seed of the front's key and then a grant for that key.
	grantFileName = "standby-grant.bin"
	// grantSaveInterval is far below the lifetime of a grant's credential.
	grantSaveInterval = time.Hour
)

// grantFile lets a front that restarts while no broker answers go on with its standby.
type grantFile struct {
	// path is empty without a state directory.
	path       string
	privateKey ed25519.PrivateKey
	// grant is the last that was loaded or saved, or nil. saveTime is zero for a loaded one.
	grant    *frontgrant.Grant
	saveTime time.Time
	saver    statefile.Saver
}

// loadGrantFile makes a new key if the file is missing or damaged, since a broker gives any key a grant.
func loadGrantFile(stateDirectory string) (file *grantFile, err error) {
	file = &grantFile{}
	if stateDirectory != "" {
		file.path = filepath.Join(stateDirectory, grantFileName)
	}
	if content, _ := os.ReadFile(file.path); len(content) > ed25519.SeedSize {
		if grant, err := frontgrant.Parse(content[ed25519.SeedSize:]); err == nil {
			file.privateKey, file.grant = ed25519.NewKeyFromSeed(content[:ed25519.SeedSize]), &grant
			return file, nil
		}
	}
	_, file.privateKey, err = ed25519.GenerateKey(nil)
	return file, err
}

// updateGrant saves a new version at once, and repeats a failed save.
func (f *grantFile) updateGrant(grant frontgrant.Grant) error {
	if f.path == "" || f.grant != nil && f.grant.DirectoryVersion == grant.DirectoryVersion && time.Since(f.saveTime) < grantSaveInterval {
		f.saver.RetryFailed()
		return nil
	}
	f.grant, f.saveTime = &grant, time.Now()
	content := slices.Concat(f.privateKey.Seed(), grant.Marshal())
	return f.saver.Save(func() error { return atomicfile.WriteState(f.path, content) })
}
