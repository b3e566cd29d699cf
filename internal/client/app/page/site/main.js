// Changes the page's model on each status and each action of the user.

import { callAPI, watchStatus } from "./api.js";
import { refreshDirectRoutes, saveDirectRoutes } from "./direct-routes.js";
import { drawPhones, setPhoneSharing } from "./phones.js";
import { ProblemFilter } from "./problem-filter.js";
import { CHART_SECONDS, drawPage, getElement, getField, getPageState, getStrings, setText } from "./view.js";

/** @import {APIResponse, Diagnosis, ProgramStatus, Result, ResultCode} from "./api.js" */

/** @type {import("./view.js").Model} */
const model = { samples: [], results: {} };
/** A notice about a link describes one moment, and would mislead beside a later failure. */
const LINK_NOTICE_TIMEOUT_MS = 20_000;
/** Ends the check that is running, which then starts again. */
let checkController = new AbortController();
/**
 * The link that this page has just submitted. A check of it can end before a status names it.
 * @type {string | undefined}
 */
let submittedLinkName;
let problemFilter = new ProblemFilter();
const dialog = /** @type {HTMLDialogElement} */ (getElement("confirmation"));

/** @param {ProgramStatus} status */
function handleStatus(status) {
  const previous = model.status;
  const hasLinkChanged = status.linkName !== previous?.linkName;
  if (hasLinkChanged) problemFilter = new ProblemFilter();
  status.problem = problemFilter.selectProblem(status, performance.now());
  const state = getPageState(status);
  const contradictingStates = model.diagnosis?.problem ? ["connected", "idle"] : ["failing"];
  const isCheckOutdated = hasLinkChanged && status.linkName !== submittedLinkName;
  if (isCheckOutdated) checkController.abort();
  if (isCheckOutdated || (contradictingStates.includes(state) && previous && state !== getPageState(previous))) model.diagnosis = undefined;
  if (hasLinkChanged) {
    model.samples = [];
    submittedLinkName = undefined;
    setSharing(false);
    if (status.instanceID) loadSavedLinks();
  }
  const time = performance.now() / 1000;
  model.samples = model.samples.filter(sample => time - sample.time <= CHART_SECONDS + 1);
  model.samples.push({ time, byteCount: (status.bytesSent ?? 0) + (status.bytesReceived ?? 0) });
  refreshDirectRoutes(status.directRoutesRevision ?? -1).then(result => {
    if (!result) return;
    model.results["save-direct-routes"] = result;
    drawPage(model);
  });
  model.language ||= status.language;
  model.status = status;
  if (status.sharing?.hasNetworkChanged && !model.results.phones?.error) model.results.phones = { error: "phoneNetworkChanged" };
  drawPage(model);
  drawPhones(status.sharing);
}

/**
 * Ignores a button while action runs, and then shows its result. The disabled attribute
 * would take the keyboard focus from it.
 * @param {string} id
 * @param {() => Promise<Result>} action
 * @param {ResultCode} [pendingNotice]
 */
function bindAction(id, action, pendingNotice) {
  const button = getElement(id);
  button.addEventListener("click", async event => {
    // The action can end before the second click of a double click.
    if (button.ariaDisabled || event.detail > 1) return;
    button.ariaDisabled = "true";
    model.results[id] = { notice: pendingNotice };
    const result = action();
    drawPage(model);
    model.results[id] = await result;
    button.ariaDisabled = null;
    drawPage(model);
  });
}

/**
 * @param {string} question
 * @returns {Promise<boolean>}
 */
function askForConfirmation(question) {
  setText("question", question);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise(resolve => dialog.addEventListener("close", () => resolve(dialog.returnValue === "replace"), { once: true }));
}

/** @param {boolean} isShown */
function setSharing(isShown) {
  getElement("sharing").hidden = !isShown;
  getElement("share").ariaExpanded = String(isShown);
  model.results["copy-link"] = {};
}

async function loadSavedLinks() {
  /** @type {APIResponse<{name: string, link: string}[]>} */
  const links = await callAPI("GET", "links");
  if (links.error) return;
  const hadFocus = getElement("saved-links").contains(document.activeElement);
  const buttons = links.map(saved => Object.assign(document.createElement("button"), {
    textContent: saved.name,
    dir: "ltr",
    onclick() {
      getField("link").value = saved.link;
      getElement("use-link").click();
    },
  }));
  getElement("saved").hidden = links.length === 0;
  getElement("saved-links").replaceChildren(...buttons);
  if (hadFocus) buttons[0]?.focus();
}

