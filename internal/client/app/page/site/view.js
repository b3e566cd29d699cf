// Draws the whole page from one Model.

import en from "./locales/en.js";
import fa from "./locales/fa.js";
import ru from "./locales/ru.js";

/** @import {Diagnosis, ProgramStatus, Result, Strings} from "./api.js" */

/**
 * @typedef {object} Model
 * @property {ProgramStatus} [status]
 * @property {string} [language] chosen in this tab, or else saved by the program
 * @property {{time: number, byteCount: number}[]} samples oldest first; time is in seconds
 * @property {Diagnosis} [diagnosis]
 * @property {Record<string, Result>} results the last outcome of each control, by its ID
 */

/** @type {Record<string, Strings>} */
const LOCALES = { en, fa, ru };
export const CHART_SECONDS = 60;
/** Keeps keepalives from filling the chart. */
const MIN_CHART_BYTES_PER_SECOND = 20_000;

/** @param {string} id */
export const getElement = id => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const getField = id => /** @type {HTMLTextAreaElement} */ (getElement(id));

/** Returns the strings of the language that was last drawn. */
export const getStrings = () => LOCALES[document.documentElement.lang] ?? en;

/**
 * Returns the state that the page shows.
 * @param {ProgramStatus} status
 */
export function getPageState({ state, problem }) {
  if (state === "closed") return "stopped";
  return problem && state !== "connected" ? "failing" : state;
}

/**
 * Leaves equal text alone, so that a screen reader announces only changes.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** @param {number} value */
function formatNumber(value, maximumFractionDigits = 0) {
  return new Intl.NumberFormat(document.documentElement.lang, { maximumFractionDigits }).format(value);
}

function formatBytes(byteCount = 0) {
  const exponent = Math.min(Math.max(Math.floor(Math.log10(byteCount) / 3), 1), 3);
  return `${formatNumber(byteCount / 1000 ** exponent, exponent > 1 ? 1 : 0)} ${getStrings().units[exponent - 1]}`;
}

/** @param {string | undefined} chosenLanguage */
function drawStrings(chosenLanguage) {
  const language = [chosenLanguage, ...navigator.languages.map(tag => tag.split("-")[0])].find(tag => tag && Object.hasOwn(LOCALES, tag)) ?? "en";
  if (document.documentElement.lang === language && document.dir) return;
  document.documentElement.lang = getField("language").value = language;
  document.dir = getStrings().direction;
  const strings = /** @type {Record<string, unknown>} */ (getStrings());
  for (const element of document.querySelectorAll("[data-text]")) element.textContent = String(strings[element.getAttribute("data-text") ?? ""]);
  for (const element of document.querySelectorAll("[data-label]")) element.ariaLabel = String(strings[element.getAttribute("data-label") ?? ""]);
}

/** @param {Model["samples"]} samples */
function drawChart(samples) {
  const endTime = samples.at(-1)?.time ?? 0;
  const rates = samples.flatMap(({ time, byteCount }, index) => {
    const previous = samples[index - 1];
    return previous ? { age: endTime - time, rate: Math.max(byteCount - previous.byteCount, 0) / (time - previous.time) } : [];
  });
  const maxRate = Math.max(MIN_CHART_BYTES_PER_SECOND, ...rates.map(point => point.rate));
  const points = rates.map(point => `${CHART_SECONDS - point.age},${100 - 92 * point.rate / maxRate}`);
  getElement("chart").setAttribute("points", `${CHART_SECONDS - (rates[0]?.age ?? 0)},101 ${points.join(" ")} ${CHART_SECONDS},101`);
  setText("rate", getStrings().rate.replace("{}", formatBytes(rates.at(-1)?.rate)));
}

/**
 * @param {string} id
 * @param {Result} result
 */
function drawResult(id, { error, notice, number, detail, time }) {
  const code = error ?? notice;
  const timeText = time && new Intl.DateTimeFormat(document.documentElement.lang, { dateStyle: "medium", timeStyle: "short" }).format(time);
  // U+2068 and U+2069 isolate English details in right-to-left text.
  setText(`${id}-result`, (code ? getStrings().results[code].replace("{}", formatNumber(number ?? 0)) : "") + (detail ? ` \u2068(${detail})\u2069` : "") +
    (timeText ? ` ${getStrings().checkTime.replace("{}", timeText)}` : ""));
  getElement(`${id}-result`).dataset.isGood = String(!error);
}

/**
 * A check makes a new connection, so it can fail beside a working one and the reverse.
 * @param {Diagnosis} diagnosis
 * @param {ReturnType<typeof getPageState>} state
 * @returns {Result}
 */
function summarizeDiagnosis({ problem }, state) {
  if (problem) return { error: state === "connected" ? "diagnosisFailedWhileConnected" : "diagnosisFailed" };
  return { notice: state === "failing" ? "diagnosisPassedWhileFailing" : "diagnosisPassed" };
}

/** @param {Model} model */
export function drawPage({ status, language, samples, diagnosis, results }) {
  if (!status) return;
  drawStrings(language);
  const strings = getStrings();
  const state = getPageState(status);
  const { title, detail } = strings.states[state];
  const waitMinutes = Math.ceil((status.expectedWaitSeconds ?? 0) / 60);
  const wait = waitMinutes ? ` ${strings.expectedWait.replace("{}", formatNumber(waitMinutes))}` : "";
  const problem = status.problem && (state === "connected" ? strings.slow : strings.problems[status.problem] + wait);
  document.body.dataset.state = state;
  document.title = `Pathfrost: ${title}`;
  setText("state", title);
  const explanation = problem || (status.isOnStandby && state === "connected" ? strings.onStandby : detail);
  const notes = [status.isOverTCP && strings.overTCP, status.dnsSignaling && strings.dnsSignaling[status.dnsSignaling]];
  setText("explanation", [explanation, ...notes].filter(Boolean).join(" "));
  setText("link-label", state === "noLink" ? strings.firstLink : strings.newLink);
  setText("link-name", status.linkName ?? "");
  setText("received", formatBytes(status.bytesReceived));
  setText("sent", formatBytes(status.bytesSent));
  setText("relays", formatNumber(status.relayCount ?? 0));
  setText("proxy", status.proxyAddress ?? "");
  getElement("time-zone-note").hidden = !status.revealsTimeZone;
  drawChart(samples);

  getElement("diagnosis").hidden = !diagnosis;
  setText("failed-stage", diagnosis?.stage ? strings.failedStage.replace("{}", strings.stages[diagnosis.stage]) : "");
  setText("advice", diagnosis?.problem ? strings.problems[diagnosis.problem] : "");
  setText("report", diagnosis?.report ?? "");
  /** @type {Model["results"]} */
  const shownResults = { diagnose: {}, "open-browser": {}, "use-link": {}, ...results };
  const linkResult = shownResults["use-link"];
  if (status.isLinkUnsaved && !linkResult?.error) shownResults["use-link"] = { error: "unsavedLink" };
  if (diagnosis) shownResults.diagnose = { ...summarizeDiagnosis(diagnosis, state), time: diagnosis.time };
  if (status.browserFailure) shownResults["open-browser"] = { error: "browserFailed", detail: status.browserFailure };
  for (const [id, result] of Object.entries(shownResults)) drawResult(id, result);
}
