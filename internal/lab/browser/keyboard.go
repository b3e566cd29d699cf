//go:build linux

package browser

import (
	"context"
	"fmt"
)

// maxTabStopCount exceeds the controls of any page under test.
const maxTabStopCount = 60

// Key is a virtual key code.
type Key int

// The keys that operate a control.
const (
	KeyTab       Key = 9
	KeyEnter     Key = 13
	KeySpace     Key = 32
	KeyArrowUp   Key = 38
	KeyArrowDown Key = 40
)

// PressKey needs Chromium, as do the other methods of this file.
func (t *Tab) PressKey(ctx context.Context, key Key) error {
	name := map[Key]string{KeyTab: "Tab", KeyEnter: "Enter", KeySpace: " ", KeyArrowUp: "ArrowUp", KeyArrowDown: "ArrowDown"}[key]
	text := map[Key]string{KeyEnter: "\r", KeySpace: " "}[key]
	for _, eventType := range []string{"keyDown", "keyUp"} {
		event := Parameters{"type": eventType, "key": name, "windowsVirtualKeyCode": key, "text": text}
		if err := t.CallDevTools(ctx, "Input.dispatchKeyEvent", event, nil); err != nil {
			return err
		}
	}
	return nil
}

// OperateByKeyboard presses Tab until an element that matches selector has the focus and shows it, and then presses keys.
func (t *Tab) OperateByKeyboard(ctx context.Context, selector string, keys ...Key) error {
	condition := fmt.Sprintf(`document.activeElement.matches(%q + ":focus-visible") && getComputedStyle(document.activeElement).outlineStyle !== "none"`, selector)
	for pressCount := 0; ; pressCount++ {
		var hasFocus bool
		if err := t.Evaluate(ctx, condition, &hasFocus); err != nil {
			return err
		}
		if hasFocus {
			break
		}
		if pressCount == maxTabStopCount {
			return fmt.Errorf("%s has no visible focus after %d presses of Tab", selector, pressCount)
		}
		if err := t.PressKey(ctx, KeyTab); err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := t.PressKey(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// ReplaceText selects all of the focused field, and types text.
func (t *Tab) ReplaceText(ctx context.Context, text string) error {
	event := Parameters{"type": "keyDown", "key": "Backspace", "commands": []string{"selectAll", "deleteBackward"}}
	if err := t.CallDevTools(ctx, "Input.dispatchKeyEvent", event, nil); err != nil {
		return err
	}
	return t.CallDevTools(ctx, "Input.insertText", Parameters{"text": text}, nil)
}
