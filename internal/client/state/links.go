package state

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

// archiveDirectoryName holds LINK_ID.txt for each link, and ROOT_KEY.bin for each operator.
const archiveDirectoryName = "links"

// SavedLink is one link in a state directory.
type SavedLink struct {
	// ID is a short hash of Link.
	ID   string
	Link string
	// FrontName is the host of the link's first front, by which a user can recognize it.
	FrontName string
	// IsDefault marks the link that is used when none is given.
	IsDefault bool
	// HasWorked means that a directory at least as new as the link is saved.
	HasWorked bool
}

// ListLinks returns the saved links, the default first.
func ListLinks(stateDirectory string) (links []SavedLink) {
	if stateDirectory == "" {
		return nil
	}
	stored, names := files{path: stateDirectory}, []string{linkFileName}
	entries, _ := os.ReadDir(filepath.Join(stateDirectory, archiveDirectoryName)) // It may not exist.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".txt" {
			names = append(names, filepath.Join(archiveDirectoryName, entry.Name()))
		}
	}
	for _, name := range names {
		link, err := directory.ParseLink(string(stored.read(name)))
		if err != nil || slices.ContainsFunc(links, func(listed SavedLink) bool { return listed.ID == getLinkID(link) }) {
			continue
		}
		links = append(links, SavedLink{
			ID: getLinkID(link), Link: link.String(), FrontName: link.GetFrontName(),
			IsDefault: name == linkFileName, HasWorked: stored.findDirectory(link) != nil,
		})
	}
	return links
}

// SelectLink makes a link, given as text or by its ID, the default. The previous default stays saved.
func SelectLink(stateDirectory, idOrLink string) error {
	if saved, err := findLink(stateDirectory, idOrLink); err == nil {
		idOrLink = saved.Link
	}
	link, err := directory.ParseLink(idOrLink)
	if err != nil {
		return fmt.Errorf("neither the ID of a saved link nor a link: %w", err)
	}
	stored := files{path: stateDirectory}
	return stored.runLocked(func() error { return stored.setDefault(link) })
}

// SelectOperator makes link the default, or the newest saved link of its operator if that is newer.
func SelectOperator(stateDirectory string, link *directory.Link) error {
	stored := files{path: stateDirectory}
	return stored.runLocked(func() error { return stored.setDefault(stored.findNewestLink(link)) })
}

