// Firefox sends every request to a front on one HTTP/2 connection, even after that has stalled, for up to 66 s.
// Only a forced reload of an HTTP document makes it open another, so the page keeps a hidden frame to reload.
// Like Shift+Reload in any tab, that also closes the browser's idle connections, and ends no transfer.

/** How often a frame that a reload has left on an error page is loaded again. */
const RESTORE_INTERVAL_MS = 20_000;

const isNeeded = navigator.userAgent.includes("Firefox/") && location.protocol.startsWith("http");

export class ConnectionResetter {
  /** @type {HTMLIFrameElement | undefined} */
  #frame;
  #timer = 0;

  start() {
    if (!isNeeded || this.#frame) return;
    const frame = (this.#frame = Object.assign(document.createElement("iframe"), { hidden: true, src: "icon.svg" }));
    document.body.append(frame);
    this.#timer = setInterval(() => frame.contentDocument ?? frame.contentWindow?.location.replace("icon.svg"), RESTORE_INTERVAL_MS);
  }

  stop() {
    clearInterval(this.#timer);
    this.#frame?.remove();
    this.#frame = undefined;
  }

  /** Reports whether a reset has begun. */
  resetConnections() {
    const frameLocation = /** @type {{reload(isForced: boolean): void} | null | undefined} */ (this.#frame?.contentDocument?.location);
    frameLocation?.reload(true);
    return Boolean(frameLocation);
  }
}
