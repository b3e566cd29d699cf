// Runs the page's Runner in a sandboxed frame. Its origin is opaque, so requests carry "Origin: null"
// instead of the installation's UUID, the relay's site is empty, and storage.js keeps values in memory.

import { Runner } from "../site/runner.js";
import { readText, writeText } from "../site/storage.js";
import { setWorkerPort } from "../site/timers.js";

const control = new MessageChannel();
const timers = new MessageChannel();
const runner = new Runner((status) => control.port1.postMessage({ status, directory: readText("directory") }));

/** @param {MessageEvent<FrameCommand>} event */
control.port1.onmessage = ({ data }) => {
  if (data.name === "start") {
    for (const [name, text] of Object.entries(data.values)) writeText(name, text);
    runner.start();
  } else if (data.name === "network-change") {
    runner.handleNetworkChange();
  } else {
    control.port1.postMessage({});
  }
};

setWorkerPort(timers.port1);
addEventListener("pagehide", () => runner.stop());
parent.postMessage(null, "*", [control.port2, timers.port2]);
