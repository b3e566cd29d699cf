// The list of destinations that bypass the tunnel. Its side of the program is ../direct_routes.go.

import { callAPI } from "./api.js";
import { getElement, getField, setText } from "./view.js";

/** @import {APIResponse, Result} from "./api.js" */

/**
 * @typedef {object} DirectRoutes
 * @property {number} revision
 * @property {string} text
 * @property {boolean} isInUse
 * @property {boolean} isChanged
 * @property {number} entryCount
 * @property {string[] | null} fixedEntries
 * @property {number} badLineNumber
 * @property {string} saveError
 */

/** The revision that a save may replace, and its text as the field holds it. */
let base = { revision: -1, text: "" };
/** The latest revision that the page has requested or shown. */
let knownRevision = -1;
/** Counts the saves, so that a load cannot undo a later one. */
let saveCount = 0;
let isSaving = false;

/** @param {string | undefined} text of a list that was changed elsewhere, beside the user's edits */
function drawLatestText(text) {
  getElement("direct-routes-changed").hidden = text === undefined;
  getField("direct-routes-latest").value = text ?? "";
}

/**
 * Shows the list in use, and returns what is wrong with the field's text.
 * @param {DirectRoutes} routes
 * @returns {Result}
 */
function drawDirectRoutes({ entryCount, fixedEntries, badLineNumber, saveError }) {
  getElement("direct-routes-on").hidden = entryCount === 0;
  getElement("direct-routes-fixed").hidden = !fixedEntries?.length;
  setText("direct-routes-fixed-entries", fixedEntries?.join(", ") ?? "");
  getField("direct-routes").ariaInvalid = String(badLineNumber > 0);
  if (saveError) return { error: "directRoutesUnsaved", detail: saveError };
  if (badLineNumber === 0) return {};
  const line = getField("direct-routes").value.split("\n")[badLineNumber - 1] ?? "";
  return { error: "badDirectRoute", number: badLineNumber, detail: line.trim().slice(0, 80) };
}

/** @param {number} lineNumber */
function selectLine(lineNumber) {
  const field = getField("direct-routes");
  const lines = field.value.split("\n").slice(0, lineNumber);
  const end = lines.join("\n").length;
  field.setSelectionRange(end - (lines.at(-1)?.length ?? 0), end);
  field.focus();
  field.scrollTop = (lineNumber - 2) * parseFloat(getComputedStyle(field).lineHeight);
}

/**
 * Loads the list unless the page has that revision. It keeps the user's edits.
 * @param {number} revision
 * @returns {Promise<Result | undefined>} undefined if nothing has changed
 */
export async function refreshDirectRoutes(revision) {
  if (revision <= knownRevision || isSaving) return undefined;
  const previous = { knownRevision, saveCount }, field = getField("direct-routes");
  knownRevision = revision;
  /** @type {APIResponse<DirectRoutes>} */
  const routes = await callAPI("GET", "direct-routes");
  // The next status repeats a request that a save has overtaken, or a change of the network has failed.
  if (routes.error === "stopped" || saveCount !== previous.saveCount) {
    knownRevision = Math.max(previous.knownRevision, base.revision);
    return undefined;
  }
  if (routes.error) return routes;
  if (routes.revision < knownRevision) return undefined;
  knownRevision = routes.revision;
  field.disabled = getElement("save-direct-routes").hidden = false;
  if (field.value !== base.text) {
    drawLatestText(routes.text);
    return drawDirectRoutes({ ...routes, badLineNumber: 0, saveError: "" });
  }
  field.value = routes.text;
  base = { revision: routes.revision, text: field.value };
  drawLatestText(undefined);
  const result = drawDirectRoutes(routes);
  if (result.error) getElement("direct-routes-section").toggleAttribute("open", true);
  return routes.badLineNumber > 0 && routes.isInUse ? { ...result, error: "ineffectiveDirectRoute" } : result;
}

/** @returns {Promise<Result>} */
export async function saveDirectRoutes() {
  const text = getField("direct-routes").value;
  saveCount++;
  isSaving = true;
  /** @type {APIResponse<DirectRoutes>} */
  const routes = await callAPI("POST", "direct-routes", { text, revision: base.revision });
  isSaving = false;
  if (routes.error) return routes;
  const result = drawDirectRoutes(routes);
  if (routes.badLineNumber > 0) {
    selectLine(routes.badLineNumber);
    return result;
  }
  drawLatestText(routes.isChanged ? routes.text : undefined);
  // After a refusal the user has seen the latest list, so the next save may replace it.
  base = { revision: routes.revision, text: routes.isChanged ? getField("direct-routes-latest").value : text };
  knownRevision = routes.revision;
  if (routes.isChanged) return { error: "directRoutesChanged" };
  return result.error ? result : { notice: "directRoutesSaved", number: routes.entryCount };
}
