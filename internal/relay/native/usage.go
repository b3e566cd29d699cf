package native

import (
	"encoding/json"
	"os"
	"path/filepath"

	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
	"pathfrost.org/pathfrost/internal/relay"
)

// usageFile keeps a relay.Usage across restarts. The zero value keeps nothing.
type usageFile struct {
	path  string
	saver statefile.Saver
	// After load, only the writes of saver use saved.
	saved relay.Usage
}

func newUsageFile(stateDirectory string) usageFile {
	if stateDirectory == "" {
		return usageFile{}
	}
	return usageFile{path: filepath.Join(stateDirectory, "usage.json")}
}

// load starts from zero if the file is missing or damaged.
func (f *usageFile) load() relay.Usage {
	if content, err := os.ReadFile(f.path); err != nil || json.Unmarshal(content, &f.saved) != nil {
		f.saved = relay.Usage{}
	}
	return f.saved
}

// save blocks for up to a second.
func (f *usageFile) save(usage relay.Usage) error {
	return f.saver.Save(func() error { return f.write(usage) })
}

func (f *usageFile) write(usage relay.Usage) error {
	if f.path == "" || usage == f.saved || (usage.Bytes == 0 && usage.Guesses == f.saved.Guesses) {
		return nil
	}
	content, err := json.Marshal(usage)
	if err != nil {
		return err
	}
	if err := atomicfile.WriteState(f.path, content); err != nil {
		return err
	}
	f.saved = usage
	return nil
}
