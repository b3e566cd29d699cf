// Joins the view to the runner.

import { controlRunner } from "./control.js";
import { ExclusiveRunner } from "./exclusive-runner.js";
import { loadLocale } from "./locale.js";
import { readSettings, restoreValues, updateSettings, watchSaveFailure } from "./storage.js";
import { View } from "./view.js";

await restoreValues();
const preferredTags = [new URLSearchParams(location.search).get("lang") ?? "", readSettings().language, ...navigator.languages];

const view = new View(await loadLocale(preferredTags), (changes) => {
  updateSettings(changes);
  if (changes.language) changeLanguage(changes.language);
  else applySettings();
});
const runner = new ExclusiveRunner((status, isOtherTab) => view.drawStatus(status, isOtherTab));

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

const applySettings = controlRunner(runner, (settings, idleStatus) => {
  view.drawSettings(settings);
  if (idleStatus) view.drawStatus(idleStatus, false);
});
watchSaveFailure(() => view.drawSettings(readSettings()));
