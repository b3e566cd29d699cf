// Runs the core in exactly one of a site's tabs, and reports its status to all.

import { ConnectionResetter } from "./connection-reset.js";
import { Core } from "./core.js";
import { downloadCore, DownloadError } from "./loader.js";
import { canRemember, readSettings, readText, readTotals, scope, site, writeText, writeTotals } from "./storage.js";

/** How often the byte counters are read and saved while clients are connected. */
const SAMPLE_INTERVAL_MS = 1000;
/** The delay after a failed start or a crash doubles between these bounds. */
const MIN_RESTART_DELAY_MS = 1000;
const MAX_RESTART_DELAY_MS = 30_000;
/** A relay that ran this long resets that delay. */
const STABLE_RUN_DURATION_MS = 10_000;

const isDebug = new URLSearchParams(location.search).has("debug");

/**
 * Returns the status of a relay that is not running.
 * @param {PageState} state
 * @returns {Status}
 */
export const createIdleStatus = (state) => ({ state, natClass: "", clientCount: 0, ...readTotals() });

/** @type {NonNullable<RelayOptions["onEvent"]>} */
const logEvent = (name, attributes) => console.debug(JSON.stringify({ time: new Date(), level: "DEBUG", msg: name, ...attributes }));

/**
 * A browser that blocks this site's data also denies the lock, and Firefox the channel.
 * @param {unknown} error
 */
const isSiteDataBlocked = (error) => error instanceof DOMException && error.name === "SecurityError";

function openChannel() {
  try {
    return new BroadcastChannel(`pathfrost ${scope}`);
  } catch (error) {
    if (isSiteDataBlocked(error)) return undefined;
    throw error;
  }
}

export class Runner {
  #siteChannel = openChannel();
  /** Whether this tab shares its settings, and so its relay, with the site's other tabs. */
  #isShared = false;
  /** @type {ReturnType<typeof downloadCore> | undefined} */
  #download;
  /** @type {Promise<Core> | undefined} */
  #core;
  /** When #relay started, by performance.now(). */
  #startTime = 0;
  /** @type {AbortController | undefined} set from start to stop */
  #cancellation;
  /** @type {Relay | undefined} set while this tab runs the core */
  #relay;
  /** Whether this tab is the source of the status: from getting the lock until stop. */
  #isLeader = false;
  /** The saved servedCount when the core started. */
  #earlierServedCount = 0;
  /** @type {PageState} what shows until the core runs: after a failure, that failure */
  #pendingState = "starting";
  #timer = 0;
  #resetter = new ConnectionResetter();
  #restartDelayMs = MIN_RESTART_DELAY_MS;
  #onStatus;

  /** @param {(status: Status, isOtherTab: boolean) => void} onStatus */
  constructor(onStatus) {
    this.#onStatus = onStatus;
    // A message is a Status, or null to request one.
    this.#siteChannel?.addEventListener("message", ({ data }) => {
      if (!this.#isShared) return;
      if (this.#relay && !data) this.#publishStatus();
      else if (!this.#isLeader && data && this.#cancellation) onStatus(data, true);
    });
  }

  get #channel() {
    return this.#isShared ? this.#siteChannel : undefined;
  }

