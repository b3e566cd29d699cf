// Package state keeps the links and the newest directories of a client or a relay
// across restarts. They say nothing about the user or the destinations.
//
// link.txt and directory.bin hold the default link and its directory. Every other link
// that was given is in links/, with its operator's directory, until RemoveLink.
package state

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

const (
	linkFileName      = "link.txt"
	directoryFileName = "directory.bin"
)

// ErrNoLink reports that no link was given and none is saved.
var ErrNoLink = errors.New("no link: pass the pathfrost:// link that you were given")

// ErrNotSaved reports a link that is in use and could not be written to the state directory.
var ErrNotSaved = errors.New("the link is in use, but is not saved yet")

// State is a directory store whose changes are saved.
type State struct {
	*directory.Store
	files files
	saver statefile.Saver
	// saveErrors holds the first error that RetrySaves has not seen.
	saveErrors chan error

	// mutex guards the fields below, and is not held during a write.
	mutex sync.Mutex
	link  *directory.Link
	// unsaved is what the state directory lacks.
	unsaved changes
	// defaultCandidate is a given link that becomes the default once it has worked, or nil.
	defaultCandidate *directory.Link
}

// changes has nil for what has not changed.
type changes struct {
	link *directory.Link
	// olderLink is a given link that adds fronts to a newer one.
	olderLink *directory.Link
	signed    []byte
}

// Open uses linkText, the default link if linkText is empty, or a saved link of the
// same operator that is newer. Until a directory as new as that is known, the fronts of all of the operator's links are used.
// Another operator's link becomes the default once it has worked, or
// at once if the default never has. An empty stateDirectory keeps everything in memory.
// A link that cannot be saved is used nevertheless, and RetrySaves reports that.
func Open(stateDirectory, linkText string) (*State, error) {
	return load(files{path: stateDirectory}, linkText)
}

// OpenReadOnly is Open for a State that saves nothing.
func OpenReadOnly(stateDirectory, linkText string) (*State, error) {
	return load(files{path: stateDirectory, isReadOnly: true}, linkText)
}

func load(stored files, linkText string) (*State, error) {
	state := &State{files: stored, link: stored.readDefaultLink(), saveErrors: make(chan error, 1)}
	var given *directory.Link
	if linkText != "" {
		var err error
		if given, err = directory.ParseLink(linkText); err != nil {
			return nil, err
		}
		if !isSuperseded(given, state.link) {
			state.link = stored.findNewestLink(given)
			state.unsaved.link = state.link
		}
	}
	if state.link == nil {
		if err := stored.checkDefaultLinkReadable(); err != nil {
			return nil, errors.Join(err, ErrNoLink)
		}
		return nil, ErrNoLink
	}
	state.Store = directory.NewStore(state.link, stored.findDirectory(&directory.Link{RootKey: state.link.RootKey}), func(signed []byte) error {
		state.mutex.Lock()
		state.unsaved.signed = signed
		state.mutex.Unlock()
		return state.saver.Save(state.saveChanges)
	})
	if given != nil && state.addFronts(given) {
		state.unsaved.olderLink = given
	}
	for _, saved := range stored.readLinks() {
		state.addFronts(saved)
	}
	if state.hasUnsavedChanges() {
		_ = state.saver.Save(state.saveChanges) // RetrySaves reports a failure, and waits for a stalled disk.
	}
	return state, nil
}

// addFronts puts the fronts of link behind the known ones, and reports whether any is new. It ignores another operator's link.
func (s *State) addFronts(link *directory.Link) bool {
	known := s.Current()
	return s.SetLink(&directory.Link{RootKey: link.RootKey, Bootstrap: link.Bootstrap}) == nil && s.Current() != known
}

// GetLink returns the newest link of the operator, for passing on to another user.
func (s *State) GetLink() *directory.Link {
	current := s.Current()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.GetCompleteVersion() > 0 {
		return s.link.Renew(current)
	}
	return s.link
}

// ReplaceLink adopts a link of the same operator. It reports false if the store already knows
// all that the link says. After ErrNotSaved the newest link is in use, and RetrySaves saves it.
func (s *State) ReplaceLink(linkText string) (isNewer bool, err error) {
	link, err := directory.ParseLink(linkText)
	if err != nil {
		return false, err
	}
	known := s.Current()
	if err := s.SetLink(link); err != nil {
		return false, err
	}
	s.mutex.Lock()
	if isNewer = !isSuperseded(link, s.link) && link.MinVersion > known.GetCompleteVersion(); isNewer {
		s.link, s.unsaved.link = link, link
	} else if isNewer = !known.HasFrontsOf(link) && s.Current().HasFrontsOf(link); isNewer {
		s.unsaved.olderLink = link
	}
	s.mutex.Unlock()
	if err := s.saveChanges(); err != nil {
		return isNewer, fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return isNewer, nil
}

// files is a state directory. With an empty path it is always empty.
type files struct {
	path       string
	isReadOnly bool
}

// checkDefaultLinkReadable fails if the default link's file exists and cannot be read.
func (f files) checkDefaultLinkReadable() error {
	if f.path == "" {
		return nil
	}
	if _, err := os.ReadFile(filepath.Join(f.path, linkFileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("state_directory: %w", err)
	}
	return nil
}

// read returns nil for a file that is missing or cannot be read.
func (f files) read(name string) []byte {
	if f.path == "" {
		return nil
	}
	content, _ := os.ReadFile(filepath.Join(f.path, name))
	return content
}

func (f files) write(name string, content []byte) error {
	if f.path == "" || f.isReadOnly {
		return nil
	}
	path := filepath.Join(f.path, name)
	err := atomicfile.MakeStateDirectory(filepath.Dir(path))
	if err == nil {
		err = atomicfile.WriteState(path, content)
	}
	if err != nil {
		return fmt.Errorf("state_directory: %w", err)
	}
	return nil
}
