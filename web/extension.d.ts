// The extension's messages, and the part of the WebExtensions API that it uses.

/** From the background document to the relay's frame. values maps names of storage.js to texts. */
type FrameCommand = { name: "start"; values: Record<string, string> } | { name: "network-change" | "ping" };

/** From the frame. The reply to a ping is empty. */
interface FrameReport {
  status?: Status;
  directory?: string;
}

interface IconState {
  severity: string;
  /** The number of clients, in the locale's digits. */
  count: string;
  title: string;
}

/** From Chromium's offscreen document to the service worker. */
type WorkerMessage = IconState | { isMarkerEnabled: boolean };

interface ToolbarAction {
  setTitle(details: { title: string }): void;
  setBadgeText(details: { text: string }): void;
  setBadgeBackgroundColor(details: { color: string }): void;
}

interface ExtensionEvent<T = void> {
  addListener(listener: (details: T) => void): void;
}

declare const chrome: {
  /** Chromium only. */
  action: ToolbarAction;
  /** Firefox only. */
  browserAction?: ToolbarAction;
  /** Absent in an offscreen document. Firefox's chrome object takes only callbacks. */
  declarativeNetRequest?: {
    getEnabledRulesets(callback: (rulesetIds: string[]) => void): void;
    updateEnabledRulesets(options: Record<string, string[]>, callback: (result?: unknown) => void): void;
  };
  offscreen: { createDocument(parameters: { url: string; reasons: string[]; justification: string }): Promise<void> };
  runtime: {
    getContexts(filter: { contextTypes: string[] }): Promise<unknown[]>;
    openOptionsPage(): void;
    reload(): void;
    sendMessage(message: WorkerMessage): Promise<boolean>;
    onInstalled: ExtensionEvent<{ reason: string }>;
    onMessage: { addListener(listener: (message: WorkerMessage, sender: unknown, reply: (hasChanged: boolean) => void) => boolean): void };
    onStartup: ExtensionEvent;
    onUpdateAvailable: ExtensionEvent;
  };
};
