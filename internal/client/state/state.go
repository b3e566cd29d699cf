// Package state keeps a client's link and newest directory across restarts.
// Neither says anything about the user or the destinations.
package state

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2/maybe"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	linkFileName      = "link.txt"
	directoryFileName = "directory.bin"
)

// ErrNoLink reports that no link was given and none is saved.
var ErrNoLink = errors.New("no link: pass the pathfrost:// link that you were given")

// State is a directory store whose changes are saved.
type State struct {
	*directory.Store
	stateDirectory string
	isReadOnly     bool
}

// Open uses linkText, or the saved link if linkText is empty or is an older link of
// the same operator. An empty stateDirectory keeps everything in memory.
func Open(stateDirectory, linkText string) (*State, error) {
	return load(&State{stateDirectory: stateDirectory}, linkText)
}

// OpenReadOnly is Open for a State that saves nothing.
func OpenReadOnly(stateDirectory, linkText string) (*State, error) {
	return load(&State{stateDirectory: stateDirectory, isReadOnly: true}, linkText)
}

func load(state *State, linkText string) (*State, error) {
	// A missing or damaged file is the same as no saved link.
	link, _ := directory.ParseLink(string(state.readFile(linkFileName)))
	if linkText != "" {
		given, err := directory.ParseLink(linkText)
		if err != nil {
			return nil, err
		}
		if link == nil || !link.RootKey.Equal(given.RootKey) || given.MinVersion > link.MinVersion {
			link = given
			if err := state.writeFile(linkFileName, []byte(link.String())); err != nil {
				return nil, err
			}
		}
	}
	if link == nil {
		return nil, ErrNoLink
	}
	state.Store = directory.NewStore(link, state.readFile(directoryFileName), func(signed []byte) error {
		return state.writeFile(directoryFileName, signed)
	})
	return state, nil
}

// ReplaceLink adopts a link of the same operator. It reports false, and changes
// nothing, if the link is no newer than what the store knows.
func (s *State) ReplaceLink(linkText string) (isNewer bool, err error) {
	link, err := directory.ParseLink(linkText)
	if err != nil {
		return false, err
	}
	previous := s.Current()
	if err := s.SetLink(link); err != nil || s.Current() == previous {
		return false, err
	}
	return true, s.writeFile(linkFileName, []byte(link.String()))
}

func (s *State) readFile(name string) []byte {
	if s.stateDirectory == "" {
		return nil
	}
	content, _ := os.ReadFile(filepath.Join(s.stateDirectory, name))
	return content
}

func (s *State) writeFile(name string, content []byte) error {
	if s.stateDirectory == "" || s.isReadOnly {
		return nil
	}
	err := os.MkdirAll(s.stateDirectory, 0o700)
	if err == nil {
		err = maybe.WriteFile(filepath.Join(s.stateDirectory, name), content, 0o600)
	}
	if err != nil {
		return fmt.Errorf("state_directory: %w", err)
	}
	return nil
}