/**
 * If the browser denies the clipboard, the selection lets the user copy by hand.
 * @param {string} id
 * @returns {Promise<Result>}
 */
async function copyText(id) {
  try {
    await navigator.clipboard.writeText(getElement(id).textContent ?? "");
    return { notice: "copied" };
  } catch {
    getSelection()?.selectAllChildren(getElement(id));
    return { error: "copyFailed" };
  }
}

bindAction("use-link", async () => {
  const link = getField("link").value;
  /** @type {APIResponse<{isLinkUnsaved: boolean, linkName: string}>} */
  let result = await callAPI("POST", "link", { link });
  if (result.error === "confirmNewerLink" || result.error === "confirmOtherOperator") {
    if (!await askForConfirmation(getStrings().results[result.error])) return { notice: "keptLink" };
    result = await callAPI("POST", "link", { link, isConfirmed: true });
  }
  if (result.error) return result;
  getField("link").value = "";
  // A newer link of the same operator can have the same name.
  setSharing(false);
  model.diagnosis = undefined;
  submittedLinkName = result.linkName;
  checkController.abort();
  if (model.status) model.status.isLinkUnsaved = result.isLinkUnsaved;
  /** @type {Result} */
  const shown = { notice: "usedLink" };
  setTimeout(() => delete shown.notice, LINK_NOTICE_TIMEOUT_MS);
  return shown;
});

bindAction("diagnose", async () => {
  model.diagnosis = undefined;
  model.results["copy-report"] = {};
  for (;;) {
    const { signal } = checkController = new AbortController();
    /** @type {APIResponse<Diagnosis>} */
    const result = await callAPI("POST", "diagnosis", undefined, signal);
    if (signal.aborted) continue;
    if (result.error) return result;
    model.diagnosis = { ...result, time: new Date() };
    return {};
  }
}, "diagnosing");

bindAction("share", async () => {
  const wasShown = !getElement("sharing").hidden;
  setSharing(false);
  if (wasShown) return {};
  /** @type {APIResponse<{link: string, image: string | null}>} */
  const result = await callAPI("GET", "share");
  if (result.error) return result;
  setText("shared-link", result.link);
  Object.assign(getElement("code"), { hidden: !result.image, src: `data:image/png;base64,${result.image ?? ""}` });
  setSharing(true);
  // The image has no height until it is decoded. A link that is too long has no image.
  await /** @type {HTMLImageElement} */ (getElement("code")).decode().catch(() => {});
  getElement(result.image ? "code" : "shared-link").scrollIntoView({ block: "nearest" });
  return {};
});

bindAction("copy-link", () => copyText("shared-link"));
bindAction("copy-phone-key", () => copyText("phone-key"));
bindAction("phone-password", async () => {
  model.results["copy-phone-key"] = {};
  /** @type {APIResponse<import("./phones.js").SharingStatus>} */
  const result = await callAPI("POST", "phone-password");
  if (result.error) return result;
  drawPhones(result);
  return { notice: "changedPhonePassword" };
});
for (const id of ["phones", "phone-network"]) {
  getElement(id).addEventListener("change", async () => {
    Object.assign(model.results, { phones: await setPhoneSharing(), "phone-password": {}, "copy-phone-key": {} });
    drawPage(model);
  });
}
bindAction("save-direct-routes", saveDirectRoutes);
getElement("direct-routes").addEventListener("input", () => {
  if (!model.results["save-direct-routes"]?.notice) return;
  model.results["save-direct-routes"] = {};
  drawPage(model);
});
bindAction("copy-report", () => copyText("report"));
bindAction("open-browser", () => callAPI("POST", "browser"));
bindAction("quit", () => callAPI("POST", "quit"));
for (const id of ["keep", "replace"]) getElement(id).addEventListener("click", () => dialog.close(id));
getElement("link").addEventListener("keydown", event => {
  if (event.key !== "Enter") return;
  event.preventDefault();
  if (!event.repeat) getElement("use-link").click();
});
getElement("language").addEventListener("change", async () => {
  model.language = getField("language").value;
  drawPage(model);
  model.results.language = await callAPI("POST", "language", { language: model.language });
  drawPage(model);
});

watchStatus(handleStatus);
