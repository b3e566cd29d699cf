// The worker behind timers.js. A message without delayMs cancels the timer.

/** @type {Map<number, number>} */
const timersById = new Map();

onmessage = ({ data: { id, delayMs } }) => {
  clearTimeout(timersById.get(id));
  timersById.delete(id);
  if (delayMs === undefined) return;
  const fireTimer = () => {
    timersById.delete(id);
    postMessage(id);
  };
  timersById.set(id, setTimeout(fireTimer, delayMs));
};
