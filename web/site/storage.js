// What the page remembers, separately for each embedding site.

/** @typedef {Limits & {isEnabled: boolean, pauseOnMetered: boolean, language: string}} Settings */

/**
 * 10 Mbit/s leaves most home uplinks room for a video call, and 2 GB a day is
 * small beside a home data cap.
 * @type {Settings}
 */
const DEFAULT_SETTINGS = { isEnabled: false, capacity: 4, bitsPerSecond: 10e6, dailyBytes: 2e9, pauseOnMetered: true, language: "" };

/** Returns the top-level page's host, or "" if the embedding site conceals it. */
function findSite() {
  if (window.top === window) return location.hostname;
  const ancestors = Array.from(location.ancestorOrigins ?? []);
  const url = [ancestors.at(-1), document.referrer].find((candidate) => candidate?.startsWith("http"));
  return url ? new URL(url).hostname : "";
}

/** The scope of consent, and the relay's failure domain. */
export const site = findSite();

/**
 * Values of this tab that localStorage does not hold: the browser denied access,
 * or the site is unknown and consent must not spread to other unknown sites.
 * @type {Map<string, string>}
 */
const unsavedValues = new Map();

/** @param {string} name */
const getKey = (name) => `pathfrost ${site} ${name}`;

/** @param {string} name */
export function readText(name) {
  try {
    return unsavedValues.get(name) ?? localStorage.getItem(getKey(name)) ?? "";
  } catch {
    return "";
  }
}

/**
 * @param {string} name
 * @param {string} text
 */
export function writeText(name, text) {
  unsavedValues.set(name, text);
  if (!site) return;
  try {
    localStorage.setItem(getKey(name), text);
    unsavedValues.delete(name);
  } catch {
    // The value lasts until the tab closes.
  }
}

/**
 * Reads a JSON object. A missing field, or one of another type, gets its default.
 * @template {object} T
 * @param {string} name
 * @param {T} defaults
 * @returns {T}
 */
function readObject(name, defaults) {
  try {
    const saved = JSON.parse(readText(name));
    const entries = Object.entries(defaults).map(([key, value]) => [key, typeof saved[key] === typeof value ? saved[key] : value]);
    return Object.fromEntries(entries);
  } catch {
    return defaults;
  }
}

export const readSettings = () => readObject("settings", DEFAULT_SETTINGS);

/** @param {Partial<Settings>} changes */
export const updateSettings = (changes) => writeText("settings", JSON.stringify({ ...readSettings(), ...changes }));

/**
 * Calls listener when another tab changes or clears the settings.
 * @param {() => void} listener
 */
export function watchSettings(listener) {
  addEventListener("storage", ({ key }) => {
    if (key === null || key === getKey("settings")) listener();
  });
}

/** @returns {Usage} */
export const readUsage = () => readObject("usage", { day: 0, bytes: 0 });

/** @param {Usage} usage */
export const writeUsage = (usage) => writeText("usage", JSON.stringify(usage));
