// The extension's icon in the toolbar.

/**
 * @param {ToolbarAction} action
 * @param {IconState} icon
 */
export function drawIcon(action, { severity, count, title }) {
  /** @type {Record<string, {text: string, color: string}>} */
  const badges = { ready: { text: "✓", color: "#0b7285" }, active: { text: count, color: "#11794a" }, warning: { text: "!", color: "#975a00" } };
  const badge = badges[severity];
  action.setTitle({ title });
  action.setBadgeText({ text: badge?.text ?? "" });
  if (badge) action.setBadgeBackgroundColor({ color: badge.color });
}

/** Browsers hide a new extension's icon in a menu, so the request for consent opens once in a tab. */
export function openPopupAfterInstall() {
  chrome.runtime.onInstalled.addListener(({ reason }) => {
    if (reason === "install") chrome.runtime.openOptionsPage();
  });
}
