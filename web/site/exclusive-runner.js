// Keeps the page from relaying while the operator's extension is on in this browser. The two share no
// storage or lock, so the extension blocks one request of the page instead.

import { createIdleStatus, Runner } from "./runner.js";
import { sleep } from "./timers.js";

/** The extension waits longer than this before it starts. */
export const CHECK_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 10_000;

/** A server and the cache see one URL for both, so a check needs no network and tells the server nothing. */
const CONTROL_URL = "icon.svg";
const MARKER_URL = "icon.svg#pathfrost-extension";

/** @param {string} url */
const canFetch = (url) => fetch(url, { cache: "force-cache", signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) }).then((response) => response.blob()).then(() => true, () => false);

/** Resolves to undefined if the page's host fails. The last request excludes a host that has only just returned. */
async function detectExtension() {
  if (await canFetch(MARKER_URL)) return false;
  return (await canFetch(CONTROL_URL)) ? !(await canFetch(MARKER_URL)) : undefined;
}

export class ExclusiveRunner {
  #runner;
  #onStatus;
  /** @type {AbortController | undefined} set from start to stop */
  #cancellation;
  #isExtensionOn = false;

  /** @param {(status: Status, isOtherTab: boolean) => void} onStatus */
  constructor(onStatus) {
    this.#runner = new Runner(onStatus);
    this.#onStatus = onStatus;
  }

  start() {
    if (!this.#isExtensionOn) this.#runner.start();
    if (!this.#cancellation) this.#watchExtension((this.#cancellation = new AbortController()).signal);
  }

  stop() {
    this.#cancellation?.abort();
    this.#cancellation = undefined;
    this.#isExtensionOn = false;
    this.#runner.stop();
  }

  handleNetworkChange() {
    this.#runner.handleNetworkChange();
  }

  /** @param {AbortSignal} signal */
  async #watchExtension(signal) {
    while (!signal.aborted) {
      const isOn = await detectExtension();
      if (!signal.aborted && isOn === !this.#isExtensionOn) this.#setExtensionOn(isOn);
      await sleep(CHECK_INTERVAL_MS);
    }
  }

  /** @param {boolean} isOn */
  #setExtensionOn(isOn) {
    this.#isExtensionOn = isOn;
    if (!isOn) return this.#runner.start();
    this.#runner.stop();
    this.#onStatus(createIdleStatus("extension"), false);
  }
}
