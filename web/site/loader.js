// Downloads the WebAssembly core. Nothing here runs before opt-in.

import { importModule } from "./modules.js";
// wasm_exec.js imports this too, under a URL that a retry could not change.
import { getWorker } from "./timers.js";

/** @typedef {{link: string, allowPrivateCandidates: boolean}} Deployment */

export const isSupported =
  ["RTCPeerConnection", "WebAssembly", "DecompressionStream"].every((name) => name in globalThis) && "locks" in navigator && "withResolvers" in Promise;

/** The server of this page is down or out of reach. */
export class DownloadError extends Error {}

/** Covers the core at 100 kbit/s. */
const DOWNLOAD_TIMEOUT_MS = 120_000;
/** The first request is small, and shows quickly that the server does not answer. */
const DEPLOYMENT_TIMEOUT_MS = 20_000;

/**
 * @param {string} path
 * @param {number} timeoutMs
 */
async function fetchAsset(path, timeoutMs) {
  let response, content;
  try {
    response = await fetch(path, { cache: "no-cache", signal: AbortSignal.timeout(timeoutMs) });
    content = await response.blob();
  } catch (cause) {
    throw new DownloadError(`GET ${path} failed`, { cause });
  }
  if (!response.ok) throw new (response.status >= 500 ? DownloadError : Error)(`GET ${path} returned status ${response.status}`);
  return content;
}

/** The page inflates the module itself, so that a static host needs no configuration. */
async function fetchModule() {
  const compressed = await fetchAsset("core/relay.bin", DOWNLOAD_TIMEOUT_MS);
  return new Response(compressed.stream().pipeThrough(new DecompressionStream("gzip"))).arrayBuffer();
}

/**
 * Resolves once the class Go is defined.
 * @returns {Promise<{deployment: Deployment, moduleBytes: ArrayBuffer}>}
 */
export async function downloadCore() {
  const [deployment, moduleBytes] = await Promise.all([
    fetchAsset("deployment.json", DEPLOYMENT_TIMEOUT_MS).then((content) => new Response(content).json()),
    fetchModule(),
  ]);
  await importModule("./core/wasm_exec.js");
  getWorker(); // Its script is the last file that the core needs.
  return { deployment, moduleBytes };
}
