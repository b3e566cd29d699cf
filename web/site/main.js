// Decides from the settings and the browser's state whether the relay runs.

import { isSupported } from "./loader.js";
import { loadLocale } from "./locale.js";
import { createIdleStatus, Runner } from "./runner.js";
import { readSettings, restoreValues, updateSettings, watchSaveFailure, watchSettings } from "./storage.js";
import { View } from "./view.js";

await restoreValues();
const preferredTags = [new URLSearchParams(location.search).get("lang") ?? "", readSettings().language, ...navigator.languages];

const view = new View(await loadLocale(preferredTags), (changes) => {
  updateSettings(changes);
  if (changes.language) changeLanguage(changes.language);
  else applySettings();
});
const runner = new Runner((status, isOtherTab) => view.drawStatus(status, isOtherTab));

/** @param {string} language */
async function changeLanguage(language) {
  // The URL's language wins at the next load, and keeps the choice if the settings cannot be saved.
  const url = new URL(location.href);
  url.searchParams.set("lang", language);
  history.replaceState(null, "", url);
  const locale = await loadLocale([language]);
  if (readSettings().language !== language) return; // Another choice came meanwhile.
  view.setLocale(locale);
  view.drawSettings(readSettings());
}

/**
 * @param {import("./storage.js").Settings} settings
 * @returns {PageState | undefined}
 */
function findIdleReason(settings) {
  if (!isSupported) return "unsupported";
  if (!settings.isEnabled) return "off";
  const { connection } = navigator;
  if (settings.pauseOnMetered && (connection?.saveData || connection?.type === "cellular")) return "metered";
  return undefined;
}

function applySettings() {
  const settings = readSettings();
  view.drawSettings(settings);
  const idleReason = findIdleReason(settings);
  if (idleReason) {
    runner.stop();
    view.drawStatus(createIdleStatus(idleReason), false);
  } else {
    runner.start();
  }
}

// The change event also fires for each new speed estimate, which needs no retest.
let connectionType = navigator.connection?.type;
navigator.connection?.addEventListener("change", () => {
  applySettings();
  if (connectionType !== navigator.connection?.type) runner.handleNetworkChange();
  connectionType = navigator.connection?.type;
});
addEventListener("online", () => runner.handleNetworkChange());

// Without an explicit close, clients notice a closed or frozen tab only by its silence.
addEventListener("pagehide", () => runner.stop());
document.addEventListener("freeze", () => runner.stop());
addEventListener("pageshow", applySettings);
document.addEventListener("resume", applySettings);

watchSaveFailure(() => view.drawSettings(readSettings()));
watchSettings(applySettings);
applySettings();
