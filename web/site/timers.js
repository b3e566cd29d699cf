// Timers for the Go runtime, which imports them in place of the window's.
//
// A hidden tab runs its own timers once a second at best. The bandwidth limit
// would then forward in bursts with one-second gaps, which clients take for a
// failing relay. A worker's timers keep their resolution.

const worker = new Worker(new URL("timer-worker.js", import.meta.url));
/** @type {Map<number, () => void>} */
const callbacks = new Map();
let nextId = 1;

/** @param {MessageEvent<number>} event */
worker.onmessage = ({ data: id }) => {
  const callback = callbacks.get(id);
  callbacks.delete(id);
  callback?.();
};

/**
 * @param {() => void} callback
 * @param {number} delayMs
 */
export function setTimeout(callback, delayMs) {
  callbacks.set(nextId, callback);
  worker.postMessage({ id: nextId, delayMs });
  return nextId++;
}

/** @param {number} id */
export function clearTimeout(id) {
  if (callbacks.delete(id)) worker.postMessage({ id });
}
