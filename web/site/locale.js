import english from "./locales/en.js";
import { importModule } from "./modules.js";

/**
 * Each entry has a file in locales/.
 * @type {Record<string, {name: string, direction: "ltr" | "rtl"}>}
 */
export const LANGUAGES = {
  en: { name: "English", direction: "ltr" },
  fa: { name: "فارسی", direction: "rtl" },
  ru: { name: "Русский", direction: "ltr" },
};

/** @typedef {Awaited<ReturnType<typeof loadLocale>>} Locale */

/**
 * Loads the strings and number formats of the first supported language tag, or English
 * if its file fails to load.
 * @param {string[]} preferredTags
 */
export async function loadLocale(preferredTags) {
  const preferred = preferredTags.map((tag) => tag.toLowerCase().split("-")[0] ?? "").find((code) => Object.hasOwn(LANGUAGES, code)) ?? "en";
  /** @type {typeof english} */
  const strings = preferred === "en" ? english : await importModule(`./locales/${preferred}.js`).then((module) => module.default, () => english);
  const language = strings === english ? "en" : preferred;

  /** @param {string} unit */
  const createFormat = (unit) => new Intl.NumberFormat(language, { style: "unit", unit, maximumFractionDigits: 1 });
  const megabytes = createFormat("megabyte");
  const gigabytes = createFormat("gigabyte");
  const megabits = createFormat("megabit-per-second");
  return {
    language,
    direction: LANGUAGES[language]?.direction ?? "ltr",
    strings,
    formatCount: new Intl.NumberFormat(language).format,
    /** @param {number} hour */
    formatHour: (hour) => [hour, 0].map(new Intl.NumberFormat(language, { minimumIntegerDigits: 2 }).format).join(":"),
    /** @param {number} bytes */
    formatBytes: (bytes) => (bytes >= 1e9 ? gigabytes.format(bytes / 1e9) : megabytes.format(bytes / 1e6)),
    /** @param {number} bitsPerSecond */
    formatRate: (bitsPerSecond) => megabits.format(bitsPerSecond / 1e6),
  };
}
