// The section that shares the connection with phones. Its other side is ../sharing.go.

import { callAPI } from "./api.js";
import { getElement, getStrings, setText } from "./view.js";

/** @import {APIResponse, Result} from "./api.js" */
/** @typedef {{interfaceName: string, prefix: string}} Network */
/** @typedef {{address: string, connectionCount: number, lastRequestTime: string}} Device */

/**
 * @typedef {object} SharingStatus
 * @property {boolean} isOn
 * @property {boolean} hasNetworkChanged
 * @property {Network[] | null} networks
 * @property {Network} network
 * @property {string} accessKey
 * @property {string} proxyAddress
 * @property {string} proxyPassword
 * @property {string} admissionURL
 * @property {Device[] | null} devices
 */

const toggle = /** @type {HTMLInputElement} */ (getElement("phones"));
const networkField = /** @type {HTMLSelectElement} */ (getElement("phone-network"));
/** A status must not undo the user's input while the program applies that. */
let pendingChangeCount = 0;
/** The key that the QR codes show. */
let encodedKey = "";

/** @param {Network} network */
const getAddress = network => network.prefix.replace(/\/.*/, "");

/**
 * Applies the switch and the selected network.
 * @returns {Promise<Result>}
 */
export async function setPhoneSharing() {
  pendingChangeCount++;
  /** @type {APIResponse<SharingStatus>} */
  const result = await callAPI("POST", "phones", { isOn: toggle.checked, address: networkField.hidden ? "" : networkField.value });
  pendingChangeCount--;
  if (result.error) return result;
  drawPhones(result);
  return {};
}

async function loadCodes() {
  /** @type {APIResponse<{accessKey: string, keyImage: string, proxyImage: string}>} */
  const codes = await callAPI("GET", "phone-codes");
  if (codes.error) return;
  encodedKey = codes.accessKey;
  getElement("phone-key-code").setAttribute("src", `data:image/png;base64,${codes.keyImage}`);
  getElement("phone-proxy-code").setAttribute("src", `data:image/png;base64,${codes.proxyImage}`);
}

/** @param {SharingStatus} status */
function drawNetworks({ isOn, network, networks }) {
  networkField.hidden = !isOn || (networks?.length ?? 0) < 2;
  const options = (networks ?? []).map(other => new Option(`${other.interfaceName} (${getAddress(other)})`, getAddress(other)));
  // New options would close an open list.
  if (options.map(option => option.text).join("") !== networkField.textContent) networkField.replaceChildren(...options);
  if (networkField.value !== getAddress(network)) networkField.value = getAddress(network);
}

/** @param {Device} device */
function describeDevice({ address, connectionCount, lastRequestTime }) {
  const language = document.documentElement.lang;
  const time = new Date(lastRequestTime).toLocaleTimeString(language, { timeStyle: "short" });
  // U+2066 and U+2069 isolate the address in right-to-left text.
  return `\u2066${address}\u2069: ${getStrings().phoneDevice.replace("{count}", connectionCount.toLocaleString(language)).replace("{time}", time)}`;
}

/** @param {SharingStatus | undefined} status */
export function drawPhones(status) {
  if (!status || pendingChangeCount) return;
  toggle.checked = status.isOn;
  getElement("phone-details").hidden = !status.isOn;
  drawNetworks(status);
  setText("phone-key", status.accessKey);
  setText("phone-proxy-url", status.admissionURL);
  setText("phone-proxy-address", status.proxyAddress);
  setText("phone-proxy-password", status.proxyPassword);
  setText("phone-devices-title", status.devices ? getStrings().phoneDevices : getStrings().noPhoneDevices);
  getElement("phone-devices").replaceChildren(...(status.devices ?? []).map(device => Object.assign(document.createElement("li"), { textContent: describeDevice(device) })));
  if (status.isOn && status.accessKey !== encodedKey) loadCodes();
}
