package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

const (
	// appliedSettingsFileName holds the last Node.Settings that the role accepted.
	appliedSettingsFileName = "applied-settings.toml"
	// reservationFileName holds Member.reservation, and revocationRecordsFileName holds Member.GetRevocations.
	reservationFileName       = "reservation.bin"
	revocationRecordsFileName = "revocation-records.bin"
	// revocationFileName holds the signed member list of Member.revocation.
	revocationFileName = "revocation.bin"
)

// storage tracks the files that a Member writes in its state directory.
type storage struct {
	stateDirectory string
	saver          statefile.Saver
	// mutex guards the fields below, and orders the writes.
	mutex sync.Mutex
	// contentByName is what each file is known to hold.
	contentByName map[string]string
	isFailing     bool
}

// readFile returns an fs.ErrNotExist for a missing file.
func (s *storage) readFile(name string) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, err := os.ReadFile(filepath.Join(s.stateDirectory, name))
	if err == nil {
		s.contentByName[name] = string(content)
	}
	return string(content), err
}

// writeFileLocked does nothing if the file already holds content.
func (s *storage) writeFileLocked(name, content string) error {
	if saved, isKnown := s.contentByName[name]; isKnown && saved == content {
		return nil
	}
	delete(s.contentByName, name)
	if err := atomicfile.Write(filepath.Join(s.stateDirectory, name), []byte(content)); err != nil {
		return fmt.Errorf("%s is in use but not saved: %w", name, err)
	}
	s.contentByName[name] = content
	return nil
}

// loadState restores what saveState wrote beside the manifest, since a restarted node may reach no peer. It writes
// no file. A file that is missing, damaged or signed under another root key counts as empty.
func (m *Member) loadState() error {
	contentByName := map[string][]byte{}
	for _, name := range []string{reservationFileName, revocationRecordsFileName, revocationFileName} {
		content, err := m.storage.readFile(name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		contentByName[name] = []byte(content)
	}
	m.reservation.Store(new(parseReservation(m.identity.RootKey[:], contentByName[reservationFileName])))
	m.adoptRevocations(contentByName[revocationRecordsFileName])
	m.adoptRevocations(m.View().signedRevocations)
	if list := parseMemberList(m.identity.RootKey[:], contentByName[revocationFileName]); list != nil {
		m.adoptRevocation(list)
	}
	return nil
}

// requestSave is saveState for a caller that confirms nothing, and must go on while the disk stalls.
// saveState logs a failure, and pollPeers retries it.
func (m *Member) requestSave() { m.storage.saver.SaveAndWait(m.saveState) }

// saveState returns nil once the manifest, the applied settings, the reservation and the revocations are on disk.
// Each call repeats a write that failed.
func (m *Member) saveState() (err error) {
	m.storage.mutex.Lock()
	defer m.storage.mutex.Unlock()
	if applied := m.appliedSettings.Load(); applied != nil {
		err = m.storage.writeFileLocked(appliedSettingsFileName, *applied)
	}
	view := m.View()
	for name, content := range map[string][]byte{
		reservationFileName: m.reservation.Load().signed, revocationRecordsFileName: view.revocations.encode(), revocationFileName: m.GetRevocationProof(),
	} {
		if len(content) > 0 {
			err = errors.Join(m.storage.writeFileLocked(name, string(content)), err)
		}
	}
	err = errors.Join(m.storage.writeFileLocked(ManifestFileName, string(view.Signed)), err)
	if err != nil && !m.storage.isFailing {
		m.logger.Error("a save failed, and is retried", "error", err)
	} else if err == nil && m.storage.isFailing {
		m.logger.Info("the manifest is saved")
	}
	m.storage.isFailing = err != nil
	return err
}

// readAppliedSettings returns nil if the role has never accepted any.
func (m *Member) readAppliedSettings() (*string, error) {
	text, err := m.storage.readFile(appliedSettingsFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return &text, err
}
