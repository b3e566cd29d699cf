//go:build linux

package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
)

// firefoxPreferences turn off the automation defaults, which would disable
// background throttling, and the first-run pages.
const firefoxPreferences = `user_pref("remote.prefs.recommended", false);
user_pref("browser.aboutwelcome.enabled", false);
user_pref("browser.preonboarding.enabled", false);
user_pref("browser.startup.homepage_override.mstone", "ignore");
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
`

// firefoxDriver speaks WebDriver BiDi.
type firefoxDriver struct{}

func (firefoxDriver) prepareCommand(profileDirectory string, extension *Extension) ([]string, error) {
	arguments := []string{"firefox-esr", "--headless", "--no-remote", "--remote-debugging-port", "0", "--profile", profileDirectory, "about:blank"}
	preferences := firefoxPreferences
	if extension != nil {
		// Without the flag, WebDriver may not open an extension's pages.
		arguments = append(arguments, "--remote-allow-system-access")
		preferences += fmt.Sprintf(firefoxExtensionPreferences, extension.AddonID, FirefoxExtensionUUID)
		if err := extension.copyArchive(filepath.Join(profileDirectory, "extensions")); err != nil {
			return nil, err
		}
	}
	return arguments, os.WriteFile(filepath.Join(profileDirectory, "user.js"), []byte(preferences), 0o600)
}

func (firefoxDriver) connect(ctx context.Context, client *http.Client, url string, onConsole func(string)) (*connection, error) {
	c, err := dialConnection(ctx, client, url+"/session", func(event envelope) {
		var entry struct{ Text string }
		if event.Method == "log.entryAdded" && json.Unmarshal(event.Params, &entry) == nil {
			onConsole(entry.Text)
		}
	})
	if err != nil {
		return nil, err
	}
	capabilities := Parameters{"alwaysMatch": Parameters{"acceptInsecureCerts": true}}
	if err := c.call(ctx, "", "session.new", Parameters{"capabilities": capabilities}, nil); err != nil {
		return c, err
	}
	return c, c.call(ctx, "", "session.subscribe", Parameters{"events": []string{"log.entryAdded"}}, nil)
}

func (firefoxDriver) openTab(ctx context.Context, c *connection) (tabDriver, error) {
	var created struct{ Context string }
	err := c.call(ctx, "", "browsingContext.create", Parameters{"type": "tab"}, &created)
	return firefoxTab{connection: c, contextID: created.Context}, err
}

type firefoxTab struct {
	connection *connection
	contextID  string
}

func (firefoxTab) CallDevTools(_ context.Context, method string, _ Parameters, _ any) error {
	return fmt.Errorf("%s in Firefox: %w", method, errors.ErrUnsupported)
}

func (t firefoxTab) Navigate(ctx context.Context, url string) error {
	return t.connection.call(ctx, "", "browsingContext.navigate", Parameters{"context": t.contextID, "url": url, "wait": "interactive"}, nil)
}

func (t firefoxTab) Close(ctx context.Context) error {
	return t.connection.call(ctx, "", "browsingContext.close", Parameters{"context": t.contextID}, nil)
}

func (t firefoxTab) evaluateString(ctx context.Context, expression string, isInFrame bool) (string, error) {
	contextID := t.contextID
	if isInFrame {
		var tree struct {
			Contexts []struct{ Children []struct{ Context string } }
		}
		if err := t.connection.call(ctx, "", "browsingContext.getTree", Parameters{"root": t.contextID}, &tree); err != nil {
			return "", err
		}
		if len(tree.Contexts) == 0 || len(tree.Contexts[0].Children) == 0 {
			return "", errors.New("the page has no iframe")
		}
		contextID = tree.Contexts[0].Children[0].Context
	}
	var reply struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	parameters := Parameters{"expression": expression, "awaitPromise": true, "target": Parameters{"context": contextID}}
	if err := t.connection.call(ctx, "", "script.evaluate", parameters, &reply); err != nil {
		return "", err
	}
	if reply.ExceptionDetails != nil {
		return "", fmt.Errorf("exception: %s", reply.ExceptionDetails.Text)
	}
	return reply.Result.Value, nil
}
