package native

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2/maybe"

	"pathfrost.org/pathfrost/internal/directory"
)

// openStore returns a directory store that is cached in the state directory, if there is one.
func openStore(settings Config) (*directory.Store, error) {
	link, err := directory.ParseLink(settings.Link)
	if err != nil {
		return nil, fmt.Errorf("link: %w", err)
	}
	if settings.StateDirectory == "" {
		return directory.NewStore(link, nil, nil), nil
	}
	if err := os.MkdirAll(settings.StateDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("state_directory: %w", err)
	}
	path := filepath.Join(settings.StateDirectory, "directory.bin")
	saved, _ := os.ReadFile(path) // Without the cache, the link is the start.
	return directory.NewStore(link, saved, func(signed []byte) error { return maybe.WriteFile(path, signed, 0o600) }), nil
}
