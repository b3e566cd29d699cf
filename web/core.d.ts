// The interface between the page and the WebAssembly core. Its Go side is
// internal/relay/wasm/exports.go.

type CoreState =
  | "starting"
  | "waiting"
  | "relaying"
  | "broker_unreachable"
  | "outdated"
  | "broker_outdated"
  | "bridge_unreachable"
  | "udp_blocked"
  | "excluded"
  | "prefix_full"
  | "daily_limit"
  | "outside_hours"
  | "draining"
  | "stopped";

type PageState = CoreState | "off" | "offline" | "metered" | "extension" | "unsupported" | "unconfigured" | "failed";

/** A value of 0 for bitsPerSecond or dailyBytes means no limit. */
interface Limits {
  capacity: number;
  bitsPerSecond: number;
  dailyBytes: number;
  /** The local hours in which to relay, from 0 to 24. Equal ones mean the whole day. */
  startHour: number;
  endHour: number;
}

/** Bytes relayed on one local calendar day, written as YYYYMMDD. */
interface Usage {
  day: number;
  /** The date from which the clock is set back, or 0. */
  returnDay: number;
  bytes: number;
  /** The port guesses of the last hour, in the core's encoding, or "". */
  guesses: string;
}

interface Status {
  state: PageState;
  natClass: string;
  /** Matches that join a client to a bridge now. */
  clientCount: number;
  /** Matches that a bridge has answered: from the core since it started, and in the page on this site ever. */
  servedCount: number;
  /** Counts from the start of the core, and is absent while none runs. */
  relayedBytes?: number;
  usage: Usage;
}

interface RelayOptions {
  link: string;
  site: string;
  allowPrivateCandidates: boolean;
  limits: Limits;
  usage: Usage;
  /** The core keeps its open peer connections and WebSockets here. */
  connections: Set<{ close(): void }>;
  /** Makes the browser leave its HTTP connections, if it needs that and can. It returns whether it does. */
  resetConnections(): boolean;
  savedDirectory: string;
  saveDirectory(encoded: string): void;
  onChange(): void;
  onEvent?: (name: string, attributes: Record<string, string | number>) => void;
}

/** Once the core has crashed, each method does nothing and returns undefined. */
interface Relay {
  getStatus(): Status | undefined;
  setLimits(limits: Limits): void;
  handleNetworkChange(): void;
  /** Closes every connection before it returns the final status. No method may be called afterwards. */
  stop(): Status | undefined;
}

/** Defined by the core once it runs. Invalid options are returned as an Error. */
declare function startPathfrostRelay(options: RelayOptions): Relay | Error | undefined;

/** Defined by the Go distribution's wasm_exec.js. */
declare class Go {
  importObject: WebAssembly.Imports;
  exited: boolean;
  _scheduledTimeouts: Map<number, number>;
  /** Every callback and timer enters the runtime through this method. */
  _resume(): void;
  run(instance: WebAssembly.Instance): Promise<void>;
}

interface Navigator {
  /** The Network Information API, which only Chromium has. */
  connection?: EventTarget & { type?: string; saveData?: boolean };
}
