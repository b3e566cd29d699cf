package bridge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/config"
)

const (
	// denyListInterval is how often the deny list file is read.
	denyListInterval = time.Second
	// replacementInterval is how often its name is tested for another file, so that most of a second is left for parsing.
	replacementInterval = 100 * time.Millisecond
)

// exitPolicyWatcher keeps the published settings and the deny list current.
type exitPolicyWatcher struct {
	node *node
	// Only run uses these. lastRead is nil until the file is read.
	lastRead *denyListRead
	fileHash maphash.Hash

	// mutex guards the fields below. Its holder must not wait for the cluster.Member, which calls applyView.
	mutex sync.Mutex
	// local is the node's configuration with the newest generation's SharedSettings.
	local Config
	// fileList is the last valid version of the file.
	fileList exit.DenyList
	// isFileInvalid describes lastRead, and hasIgnoredEntry the list in force.
	isFileInvalid, hasIgnoredEntry bool
	// acceptedView is the last view with valid settings.
	acceptedView *cluster.View
}

// denyListRead is the result of reading the file. No metadata of a file changes with every such result.
type denyListRead struct {
	hash      uint64
	errorText string
}

// readDenyFile copies the file to output.
func (w *exitPolicyWatcher) readDenyFile(fileName string, output io.Writer) (denyListRead, error) {
	w.fileHash.Reset() // It keeps its seed.
	file, err := os.Open(fileName)
	if err == nil {
		defer file.Close()
		_, err = io.Copy(io.MultiWriter(&w.fileHash, output), file)
	}
	return denyListRead{w.fileHash.Sum64(), fmt.Sprint(err)}, err
}

func parseDenyFile(content []byte) (*exit.DenyList, error) {
	text, err := config.NormalizeText(content)
	if err != nil {
		return nil, err
	}
	return exit.ParseDenyList(text)
}

func (w *exitPolicyWatcher) run(ctx context.Context) {
	denyListTicker := time.NewTicker(denyListInterval)
	defer denyListTicker.Stop()
	replacementTicker := time.NewTicker(replacementInterval)
	defer replacementTicker.Stop()
	reloadFile := func() {
		if err := w.reloadDenyList(); err != nil {
			w.node.logger.Error("the previous deny list stays in force", "error", err)
		}
	}
	for lastInfo := os.FileInfo(nil); ; {
		select {
		case <-denyListTicker.C:
			reloadFile()
		case <-replacementTicker.C:
			// A change of the size or the time does not count, since the writer may not have finished.
			if info, err := os.Stat(w.local.DenyListFile); err == nil && !os.SameFile(info, lastInfo) {
				lastInfo = info
				reloadFile()
			}
		case shared := <-w.node.sharedSettings:
			if err := w.applySharedSettings(shared); err != nil {
				w.node.logger.Error("the newest process's settings are not in force in this one", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// applyView is for Member.WatchSettings, which reports its result to the operator. The settings
// of view are in force when it returns nil.
func (w *exitPolicyWatcher) applyView(view *cluster.View) error {
	w.node.router.closedNodes.Store(new(view.ListClosedBridges()))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.applySettings(view); err != nil {
		return fmt.Errorf("settings in the manifest: %w", err)
	}
	w.acceptedView = view
	return nil
}

func (w *exitPolicyWatcher) applySharedSettings(shared SharedSettings) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.local.SharedSettings, w.lastRead = shared, nil
	if w.local.DenyListFile == "" {
		w.fileList, w.isFileInvalid = exit.DenyList{}, false
	}
	return w.applySettings(w.acceptedView)
}

// applySettings needs the mutex, and changes nothing if it fails.
func (w *exitPolicyWatcher) applySettings(view *cluster.View) error {
	settings, err := cluster.ApplySettings(view, w.local)
	if err = cmp.Or(err, settings.Validate()); err != nil {
		return err
	}
	return w.applyRules(&settings, w.fileList)
}

// applyRules needs the mutex, and changes nothing if it fails.
func (w *exitPolicyWatcher) applyRules(settings *Config, fileList exit.DenyList) error {
	settingsList, err := exit.ParseDenyList(strings.Join(settings.DenyList, "\n"))
	if err != nil {
		return err
	}
	w.fileList = fileList
	list := fileList.Join(settingsList)
	w.node.settings.Store(settings)
	w.node.owner.exit.SetRules(settings.AllowDestinations, settings.DenyPorts, list)
	w.node.owner.exit.SetCanaries(settings.ExitCanaries)
	w.node.metrics.denyListEntries.Set(float64(list.CountEntries()))
	err = list.CheckEntries()
	if w.hasIgnoredEntry = err != nil; w.hasIgnoredEntry {
		w.node.logger.Error("an entry of deny_list_file, or else of deny_list, denies nothing; the others are in force", "error", err)
	}
	w.updateInvalidGauge()
	return nil
}

func (w *exitPolicyWatcher) updateInvalidGauge() {
	value := 0.0
	if w.isFileInvalid || w.hasIgnoredEntry {
		value = 1
	}
	w.node.metrics.denyListInvalid.Set(value)
}

// reloadDenyList applies the file if its content has changed, and reports each bad version once.
// It reads and parses the file without the mutex, so that a slow disk or a large file delays no publish. Only run changes the file's name.
func (w *exitPolicyWatcher) reloadDenyList() error {
	n, fileName := w.node, w.local.DenyListFile
	if fileName == "" {
		return nil
	}
	if current, _ := w.readDenyFile(fileName, io.Discard); w.lastRead != nil && *w.lastRead == current {
		return nil
	}
	var content bytes.Buffer
	current, err := w.readDenyFile(fileName, &content)
	w.lastRead = &current
	var list *exit.DenyList
	if err == nil {
		list, err = parseDenyFile(content.Bytes())
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		err = w.applyRules(n.settings.Load(), *list)
	}
	w.isFileInvalid = err != nil
	w.updateInvalidGauge()
	if err != nil {
		return fmt.Errorf("deny_list_file %s: %w", fileName, err)
	}
	n.logger.Info("loaded the deny list")
	return nil
}
