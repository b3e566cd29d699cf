//go:build linux

package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
)

// CrashMessage goes to Options.OnConsole when a Chromium tab's process has died.
const CrashMessage = "the tab's renderer has crashed or was killed"

// chromiumDriver speaks the DevTools protocol.
type chromiumDriver struct{}

func (chromiumDriver) prepareCommand(profileDirectory string, extension *Extension) ([]string, error) {
	arguments := []string{
		"chromium", "--headless", "--remote-debugging-port=0", "--user-data-dir=" + profileDirectory,
		"--ignore-certificate-errors", "--disable-gpu", "--disable-quic", "--no-first-run", "--hide-scrollbars",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage",
		// The address bar's renderer and software WebGL take over half of a start's CPU time, and 60 threads on 32 cores.
		"--disable-features=WebUIOmniboxPopup,WebUIOmniboxAimPopup", "--disable-software-rasterizer",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium refuses to start as root otherwise.
	}
	if extension == nil {
		return append(arguments, "--disable-extensions", "about:blank"), nil
	}
	unpackedDirectory := getUnpackedDirectory(profileDirectory)
	return append(arguments, "--load-extension="+unpackedDirectory, "about:blank"), extension.unpackArchive(unpackedDirectory)
}

func (chromiumDriver) connect(ctx context.Context, client *http.Client, url string, onConsole func(string)) (*connection, error) {
	return dialConnection(ctx, client, url, func(event envelope) {
		var details struct {
			Entry            struct{ Text string }
			Args             []remoteObject
			ExceptionDetails struct{ Exception remoteObject }
		}
		_ = json.Unmarshal(event.Params, &details) // Other events leave it empty.
		switch {
		case event.Method == "Runtime.consoleAPICalled" && len(details.Args) > 0:
			onConsole(details.Args[0].String())
		case event.Method == "Inspector.targetCrashed":
			onConsole(CrashMessage)
		case event.Method == "Log.entryAdded":
			onConsole(details.Entry.Text)
		case event.Method == "Runtime.exceptionThrown":
			onConsole(details.ExceptionDetails.Exception.String())
		}
	})
}

type remoteObject struct {
	Value       any
	Description string
}

func (r remoteObject) String() string {
	if text, isString := r.Value.(string); isString {
		return text
	}
	return r.Description
}

func (chromiumDriver) openTab(ctx context.Context, c *connection) (tabDriver, error) {
	var target struct{ TargetID string }
	if err := c.call(ctx, "", "Target.createTarget", Parameters{"url": "about:blank"}, &target); err != nil {
		return nil, err
	}
	return attachTarget(ctx, c, target.TargetID)
}

type chromiumTab struct {
	connection          *connection
	targetID, sessionID string
	// frame is the out-of-process iframe, once attached.
	frame *chromiumTab
}

func attachTarget(ctx context.Context, c *connection, targetID string) (*chromiumTab, error) {
	var session struct{ SessionID string }
	if err := c.call(ctx, "", "Target.attachToTarget", Parameters{"targetId": targetID, "flatten": true}, &session); err != nil {
		return nil, err
	}
	tab := &chromiumTab{connection: c, targetID: targetID, sessionID: session.SessionID}
	return tab, errors.Join(tab.CallDevTools(ctx, "Runtime.enable", nil, nil), tab.CallDevTools(ctx, "Log.enable", nil, nil))
}

func (t *chromiumTab) CallDevTools(ctx context.Context, method string, parameters Parameters, result any) error {
	return t.connection.call(ctx, t.sessionID, method, parameters, result)
}

func (t *chromiumTab) Navigate(ctx context.Context, url string) error {
	return t.CallDevTools(ctx, "Page.navigate", Parameters{"url": url}, nil)
}

func (t *chromiumTab) Close(ctx context.Context) error {
	return t.connection.call(ctx, "", "Target.closeTarget", Parameters{"targetId": t.targetID}, nil)
}

func (t *chromiumTab) evaluateString(ctx context.Context, expression string, isInFrame bool) (string, error) {
	if isInFrame {
		frame, err := t.attachFrame(ctx)
		if err != nil {
			return "", err
		}
		return frame.evaluateString(ctx, expression, false)
	}
	var reply struct {
		Result           remoteObject
		ExceptionDetails *struct{}
	}
	if err := t.CallDevTools(ctx, "Runtime.evaluate", Parameters{"expression": expression, "awaitPromise": true}, &reply); err != nil {
		return "", err
	}
	if reply.ExceptionDetails != nil {
		return "", fmt.Errorf("exception: %s", reply.Result)
	}
	return reply.Result.String(), nil
}

func (t *chromiumTab) attachFrame(ctx context.Context) (*chromiumTab, error) {
	var targets struct {
		TargetInfos []struct{ TargetID, Type, ParentFrameID string }
	}
	if err := t.connection.call(ctx, "", "Target.getTargets", nil, &targets); err != nil {
		return nil, err
	}
	for _, target := range targets.TargetInfos {
		if target.Type != "iframe" || target.ParentFrameID != t.targetID {
			continue
		}
		var err error
		if t.frame == nil || t.frame.targetID != target.TargetID {
			t.frame, err = attachTarget(ctx, t.connection, target.TargetID)
		}
		return t.frame, err
	}
	return nil, errors.New("the page has no cross-site iframe")
}
