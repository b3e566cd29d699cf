// Timers for the Go runtime, which imports them in place of the window's.
//
// A hidden tab runs its own timers once a second at best. With one STUN server
// down, that delays each answer until the broker has tried another relay. A
// worker's timers keep their resolution (journal/browser-relay.md).

/** @type {Worker | MessagePort | undefined} */
let worker;
/** @type {Map<number, () => void>} */
const callbacks = new Map();
let nextId = 1;
let hasWorkerFailed = false;

/** @param {number} id */
function fireTimer(id) {
  const callback = callbacks.get(id);
  callbacks.delete(id);
  callback?.();
}

function startWorker() {
  const started = new Worker(new URL("timer-worker.js", import.meta.url));
  started.addEventListener("message", ({ data }) => fireTimer(data));
  // If the worker's script fails to load, no timeout of the core would ever expire. The
  // runtime sets a timer again when it fires early.
  started.onerror = () => {
    hasWorkerFailed = true;
    [...callbacks.keys()].forEach(fireTimer);
  };
  return started;
}

export const getWorker = () => (worker ??= startWorker());

/** @param {MessagePort} port leads to the worker, for a frame that may not start one */
export function setWorkerPort(port) {
  port.onmessage = ({ data }) => fireTimer(data);
  worker = port;
}

/**
 * @param {() => void} callback
 * @param {number} delayMs
 */
export function setTimeout(callback, delayMs) {
  callbacks.set(nextId, callback);
  if (hasWorkerFailed) window.setTimeout(fireTimer, delayMs, nextId);
  else getWorker().postMessage({ id: nextId, delayMs });
  return nextId++;
}

/** @param {number} id */
export function clearTimeout(id) {
  if (callbacks.delete(id)) worker?.postMessage({ id });
}

/**
 * Uses the worker only once that runs, so that its script stays the last file that the page loads.
 * @param {number} delayMs
 * @returns {Promise<void>}
 */
export const sleep = (delayMs) => new Promise((resolve) => (worker ? setTimeout : window.setTimeout)(resolve, delayMs));
