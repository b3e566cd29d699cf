package state

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	lockFileName = "links.lock"
	// lockTimeout bounds the wait for a process that is suspended while it holds the lock.
	lockTimeout, lockPollInterval = 10 * time.Second, 5 * time.Millisecond
	saveRetryInterval             = 5 * time.Second
)

// RetrySaves logs a failed save and repeats it until it succeeds. It returns when ctx
// has ended, after one last attempt and its flush.
func (s *State) RetrySaves(ctx context.Context, logger *slog.Logger) {
	defer func() {
		_ = s.saver.Save(s.saveChanges)
		s.saver.Flush()
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case err := <-s.saveErrors:
			if !s.hasUnsavedChanges() {
				continue
			}
			logger.Warn("The link or the list of servers is not saved. Pathfrost keeps trying while it runs.", "error", err)
		}
		for s.hasUnsavedChanges() {
			if backoff.Sleep(ctx, saveRetryInterval) != nil {
				return
			}
			_ = s.saver.Save(s.saveChanges)
		}
		logger.Info("The link and the list of servers are saved.")
	}
}

// GuardHintSave is the statefile.Guard of the files that name the operator's servers. It skips
// write if the user has removed the operator's last link.
func (s *State) GuardHintSave(write func() error) error {
	return s.files.runLocked(func() error {
		s.mutex.Lock()
		rootKey, isLinkUnsaved := s.link.RootKey, s.unsaved.link != nil
		s.mutex.Unlock()
		if !isLinkUnsaved && !hasOperator(s.files.readLinks(), rootKey) {
			return nil
		}
		return write()
	})
}

func (s *State) hasUnsavedChanges() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsaved.link != nil || s.unsaved.olderLink != nil || s.unsaved.signed != nil
}

func (s *State) saveChanges() error {
	if !s.hasUnsavedChanges() {
		return nil
	}
	err := s.files.runLocked(s.writeChanges)
	if err != nil {
		select {
		case s.saveErrors <- err:
		default:
		}
	}
	return err
}

// writeChanges needs the lock of the state directory.
func (s *State) writeChanges() error {
	s.mutex.Lock()
	written, rootKey, candidate := s.unsaved, s.link.RootKey, s.defaultCandidate
	s.mutex.Unlock()
	if written.link != nil {
		isDefault, err := s.files.addLink(written.link)
		if err != nil {
			return err
		}
		if candidate = written.link; isDefault {
			candidate = nil
		}
	}
	if written.olderLink != nil {
		if err := s.files.write(getArchivedLinkName(written.olderLink), []byte(written.olderLink.String())); err != nil {
			return err
		}
	}
	if written.signed != nil {
		if err := s.files.addDirectory(rootKey, written.signed, candidate); err != nil {
			return err
		}
		candidate = nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.defaultCandidate = candidate
	if s.unsaved.link == written.link {
		s.unsaved.link = nil
	}
	if s.unsaved.olderLink == written.olderLink {
		s.unsaved.olderLink = nil
	}
	if bytes.Equal(s.unsaved.signed, written.signed) {
		s.unsaved.signed = nil
	}
	return nil
}

// NewLock returns a lock whose empty file every user can open, so that one which root creates
// does not lock the state directory's owner out. The directory's mode keeps other users away.
func NewLock(path string) *flock.Flock {
	const mode = 0o644
	_ = atomicfile.CreateLockFile(path, mode) // It may exist, and locking reports any other error.
	return flock.New(path, flock.SetPermissions(mode))
}

// runLocked runs update while no other process or State changes links or directories.
func (f files) runLocked(update func() error) error {
	if f.path == "" || f.isReadOnly {
		return update()
	}
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	err := atomicfile.MakeStateDirectory(f.path)
	lock := NewLock(filepath.Join(f.path, lockFileName))
	if err == nil {
		_, err = lock.TryLockContext(ctx, lockPollInterval)
	}
	if err != nil {
		return fmt.Errorf("state_directory: lock %s: %w", lockFileName, err)
	}
	defer lock.Close()
	if err := f.checkDefaultLinkReadable(); err != nil {
		return err // An update would take the link for missing, and overwrite it.
	}
	return update()
}
