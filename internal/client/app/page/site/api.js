// Requests to the program. Its side is ../api.go.

/** @typedef {typeof import("./locales/en.js").default} Strings */
/** @typedef {keyof Strings["results"]} ResultCode */
/** @typedef {{error?: ResultCode, notice?: ResultCode, number?: number, detail?: string, time?: Date}} Result */
/** @typedef {keyof Strings["problems"]} Problem */
/** @typedef {{report: string, stage?: keyof Strings["stages"], problem?: Problem, time: Date}} Diagnosis */

/**
 * @template T
 * @typedef {(T & {error?: undefined}) | {error: ResultCode, detail?: string}} APIResponse
 */

/**
 * Only state is set while the program does not answer.
 * @typedef {object} ProgramStatus
 * @property {Exclude<keyof Strings["states"], "failing"> | "closed"} state
 * @property {string} [instanceID]
 * @property {Problem | ""} [problem]
 * @property {number} [expectedWaitSeconds]
 * @property {string} [linkName]
 * @property {boolean} [isOnStandby]
 * @property {boolean} [isOverTCP]
 * @property {keyof Strings["dnsSignaling"] | ""} [dnsSignaling]
 * @property {boolean} [isLinkUnsaved]
 * @property {number} [relayCount]
 * @property {number} [bytesSent]
 * @property {number} [bytesReceived]
 * @property {string} [proxyAddress]
 * @property {string} [browserFailure]
 * @property {boolean} [revealsTimeZone]
 * @property {string} [language]
 * @property {number} [directRoutesRevision]
 * @property {import("./phones.js").SharingStatus} [sharing]
 */

const POLL_INTERVAL_MS = 1000;
/** A running program answers within milliseconds. The rest allows for a loaded computer. */
const STATUS_TIMEOUT_MS = 4000;

// The secret leaves the address bar, where a screenshot would show it, and survives a reload.
if (location.hash) {
  sessionStorage.setItem("secret", location.hash.slice(1));
  history.replaceState(null, "", "/");
}
addEventListener("hashchange", () => location.reload());

/**
 * Resolves to the response's JSON, which has the key "error" after a failure.
 * @template [T={}]
 * @param {"GET" | "POST"} method
 * @param {string} name
 * @param {object} [parameters]
 * @param {AbortSignal} [signal]
 * @returns {Promise<APIResponse<T>>}
 */
export async function callAPI(method, name, parameters, signal) {
  try {
    const response = await fetch(`/api/${name}`, {
      method, signal, body: JSON.stringify(parameters), headers: { Authorization: `Bearer ${sessionStorage.getItem("secret")}` },
    });
    return response.status === 401 ? { error: "unauthorized" } : await response.json();
  } catch {
    return { error: signal?.aborted ? "unresponsive" : "stopped" };
  }
}

/** @returns {Promise<ProgramStatus>} */
async function fetchStatus() {
  /** @type {APIResponse<ProgramStatus>} */
  const response = await callAPI("GET", "status", undefined, AbortSignal.timeout(STATUS_TIMEOUT_MS));
  if (!response.error) return response;
  return { state: response.error === "unauthorized" || response.error === "unresponsive" ? response.error : "stopped" };
}

/**
 * Reports the status every second, until another program answers on the port.
 * @param {(status: ProgramStatus) => void} onStatus
 */
export async function watchStatus(onStatus) {
  let instanceID;
  for (;;) {
    let status = await fetchStatus();
    // A browser also fails a request when the computer's network changes.
    if (status.state === "stopped") status = await fetchStatus();
    instanceID ??= status.instanceID;
    if (status.state === "stopped" || status.state === "unresponsive") onStatus({ state: status.state });
    else if (status.instanceID === instanceID) onStatus(status);
    else return onStatus({ state: "stopped" });
    await new Promise(resolve => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
