package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrRollback reports a correctly signed directory that is older than one
// already known.
var ErrRollback = errors.New("directory is older than the known version")

// Store holds the newest directory that a client or relay has seen. It is safe
// for concurrent use.
type Store struct {
	rootKey ed25519.PublicKey
	save    func(signed []byte) error

	// mutex guards the fields below, and orders calls of save.
	mutex      sync.Mutex
	minVersion uint64
	current    *Directory
	changed    chan struct{}
	// isUnsaved is set while the last call of save has failed.
	isUnsaved bool
}

// NewStore starts from saved if it verifies and is not older than link, and from
// link otherwise, with the routes of saved behind its own. Update passes
// each newer directory to save. Both saved and save may be nil.
func NewStore(link *Link, saved []byte, save func(signed []byte) error) *Store {
	store := &Store{rootKey: link.RootKey, save: save, minVersion: link.MinVersion, current: link.Bootstrap, changed: make(chan struct{})}
	if parsed, err := Parse(link.RootKey, saved); err == nil && parsed.Version >= link.MinVersion {
		store.current = parsed
	} else if err == nil {
		store.current = link.Bootstrap.withRoutesOf(parsed)
	}
	return store
}

// Current returns the newest directory. Until one is received it has Version 0
// and no bridges.
func (s *Store) Current() *Directory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

// GetRootKey returns the key of the link, which never changes.
func (s *Store) GetRootKey() ed25519.PublicKey { return s.rootKey }

// Changed returns a channel that is closed at the next change. Call it before
// Current to miss no change.
func (s *Store) Changed() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed
}

// Update adopts signed, a directory or a summary, if it verifies and is newer. A summary is not saved. If only saving fails, the
// directory is adopted and Update returns true with the error. Each later Update repeats the save.
func (s *Store) Update(signed []byte) (changed bool, err error) {
	s.retrySave()
	if len(signed) > 0 && bytes.Equal(signed, s.Current().Signed) {
		return false, nil
	}
	parsed, err := parseUpdate(s.rootKey, signed)
	if err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if knownVersion := max(s.current.Version, s.minVersion); parsed.Version < knownVersion {
		return false, fmt.Errorf("%w: received %d, known %d", ErrRollback, parsed.Version, knownVersion)
	}
	if parsed.Version == s.current.Version && (parsed.IsSummary() || !s.current.IsSummary()) {
		return false, nil
	}
	if parsed.IsSummary() {
		parsed.completeFrom(s.current)
	}
	s.replaceLocked(parsed)
	if s.save != nil && !parsed.IsSummary() {
		err := s.save(parsed.Signed)
		if s.isUnsaved = err != nil; s.isUnsaved {
			return true, fmt.Errorf("save directory: %w", err)
		}
	}
	return true, nil
}

func (s *Store) retrySave() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isUnsaved && s.current.Signed != nil {
		s.isUnsaved = s.save(s.current.Signed) != nil
	}
}

// SetLink adopts the STUN servers and broker key of a link that is newer than the known directory, and puts its
// fronts before the known ones. The known bridges and probes stay until the next Update, so that open sessions can still
// attach paths. Of any other link it takes the routes, while it has no complete directory, which would list them.
func (s *Store) SetLink(link *Link) error {
	if !s.rootKey.Equal(link.RootKey) {
		return errors.New("link belongs to another operator")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case link.MinVersion > max(s.current.Version, s.minVersion):
		partial := link.Bootstrap.withRoutesOf(s.current)
		partial.Bridges, partial.Probes = s.current.Bridges, s.current.Probes
		if s.current.IsSummary() {
			partial.Version, partial.summaryRootKey = link.MinVersion, s.rootKey
		}
		s.minVersion = link.MinVersion
		s.replaceLocked(partial)
	case s.current.Signed == nil && !s.current.HasFrontsOf(link):
		merged := s.current.withRoutesOf(link.Bootstrap)
		if link.MinVersion >= s.minVersion {
			merged.Fronts = link.Bootstrap.withRoutesOf(s.current).Fronts
			inherited := s.current.Fronts[len(s.current.Fronts)-s.current.InheritedFrontCount:]
			merged.InheritedFrontCount = len(appendMissing(nil, inherited, link.Bootstrap.hasFront))
		}
		s.replaceLocked(merged)
	}
	return nil
}

// withRoutesOf returns a copy of d, which must be incomplete, with the further routes to the brokers that other has behind
// its own. A link has only some of the fronts, so only a complete directory shows that a front is withdrawn.
func (d *Directory) withRoutesOf(other *Directory) *Directory {
	merged := *d
	merged.Fronts = appendMissing(d.Fronts, other.Fronts, d.hasFront)
	merged.InheritedFrontCount += len(merged.Fronts) - len(d.Fronts)
	merged.Hosts = appendMissing(d.Hosts, other.Hosts, func(host Host) bool { return d.FindAddresses(host.Name) != nil })
	merged.DoHServers = appendMissing(d.DoHServers, other.DoHServers, func(server string) bool { return slices.Contains(d.DoHServers, server) })
	merged.GatewayZones = appendMissing(d.GatewayZones, other.GatewayZones, func(zone string) bool { return slices.Contains(d.GatewayZones, zone) })
	return &merged
}

func appendMissing[T any](known, added []T, isKnown func(T) bool) []T {
	return slices.Concat(known, slices.DeleteFunc(slices.Clone(added), isKnown))
}

func (s *Store) replaceLocked(replacement *Directory) {
	s.current = replacement
	close(s.changed)
	s.changed = make(chan struct{})
}
