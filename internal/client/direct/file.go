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
	"sync/atomic"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
)

// FileName is the default file of the list, in the client's state directory.
const FileName = "direct-routes.txt"

// ErrNotSaved reports a list that applies until the client stops.
var ErrNotSaved = errors.New("the list of direct routes is in use, but is not saved")

// ErrChanged refuses a text that would replace a list which its author has not seen.
var ErrChanged = errors.New("the list of direct routes was changed elsewhere")

// Snapshot is the state of a ListFile.
type Snapshot struct {
	// Revision increases with each change.
	Revision int64
	Text     string
	// IsInUse is false for a file that ParseList refuses. The previous list then applies.
	IsInUse bool
	// Err is nil, ErrNotSaved, or the error of CheckList for a Text that was read from the file.
	Err error
}

// ListFile keeps the list of a Router in a file. It is safe for concurrent use.
type ListFile struct {
	Router *Router
	// Path may be empty, to save nothing. A missing file is an empty list.
	Path string
	// FixedEntries apply beside the file's.
	FixedEntries []string

	// revision is that of snapshot. Reading it does not wait for the disk.
	revision atomic.Int64

	// mutex orders the changes, and guards the fields below.
	mutex    sync.Mutex
	snapshot Snapshot
	// fileText is the content that the file last had.
	fileText string
}

// GetDefaultPath returns "" without a state directory.
func GetDefaultPath(stateDirectory string) string {
	if stateDirectory == "" {
		return ""
	}
	return filepath.Join(stateDirectory, FileName)
}

// readText decodes UTF-8, or UTF-16 with a byte order mark. Of a file above MaxListBytes it
// returns just enough for ParseList to refuse it.
func (f *ListFile) readText() (string, error) {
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
	text, err := f.readText()
	if err != nil {
		return err
	}
	if err := f.applyFileText(text); err != nil {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	return nil
}

// GetRevision returns that of the latest Snapshot.
func (f *ListFile) GetRevision() int64 { return f.revision.Load() }

// Refresh loads the file if another program has changed it. It fails if the file could never be read.
func (f *ListFile) Refresh() (Snapshot, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.refreshLocked(); err != nil && f.snapshot.Revision == 0 {
		return Snapshot{}, err
	}
	return f.snapshot, nil
}

func (f *ListFile) refreshLocked() error {
	text, err := f.readText()
	if err == nil && text != f.fileText {
		_ = f.applyFileText(text) // The snapshot has the error.
	}
	return err
}

// SaveText replaces the list, unless CheckList fails, or seenRevision is set and is not the latest.
// The list then applies even if it cannot be saved, which the snapshot reports.
func (f *ListFile) SaveText(text string, seenRevision *int64) (Snapshot, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	saveErr := f.refreshLocked() // A file that cannot be read is not overwritten.
	if err := CheckList(text); err != nil {
		return f.snapshot, err
	}
	if seenRevision != nil && *seenRevision != f.snapshot.Revision {
		return f.snapshot, ErrChanged
	}
	if err := f.applyText(text); err != nil {
		return f.snapshot, err
	}
	if saveErr == nil {
		saveErr = f.writeText(text)
	}
	if saveErr != nil {
		saveErr = fmt.Errorf("%w: %w", ErrNotSaved, saveErr)
	}
	f.snapshot = Snapshot{f.revision.Add(1), text, true, saveErr}
	return f.snapshot, nil
}

func (f *ListFile) writeText(text string) error {
	if f.Path == "" {
		return nil
	}
	if err := cmp.Or(atomicfile.MakeStateDirectory(filepath.Dir(f.Path)), atomicfile.WriteState(f.Path, []byte(text))); err != nil {
		return err
	}
	f.fileText = strings.TrimPrefix(text, "\ufeff") // readText removes a byte order mark.
	return nil
}

// applyFileText records an invalid text too, so that the user can correct it.
func (f *ListFile) applyFileText(text string) error {
	err := f.applyText(text)
	f.fileText, f.snapshot = text, Snapshot{f.revision.Add(1), text, err == nil, cmp.Or(err, f.Router.GetList().CheckCutLines())}
	return err
}

func (f *ListFile) applyText(text string) error {
	list, err := ParseList(text, strings.Join(f.FixedEntries, "\n"))
	if err == nil {
		f.Router.SetList(list)
	}
	return err
}
