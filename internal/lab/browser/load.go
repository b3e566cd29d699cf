//go:build linux

package browser

import (
	"context"
	"fmt"
)

// LoadPage opens url in Chromium with an empty cache and no open connections,
// waits until the page defines the promise named by expression, and decodes its
// value into result. proxyURL may be empty.
func (b *Browser) LoadPage(ctx context.Context, url, proxyURL, expression string, result any) error {
	parameters := Parameters{}
	if proxyURL != "" {
		parameters["proxyServer"] = proxyURL
	}
	var created struct{ BrowserContextID, TargetID string }
	if err := b.connection.call(ctx, "", "Target.createBrowserContext", parameters, &created); err != nil {
		return err
	}
	defer func() {
		_ = b.connection.call(ctx, "", "Target.disposeBrowserContext", Parameters{"browserContextId": created.BrowserContextID}, nil)
	}()
	if err := b.connection.call(ctx, "", "Target.createTarget", Parameters{"url": "about:blank", "browserContextId": created.BrowserContextID}, &created); err != nil {
		return err
	}
	opened, err := attachTarget(ctx, b.connection, created.TargetID)
	if err != nil {
		return err
	}
	var navigation struct{ ErrorText string }
	if err := opened.CallDevTools(ctx, "Page.navigate", Parameters{"url": url}, &navigation); err != nil {
		return err
	} else if navigation.ErrorText != "" {
		return fmt.Errorf("open %s: %s", url, navigation.ErrorText)
	}
	tab := &Tab{tabDriver: opened}
	if err := tab.WaitUntil(ctx, expression); err != nil {
		return err
	}
	return tab.Evaluate(ctx, expression, result)
}