// RemoveLink deletes a saved link other than the default, and with an operator's last
// link every file that names its servers.
func RemoveLink(stateDirectory, id string) error {
	stored := files{path: stateDirectory}
	return stored.runLocked(func() error {
		saved, err := findLink(stateDirectory, id)
		if err != nil {
			return err
		}
		if saved.IsDefault {
			return fmt.Errorf("link %s is the default: select another link first", id)
		}
		removed, _ := directory.ParseLink(saved.Link)
		remaining := slices.DeleteFunc(stored.readLinks(), func(link *directory.Link) bool { return getLinkID(link) == id })
		// A killed process leaves its temporary file.
		names, _ := fs.Glob(os.DirFS(stateDirectory), ".*.tmp")
		archivedNames, _ := fs.Glob(os.DirFS(stateDirectory), archiveDirectoryName+"/.*.tmp")
		names = append(names, archivedNames...)
		if !hasOperator(remaining, removed.RootKey) {
			names = append(names, getArchivedDirectoryName(removed), statefile.LastFrontName, statefile.LastBridgeName, statefile.LastHelloName, statefile.STUNServersName)
			if _, err := directory.Parse(removed.RootKey, stored.read(directoryFileName)); err == nil {
				names = append(names, directoryFileName)
			}
			if err := stored.pruneAddresses(remaining); err != nil {
				return err
			}
		}
		// The link is last, so that an interrupted removal can be repeated.
		for _, name := range append(names, getArchivedLinkName(removed)) {
			if err := os.Remove(filepath.Join(stateDirectory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		return nil
	})
}

// pruneAddresses keeps the saved addresses of the fronts of links, which may be the only way past a poisoned DNS.
func (f files) pruneAddresses(links []*directory.Link) error {
	isKept := map[string]bool{}
	for _, link := range links {
		for _, front := range slices.Concat(link.Bootstrap.Fronts, directory.NewStore(link, f.findDirectory(&directory.Link{RootKey: link.RootKey}), nil).Current().Fronts) {
			if parsed, err := url.Parse(front.URL); err == nil {
				isKept[directory.NormalizeHostName(parsed.Hostname())] = true
			}
		}
	}
	var kept []byte
	for line := range strings.Lines(string(f.read(statefile.AddressesName))) {
		if host, _, _ := strings.Cut(line, " "); isKept[host] {
			kept = append(kept, line...)
		}
	}
	return f.write(statefile.AddressesName, kept)
}

func (f files) readLinks() (links []*directory.Link) {
	for _, saved := range ListLinks(f.path) {
		link, _ := directory.ParseLink(saved.Link)
		links = append(links, link)
	}
	return links
}

// findNewestLink returns link, unless a newer one of its operator is saved.
func (f files) findNewestLink(link *directory.Link) *directory.Link {
	for _, saved := range f.readLinks() {
		if saved.RootKey.Equal(link.RootKey) && saved.MinVersion > link.MinVersion {
			link = saved
		}
	}
	return link
}

func hasOperator(links []*directory.Link, rootKey ed25519.PublicKey) bool {
	return slices.ContainsFunc(links, func(link *directory.Link) bool { return link.RootKey.Equal(rootKey) })
}

// isSuperseded reports whether other, which may be nil, is of the same operator as link and newer, or
// as new and with all of its fronts.
func isSuperseded(link, other *directory.Link) bool {
	if other == nil || !other.RootKey.Equal(link.RootKey) {
		return false
	}
	return other.MinVersion > link.MinVersion || other.MinVersion == link.MinVersion && other.Bootstrap.HasFrontsOf(link)
}

func findLink(stateDirectory, id string) (SavedLink, error) {
	for _, saved := range ListLinks(stateDirectory) {
		if saved.ID == id {
			return saved, nil
		}
	}
	return SavedLink{}, fmt.Errorf("no saved link has the ID %q", id)
}

// getLinkID has 64 bits, so that nobody can make a link that overwrites another's file.
func getLinkID(link *directory.Link) string {
	digest := sha256.Sum256([]byte(link.String()))
	return hex.EncodeToString(digest[:8])
}

func getArchivedLinkName(link *directory.Link) string {
	return filepath.Join(archiveDirectoryName, getLinkID(link)+".txt")
}

func getArchivedDirectoryName(link *directory.Link) string {
	return filepath.Join(archiveDirectoryName, hex.EncodeToString(link.RootKey)+".bin")
}

// readDefaultLink returns nil if the file is missing or damaged.
func (f files) readDefaultLink() *directory.Link {
	link, _ := directory.ParseLink(string(f.read(linkFileName)))
	return link
}

// findDirectory returns the newest saved directory that link accepts, or nil.
func (f files) findDirectory(link *directory.Link) (signed []byte) {
	minVersion := link.MinVersion
	for _, name := range []string{directoryFileName, getArchivedDirectoryName(link)} {
		if parsed, err := directory.Parse(link.RootKey, f.read(name)); err == nil && parsed.Version >= minVersion {
			signed, minVersion = parsed.Signed, parsed.Version
		}
	}
	return signed
}

// addLink saves a link that a user gave, unless the default supersedes it. It becomes the default
// unless that would put another operator's untested link in place of one that has worked.
func (f files) addLink(link *directory.Link) (isOperatorDefault bool, err error) {
	switch previous := f.readDefaultLink(); {
	case isSuperseded(link, previous):
		return true, nil
	case previous == nil || previous.RootKey.Equal(link.RootKey) || f.findDirectory(link) != nil || f.findDirectory(&directory.Link{RootKey: previous.RootKey}) == nil:
		return true, f.setDefault(link)
	}
	return false, f.write(getArchivedLinkName(link), []byte(link.String()))
}

// addDirectory saves signed, unless a newer directory or no link of rootKey is saved. It makes
// candidate the default, unless that is nil or has been removed.
func (f files) addDirectory(rootKey ed25519.PublicKey, signed []byte, candidate *directory.Link) error {
	parsed, err := directory.Parse(rootKey, signed)
	if err != nil || !hasOperator(f.readLinks(), rootKey) {
		return err
	}
	operator, previous := &directory.Link{RootKey: rootKey, MinVersion: parsed.Version}, f.readDefaultLink()
	if f.findDirectory(operator) == nil {
		name := getArchivedDirectoryName(operator)
		if previous != nil && previous.RootKey.Equal(rootKey) {
			name = directoryFileName
		}
		if err := f.write(name, signed); err != nil {
			return err
		}
	}
	if candidate == nil || isSuperseded(candidate, previous) || f.read(getArchivedLinkName(candidate)) == nil {
		return nil
	}
	return f.setDefault(candidate)
}

// setDefault writes link and its directory, if one is saved. It first archives what
// they replace, so that a crash between two writes loses nothing.
func (f files) setDefault(link *directory.Link) (err error) {
	previous, signed := f.readDefaultLink(), f.findDirectory(link)
	if previous == nil || getLinkID(previous) != getLinkID(link) {
		if previous != nil {
			err = f.write(getArchivedLinkName(previous), []byte(previous.String()))
			if previousSigned := f.findDirectory(&directory.Link{RootKey: previous.RootKey}); previousSigned != nil {
				err = cmp.Or(err, f.write(getArchivedDirectoryName(previous), previousSigned))
			}
		}
		if err == nil {
			err = f.write(linkFileName, []byte(link.String()))
		}
	}
	if err != nil || signed == nil {
		return err
	}
	return f.write(directoryFileName, signed)
}
