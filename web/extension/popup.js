// Shows the background document's status and edits the settings. It never starts a relay.

import { readSettings, restoreValues, updateSettings, watchSaveFailure, watchSettings } from "../site/storage.js";
import { View } from "../site/view.js";
import { loadExtensionLocale } from "./locale.js";

await restoreValues();
const view = new View(await loadExtensionLocale(readSettings().language), (changes) => {
  updateSettings(changes);
  if (changes.language) changeLanguage(changes.language);
  drawSettings();
});
const drawSettings = () => view.drawSettings(readSettings());

/** @param {string} language */
async function changeLanguage(language) {
  const locale = await loadExtensionLocale(language);
  if (readSettings().language !== language) return; // Another choice came meanwhile.
  view.setLocale(locale);
  drawSettings();
}

const channel = new BroadcastChannel("status");
channel.addEventListener("message", ({ data }) => data && view.drawStatus(data, false));
channel.postMessage(null);
watchSaveFailure(drawSettings);
watchSettings(drawSettings);
drawSettings();
