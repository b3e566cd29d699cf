package bridge

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/config"
)

// denyListInterval is how often the deny list file is read.
const denyListInterval = time.Second

// exitPolicyWatcher keeps the published settings and the deny list current.
type exitPolicyWatcher struct {
	node *node

	// mutex guards the fields below. Its holder must not wait for the cluster.Member, which calls applyView.
	mutex sync.Mutex
	// local is the node's configuration with the newest generation's SharedSettings.
	local Config
	// lastRead is nil until the file is read.
	lastRead *denyListRead
	// denyListText is the last valid version.
	denyListText string
	// isFileInvalid describes lastRead, and hasIgnoredEntry the list in force.
	isFileInvalid, hasIgnoredEntry bool
	// acceptedView is the last view with valid settings.
	acceptedView *cluster.View
}

// denyListRead is the result of reading the file. No metadata of a file changes with every such result.
type denyListRead struct{ text, errorText string }

func (w *exitPolicyWatcher) run(ctx context.Context) {
	denyListTicker := time.NewTicker(denyListInterval)
	defer denyListTicker.Stop()
	for {
		select {
		case <-denyListTicker.C:
			if err := w.reloadDenyList(); err != nil {
				w.node.logger.Error("the previous deny list stays in force", "error", err)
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
		w.denyListText, w.isFileInvalid = "", false
	}
	return w.applySettings(w.acceptedView)
}

// applySettings needs the mutex, and changes nothing if it fails.
func (w *exitPolicyWatcher) applySettings(view *cluster.View) error {
	settings, err := cluster.ApplySettings(view, w.local)
	if err = cmp.Or(err, settings.Validate()); err != nil {
		return err
	}
	return w.applyRules(&settings, w.denyListText)
}

// applyRules needs the mutex, and changes nothing if it fails.
func (w *exitPolicyWatcher) applyRules(settings *Config, denyListText string) error {
	// The file comes first, so that an error has its line number.
	list, err := exit.ParseDenyList(denyListText + "\n" + strings.Join(settings.DenyList, "\n"))
	if err != nil {
		return err
	}
	w.denyListText = denyListText
	w.node.settings.Store(settings)
	w.node.owner.exit.SetRules(settings.AllowDestinations, settings.DenyPorts, list)
	w.node.owner.exit.SetCanaries(settings.ExitCanaries)
	w.node.metrics.denyListEntries.Set(float64(list.CountEntries()))
	err = list.CheckEntries()
	if w.hasIgnoredEntry = err != nil; w.hasIgnoredEntry {
		w.node.logger.Error("an entry of deny_list_file, or of deny_list after it, denies nothing; the others are in force", "error", err)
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
// It reads the file without the mutex, so that a slow disk delays no publish. Only run changes the file's name.
func (w *exitPolicyWatcher) reloadDenyList() error {
	n, fileName := w.node, w.local.DenyListFile
	if fileName == "" {
		return nil
	}
	text, err := config.ReadText(fileName)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current := denyListRead{text, fmt.Sprint(err)}
	if w.lastRead != nil && *w.lastRead == current {
		return nil
	}
	w.lastRead = &current
	if err == nil {
		err = w.applyRules(n.settings.Load(), text)
	}
	w.isFileInvalid = err != nil
	w.updateInvalidGauge()
	if err != nil {
		return fmt.Errorf("deny_list_file %s: %w", fileName, err)
	}
	n.logger.Info("loaded the deny list")
	return nil
}
