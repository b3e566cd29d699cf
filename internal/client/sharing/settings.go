package sharing

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
)

const (
	// SettingsFileName is in the state directory. Deleting the file changes the password.
	SettingsFileName = "sharing.json"
	// proxyPasswordLength gives 60 bits, which a user can still type.
	proxyPasswordLength = 12
	// Ports are random, so that none is known as this program's. They are below every system's ephemeral ports.
	minPort, portCount = 20000, 12000
)

// settings are saved, so that devices keep working when sharing is turned on again.
type settings struct {
	Password string `json:"password"`
	// Port is that of Shadowsocks. The proxy has the next one.
	Port uint16 `json:"port"`
}

func createSettings() settings {
	return settings{rand.Text(), uint16(minPort + mathrand.N(portCount))}
}

// getProxyPassword does not reveal Password, since the proxy's protocols send theirs in the clear.
func (s settings) getProxyPassword() string {
	digest := sha256.Sum256([]byte("proxy " + s.Password))
	return strings.ToLower(base32.StdEncoding.EncodeToString(digest[:])[:proxyPasswordLength])
}

// loadSettings creates and saves them at the first use.
func loadSettings(stateDirectory string) (loaded settings, _ error) {
	path := filepath.Join(stateDirectory, SettingsFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		loaded = createSettings()
		return loaded, loaded.save(stateDirectory)
	} else if err != nil {
		return loaded, err
	}
	if json.Unmarshal(content, &loaded) != nil || len(loaded.Password) < len(rand.Text()) || loaded.Port < minPort {
		return loaded, fmt.Errorf("%s is damaged; delete it to get a new password", path)
	}
	return loaded, nil
}

func (s settings) save(stateDirectory string) error {
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.MakeStateDirectory(stateDirectory), atomicfile.WriteState(filepath.Join(stateDirectory, SettingsFileName), content))
}
