// Decides from the settings and the browser's state whether the relay runs.

import { isSupported } from "./loader.js";
import { createIdleStatus } from "./runner.js";
import { readSettings, watchSettings } from "./storage.js";

/** @typedef {import("./storage.js").Settings} Settings */

/**
 * @param {Settings} settings
 * @returns {PageState | undefined}
 */
function findIdleReason(settings) {
  if (!isSupported) return "unsupported";
  if (!settings.isEnabled) return "off";
  const { connection } = navigator;
  if (settings.pauseOnMetered && (connection?.saveData || connection?.type === "cellular")) return "metered";
  return undefined;
}

/**
 * Returns the function to call after this document changes the settings.
 * @param {{start(): void, stop(): void, handleNetworkChange(): void}} runner
 * @param {(settings: Settings, idleStatus?: Status) => void} onApplied
 */
export function controlRunner(runner, onApplied) {
  function applySettings() {
    const settings = readSettings();
    const idleReason = findIdleReason(settings);
    if (idleReason) runner.stop();
    else runner.start();
    onApplied(settings, idleReason && createIdleStatus(idleReason));
  }

  // The change event also fires for each new speed estimate, which needs no retest.
  let connectionType = navigator.connection?.type;
  navigator.connection?.addEventListener("change", () => {
    applySettings();
    if (connectionType !== navigator.connection?.type) runner.handleNetworkChange();
    connectionType = navigator.connection?.type;
  });
  addEventListener("online", () => runner.handleNetworkChange());

  // Without an explicit close, clients notice a closed or frozen tab only by its silence.
  addEventListener("pagehide", () => runner.stop());
  document.addEventListener("freeze", () => runner.stop());
  addEventListener("pageshow", applySettings);
  document.addEventListener("resume", applySettings);

  watchSettings(applySettings);
  applySettings();
  return applySettings;
}
