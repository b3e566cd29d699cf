import { loadLocale } from "../site/locale.js";
import en from "./locales/en.js";
import fa from "./locales/fa.js";
import ru from "./locales/ru.js";

/** @type {Record<string, typeof en>} */
const OVERRIDES = { en, fa, ru };

/**
 * Returns the page's locale, with the extension's own strings for those that mention pages and tabs.
 * @param {string} language the saved choice, or ""
 */
export async function loadExtensionLocale(language) {
  const locale = await loadLocale([language, ...navigator.languages]);
  const overrides = OVERRIDES[locale.language] ?? en;
  return { ...locale, strings: { ...locale.strings, ...overrides, states: { ...locale.strings.states, ...overrides.states } } };
}
