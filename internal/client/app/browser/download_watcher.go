package browser

import (
	"context"
	"crypto/rand"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/fsnotify/fsnotify"
)

const (
	// maxPlaceholderDelay exceeds the time from the start of a download until Firefox reserves its name with an empty file.
	maxPlaceholderDelay = time.Second
	// maxFinishDelay exceeds the time from the renaming of a download until Firefox has marked its origin, which changes its time on Windows.
	maxFinishDelay = 5 * time.Second
	// flushTimeout bounds the wait for the events that are queued when a watcher stops.
	flushTimeout = 5 * time.Second
)

// downloadWatcher records the files that Firefox gives the name of a download. A client and the command
// that started the browser each run one, since either can end first. Both write the same records.
type downloadWatcher struct {
	profile *os.Root
	events  *fsnotify.Watcher
	// flushName is the file whose creation ends run, and done is closed when that has returned.
	flushName string
	done      chan struct{}

	// hasExactEvents is false where events come from listings of the directory. They then
	// miss a file that is deleted at once, and do not name a renamed file's earlier path.
	hasExactEvents bool
	// emptyPath is that of the last created file, unless it was written to. removedPath is that of the last such file to be deleted.
	emptyPath, removedPath string
	// parts has the incomplete downloads by path. A value is nil if the file was gone before it was examined.
	parts map[string]fs.FileInfo
	// finishing has the size of each download that was renamed within maxFinishDelay, by path.
	finishing map[string]finishingDownload
	// lastStartTime is when the last download started, until another file is created.
	lastStartTime time.Time
}

type finishingDownload struct {
	size       int64
	renameTime time.Time
}

// watchDownloads starts a watcher, which the caller must stop.
func watchDownloads(profileDirectory string) (*downloadWatcher, error) {
	profile, err := os.OpenRoot(profileDirectory)
	if err != nil {
		return nil, err
	}
	w := &downloadWatcher{
		profile: profile, flushName: ".flush-" + rand.Text(), done: make(chan struct{}),
		hasExactEvents: runtime.GOOS == "linux" || runtime.GOOS == "windows", parts: map[string]fs.FileInfo{}, finishing: map[string]finishingDownload{},
	}
	if w.events, err = fsnotify.NewWatcher(); err != nil {
		_ = profile.Close()
		return nil, err
	}
	err = w.events.Add(filepath.Join(profileDirectory, temporaryDirectoryName))
	// A download that is in progress has no Create event.
	entries, _ := fs.ReadDir(profile.FS(), temporaryDirectoryName)
	for _, entry := range entries {
		if hasRecord(profile, getPartRecordPath(entry.Name())) {
			w.parts[filepath.Join(profileDirectory, temporaryDirectoryName, entry.Name())], _ = entry.Info()
		}
	}
	go w.run()
	if err != nil {
		w.stop()
		return nil, err
	}
	return w, nil
}

func (w *downloadWatcher) run() {
	defer close(w.done)
	for {
		select {
		case <-w.events.Errors: // Lost events only leave a download on the disk.
		case event, isOpen := <-w.events.Events:
			if !isOpen || filepath.Base(event.Name) == w.flushName {
				return
			}
			w.handleEvent(event)
		}
	}
}

// stop returns once every earlier change of the directory is recorded.
func (w *downloadWatcher) stop() {
	flushPath := filepath.Join(temporaryDirectoryName, w.flushName)
	if len(w.events.WatchList()) > 0 && w.profile.WriteFile(flushPath, nil, 0o600) == nil {
		select {
		case <-w.done:
		case <-time.After(flushTimeout):
		}
		_ = w.profile.Remove(flushPath)
	}
	_ = w.events.Close()
	<-w.done
	_ = w.profile.Close()
}

