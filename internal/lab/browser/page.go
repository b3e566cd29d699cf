//go:build linux

package browser

import (
	"context"
	"fmt"

	"pathfrost.org/pathfrost/internal/relay"
)

// WaitForState waits until the volunteer page shows one of states.
func (t *Tab) WaitForState(ctx context.Context, states ...relay.State) error {
	var list string
	for _, state := range states {
		list += fmt.Sprintf("%q,", state)
	}
	return t.WaitUntil(ctx, "["+list+"].includes(document.body.dataset.state)")
}

// ClickSwitch turns the volunteer page on or off.
func (t *Tab) ClickSwitch(ctx context.Context) error {
	return t.Evaluate(ctx, `document.querySelector("[role=switch]").click()`, nil)
}

// OptIn waits for a volunteer page that is off, saves limits and turns it on.
func (t *Tab) OptIn(ctx context.Context, limits relay.Limits) error {
	if err := t.WaitForState(ctx, "off"); err != nil {
		return err
	}
	if err := t.Evaluate(ctx, fmt.Sprintf(
		`localStorage.setItem("pathfrost " + location.host + " settings", JSON.stringify({capacity: %d, bitsPerSecond: %d, dailyBytes: %d}))`,
		limits.Capacity, limits.BitsPerSecond, limits.DailyBytes), nil); err != nil {
		return err
	}
	return t.ClickSwitch(ctx)
}

// SetFrozen freezes or resumes a Chromium tab, as its memory saver does.
func (t *Tab) SetFrozen(ctx context.Context, isFrozen bool) error {
	state := "active"
	if isFrozen {
		state = "frozen"
	}
	return t.CallDevTools(ctx, "Page.setWebLifecycleState", Parameters{"state": state}, nil)
}
