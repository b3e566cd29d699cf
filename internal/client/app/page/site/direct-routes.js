// The list of destinations that bypass the tunnel. Its side of the program is ../direct_routes.go.

import { callAPI } from "./api.js";
import { getElement, getField, setText } from "./view.js";

/** @import {APIResponse, Result} from "./api.js" */

/**
 * @typedef {object} DirectRoutes
 * @property {string} text
 * @property {number} entryCount
 * @property {string[] | null} fixedEntries
 * @property {number} badLineNumber
 * @property {string} saveError
 */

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

/** @returns {Promise<Result>} */
export async function loadDirectRoutes() {
  /** @type {APIResponse<DirectRoutes>} */
  const routes = await callAPI("GET", "direct-routes");
  // Saving an empty field would delete a list that could not be read.
  getField("direct-routes").disabled = getElement("save-direct-routes").hidden = Boolean(routes.error);
  if (routes.error) return routes;
  getField("direct-routes").value = routes.text;
  if (routes.badLineNumber > 0) getElement("direct-routes-section").toggleAttribute("open", true);
  return drawDirectRoutes(routes);
}

/** @returns {Promise<Result>} */
export async function saveDirectRoutes() {
  /** @type {APIResponse<DirectRoutes>} */
  const routes = await callAPI("POST", "direct-routes", { text: getField("direct-routes").value });
  if (routes.error) return routes;
  const result = drawDirectRoutes(routes);
  if (routes.badLineNumber > 0) selectLine(routes.badLineNumber);
  return result.error ? result : { notice: "directRoutesSaved", number: routes.entryCount };
}
