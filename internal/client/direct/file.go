package direct

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
)

// FileName is the default file of the list, in the client's state directory.
const FileName = "direct-routes.txt"

// ErrNotSaved reports a list that applies until the client stops.
var ErrNotSaved = errors.New("the list of direct routes is in use, but is not saved")

// ListFile keeps the list of a Router in a file. It is safe for concurrent use.
type ListFile struct {
	Router *Router
	// Path may be empty, to save nothing. A missing file is an empty list.
	Path string
	// FixedEntries apply beside the file's.
	FixedEntries []string

	// mutex orders the changes.
	mutex sync.Mutex
}

// GetDefaultPath returns "" without a state directory.
func GetDefaultPath(stateDirectory string) string {
	if stateDirectory == "" {
		return ""
	}
	return filepath.Join(stateDirectory, FileName)
}

// ReadText decodes UTF-8, or UTF-16 with a byte order mark. Of a file above MaxListBytes it
// returns just enough for ParseList to refuse it.
func (f *ListFile) ReadText() (string, error) {
	file, err := os.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(unicode.UTF8.NewDecoder())), MaxListBytes+1))
	return string(text), err
}

// Load gives the file's list to Router.
func (f *ListFile) Load() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	text, err := f.ReadText()
	if err != nil {
		return err
	}
	if err := f.applyText(text); err != nil {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	return nil
}

// SaveText replaces the list, unless CheckList fails. The list then applies even if it cannot be saved.
func (f *ListFile) SaveText(text string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := CheckList(text); err != nil {
		return err
	}
	if err := f.applyText(text); err != nil || f.Path == "" {
		return err
	}
	if err := cmp.Or(atomicfile.MakeStateDirectory(filepath.Dir(f.Path)), atomicfile.WriteState(f.Path, []byte(text))); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}

func (f *ListFile) applyText(text string) error {
	list, err := ParseList(text, strings.Join(f.FixedEntries, "\n"))
	if err == nil {
		f.Router.SetList(list)
	}
	return err
}
