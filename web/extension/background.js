// Chromium's offscreen document and Firefox's background page. A profile has one, and only it starts a relay.

import { controlRunner } from "../site/control.js";
import { createIdleStatus } from "../site/runner.js";
import { readSettings, restoreValues } from "../site/storage.js";
import { classifyState } from "../site/view.js";
import { drawIcon, openPopupAfterInstall } from "./action.js";
import { FrameRunner } from "./frame-runner.js";
import { loadExtensionLocale } from "./locale.js";

// An offscreen document has only the messaging API, so Chromium's service worker acts for it.
const { browserAction } = chrome;
if (browserAction) openPopupAfterInstall();

await restoreValues();
/** A message is a Status, or null to request one. */
const channel = new BroadcastChannel("status");
let currentStatus = createIdleStatus("off");
let drawnIcon = "";

async function updateIcon() {
  const { strings, formatCount } = await loadExtensionLocale(readSettings().language);
  const { state, severity } = classifyState(currentStatus.state);
  const icon = { severity, count: formatCount(currentStatus.clientCount), title: `Pathfrost: ${strings.states[state].title}` };
  if (JSON.stringify(icon) === drawnIcon) return; // Each message would wake the service worker.
  drawnIcon = JSON.stringify(icon);
  if (browserAction) drawIcon(browserAction, icon);
  else chrome.runtime.sendMessage(icon).catch(() => (drawnIcon = ""));
}

/** @param {Status} status */
function publishStatus(status) {
  currentStatus = status;
  channel.postMessage(status);
  updateIcon();
}

channel.onmessage = () => channel.postMessage(currentStatus);
addEventListener("online", updateIcon);
addEventListener("offline", updateIcon);
controlRunner(new FrameRunner(publishStatus), (_, idleStatus) => publishStatus(idleStatus ?? currentStatus));
