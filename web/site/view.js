// Draws the page. embed.html has a subset of index.html's elements.

import { computePaths, RateHistory } from "./chart.js";
import { LANGUAGES } from "./locale.js";

/** @typedef {import("./locale.js").Locale} Locale */
/** @typedef {import("./storage.js").Settings} Settings */

const CHART_INTERVAL_MS = 1000;

/** @type {Record<keyof Limits, number[]>} */
const LIMIT_CHOICES = {
  capacity: [1, 2, 3, 4],
  bitsPerSecond: [1e6, 2e6, 5e6, 10e6, 25e6, 0],
  dailyBytes: [100e6, 500e6, 2e9, 10e9, 0],
};

/** @type {Partial<Record<PageState, string>>} the colour of a state; any other is a warning */
const SEVERITIES = { off: "idle", stopped: "idle", draining: "idle", starting: "ready", waiting: "ready", relaying: "active" };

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

export class View {
  #switch = /** @type {HTMLButtonElement} */ (findElement("switch"));
  #meteredCheckbox = /** @type {HTMLInputElement} */ (findElement("pause-on-metered"));
  #history = new RateHistory();
  #chartTimer = 0;
  #locale;

  /**
   * @param {Locale} locale
   * @param {(changes: Partial<Settings>) => void} onInput
   */
  constructor(locale, onInput) {
    this.#locale = locale;
    this.#drawStrings();
    this.#switch.onclick = () => onInput({ isEnabled: this.#switch.getAttribute("aria-checked") !== "true" });
    this.#meteredCheckbox.onchange = () => onInput({ pauseOnMetered: this.#meteredCheckbox.checked });

    const formats = { capacity: locale.formatCount, bitsPerSecond: locale.formatRate, dailyBytes: locale.formatBytes };
    for (const [name, choices] of Object.entries(LIMIT_CHOICES)) {
      const format = formats[/** @type {keyof Limits} */ (name)];
      const select = findSelect(name);
      select?.append(...choices.map((value) => new Option(value ? format(value) : locale.strings.noLimit, String(value))));
      select?.addEventListener("change", () => onInput({ [name]: Number(select.value) }));
    }
    const languageSelect = findSelect("language");
    languageSelect?.append(...Object.entries(LANGUAGES).map(([code, { name }]) => new Option(name, code, false, code === locale.language)));
    languageSelect?.addEventListener("change", () => onInput({ language: languageSelect.value }));
  }

  /** @param {Settings} settings */
  drawSettings(settings) {
    this.#switch.setAttribute("aria-checked", String(settings.isEnabled));
    this.#meteredCheckbox.checked = settings.pauseOnMetered;
    for (const [name, value] of Object.entries(settings)) {
      const select = name in LIMIT_CHOICES && findSelect(name);
      if (select) select.value = String(value);
    }
  }

  /**
   * @param {Status} status
   * @param {boolean} isOtherTab
   */
  drawStatus(status, isOtherTab) {
    const { strings, formatCount, formatBytes } = this.#locale;
    document.body.dataset.state = status.state;
    document.body.dataset.severity = SEVERITIES[status.state] ?? "warning";
    document.body.dataset.natClass = status.natClass;
    this.#switch.disabled = status.state === "unsupported";
    setText("state-title", strings.states[status.state].title);
    setText("state-detail", strings.states[status.state].detail);
    setVisible("other-tab", isOtherTab);
    setVisible("activity", ["waiting", "relaying", "daily_limit"].includes(status.state));
    setText("client-count", formatCount(status.clientCount));
    setText("served-count", formatCount(status.servedCount));
    setText("bytes-today", formatBytes(status.usage.bytes));
    setText("router", /** @type {Record<string, string>} */ (strings.routers)[status.natClass] ?? strings.routers.unknown);
    this.#drawChart(status);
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
    setText("embed-code", `<iframe src="${new URL("embed.html", location.href)}" title="Pathfrost" width="340" height="290" frameborder="0"></iframe>`);
  }
}