  /** Queues for the site's lock and runs the core while holding it. If already started, applies the saved limits. */
  start() {
    if (this.#isShared !== canRemember()) this.stop();
    this.#isShared = canRemember();
    this.#relay?.setLimits(readSettings());
    if (this.#cancellation) return;
    const { signal } = (this.#cancellation = new AbortController());
    this.#onStatus(createIdleStatus(this.#pendingState), false);
    this.#channel?.postMessage(null);
    // A tab that waits for the lock must be able to take over while the page's host is down.
    this.#getDownload().catch(() => {});
    const runCore = () => this.#runCore(signal);
    // Another tab's relay would not obey settings that only this tab has.
    (this.#isShared ? navigator.locks.request(`pathfrost ${scope}`, { signal }, runCore) : runCore())
      .catch((error) => (isSiteDataBlocked(error) ? runCore() : Promise.reject(error)))
      .catch((error) => {
        if (!signal.aborted) this.#handleFailure(error);
      });
  }

  /** Closes every connection before it returns. */
  stop() {
    clearTimeout(this.#timer);
    this.#pendingState = "starting";
    const relay = this.#relay;
    this.#relay = undefined;
    this.#isLeader = false;
    this.#resetter.stop();
    this.#cancellation?.abort();
    this.#cancellation = undefined;
    const status = relay?.stop();
    if (status) this.#saveTotals(status);
  }

  handleNetworkChange() {
    this.#relay?.handleNetworkChange();
  }

  #getDownload() {
    return (this.#download ??= downloadCore().catch((error) => {
      this.#download = undefined;
      throw error;
    }));
  }

  /** @param {AbortSignal} signal */
  async #runCore(signal) {
    const stopped = new Promise((resolve) => signal.addEventListener("abort", resolve));
    // The previous leader's last status is no longer true, and the core may take long to load.
    this.#isLeader = true;
    this.#broadcastStatus(createIdleStatus(this.#pendingState));
    const { deployment, moduleBytes } = await this.#getDownload();
    const core = await (this.#core ??= this.#startCore(moduleBytes));
    if (signal.aborted) return;
    if (!deployment.link) return this.#onStatus(createIdleStatus("unconfigured"), false);
    const { usage, servedCount } = readTotals();
    this.#earlierServedCount = servedCount;
    this.#resetter.start();
    const relay = startPathfrostRelay({
      ...deployment,
      site,
      limits: readSettings(),
      usage,
      connections: core.connections,
      resetConnections: () => this.#resetter.resetConnections(),
      savedDirectory: readText("directory"),
      saveDirectory: (encoded) => {
        writeText("directory", encoded);
        // The directory leaves the extension's frame with a status.
        queueMicrotask(() => this.#publishStatus());
      },
      // The microtask runs once the core has returned, so the core is never re-entered.
      onChange: () => queueMicrotask(() => this.#publishStatus()),
      onEvent: isDebug ? logEvent : undefined,
    });
    if (!relay || relay instanceof Error) throw relay ?? new Error("the core crashed before the relay started");
    this.#relay = relay;
    this.#startTime = performance.now();
    this.#publishStatus();
    await stopped;
  }

  /**
   * A crashed core is replaced within the page. A reload would cancel a navigation in progress.
   * @param {ArrayBuffer} moduleBytes
   */
  async #startCore(moduleBytes) {
    const core = new Core((error) => {
      this.#core = undefined;
      if (this.#relay) this.#handleFailure(error);
    });
    await core.start(moduleBytes).catch((error) => {
      this.#core = this.#download = undefined;
      throw error;
    });
    return core;
  }

  /** @param {Status} coreStatus */
  #saveTotals(coreStatus) {
    const status = { ...coreStatus, servedCount: this.#earlierServedCount + coreStatus.servedCount };
    writeTotals(status);
    return status;
  }

  /** @param {Status} status */
  #broadcastStatus(status) {
    this.#channel?.postMessage(status);
    this.#onStatus(status, false);
  }

  #publishStatus() {
    const coreStatus = this.#relay?.getStatus();
    if (!coreStatus) return;
    const status = this.#saveTotals(coreStatus);
    this.#broadcastStatus(status);
    clearTimeout(this.#timer);
    if (status.clientCount > 0) this.#timer = setTimeout(() => this.#publishStatus(), SAMPLE_INTERVAL_MS);
  }

  /** @param {unknown} error */
  #handleFailure(error) {
    console.error(error);
    if (this.#relay && performance.now() - this.#startTime >= STABLE_RUN_DURATION_MS) this.#restartDelayMs = MIN_RESTART_DELAY_MS;
    this.stop();
    this.#pendingState = error instanceof DownloadError ? "broker_unreachable" : "failed";
    this.#onStatus(createIdleStatus(this.#pendingState), false);
    this.#timer = setTimeout(() => this.start(), this.#restartDelayMs);
    this.#restartDelayMs = Math.min(2 * this.#restartDelayMs, MAX_RESTART_DELAY_MS);
  }
}
