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
  offscreen: { createDocument(parameters: { url: string; reasons: string[]; justification: string }): Promise<void> };
  runtime: {
    getContexts(filter: { contextTypes: string[] }): Promise<unknown[]>;
    openOptionsPage(): void;
    reload(): void;
    sendMessage(icon: IconState): Promise<void>;
    onInstalled: ExtensionEvent<{ reason: string }>;
    onMessage: ExtensionEvent<IconState>;
    onStartup: ExtensionEvent;
    onUpdateAvailable: ExtensionEvent;
  };
};
