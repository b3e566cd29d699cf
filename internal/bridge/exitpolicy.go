package bridge

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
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
	// local is the node's configuration with the newest generation's SharedSettings.
	local Config
	// lastRead is nil until the file is read.
	lastRead *denyListRead
	// denyListText is the last valid version.
	denyListText string
	// isFileInvalid describes lastRead, and hasIgnoredEntry the list in force.
	isFileInvalid, hasIgnoredEntry bool
	// acceptedView is the last view with valid settings.
	acceptedView atomic.Pointer[cluster.View]
}

// denyListRead is the result of reading the file. No metadata of a file changes with every such result.
type denyListRead struct{ text, errorText string }

func (w *exitPolicyWatcher) run(ctx context.Context, viewChanged <-chan struct{}) {
	denyListTicker := time.NewTicker(denyListInterval)
	defer denyListTicker.Stop()
	for {
		select {
		case <-denyListTicker.C:
			if err := w.reloadDenyList(); err != nil {
				w.node.logger.Error("the previous deny list stays in force", "error", err)
			}
		case <-viewChanged:
			viewChanged = w.node.member.Changed()
			if err := w.reloadSettings(); err != nil {
				w.node.logger.Error("the previous settings stay in force", "error", err)
			}
		case w.local.SharedSettings = <-w.node.sharedSettings:
			w.lastRead = nil
			if w.local.DenyListFile == "" {
				w.denyListText, w.isFileInvalid = "", false
			}
			if err := w.reloadSettings(); err != nil {
				w.node.logger.Error("the newest process's settings are not in force in this one", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// acceptSettings is for Member.WatchSettings, which reports its error to the operator.
func (w *exitPolicyWatcher) acceptSettings(view *cluster.View) error {
	settings, err := cluster.ApplySettings(view, w.node.config)
	if err != nil {
		return err
	}
	if err := settings.Validate(); err != nil {
		return fmt.Errorf("settings in the manifest: %w", err)
	}
	w.acceptedView.Store(view)
	return nil
}

// reloadSettings applies the last valid keys that a manifest has set.
func (w *exitPolicyWatcher) reloadSettings() error {
	w.node.router.closedNodes.Store(new(w.node.member.View().ListClosedBridges()))
	settings, err := cluster.ApplySettings(w.acceptedView.Load(), w.local)
	if err = cmp.Or(err, settings.Validate()); err != nil {
		return err
	}
	return w.applyRules(&settings, w.denyListText)
}

// applyRules changes nothing if it fails.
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
func (w *exitPolicyWatcher) reloadDenyList() error {
	n, fileName := w.node, w.local.DenyListFile
	if fileName == "" {
		return nil
	}
	text, err := config.ReadText(fileName)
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
