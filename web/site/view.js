// Draws the page. embed.html has a subset of index.html's elements.

import { computePaths, RateHistory } from "./chart.js";
import { LANGUAGES } from "./locale.js";
import { canRemember, hasSaveFailed } from "./storage.js";

/** @typedef {import("./locale.js").Locale} Locale */
/** @typedef {import("./storage.js").Settings} Settings */

const CHART_INTERVAL_MS = 1000;
/** How soon a new day shows. One timer until midnight would miss the time that the host sleeps. */
const DAY_CHECK_INTERVAL_MS = 10_000;
const COPIED_DURATION_MS = 3000;

/** Phones and tablets suspend a tab in the background. */
const isHandheld = () => matchMedia("(hover: none) and (pointer: coarse)").matches;

/** Returns the local date in the form of Usage.day. */
function getToday() {
  const now = new Date();
  return now.getFullYear() * 10000 + (now.getMonth() + 1) * 100 + now.getDate();
}

/** @type {Record<keyof Limits, number[]>} */
const LIMIT_CHOICES = {
  capacity: [1, 2, 3, 4],
  bitsPerSecond: [1e6, 2e6, 5e6, 10e6, 25e6, 0],
  dailyBytes: [100e6, 500e6, 2e9, 10e9, 0],
  startHour: Array.from({ length: 24 }, (_, index) => index),
  endHour: Array.from({ length: 24 }, (_, index) => index + 1),
};

/** @type {Partial<Record<PageState, string>>} the colour of a state; any other is a warning */
const SEVERITIES = { off: "idle", extension: "idle", outside_hours: "idle", stopped: "idle", draining: "idle", starting: "ready", waiting: "ready", relaying: "active" };

/** @type {PageState[]} the states that being offline explains or makes untrue */
const NETWORK_STATES = ["starting", "waiting", "relaying", "broker_unreachable", "bridge_unreachable", "udp_blocked", "failed"];

/** @param {PageState} reported */
export function classifyState(reported) {
  const state = !navigator.onLine && NETWORK_STATES.includes(reported) ? "offline" : reported;
  return { state, severity: SEVERITIES[state] ?? "warning" };
}

/** @param {string} id */
const findElement = (id) => document.getElementById(id);

/** @param {string} id */
const findSelect = (id) => /** @type {HTMLSelectElement | null} */ (findElement(id));

/**
 * Leaves equal text alone, so that a screen reader does not repeat it.
 * @param {string} id
 * @param {string} text
 */
function setText(id, text) {
  const element = findElement(id);
  if (element && element.textContent !== text) element.textContent = text;
}

/**
 * @param {string} id
 * @param {boolean} isVisible
 */
const setVisible = (id, isVisible) => findElement(id)?.toggleAttribute("hidden", !isVisible);

/**
 * A sandbox without allow-popups denies a new tab. The full page then replaces the widget, and continues its relay.
 * @param {MouseEvent} event
 */
function openExplanation(event) {
  event.preventDefault();
  const { href } = /** @type {HTMLAnchorElement} */ (event.currentTarget);
  const tab = open(href);
  if (tab) tab.opener = null;
  else location.assign(href);
}

export class View {
  #switch = /** @type {HTMLButtonElement} */ (findElement("switch"));
  #meteredCheckbox = /** @type {HTMLInputElement} */ (findElement("pause-on-metered"));
  #history = new RateHistory();
  #chartTimer = 0;
  #locale;
  /** @type {{status: Status, isOtherTab: boolean, day: number} | undefined} */
  #drawn;

