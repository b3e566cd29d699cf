// Supervises the sandboxed frame that runs the relay, and supplies its storage and timers.

import { createIdleStatus } from "../site/runner.js";
import { readText, writeText, writeTotals } from "../site/storage.js";

/** No event reports the death of a frame's process. Pings are counted, not timed, so that sleep replaces no frame. */
const PING_INTERVAL_MS = 3000;
const MAX_UNANSWERED_PING_COUNT = 5;

export class FrameRunner {
  /** @type {HTMLIFrameElement | undefined} set from start to stop */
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
    if (this.#frame) return this.#sendValues(["settings"]);
    this.#frame = document.createElement("iframe");
    this.#frame.sandbox.add("allow-scripts");
    this.#frame.src = "frame.html";
    document.body.append(this.#frame);
    this.#unansweredPingCount = 0;
    this.#pingTimer = setInterval(() => this.#checkFrame(), PING_INTERVAL_MS);
    this.#onStatus(createIdleStatus("starting"));
  }

  /** Removing the frame closes its connections, even if its script hangs. */
  stop() {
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
    this.stop();
    this.start();
  }
}
