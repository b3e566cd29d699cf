// What the page remembers, separately for each embedding origin.

import { readCopy, writeCopy } from "./database.js";

/** @typedef {Limits & {isEnabled: boolean, pauseOnMetered: boolean, language: string}} Settings */

/**
 * 10 Mbit/s leaves most home uplinks room for a video call, and 2 GB a day is
 * small beside a home data cap.
 * @type {Settings}
 */
const DEFAULT_SETTINGS = { isEnabled: false, capacity: 4, bitsPerSecond: 10e6, dailyBytes: 2e9, startHour: 0, endHour: 24, pauseOnMetered: true, language: "" };

/** The core's ranges. A saved value outside them gets its default. */
const MAX_CAPACITY = 4;
const MIN_BITS_PER_SECOND = 200e3;

/** Returns the top-level page's address, unless the embedding site conceals it. */
function findTopUrl() {
  if (window.top === window) return location;
  const ancestors = Array.from(location.ancestorOrigins ?? []);
  const url = [ancestors.at(-1), document.referrer].find((candidate) => candidate?.startsWith("http"));
  return url ? new URL(url) : undefined;
}

/** The relay's failure domain. */
export const site = findTopUrl()?.hostname ?? "";

/** The scope of consent. It is an origin, since a relay runs only under HTTPS, or "" if that is unknown. */
export const scope = findTopUrl()?.host ?? "";

/**
 * Values of this tab that localStorage does not hold: the browser denied access,
 * or the scope is unknown and consent must not spread to other unknown sites.
 * @type {Map<string, string>}
 */
const unsavedValues = new Map();

/** @param {string} name */
const getKey = (name) => `pathfrost ${scope} ${name}`;

/** Reports whether the settings outlast this tab. */
export function canRemember() {
  try {
    return Boolean(scope && localStorage) && !unsavedValues.has("settings");
  } catch {
    return false;
  }
}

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
  if (!unsavedValues.has(name) && text === readText(name)) return;
  const copy = { text, revision: Math.max(Date.now(), readRevision(name) + 1) };
  storeLocally(name, copy);
  if (scope) saveCopy(name, copy);
}

const SAVE_RETRY_MILLISECONDS = 5000;

/**
 * The timers of the values whose last commit failed. On a full disk localStorage reports no error.
 * @type {Map<string, ReturnType<typeof setTimeout>>}
 */
const retryTimers = new Map();

let failureListener = () => {};

/**
 * Calls listener when hasSaveFailed changes.
 * @param {() => void} listener
 */
export function watchSaveFailure(listener) {
  failureListener = listener;
}

/** Reports whether the settings may be missing from the disk. */
export const hasSaveFailed = () => retryTimers.has("settings");

/**
 * @param {string} name
 * @param {import("./database.js").Copy} copy
 */
async function saveCopy(name, copy) {
  const isSaved = (await writeCopy(getKey(name), copy)) !== undefined;
  const hadFailed = hasSaveFailed();
  clearTimeout(retryTimers.get(name));
  retryTimers.delete(name);
  if (!isSaved) {
    // Another tab may have changed the value by then.
    const retrySave = () => saveCopy(name, { text: readText(name), revision: Math.max(copy.revision, readRevision(name)) });
    retryTimers.set(name, setTimeout(retrySave, SAVE_RETRY_MILLISECONDS));
  }
  if (hasSaveFailed() !== hadFailed) failureListener();
}

/** @param {string} name */
const readRevision = (name) => Number(readText(`${name} revision`)) || 0;

/**
 * @param {string} name
 * @param {import("./database.js").Copy} copy
 */
function storeLocally(name, { text, revision }) {
  unsavedValues.set(name, text);
  if (!scope) return;
  try {
    localStorage.setItem(getKey(name), text);
    unsavedValues.delete(name);
    localStorage.setItem(getKey(`${name} revision`), String(revision));
  } catch {
    // The value lasts until the tab closes.
  }
}

/** Restores the writes that localStorage has lost in a crash. It must resolve before the first read. */
export async function restoreValues() {
  for (const name of scope ? ["settings", "usage", "directory"] : []) {
    const copy = await readCopy(getKey(name));
    if (copy && copy.revision > readRevision(name)) storeLocally(name, copy);
  }
}

/**
 * @param {string} key
 * @param {unknown} value
 */
function isInRange(key, value) {
  if (typeof value !== "number") return true;
  if (!Number.isSafeInteger(value)) return false;
  if (key.endsWith("Hour")) return value >= 0 && value <= 24;
  if (key === "capacity") return value >= 1 && value <= MAX_CAPACITY;
  return value === 0 || value >= (key === "bitsPerSecond" ? MIN_BITS_PER_SECOND : 0);
}

/**
 * Reads a JSON object. A missing or invalid field gets its default.
 * @template {object} T
 * @param {string} name
 * @param {T} defaults
 * @returns {T}
 */
function readObject(name, defaults) {
  try {
    const saved = JSON.parse(readText(name));
    const entries = Object.entries(defaults).map(([key, value]) => [key, typeof saved[key] === typeof value && isInRange(key, saved[key]) ? saved[key] : value]);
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

/** @returns {Pick<Status, "usage" | "servedCount">} */
export function readTotals() {
  const { servedCount, ...usage } = readObject("usage", { day: 0, returnDay: 0, bytes: 0, guesses: "", servedCount: 0 });
  return { usage, servedCount };
}

/** @param {Status} status */
export const writeTotals = ({ usage, servedCount }) => writeText("usage", JSON.stringify({ ...usage, servedCount }));