  /**
   * @param {Locale} locale
   * @param {(changes: Partial<Settings>) => void} onInput
   */
  constructor(locale, onInput) {
    this.#locale = locale;
    this.#switch.onclick = () => onInput({ isEnabled: this.#switch.getAttribute("aria-checked") !== "true" });
    this.#meteredCheckbox.onchange = () => onInput({ pauseOnMetered: this.#meteredCheckbox.checked });
    for (const name of Object.keys(LIMIT_CHOICES)) {
      const select = findSelect(name);
      select?.addEventListener("change", () => onInput({ [name]: Number(select.value) }));
    }
    const languageSelect = findSelect("language");
    languageSelect?.append(...Object.entries(LANGUAGES).map(([code, { name }]) => new Option(name, code)));
    languageSelect?.addEventListener("change", () => onInput({ language: languageSelect.value }));
    findElement("learn-more")?.addEventListener("click", openExplanation);
    findElement("copy")?.addEventListener("click", () => this.#copyEmbedCode());
    addEventListener("online", () => this.#redrawStatus());
    addEventListener("offline", () => this.#redrawStatus());
    setInterval(() => this.#drawn?.day === getToday() || this.#redrawStatus(), DAY_CHECK_INTERVAL_MS);
    this.#drawStrings();
  }

  /** @param {Locale} locale */
  setLocale(locale) {
    this.#locale = locale;
    this.#drawStrings();
    this.#redrawStatus();
  }

  /** @param {Settings} settings */
  drawSettings(settings) {
    const { strings, formatCount, formatRate, formatBytes, formatHour } = this.#locale;
    this.#switch.setAttribute("aria-checked", String(settings.isEnabled));
    this.#meteredCheckbox.checked = settings.pauseOnMetered;
    const isEmbed = document.body.classList.contains("embed");
    const savedText = isEmbed ? strings.rememberedForSite : strings.remembered;
    setText("memory", canRemember() ? (hasSaveFailed() ? strings.notSaved : savedText) : strings.notRemembered);
    document.body.classList.toggle("forgetful", !canRemember() || hasSaveFailed());
    const formats = { capacity: formatCount, bitsPerSecond: formatRate, dailyBytes: formatBytes, startHour: formatHour, endHour: formatHour };
    for (const name of /** @type {(keyof Limits)[]} */ (Object.keys(formats))) {
      const select = findSelect(name);
      if (!select) continue;
      // Options are changed in place, so that an open list stays open.
      const values = [...new Set([...LIMIT_CHOICES[name], settings[name]])];
      select.length = values.length;
      values.forEach((value, index) => Object.assign(select[index] ?? {}, { value, text: value || name.endsWith("Hour") ? formats[name](value) : strings.noLimit }));
      select.value = String(settings[name]);
    }
  }

  /**
   * @param {Status} status
   * @param {boolean} isOtherTab
   */
  drawStatus(status, isOtherTab) {
    const { strings, formatCount, formatBytes } = this.#locale;
    this.#drawn = { status, isOtherTab, day: getToday() };
    const { state, severity } = classifyState(status.state);
    const bytesToday = status.usage.day === getToday() ? status.usage.bytes : 0;
    const isRunning = ["waiting", "relaying", "daily_limit", "outside_hours"].includes(state);
    document.body.dataset.state = state;
    document.body.dataset.severity = severity;
    document.body.dataset.natClass = status.natClass;
    this.#switch.disabled = state === "unsupported";
    const advice = state === "waiting" || state === "relaying" ? ` ${isHandheld() ? strings.keepInFront : strings.keepOpen}` : "";
    setText("state-title", strings.states[state].title);
    setText("state-detail", strings.states[state].detail + advice);
    setVisible("other-tab", isOtherTab);
    setVisible("totals", isRunning || status.servedCount > 0 || bytesToday > 0);
    setVisible("activity", isRunning);
    setText("client-count", formatCount(state === "offline" ? 0 : status.clientCount));
    setText("served-count", formatCount(status.servedCount));
    setText("bytes-today", formatBytes(bytesToday));
    setText("router", /** @type {Record<string, string>} */ (strings.routers)[status.natClass] ?? strings.routers.unknown);
    this.#drawChart(status);
  }

  #redrawStatus() {
    if (this.#drawn) this.drawStatus(this.#drawn.status, this.#drawn.isOtherTab);
  }

  /** If the browser denies the clipboard, the selection lets the visitor copy by hand. */
  async #copyEmbedCode() {
    const code = /** @type {HTMLElement} */ (findElement("embed-code"));
    getSelection()?.selectAllChildren(code);
    try {
      await navigator.clipboard.writeText(code.textContent ?? "");
      setText("copy-result", this.#locale.strings.copied);
      setTimeout(() => setText("copy-result", ""), COPIED_DURATION_MS);
    } catch {
      setText("copy-result", this.#locale.strings.copyFailed);
    }
  }

  /** @param {Status} status */
  #drawChart(status) {
    this.#history.addSample(status.relayedBytes);
    const rates = this.#history.getRates();
    const { line, area } = computePaths(rates);
    findElement("chart-line")?.setAttribute("d", line);
    findElement("chart-area")?.setAttribute("d", area);
    setText("rate", this.#locale.formatRate(rates.at(-1) ?? 0));
    // Without clients no status arrives, so a timer scrolls the chart until it is flat.
    clearTimeout(this.#chartTimer);
    if (status.clientCount === 0 && rates.some((rate) => rate > 0)) {
      this.#chartTimer = setTimeout(() => this.#drawChart(status), CHART_INTERVAL_MS);
    }
  }

  #drawStrings() {
    const { language, direction } = this.#locale;
    const strings = /** @type {Record<string, unknown>} */ (this.#locale.strings);
    document.documentElement.lang = language;
    document.documentElement.dir = direction;
    document.title = `Pathfrost: ${strings.title}`;
    for (const element of document.querySelectorAll("[data-text]")) {
      element.textContent = String(strings[element.getAttribute("data-text") ?? ""]);
    }
    for (const element of document.querySelectorAll("[data-label]")) {
      element.setAttribute("aria-label", String(strings[element.getAttribute("data-label") ?? ""]));
    }
    setVisible("metered-unknown", navigator.connection?.type === undefined);
    const languageSelect = findSelect("language");
    if (languageSelect) languageSelect.value = language;
    findElement("learn-more")?.setAttribute("href", `./?lang=${language}`);
    // If the site's policy blocks the style attribute, the frame still fits its container.
    const url = new URL(`embed.html?lang=${language}`, location.href);
    setText("embed-code", `<iframe src="${url}" title="Pathfrost" width="100%" height="290" frameborder="0" style="max-width: 340px"></iframe>`);
  }
}
