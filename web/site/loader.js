// Downloads and starts the WebAssembly core. Nothing here runs before opt-in.

/** @typedef {{link: string, allowPrivateCandidates: boolean}} Deployment */

export const isSupported =
  ["RTCPeerConnection", "WebAssembly", "DecompressionStream"].every((name) => name in globalThis) && "locks" in navigator && "withResolvers" in Promise;

/** @param {string} path */
async function fetchAsset(path) {
  const response = await fetch(path, { cache: "no-cache" });
  if (!response.ok) throw new Error(`GET ${path} returned status ${response.status}`);
  return response;
}

/** The page inflates the module itself, so that a static host needs no configuration. */
async function fetchModule() {
  const { body } = await fetchAsset("core/relay.bin");
  return new Response(body?.pipeThrough(new DecompressionStream("gzip"))).arrayBuffer();
}

/**
 * Resolves once startPathfrostRelay is defined.
 * @param {() => void} onExit called if the core crashes
 * @returns {Promise<Deployment>}
 */
export async function loadCore(onExit) {
  const runtimeUrl = "./core/wasm_exec.js";
  const [deployment, moduleBytes] = await Promise.all([
    fetchAsset("deployment.json").then((response) => response.json()),
    fetchModule(),
    import(runtimeUrl),
  ]);
  const go = new Go();
  const { instance } = await WebAssembly.instantiate(moduleBytes, go.importObject);
  go.run(instance).finally(onExit);
  return deployment;
}
