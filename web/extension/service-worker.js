// Chromium only. Creates the offscreen document, which outlives this worker, and draws the icon and sets the marker for it.

import { drawIcon, openPopupAfterInstall } from "./action.js";
import { setMarker } from "./marker.js";

async function createMissingDocument() {
  const contexts = await chrome.runtime.getContexts({ contextTypes: ["OFFSCREEN_DOCUMENT"] });
  if (contexts.length > 0) return;
  await chrome.offscreen.createDocument({ url: "/extension/background.html", reasons: ["WEB_RTC"], justification: "Relays traffic over WebRTC data channels." });
}

// The browser starts this worker only for events that have a listener.
chrome.runtime.onStartup.addListener(() => {});
// An update otherwise waits until the extension is idle, which the offscreen document prevents.
chrome.runtime.onUpdateAvailable.addListener(() => chrome.runtime.reload());
chrome.runtime.onMessage.addListener((message, _, reply) => {
  if ("isMarkerEnabled" in message) return Boolean(setMarker(message.isMarkerEnabled).then(reply)); // true keeps reply valid.
  drawIcon(chrome.action, message);
  return false;
});
openPopupAfterInstall();
createMissingDocument();
