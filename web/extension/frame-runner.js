// Supervises the sandboxed frame that runs the relay, and supplies its storage and timers.

import { CHECK_INTERVAL_MS } from "../site/exclusive-runner.js";
import { createIdleStatus } from "../site/runner.js";
import { readText, writeText, writeTotals } from "../site/storage.js";
import { setMarker } from "./marker.js";

/** No event reports the death of a frame's process. Pings are counted, not timed, so that sleep replaces no frame. */
const PING_INTERVAL_MS = 2000;
const MAX_UNANSWERED_PING_COUNT = 5;
/** The time for an open volunteer page to see the marker and stop. */
const PAGE_STOP_DELAY_MS = 2 * CHECK_INTERVAL_MS;

export class FrameRunner {
  #isStarted = false;
  /** The latest change of the marker. Each waits for the one before. */
  #markerChange = Promise.resolve();
  /** @type {HTMLIFrameElement | undefined} set from the marker's change to stop */
  #frame;
  /** @type {MessagePort | undefined} set once the frame has loaded */
  #port;
  /** @type {Worker | undefined} */
  #timerWorker;
  #pingTimer = 0;
  #unansweredPingCount = 0;
  #onStatus;

  /** @param {(status: Status) => void} onStatus */
  constructor(onStatus) {
    this.#onStatus = onStatus;
    addEventListener("message", ({ source, ports: [controlPort, timerPort] }) => {
      if (source !== this.#frame?.contentWindow) return;
      if (controlPort && timerPort) this.#connectFrame(controlPort, timerPort);
    });
  }

  /** If already started, applies the saved limits. */
  start() {
    if (this.#isStarted) return this.#sendValues(["settings"]);
    this.#isStarted = true;
    this.#onStatus(createIdleStatus("starting"));
    this.#applyMarker();
  }

  stop() {
    this.#isStarted = false;
    this.#removeFrame();
    this.#applyMarker();
  }

  /** Makes the marker follow #isStarted, and adds the frame only under the marker. */
  #applyMarker() {
    this.#markerChange = this.#markerChange.then(async () => {
      const isEnabled = this.#isStarted;
      const hasChanged = await setMarker(isEnabled).catch(console.error);
      if (isEnabled && hasChanged) await new Promise((resolve) => setTimeout(resolve, PAGE_STOP_DELAY_MS));
      if (isEnabled && this.#isStarted && !this.#frame) this.#addFrame();
    });
  }

  #addFrame() {
    this.#frame = document.createElement("iframe");
    this.#frame.sandbox.add("allow-scripts");
    this.#frame.src = "frame.html";
    document.body.append(this.#frame);
    this.#unansweredPingCount = 0;
    this.#pingTimer = setInterval(() => this.#checkFrame(), PING_INTERVAL_MS);
    this.#onStatus(createIdleStatus("starting"));
  }

  /** Removing the frame closes its connections, even if its script hangs. */
  #removeFrame() {
    clearInterval(this.#pingTimer);
    this.#frame?.remove();
    if (this.#port) this.#port.onmessage = null;
    this.#port?.close();
    this.#timerWorker?.terminate();
    this.#frame = this.#port = this.#timerWorker = undefined;
  }

  handleNetworkChange() {
    this.#sendCommand({ name: "network-change" });
  }

  /** @param {FrameCommand} command */
  #sendCommand(command) {
    this.#port?.postMessage(command);
  }

  /** @param {string[]} names */
  #sendValues(names) {
    this.#sendCommand({ name: "start", values: Object.fromEntries(names.map((name) => [name, readText(name)])) });
  }

  /**
   * @param {MessagePort} controlPort
   * @param {MessagePort} timerPort
   */
  #connectFrame(controlPort, timerPort) {
    const worker = (this.#timerWorker = new Worker("../site/timer-worker.js"));
    worker.onmessage = ({ data }) => timerPort.postMessage(data);
    timerPort.onmessage = ({ data }) => worker.postMessage(data);
    this.#port = controlPort;
    /** @param {MessageEvent<FrameReport>} event */
    controlPort.onmessage = ({ data: { status, directory } }) => {
      this.#unansweredPingCount = 0;
      if (directory) writeText("directory", directory);
      if (!status) return;
      writeTotals(status);
      this.#onStatus(status);
    };
    this.#sendValues(["settings", "usage", "directory"]);
  }

  #checkFrame() {
    if (this.#unansweredPingCount++ < MAX_UNANSWERED_PING_COUNT) return this.#sendCommand({ name: "ping" });
    this.#removeFrame();
    this.#addFrame();
  }
}
