// Timers for the Go runtime, which imports them in place of the window's.
//
// A hidden tab runs its own timers once a second at best. With one STUN server
// down, that delays each answer until the broker has tried another relay. A
// worker's timers keep their resolution (journal/browser-relay.md).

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