func (w *downloadWatcher) handleEvent(event fsnotify.Event) {
	name := filepath.Base(event.Name)
	info, err := w.profile.Lstat(filepath.Join(temporaryDirectoryName, name))
	isDownloadStart := w.detectDownloadStart(event)
	switch isCreated := event.Has(fsnotify.Create); {
	case firefoxPartPattern.MatchString(name):
		if isCreated && (w.takeRenamedPart(event, info) != "" || isDownloadStart) {
			w.parts[event.Name], w.lastStartTime = info, time.Now()
			_ = w.profile.WriteFile(getPartRecordPath(name), nil, 0o600) // Without a record, the download stays.
		} else if event.Has(fsnotify.Remove) && w.hasExactEvents {
			delete(w.parts, event.Name)
		}
		return
	case err != nil:
		return
	case isCreated:
		isPlaceholder := info.Size() == 0 && time.Since(w.lastStartTime) < maxPlaceholderDelay
		w.lastStartTime = time.Time{}
		delete(w.finishing, event.Name)
		// Some file managers also write NAME.part and then rename it to NAME. Firefox drops the random characters.
		if partPath := w.takeRenamedPart(event, info); isPlaceholder || partPath != "" && partPath != event.Name+".part" {
			w.finishing[event.Name] = finishingDownload{info.Size(), time.Now()}
		}
	}
	maps.DeleteFunc(w.finishing, func(_ string, download finishingDownload) bool {
		return time.Since(download.renameTime) > maxFinishDelay
	})
	if download, isFinishing := w.finishing[event.Name]; isFinishing && download.size == info.Size() {
		_ = w.profile.WriteFile(getRecordPath(info), nil, 0o600) // Without a record, the download stays.
	}
	w.forgetSavedFile(event.Name, info)
}

// detectDownloadStart reports whether event may create a download. Just before NAME.part, Firefox creates and deletes an
// empty file NAME, to learn whether that name is executable. A copy of an incomplete download has no such predecessor.
func (w *downloadWatcher) detectDownloadStart(event fsnotify.Event) bool {
	switch {
	case event.Has(fsnotify.Create):
		isStart := event.Name == w.removedPath+".part"
		w.emptyPath, w.removedPath = event.Name, ""
		return isStart || !w.hasExactEvents
	case event.Name != w.emptyPath:
	case event.Has(fsnotify.Remove):
		w.removedPath = event.Name
	case event.Has(fsnotify.Write):
		w.emptyPath = ""
	}
	return false
}

// takeRenamedPart removes from parts, and returns, the path from which the created file was renamed, or "". info may be nil.
func (w *downloadWatcher) takeRenamedPart(created fsnotify.Event, info fs.FileInfo) string {
	for path, partInfo := range w.parts {
		// Only the text of an event has the earlier path. Where it never does, file systems reuse no inode number.
		isRenamed := strings.HasSuffix(created.String(), "← "+strconv.Quote(path))
		if !w.hasExactEvents && info != nil && partInfo != nil {
			isRenamed = os.SameFile(info, partInfo)
		}
		if isRenamed {
			delete(w.parts, path)
			return path
		}
	}
	return ""
}

// forgetSavedFile deletes the record of a download that the user has saved in this directory, so that no later mode makes it temporary.
func (w *downloadWatcher) forgetSavedFile(path string, info fs.FileInfo) {
	if hasSharedMode(info) {
		delete(w.finishing, path)
		_ = w.profile.Remove(getRecordPath(info))
	}
}

// WatchDownloads records the downloads of every Firefox profile of stateDirectory for RunCleanup, until ctx ends.
func WatchDownloads(ctx context.Context, stateDirectory string, logger *slog.Logger) {
	watchers, hasWarned := map[string]*downloadWatcher{}, false
	defer func() {
		for _, watcher := range watchers {
			watcher.stop()
		}
	}()
	for ctx.Err() == nil {
		for _, profileDirectory := range listProfileDirectories(stateDirectory) {
			if watcher := watchers[profileDirectory]; watcher != nil && len(watcher.events.WatchList()) == 0 {
				watcher.stop() // Its directory was deleted.
				delete(watchers, profileDirectory)
			}
			if watchers[profileDirectory] != nil || !isFirefoxProfile(profileDirectory) {
				continue
			}
			if watcher, err := watchDownloads(profileDirectory); err == nil {
				watchers[profileDirectory] = watcher
			} else if !hasWarned && !os.IsNotExist(err) {
				hasWarned = true
				logger.Warn("Firefox's unsaved downloads may stay on the disk.", "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(cleanupInterval):
		}
	}
}
