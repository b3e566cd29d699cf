// The rule that tells the operator's pages that the extension is on. site/exclusive-runner.js reads it.

const RULESET_ID = "marker";

/**
 * Resolves to whether the rule has changed. The browser keeps it across restarts, and drops it with the extension.
 * @param {boolean} isEnabled
 * @returns {Promise<boolean>}
 */
export async function setMarker(isEnabled) {
  const rules = chrome.declarativeNetRequest;
  // An offscreen document has only the messaging API.
  if (!rules) return chrome.runtime.sendMessage({ isMarkerEnabled: isEnabled });
  const rulesetIds = await new Promise((resolve) => rules.getEnabledRulesets(resolve));
  if (rulesetIds.includes(RULESET_ID) === isEnabled) return false;
  await new Promise((resolve) => rules.updateEnabledRulesets({ [isEnabled ? "enableRulesetIds" : "disableRulesetIds"]: [RULESET_ID] }, resolve));
  return true;
}
